"""Real servers with a small budget, dialling several coordinators that each have several rosters."""

import asyncio
import contextlib
import time
from collections import defaultdict

import numpy as np
import pytest

from enbanc import reference
from enbanc.config import WorkerConfig
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.decoding.codes import UNIT
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.forest import varint
from enbanc.forest.work import Terms
from enbanc.wire import address
from enbanc.wire.hearing import Summons
from enbanc.wire.identity.credentials import Role
from enbanc.wire.reuse import handle_of
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from enbanc.worker.testimony import give_testimony
from tests.coordinator.court import until
from tests.engine.rig import VOCABULARY
from tests.worker.pooled import Fixed

pytestmark = pytest.mark.heavy
BUDGET, FIRMS = 1000, "ab"


class Suits:
    def suits(self, _):
        return True


class Bench:
    """A coordinator's links and engines."""

    def __init__(self, court):
        self.links = Links(Trust(court.store, court.credentials), 60, lambda: None, lambda: None)
        self.written, self.asked, self.halted = defaultdict(list), {}, []

    def convene(self, firms=FIRMS, weight=1):
        members = tuple(Member(x, weight + at, f"style-{at}") for at, x in enumerate(firms))
        roster = Roster(members, VOCABULARY, Fixed.context)
        self.links.add(panel := Panel(roster, Suits(), Engine(roster, None), time.monotonic()))
        return panel

    def begin(self, panel, name, size, max_tokens=30):
        prompt, settings = [1, *[7] * (size - 1)], Settings(seed=size, max_tokens=max_tokens, ignore_eos=True)
        self.asked[name] = panel.roster, prompt, settings
        panel.engine.open(name, prompt, 0, settings, time.monotonic())

    @property
    def done(self):
        return all(len(self.written[name]) == each[2].max_tokens for name, each in self.asked.items())

    async def run(self):
        while True:
            await asyncio.sleep(0.005)
            for panel in self.links.panels.values():
                step = panel.engine.step(now := time.monotonic())
                for link, payload in step.sends:
                    panel.send(link, payload, now)
                panel.roll_call(now)
                self.halted += step.halted
                for run in step.decided:
                    self.written[run.session] += run.tokens


@contextlib.asynccontextmanager
async def consortium(court, coordinators):
    benches, models = [Bench(court) for _ in range(coordinators)], [Fixed(n, BUDGET) for n in range(2)]
    loop, tls = asyncio.get_running_loop(), court.credentials.for_firms
    listeners = [
        await loop.create_server(lambda x=x: Downlink(x.links), "127.0.0.1", 0, ssl=tls) for x in benches
    ]
    targets = [address.join(*listener.sockets[0].getsockname()) for listener in listeners]
    jobs = [bench.run() for bench in benches]
    for firm, model in zip(FIRMS, models, strict=True):
        config = WorkerConfig(firm=firm, identity="", models=["m"], coordinators=targets)
        worker = Worker(config, court.issue(Role.FIRM, firm), Holdings({"m": model}))
        jobs.append(worker.run(asyncio.Event()))
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        yield benches, models
    finally:
        for task in tasks:
            task.cancel()
        ends = await asyncio.gather(*tasks, return_exceptions=True)
        for listener, bench in zip(listeners, benches, strict=True):
            listener.close()
            for server in list(bench.links.servers.values()):
                server.close("done")
    assert all(isinstance(end, asyncio.CancelledError) for end in ends)


async def seated(*panels):
    await until(lambda: all(len(panel.seats) == len(FIRMS) for panel in panels))


async def all_end_in_turn(benches, models, peak="peak"):
    """Sessions that pushed each other out would have their prompts read for every token."""
    await until(lambda: all(bench.done for bench in benches))
    text = 0
    for bench in benches:
        assert not bench.halted
        for name, (roster, prompt, settings) in bench.asked.items():
            alone = [Fixed(n, None) for n in range(2)]
            assert bench.written[name] == list(reference.tokens(alone, roster, prompt, settings))
            text += len(prompt) + settings.max_tokens
    for model in models:
        assert getattr(model, peak) <= BUDGET
        assert model.computed.total() < 8 * text


