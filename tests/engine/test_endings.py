"""Every session ends, with the reference's text or a true reason, whatever servers do meanwhile."""

import random
import zlib
from collections import Counter

import numpy as np
import pytest

from enbanc.coordinator.placement import homes
from enbanc.coordinator.verify import states
from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import Rig
from tests.engine.test_exact import PROMPT, SHAPES, Hostile

SIZE = 300
CAPS = 1, 2, 8, 64, 128, SIZE, SIZE


class Fragile(Hostile):
    breaks_one_in = 0

    def breaks_on(self, prefix):
        odds = self.breaks_one_in
        return odds and prefix[0] == 1 and zlib.crc32(np.int32([self.firm, *prefix])) % odds == 0

    def probabilities(self, handle, prefix):
        if self.breaks_on(prefix):
            raise RuntimeError("out of memory")
        return super().probabilities(handle, prefix)


class Story:
    """One seed's firms and sessions. Servers restart with other caps, are lost, and lag."""

    def __init__(self, seed):
        self.random = rng = random.Random(seed)
        models = [Fragile(firm, rng.choice(SHAPES), SIZE) for firm in range(rng.randint(1, 3))]
        weights, drafter = [rng.choice([1, 3]) for _ in models], Hostile(0, models[0].shape, SIZE)
        self.rig = rig = Rig(
            weights, models=models, servers=rng.randint(1, 3), drafter=drafter, draft_tokens=2
        )
        self.live = set(range(len(rig.scorers)))
        self.capped, self.unaudited = set(), set()
        """The firms that have ever had a server with a cap, or one that refused audits."""
        self.requests, self.expected, self.audits = {}, {}, set()
        for name in "abc":
            request = Settings(
                seed=rng.getrandbits(32),
                max_tokens=6,
                k=rng.choice([1, 8, 200]),
                temperature=rng.choice([0, 0, 1]),
                reconstruction=rng.choice([Reconstruction.EXACT, *Reconstruction]),
            )
            self.requests[name], self.expected[name] = request, rig.expected(PROMPT, request)
            self.audits |= {name} if rng.random() < 0.2 else set()
            rig.engine.open(name, PROMPT, 0, request, 0, audit=name in self.audits)
        rng.choice(models).breaks_one_in = rng.choice([0, 0, 15])

    def restart(self, link):
        cap, audits, firm = self.random.choice(CAPS), self.random.random() < 0.8, link // self.rig.servers
        self.capped |= {firm} if cap < SIZE else set()
        self.unaudited |= set() if audits else {firm}
        self.rig.restart(link, cap, audits)
        self.live.add(link)

    def play(self):
        rig, rng = self.rig, self.random
        for _ in range(rng.randrange(12)):
            link = rng.randrange(len(rig.scorers))
            if rng.random() < 0.6:
                self.restart(link)
            else:
                rig.engine.detach(link)
                self.live.discard(link)
            rig.run(
                rng.random(), [each for each in sorted(self.live) if rng.random() < 0.8], rng.randrange(5)
            )
        for firm in set(range(len(rig.models))) - {link // rig.servers for link in self.live}:
            self.restart(firm * rig.servers)
        rig.run(rng.random(), sorted(self.live), steps=2000)
        assert not rig.engine.sessions, "a session hangs"
        # A session that lacked a server rests and tries again. Now that none comes or goes, once must do.
        for halt in [halt for halt in rig.halted if halt.reason == "server_away"]:
            assert halt.firm in self.capped | self.unaudited
            rig.halted.remove(halt)
            name, written = halt.session, rig.written[halt.session]
            request, audit = self.requests[name], name in self.audits
            rig.engine.open(name, PROMPT + written, len(written), request, rig.now, audit=audit)
        rig.run(rng.random(), sorted(self.live), steps=2000)

    def endings(self):
        rig, halted = self.rig, {halt.session: halt for halt in self.rig.halted}
        assert not rig.engine.sessions, "a session hangs"
        for name, expected in self.expected.items():
            written = rig.written[name]
            assert written == expected[: len(written) if name in halted else None]
            assert not any(
                m.breaks_on(PROMPT + written[:at]) for m in rig.models for at in range(len(written))
            )
            _, firm, reason = halted.get(name, (name, 0, "finished"))
            assert {
                "finished": True,
                "model_failed": rig.models[firm].breaks_on(PROMPT + written),
                "disclosure_cap": firm in self.capped,
                "audit_refused": name in self.audits and firm in self.unaudited,
            }[reason], f"{reason} is not true of firm {firm}"
            yield reason


@pytest.mark.parametrize(
    "first", [0, *(pytest.param(first, marks=pytest.mark.heavy) for first in range(80, 800, 80))]
)
def test_every_session_ends(first, monkeypatch):
    monkeypatch.setattr(homes, "FEWEST_SESSIONS", 2)
    seen = Counter()
    for seed in range(first, first + 80):
        try:
            story = Story(seed)
            story.play()
            seen.update(story.endings())
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert seen.keys() == {"finished", "model_failed", "disclosure_cap", "audit_refused"}


def test_any_answer_ends_a_debt_and_only_a_follow_up_makes_one():
    answers = states.TRANSITIONS[:, [states.LIST, states.WITHHOLD, states.FAIL]]
    assert (answers >= states.LISTED).all()
    assert (states.TRANSITIONS[:, states.LIST] == states.LISTED).all()
    assert states.TRANSITIONS[states.LISTED, states.FOLLOW_UP] == states.FOLLOWED_UP
