import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.wire.frames import frame
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Hello, Notice, Release, Serve
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from enbanc.worker.pacer import Pacer
from tests.coordinator.court import HELLO, OFFER, Court, until
from tests.engine.rig import MadeUp


@pytest.mark.parametrize(
    ("hello", "cause"),
    [
        (replace(HELLO, firm="b"), "not in roster"),
        (replace(HELLO, offers=[replace(OFFER, model="other")]), "needs model model-a"),
        (
            replace(HELLO, offers=[replace(OFFER, vocabulary=replace(OFFER.vocabulary, tokenizer="x"))]),
            "tokenizer",
        ),
        (replace(HELLO, offers=[replace(OFFER, context=100)]), "shorter context"),
    ],
)
async def test_a_wrong_server_is_told_why_and_never_seated(court: Court, hello: Hello, cause: str) -> None:
    notice = await (await court.join(hello)).got.get()
    assert isinstance(notice, Notice)
    assert cause in notice.reason
    assert not court.panel.seats
    assert court.panel.roll_call(time.monotonic())[0] == ["a"]


@pytest.mark.parametrize("number", [0, 1], ids=["reconnect", "second server"])
async def test_other_probe_scores_are_refused_even_after_a_restart(court: Court, number: int) -> None:
    first = await court.join(HELLO)
    assert await first.got.get() == Serve(1, "model-a")
    first.close("restart")
    await until(lambda: not court.panel.seats)
    court.restart()
    second = await court.join(replace(HELLO, server=number, offers=[replace(OFFER, probe="drifted")]))
    assert "probes" in (await second.got.get()).reason
    assert not court.panel.seats


async def test_a_duplicate_number_does_not_unseat_a_live_server(court: Court) -> None:
    first = await court.join(HELLO)
    await first.got.get()
    seats = dict(court.panel.seats)
    assert "its own number" in (await (await court.join(HELLO)).got.get()).reason
    assert court.panel.seats == seats


async def test_one_server_serves_two_rosters_until_one_drains(court: Court) -> None:
    server = await court.join(replace(HELLO, offers=[OFFER, replace(OFFER, model="model-b", probe="b")]))
    assert await server.got.get() == Serve(1, "model-a")
    newer = court.convene("model-b")
    assert await server.got.get() == Serve(2, "model-b")
    court.links.remove(court.panel.id)
    assert await server.got.get() == Release(1)
    assert (len(court.panel.seats), len(newer.seats)) == (0, 1)


async def test_a_malformed_answer_unseats_the_server(court: Court) -> None:
    server = await court.join(HELLO)
    await server.got.get()
    court.ask()
    server.write(frame(1, b"\xff" * 40))
    await server.ended
    assert not court.panel.seats


async def test_heartbeats_and_reconnects_do_not_excuse_a_missing_answer(court: Court) -> None:
    server = await court.join(HELLO)
    await server.got.get()
    court.ask()
    await until(lambda: court.panel.roll_call(time.monotonic())[1] == ["a"])
    assert not server.ended.done()
    server.close("restart")
    await until(lambda: not court.panel.seats)
    await (await court.join(HELLO)).got.get()
    court.panel.engine.step(time.monotonic())
    assert court.panel.roll_call(time.monotonic()) == (["a"], ["a"])


async def quickest_s(court: Court, on_prefix=len, **settings) -> float:
    """What a real server that was never asked anything says that an empty round would take."""
    model, told, stop = MadeUp(0), [], asyncio.Event()
    model.vocabulary, model.context, model.fingerprint = OFFER.vocabulary, OFFER.context, OFFER.model

    def probabilities(_, prefix):
        on_prefix(prefix)
        return np.full(OFFER.vocabulary.size, 1 / OFFER.vocabulary.size, np.float32)

    model.probabilities = probabilities
    court.panel.engine.expect = lambda _, quickest_s: told.append(quickest_s)
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address], **settings)
    running = asyncio.create_task(
        Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model})).run(stop)
    )
    await until(lambda: any(told))
    stop.set()
    await running
    return told[-1]


async def test_a_server_that_was_never_asked_anything_tells_how_quickly_it_could_answer(court: Court) -> None:
    assert 0.07 < await quickest_s(court, pass_ms=70) < 60


async def test_the_shortest_pass_of_a_model_whose_tokens_take_time_has_one_token(court: Court, monkeypatch):
    """Otherwise a busy round would look fixed, and every draft free."""
    sizes = []
    monkeypatch.setattr(Pacer, "now", lambda _: 60.0 * sum(sizes))
    assert await quickest_s(court, lambda prefix: sizes.append(len(prefix))) // 60 == 1


@pytest.mark.parametrize("dropped", [False, True], ids=["still connected", "dropped"])
async def test_a_new_roster_does_not_start_a_firms_silence_afresh(court: Court, dropped: bool) -> None:
    await (await court.join(replace(HELLO, offers=[OFFER, replace(OFFER, model="model-b")]))).got.get()
    assert court.convene("model-c").roll_call(time.monotonic())[1] == []
    line = court.links.servers["a", 0]
    line.heard_at -= 3
    if dropped:
        line.close("the peer sent nothing")
    assert court.convene("model-b").roll_call(time.monotonic()) == (["a"], ["a"])