PROBE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="OTHER-42: a probe runs beside it")


@pytest.mark.parametrize(
    ("size", "peak"),
    [(600, "peak"), pytest.param(1500, "peak", marks=PROBE), (1500, "peak_between_probes")],
    ids=["above a share", "above the budget", "above the budget, between probes"],
)
async def test_big_sessions_of_several_coordinators_take_turns(court, size, peak):
    async with consortium(court, 3) as (benches, models):
        await seated(*(panels := [bench.convene() for bench in benches]))
        for number in range(6):
            benches[number % 3].begin(panels[number % 3], str(number), size + number, 60)
        await all_end_in_turn(benches, models, peak)


async def test_a_witness_with_no_spare_room_reads_in_slices_too(court):
    async with consortium(court, 1) as ([bench], models):
        await seated(panel := bench.convene())
        for number in range(2):
            bench.begin(panel, str(number), 300 + number, 100)
        await until(lambda: bench.written["0"] and bench.written["1"])
        witness, read, steps, heard = models[0], models[0].read, [], []

        def measured(handle, prefix):
            if handle == handle_of("hearings"):
                steps.append(len(prefix) - witness.held.get(handle, 0))
            read(handle, prefix)

        witness.read, bench.links.on_testimony = measured, lambda _, testimony: heard.append(testimony)
        terms = Terms(1, 400, 8, UNIT, key=0, heat=0, reach=0, audit=0)
        summons = Summons(0, witness.fingerprint, VOCABULARY.banned, terms, varint.pack(np.full(450, 7)))
        bench.links.servers["a", 0].send(summons)
        await until(lambda: heard)
        assert heard == [give_testimony(Fixed(0, None), summons)]
        assert max(steps) <= witness.read_tokens and sum(steps) == 450
        await all_end_in_turn([bench], models)


async def test_a_new_roster_waits_for_the_room_that_the_old_one_holds(court):
    async with consortium(court, 1) as ([bench], models):
        await seated(old := bench.convene())
        for number in range(2):
            bench.begin(old, f"old {number}", 300 + number, 100)
        await until(lambda: bench.written["old 1"])
        new = bench.convene(weight=2)
        for number in range(2):
            bench.begin(new, f"new {number}", 330 + number, 100)
        await all_end_in_turn([bench], models)


async def test_a_lost_coordinators_caches_make_way(court):
    async with consortium(court, 2) as ([lost, heir], models):
        await seated(gone := lost.convene(), panel := heir.convene())
        lost.begin(gone, "orphan", 600, 3000)
        await until(lambda: lost.written["orphan"])
        lost.links.remove(gone.id)
        heir.begin(panel, "new", 610)
        await all_end_in_turn([heir], models)


async def test_a_roster_that_lacks_a_firm_keeps_nobody_waiting(court):
    async with consortium(court, 1) as ([bench], models):
        await seated(stuck := bench.convene("abc"), panel := bench.convene())
        stuck.engine.open("stuck", [7] * 700, 0, Settings(seed=1), time.monotonic())
        await until(lambda: all(max(model.held.copy().values(), default=0) == 700 for model in models))
        bench.begin(panel, "new", 600)
        await all_end_in_turn([bench], models)


async def test_a_big_session_gets_its_turn_at_a_server_that_another_coordinator_keeps_full(court):
    async with consortium(court, 2) as ([busy, other], models):
        await seated(crowd := busy.convene(), panel := other.convene())
        for number in range(40):
            busy.begin(crowd, str(number), 100 + number, 20 + number)
        await until(lambda: busy.written["2"])
        other.begin(panel, "big", 900)
        await until(lambda: other.done)
        assert not busy.written["39"]
        await all_end_in_turn([busy, other], models)
