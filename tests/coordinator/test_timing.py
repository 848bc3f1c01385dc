"""What a sample puts a session's time to."""

import asyncio
import time
from unittest.mock import Mock

import numpy as np
import pytest

from enbanc.coordinator.timing.keeper import Timekeeper
from enbanc.coordinator.timing.sheet import Moment, Sheet
from enbanc.domain.settings import Settings
from enbanc.domain.timing import Cause, itemise
from enbanc.wire.link import ServerReport
from enbanc.wire.ticks import nap
from tests.coordinator.court import HELLO, Court, until
from tests.engine.rig import Rig


@pytest.mark.parametrize(
    ("has_begun", "answering", "mute", "outside", "expected"),
    [
        (False, [0, 1, 2], [], {}, {"reading": 1}),
        (False, [0], [3], {}, {"firm-3": 1}),
        (True, [0], [], {}, {"rounds": 1}),
        (True, [0], [], {"rounds": Cause.DRAFTER}, {"drafter": 1}),
        (True, [0, 1], [], {}, {"firm-2": 0.5, "firm-3": 0.5}),
        (True, [0, 1], [3], {}, {"firm-3": 1}),
        (True, [0, 1, 3], [], {"late_s": 0.75}, {"coordinator": 0.75, "firm-2": 0.25}),
        (True, [0, 1, 3], [], {"unsaved": {"s"}}, {"store": 1}),
        (True, [0], [], {"blamed": {"s": ["firm-0"]}}, {"firm-0": 1}),
    ],
)
def test_a_second_is_put_to_what_the_session_waits_for(has_begun, answering, mute, outside, expected):
    rig = Rig([1] * 4)
    sheet = Sheet(rig.engine, rig.roster.firms)
    rig.engine.open("s", [1, 7], 0, Settings(seed=1, max_tokens=300), 0)
    row = sheet.open("s", 0, Cause.QUEUE, 7)
    for links in [range(4)] * 10 * has_begun + [answering] * 20:
        rig.step()
        for link in links:
            rig.score(link)
            rig.deliver(link)
    sums = sheet.sample(Moment(1, 0, Cause.ROUNDS, (), {})._replace(**outside), np.isin(range(4), mute))
    items = itemise(*sheet.take([row]), rig.roster.firms, {})
    assert {item.firm or item.cause: item.seconds for item in items} == {"queue": 7} | expected
    assert (sums.sum(), sheet.take([row])[0].total_s) == (1, 0)


@pytest.mark.parametrize(("answered", "phase"), [(0, 0), (4, 0), (5, 1), (8, 1), (9, 2)])
def test_a_wait_for_a_token_is_counted_by_how_many_firms_have_answered(answered, phase):
    rig = Rig([1] * 10)
    sheet = Sheet(rig.engine, rig.roster.firms)
    rig.engine.open("s", [1, 7], 0, Settings(seed=1, max_tokens=300), 0)
    sheet.open("s", 0, Cause.QUEUE, 0)
    for links in [range(10)] * 10 + [range(answered)] * 20:
        rig.step()
        for link in links:
            rig.score(link)
            rig.deliver(link)
    sheet.sample(Moment(1, 0, Cause.ROUNDS, (), {}), np.zeros(10, np.bool_))
    assert sheet.phases.tolist() == [at == phase for at in range(3)]


async def test_a_loop_is_saturated_only_while_every_turn_has_work():
    async def work():
        while True:
            end = time.thread_time() + 0.001
            while time.thread_time() < end:
                pass
            await asyncio.sleep(0)

    busy = asyncio.create_task(work())
    assert (await nap(0.1))[1]
    busy.cancel()
    assert not all([(await nap(0.1))[1] for _ in range(5)])


async def test_a_servers_silence_counts(court: Court) -> None:
    server = await court.join(HELLO)
    await until(lambda: court.links.servers)
    [line] = court.links.servers.values()
    server.send(ServerReport(passes=1))
    await until(lambda: line.status().passes)
    keeper = Timekeeper(court.store, court.links, Mock(gateways=lambda _: []), Mock(held=[]), None, None)
    keeper._sample(time.monotonic() + 3600, 0, Cause.ROUNDS)
    assert "a/0" in keeper.spent.mute


async def test_a_report_of_a_long_pass_reaches_the_engine(court: Court, monkeypatch) -> None:
    """Nothing else keeps a server that reads for another coordinator from being taken for frozen."""
    server = await court.join(HELLO)
    await until(lambda: court.panel.seats)
    monkeypatch.setattr(court.panel.engine, "overhear", overhear := Mock())
    began = time.monotonic()
    for in_long_pass in False, True:
        server.send(ServerReport(in_long_pass=in_long_pass))
    await until(lambda: overhear.call_count == 2)
    assert [call.args[3] >= began for call in overhear.call_args_list] == [False, True]
