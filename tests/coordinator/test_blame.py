"""Which of a firm's three servers keep their seats when some of them score wrongly."""

import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.coordinator.hearings import witness_for
from enbanc.coordinator.vetting import Vetting
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.store.standing import ServerId, Standings
from enbanc.wire.frames import frame
from enbanc.wire.link import Release, Serve
from enbanc.worker.scorer import Scorer
from tests.coordinator.court import HELLO, OFFER, TOKENIZER, Court, until
from tests.engine.rig import MadeUp

SOUND, FAULTY, FAULTY_TOO = 0, 1, 2
FAR_DOWN = 36, 38
"""These are sound but for the token of that rank."""


class Styled(MadeUp):
    vocabulary, context = TOKENIZER.vocabulary, 4096

    def __init__(self, style):
        super().__init__(SOUND if style in FAR_DOWN else style)
        self._wrong_ranks = [style] * (style in FAR_DOWN)
        self.fingerprint = OFFER.model

    def probabilities(self, handle, prefix):
        row = super().probabilities(handle, prefix)
        row[np.argsort(-row)[self._wrong_ranks]] *= 0.9
        return np.pad(row, (100, self.vocabulary.size - 100 - len(row)))


async def serve(court: Court, number: int, styles: list[int], cap: int, gate: asyncio.Event) -> None:
    """A server with a real scorer, which answers only while the gate is open."""
    scorer, news = Scorer(max_entries=cap, audits=True), asyncio.Event()
    server = await court.join(replace(HELLO, server=number, max_entries=cap))

    def on_message(message):
        if isinstance(message, Serve):
            scorer.attach(message.lane, Styled(styles[number]))
        elif isinstance(message, Release):
            scorer.detach(message.lane)

    server.on_message = on_message
    server.on_payload = lambda lane, payload: (scorer.receive(lane, payload), news.set())
    while await news.wait() and await gate.wait():
        news.clear()
        while work := scorer.next_pass():
            for answer in work.run():
                server.write(frame(answer.feed, answer.payload))


@pytest.fixture
async def quarrel(court: Court):
    """Server 0 answers last, for sessions that it shares with either twin. So all three are unseated."""
    vetting, tasks = Vetting(court.store, court.links), []

    async def start(styles, caps=(128, 128, 128), **settings):
        gates = [asyncio.Event() for _ in styles]
        for number, each in enumerate(zip(caps, gates, strict=True)):
            tasks.append(asyncio.create_task(serve(court, number, styles, *each)))
        panel, engine = court.panel, court.panel.engine
        await until(lambda: len(panel.seats) == 3)
        for seed in range(12):
            request = Settings(seed=seed, max_tokens=5, **settings)
            engine.open(str(seed), [1, 700], 0, request, time.monotonic())
        for link, payload in engine.step(time.monotonic()).sends:
            panel.send(link, payload, time.monotonic())
        gates[1].set(), gates[2].set()
        await until(lambda: all(seat.proven for seat in panel.seats.values() if seat.number))
        gates[0].set()
        await until(lambda: court.links.disputed)
        assert (len(court.links.disputed), panel.seats) == (3, {})
        return vetting, gates

    yield start
    for task in tasks:
        task.cancel()


async def review_until(vetting: Vetting, condition) -> None:
    async with asyncio.timeout(20):
        while not condition():
            await vetting.review()
            await asyncio.sleep(0.01)


def seated(court: Court) -> set[int]:
    return {seat.number for seat in court.panel.seats.values()}


@pytest.mark.parametrize("caps", [(128, 128, 128), (128, 128, 8)], ids=["equal caps", "unequal caps"])
async def test_the_sound_servers_return_and_the_faulty_one_does_not(court: Court, quarrel, caps) -> None:
    vetting, _ = await quarrel([FAULTY, SOUND, SOUND], caps)
    await review_until(vetting, lambda: len(seated(court)) > 1 and not court.links.hearings)
    assert seated(court) == {1, 2}
    assert list((await Standings(court.store).read()).disputes) == [ServerId("a", 0)]


async def test_nobody_is_cleared_by_its_own_word(court: Court, quarrel) -> None:
    vetting, gates = await quarrel([FAULTY, SOUND, SOUND])
    gates[2].clear()
    hearings = lambda: court.links.hearings.values()  # noqa: E731
    await review_until(vetting, lambda: sum(x.engine.counters["lists"] for x in hearings()) == 2)
    for _ in range(3):
        await vetting.review()
    assert not seated(court)
    assert {server.status().state for server in court.links.servers.values()} == {"refused"}
    gates[2].set()
    await review_until(vetting, lambda: seated(court) == {1, 2})


async def test_two_servers_with_different_faults_do_not_outvote_a_sound_one(court: Court, quarrel) -> None:
    styles = [SOUND, FAULTY, FAULTY]
    vetting, _ = await quarrel(styles)
    styles[2] = FAULTY_TOO  # only now, or the two would have been found to differ before any hearing
    await review_until(vetting, lambda: court.links.hearings)
    await review_until(vetting, lambda: seated(court) or not court.links.hearings)
    disputes = (await Standings(court.store).read()).disputes
    assert {server.number: set(each) for server, each in disputes.items()} == {
        0: {1, 2},
        1: {0, 2},
        2: {0, 1},
    }
    assert not seated(court)
    await Standings(court.store).settle(ServerId("a", 0))
    await vetting.review()
    assert seated(court) == {0}


@pytest.mark.parametrize(
    ("rivals", "witness"),
    [
        ({0: [1], 1: [0]}, None),
        ({0: [0, 1], 1: [0]}, None),
        ({0: [1, 2], 1: [0], 2: [0]}, 2),
        ({0: [1, 2], 1: [0]}, 2),
        ({0: [1, 2], 1: [0, 1], 2: [0]}, None),
        ({0: [1, 2], 1: [0], 2: [0, 3], 3: [2]}, None),
        ({0: [2], 1: [0], 2: [0]}, None),
    ],
)
def test_a_witness_has_differed_from_the_same_rival_and_from_no_other(rivals, witness) -> None:
    disputes = {ServerId("a", number): dict.fromkeys(each, "") for number, each in rivals.items()}
    assert witness_for(ServerId("a", 1), 0, disputes) == (witness and ServerId("a", witness))


@pytest.mark.parametrize(("twin", "back"), [(FAR_DOWN[1], set()), (SOUND, {1, 2})])
async def test_a_hearing_asks_for_as_long_a_list_as_was_disputed(court: Court, quarrel, twin, back) -> None:
    styles = [FAR_DOWN[0], SOUND, SOUND]
    vetting, _ = await quarrel(styles, k=40, reconstruction=Reconstruction.RENORMALIZE)
    styles[2] = twin
    await review_until(vetting, lambda: court.links.hearings)
    await review_until(vetting, lambda: not court.links.hearings)
    await vetting.review()
    assert seated(court) == back
