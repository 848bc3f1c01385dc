"""The coordinator's engine and each firm's scorer, passing their real payloads without sockets."""

import random
from collections.abc import Sequence
from typing import NamedTuple

from enbanc.coordinator.engine import Engine
from enbanc.errors import Explained
from enbanc.lab.study.panel import Panel, Session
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


def hear(panel: Panel, sessions: Sequence[Session], lateness: float = 0.0) -> Hearing:
    """Run the sessions together to their ends. A firm sits out each turn with chance `lateness`."""
    size, rng = panel.roster.vocabulary.size, random.Random(sessions[0].settings.seed)
    engine = Engine(panel.roster, panel.drafter)
    scorers = [Scorer(max_entries=size, audits=False) for _ in panel.models]
    for firm, model in enumerate(panel.models):
        scorers[firm].attach(0, model)
        engine.attach(firm, firm, 0, max_entries=size, audits=False)
        engine.expect(firm, _TURN_S)  # a turn takes no longer for its nodes
    for number, (prompt, settings) in enumerate(sessions):
        engine.open(str(number), prompt, 0, settings, 0.0)

    outputs: list[list[int]] = [[] for _ in sessions]
    now, idle, uploaded = 0.0, 0, 0
    while engine.sessions:
        now += _TURN_S
        step = engine.step(now)
        idle = 0 if step.decided else idle + 1
        if step.halted or idle > _IDLE_TURNS:
            raise StudyError(f"the engine stopped short: {step.halted or 'it decides nothing'}")
        for run in step.decided:
            outputs[int(run.session)] += run.tokens
        for firm, payload in step.sends:
            scorers[firm].receive(0, payload)
        for firm, scorer in enumerate(scorers):
            if rng.random() >= lateness and (work := scorer.next_pass()):
                for answer in work.run():
                    uploaded += len(answer.payload)
                    engine.receive(firm, answer.payload, now)
    return Hearing(outputs, engine.counters, uploaded)
