"""Nothing counts from a model that has gone wrong, and no more is asked of one than its contract does."""

import asyncio
import contextlib
import math
import time

import numpy as np
import pytest

from enbanc.config import WorkerConfig
from enbanc.decoding.codes import MAX_CODE
from enbanc.domain.settings import Settings
from enbanc.models.bans import with_bans
from enbanc.models.probe import FULL, SHORT
from enbanc.wire.identity.credentials import Role
from enbanc.worker import containment, node
from enbanc.worker.holdings import Holdings
from enbanc.worker.watched import Calls, Unsound
from tests.coordinator.court import OFFER, until
from tests.engine.rig import MadeUp
from tests.worker.summing import asking

TEXT = np.arange(3, 9, dtype=np.int32)
RIGHT, WRONG = 300, 301


class Failing(MadeUp):
    """It goes wrong for good at a position of a session. It computes each batch from its end, probe first."""

    def __init__(self, sound_positions=0):
        super().__init__(0)
        self.fingerprint, self.vocabulary, self.context = OFFER.model, OFFER.vocabulary, OFFER.context
        self.wrong, self.left, self.batches = False, sound_positions, []

    def rows(self, batch):
        self.batches.append(batch.asks["handle"].tolist())
        return reversed(list(super().rows(batch._replace(asks=batch.asks[::-1]))))

    def probabilities(self, handle, prefix):
        self.left -= handle != 0
        self.wrong |= self.left < 0
        row = np.zeros(self.vocabulary.size, np.float32)
        row[WRONG if self.wrong else RIGHT] = 1
        return row


@contextlib.asynccontextmanager
async def serving(court, model):
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    worker = node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model}))
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: court.panel.seats)
        yield running
    finally:
        running.cancel()


async def written(court, is_over):
    """The engine steps whenever an answer has come, so also between the last one and the server's end."""
    tokens = []

    def step():
        found = court.panel.engine.step(now := time.monotonic())
        tokens.extend(token for run in found.decided for token in run.tokens)
        for link, payload in found.sends:
            court.panel.send(link, payload, now)
        return is_over()

    court.links.on_work = step
    court.panel.engine.open("session", [1, 500], 0, Settings(seed=1, max_tokens=40), time.monotonic())
    await until(step)
    return tokens


@pytest.mark.parametrize("sound_positions", [0, 1, 7])
async def test_a_lone_server_that_goes_wrong_ends_and_its_last_lists_decide_no_token(court, sound_positions):
    async with serving(court, Failing(sound_positions)) as running:
        tokens = await written(court, lambda: running.done() and not court.panel.seats)
        assert running.exception().subgroup(Unsound)
    assert court.panel.engine.counters["lists"] > sound_positions, "no wrong list was sent"
    assert tokens == [RIGHT] * len(tokens) and len(tokens) <= sound_positions


async def test_a_server_that_goes_wrong_while_idle_ends(court, monkeypatch):
    monkeypatch.setattr(node, "_PROBE_S", 0.25)
    async with serving(court, model := Failing()) as running:
        model.wrong = True
        await until(running.done)
        assert running.exception().subgroup(Unsound)


async def test_the_last_lists_of_an_idle_server_are_vouched_for(court):
    async with serving(court, Failing(math.inf)):
        assert await written(court, lambda: not court.panel.engine.sessions) == [RIGHT] * 40


@pytest.mark.parametrize("bans", [None, (0, 1, 7)])
@pytest.mark.parametrize("fully", [False, True])
def test_a_probe_goes_in_the_next_batch_and_fails_there(bans, fully):
    holdings = Holdings({"m": (model := Failing(3))})
    served, probe = with_bans(holdings.models[model.fingerprint], bans), FULL if fully else SHORT

    def one_pass():
        served.score(asking({1: TEXT}))
        return holdings.prove(fully=holdings.models if fully else (), later=True)

    if bans:  # They change the probes' lists, so those are noted first.
        one_pass()
        model.left += 1
    model.batches.clear()
    assert [one_pass() for _ in range(2)] == [Calls(1, 0, 0), Calls(1, 0, probe.tokens)]
    assert model.batches == [[1], [1] + [0] * len(probe.lengths)]
    model.wrong = True
    with pytest.raises(Unsound):
        one_pass()


def test_a_probe_that_finds_no_room_in_a_batch_gets_a_call_of_its_own(monkeypatch):
    holdings = Holdings({"m": (model := Failing(math.inf))})
    [served], rows = holdings.models.values(), model.rows
    monkeypatch.setattr(model, "rows", lambda batch: rows(batch) if len(batch.asks) == 1 else 1 / 0)
    for probes in 0, 1:
        assert served.score(asking({1: TEXT})).entries.tolist() == [RIGHT << 16 | MAX_CODE]
        assert holdings.prove(later=True).probes == probes
    assert not holdings.owes_probe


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
    [model] = Holdings({"m": Accelerated(0)}).models.values()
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
