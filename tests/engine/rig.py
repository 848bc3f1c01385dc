"""An engine and its firms' scorers, joined by queues in place of sockets."""

import functools
import random
import zlib
from collections import defaultdict, deque

import numpy as np

from enbanc import reference
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.placement.states import State
from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.models.base import Model
from enbanc.worker.scorer import Scorer

VOCABULARY = Vocabulary("made-up", size=60, eos=2, banned=(0, 1))
STEP_S = 0.05
"""An answer takes a whole step, as a pass and a round trip would."""


class MadeUp(Model):
    """A shared opinion of each prefix, plus a house style."""

    vocabulary, context = VOCABULARY, 400

    def __init__(self, style, spread=0.7):
        self.fingerprint, self.style, self.spread = f"style-{style}", style, spread

    def probabilities(self, handle, prefix):
        seed = zlib.crc32(np.asarray(prefix, np.int32).tobytes())
        logits = np.random.default_rng(seed).normal(0, 2.5, VOCABULARY.size)
        logits += np.random.default_rng([seed, self.style]).normal(0, self.spread, VOCABULARY.size)
        return (np.exp(logits) / np.exp(logits).sum()).astype(np.float32)


class Rig:
    def __init__(
        self,
        weights=(1, 2, 5),
        *,
        models=None,
        servers=1,
        drafter=None,
        max_entries=1000,
        answer_s=STEP_S,
        probed=False,
        **options,
    ):
        self.models = models or [MadeUp(firm) for firm in range(len(weights))]
        members = zip(weights, self.models, strict=True)
        self.roster = Roster(
            tuple(
                Member(f"firm-{at}", weight, model.fingerprint) for at, (weight, model) in enumerate(members)
            ),
            self.models[0].vocabulary,
            self.models[0].context,
        )
        self.engine = Engine(self.roster, drafter, **options)
        self.servers, self.max_entries, self.now = servers, max_entries, 0.0
        self.scorer = functools.partial(Scorer, probed=probed)
        self.scorers = [
            self.scorer(max_entries=max_entries, audits=True) for _ in range(len(weights) * servers)
        ]
        self.answer_s, self.moved_at = answer_s, defaultdict(float)
        self.down, self.up = defaultdict(deque), defaultdict(deque)
        self.written, self.decided, self.halted, self.read = defaultdict(list), [], [], 0
        for link in range(len(self.scorers)):
            self.connect(link)

    def restart(self, link, max_entries, audits=True):
        """The server comes back as a new process, with those settings."""
        self.engine.detach(link)
        self.scorers[link] = self.scorer(max_entries=max_entries, audits=audits)
        self.connect(link, max_entries=max_entries, audits=audits)

    def connect(self, link, model=None, *, max_entries=None, audits=True):
        firm, server = divmod(link, self.servers)
        self.down[link].clear(), self.up[link].clear()
        self.scorers[link].detach(0)
        self.scorers[link].attach(0, model or self.models[firm])
        self.engine.attach(link, firm, server, max_entries=max_entries or self.max_entries, audits=audits)
        self.engine.expect(link, self.answer_s)

    def step(self):
        self.now += STEP_S
        step = self.engine.step(self.now)
        self.engine.check()
        for link, payload in step.sends:
            self.down[link].append(payload)
        for run in step.decided:
            assert run.start == len(self.written[run.session])
            self.written[run.session] += run.tokens
            self.moved_at[run.session] = self.now
        self.decided += step.decided
        self.halted += step.halted

    def stalled(self, seconds):
        """The running sessions that have had no token for so long, and the firms that each awaits."""
        return {
            name: np.flatnonzero(self.engine.owed(np.array([entry.slot]))[0]).tolist()
            for name, entry in self.engine.states[State.RUNNING].items()
            if self.now - self.moved_at[name] >= seconds
        }

    def score(self, link):
        while self.down[link]:
            self.scorers[link].receive(0, self.down[link].popleft())
        if work := self.scorers[link].next_pass():
            self.read += work.read
            self.up[link] += [answer.payload for answer in work.finish(work.run())]

    def deliver(self, link):
        while self.up[link]:
            self.engine.receive(link, self.up[link].popleft(), self.now + self.answer_s)

    def run(self, seed=0, links=None, steps=20000):
        """Let servers work in a random order until every session is over, or for that many steps."""
        rng = random.Random(seed)
        for _ in range(steps):
            self.step()
            if not self.engine.sessions:
                return
            for link in range(len(self.scorers)) if links is None else links:
                for act in (self.score, self.deliver):
                    if rng.random() < 0.7:
                        act(link)

    def expected(self, prompt, settings):
        return list(reference.tokens(self.models, self.roster, prompt, settings, self.models[0].pieces))
