"""The coordinator's engine and each firm's scorer, passing their real payloads without sockets."""

import random
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.coordinator.engine import Engine
from enbanc.errors import Explained
from enbanc.forest.work import Work
from enbanc.lab.study.panel import Ensemble, Prompted
from enbanc.worker.scorer import Scorer

_TURN_S = 0.05
_IDLE_TURNS = 1000


class StudyError(Explained):
    """The engine did not finish a session."""


class Hearing(NamedTuple):
    outputs: list[list[int]]
    counters: dict[str, int]
    uploaded: int
    """The bytes of all firms' payloads, without the transport's framing."""
    follow_ups: Counter[int]
    """How many were sent at each level."""
    failed: int
    """The sessions that ended early because of the cap."""


def hear(
    panel: Ensemble,
    sessions: Sequence[Prompted],
    lateness: float = 0.0,
    *,
    max_entries: int = DEFAULT_MAX_ENTRIES,
    drafts: bool = True,
) -> Hearing:
    """Run the sessions together to their ends. A firm sits out each turn with chance `lateness`."""
    rng = random.Random(sessions[0].settings.seed)
    engine = Engine(panel.roster, panel.drafter) if drafts else Engine(panel.roster, None, draft_tokens=0)
    scorers = [Scorer(max_entries=max_entries, audits=False) for _ in panel.models]
    for firm, model in enumerate(panel.models):
        scorers[firm].attach(0, model)
        engine.attach(firm, firm, 0, max_entries=max_entries, audits=False)
        engine.expect(firm, _TURN_S)  # a turn takes no longer for its nodes
    for number, (prompt, settings) in enumerate(sessions):
        engine.open(str(number), prompt, 0, settings, 0.0)

    outputs: list[list[int]] = [[] for _ in sessions]
    now, idle, uploaded, failed, follow_ups = 0.0, 0, 0, 0, Counter[int]()
    while engine.sessions:
        now += _TURN_S
        step = engine.step(now)
        idle = 0 if step.decided else idle + 1
        failed += len(step.halted)
        if any(halt.reason != "disclosure_cap" for halt in step.halted) or idle > _IDLE_TURNS:
            raise StudyError(f"the engine stopped short: {step.halted or 'it decides nothing'}")
        for run in step.decided:
            outputs[int(run.session)] += run.tokens
        for firm, payload in step.sends:
            scorers[firm].receive(0, payload)
            if firm == 0:
                follow_ups.update(question.level for question in Work.decode(payload).follow_ups)
        for firm, scorer in enumerate(scorers):
            if rng.random() >= lateness and (work := scorer.next_pass()):
                for answer in work.finish(work.run()):
                    uploaded += len(answer.payload)
                    engine.receive(firm, answer.payload, now)
    return Hearing(outputs, engine.counters, uploaded, follow_ups, failed)
