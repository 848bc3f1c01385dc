"""A server sends nothing from a model that has gone wrong, and asks no more of one than its contract does."""

import asyncio
import time

import numpy as np
import pytest

from enbanc.config import WorkerConfig
from enbanc.domain.settings import Settings
from enbanc.wire.identity.credentials import Role
from enbanc.worker import containment, node
from enbanc.worker.holdings import Holdings
from enbanc.worker.watched import Unsound
from tests.coordinator.court import OFFER, until
from tests.engine.rig import MadeUp
from tests.worker.summing import asking

TEXT = np.arange(3, 9, dtype=np.int32)


class Failing(MadeUp):
    """It goes wrong for good as it scores its first session."""

    def __init__(self):
        super().__init__(0)
        self.fingerprint, self.vocabulary, self.context = OFFER.model, OFFER.vocabulary, OFFER.context
        self.wrong = False

    def probabilities(self, handle, prefix):
        self.wrong |= handle != 0
        row = np.zeros(self.vocabulary.size, np.float32)
        row[300:302] = (0.51, 0.49) if self.wrong else 0.5
        return row


@pytest.mark.parametrize("when", ["amid a pass", "while idle"])
async def test_a_lone_server_that_goes_wrong_ends_without_sending_a_score(court, monkeypatch, when):
    monkeypatch.setattr(node, "_PROBE_S", 0.25 if when == "while idle" else 3600)
    config, model = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address]), Failing()
    worker = node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model}, 1))
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: court.panel.seats)
        if when == "while idle":
            model.wrong = True
        else:
            court.panel.engine.open("session", [1, 500], 0, Settings(seed=1), now := time.monotonic())
            for link, payload in court.panel.engine.step(now).sends:
                court.panel.send(link, payload, now)
        await until(lambda: running.done() or worker._report.scored)
        assert not worker._report.scored
        assert running.exception().subgroup(Unsound)
        assert not court.panel.engine.step(time.monotonic()).decided
    finally:
        running.cancel()


class Accelerated(MadeUp):
    """It stacks its rows, and has one buffer for its lists."""

    buffer = np.zeros(10_000, np.int64)

    def rows(self, batch):
        return iter(np.stack(list(super().rows(batch))))

    def select(self, batch, banned):
        lists = super().select(batch, banned)
        self.buffer[: len(lists.entries)] = lists.entries
        return lists._replace(entries=self.buffer[: lists.ends[-1]])


@pytest.fixture
def served():
    [model] = Holdings({"m": Accelerated(0)}, 1).models.values()
    return model


def test_an_answer_that_only_shows_life_does_not_reach_the_back_end(served):
    lists, failed = containment.score(served, asking({}))
    assert (lists.ends.tolist(), failed) == ([0], [])


def test_lists_outlast_the_back_ends_next_call(served):
    first, right = served.score(asking({1: TEXT})), MadeUp(0).score(asking({1: TEXT}))
    served.score(asking({2: TEXT + 9}))
    assert first.entries.tolist() == right.entries[: right.ends[-1]].tolist()


def test_a_model_that_fails_on_its_probes_amid_a_pass_has_gone_wrong(served, monkeypatch):
    monkeypatch.setattr(Accelerated, "probabilities", lambda *_: 1 / 0)
    with pytest.raises(Unsound):
        containment.score(served, asking({1: TEXT}))
