"""Five cells' coordinators on one real store, with their rounds taken by hand."""

import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import pytest

from enbanc.coordinator.cells.revision import revise
from enbanc.coordinator.cells.steward import DOCUMENT, SETTLING_ROUNDS
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.firms.directory import Directory
from enbanc.coordinator.ownership import pulse as pulses
from enbanc.coordinator.ownership.diagnosis import CUT_ROUNDS
from enbanc.coordinator.ownership.pulse import Pulse, Round
from enbanc.coordinator.ownership.succession import DEAD_ROUNDS
from enbanc.coordinator.ownership.vitals import Probe, Vitals
from enbanc.store import Store, open_store
from enbanc.store.tables.registry import Heard, Registry, Seated
from tests.store.samples import ROSTER, request

NAMES = [f"c{number}" for number in range(10)]
SEATED = frozenset(Seated("a", number, frozenset("m"), 128, True) for number in range(15))


class Cluster:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.pulses: dict[str, Pulse] = {}
        self.found: dict[str, Round] = {}
        self.missing: dict[str, str] = {}
        """The firm or server that a coordinator has lost."""

    @property
    def table(self) -> Table:
        return max((found.table for found in self.found.values()), key=lambda table: table.version)

    async def rounds(self, count: int, without: Iterable[str] = ()) -> None:
        for name in [name for name in NAMES if name not in without] * count:
            pulse, now = self.pulses[name], time.monotonic()
            echoes = {"a": math.inf} | ({self.missing[name]: 0.0} if name in self.missing else {})
            pulse._probe.latest = Vitals(now, now, {ROSTER.id: echoes}, 0, 0)
            await pulse._beat()
            await pulse._watch()

    async def open(self, owners: Iterable[str], each: int) -> None:
        for owner in [*owners] * each:
            await self.store.sessions.create(request(), owner=owner)

    async def owners(self) -> Counter[str | None]:
        return Counter(lease.owner for lease in await self.store.ledger.leases())


@pytest.fixture
async def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Cluster]:
    monkeypatch.setattr("enbanc.coordinator.ownership.succession._STORE_WAITS", 0)
    for name in "SILENCE_S", "STUCK_S":  # Only rounds count here, however slow the machine is.
        monkeypatch.setattr(pulses, name, 1e9)
    async with contextlib.AsyncExitStack() as stack:
        cluster = Cluster(await stack.enter_async_context(await open_store(str(tmp_path / "store.db"))))
        await cluster.store.rosters.add(ROSTER)
        for name in NAMES:

            async def report(found: Round, name: str = name) -> None:
                cluster.found[name] = found

            pulse = cluster.pulses[name] = Pulse(name, str(tmp_path / "store.db"), Probe(dict, bool), report)
            pulse._loop.close()
            pulse.heard, pulse.for_firms = Heard(seated=SEATED), f"{name}:1"
            await stack.enter_async_context(pulse._store)
        await cluster.rounds(24)
        assert [len(cell) for cell in cluster.table.cells] == [2] * 5
        yield cluster


async def test_while_all_is_well_a_round_reads_two_cells_and_seldom_the_table(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    rows, peers = Counter[int](), Registry.peers

    async def counted(registry: Registry, only=None):
        rows[len(listed := await peers(registry, only))] += 1
        return listed

    monkeypatch.setattr(Registry, "peers", counted)
    version = cluster.table.version
    await cluster.rounds(41)
    assert (rows, cluster.table.version) == ({4: 400, 10: 10}, version)


async def test_a_dead_coordinators_sessions_go_to_its_cell_and_it_returns_there(cluster: Cluster) -> None:
    before = cluster.table.cells
    dead, mate = before[2]
    await cluster.open([dead], 20)
    await cluster.rounds(DEAD_ROUNDS + 1, without=[dead])
    assert await cluster.owners() == {mate: 20}
    await cluster.rounds(2, without=[dead])
    assert cluster.table.cells[2] == (mate,)
    version = cluster.table.version
    await cluster.rounds(10, without=[dead])
    assert cluster.table.version == version  # Those who did not watch it do not bring it back.
    await cluster.rounds(3)
    assert cluster.table.cells == before


@pytest.mark.parametrize("lost", [[2], [1, 2]], ids=["one", "two neighbours"])
async def test_lost_cells_sessions_spread_over_all_the_others(cluster: Cluster, lost: list[int]) -> None:
    dead = [name for cell in lost for name in cluster.table.cells[cell]]
    await cluster.open(dead, 80 // len(lost))
    await cluster.rounds(DEAD_ROUNDS * len(lost) + 2, without=dead)
    owners = await cluster.owners()
    assert owners.keys() == set(NAMES) - set(dead)
    await cluster.rounds(SETTLING_ROUNDS + 6, without=dead)
    assert [len(cell) for cell in cluster.table.cells] == [2] * (5 - len(lost))
    assert await cluster.owners() == owners


async def test_a_cell_that_lacks_a_firm_waits_to_be_lent_servers_and_then_gives_its_sessions_up(
    cluster: Cluster,
) -> None:
    cut = cluster.table.cells[3]
    await cluster.open(cut, 10)
    cluster.missing = dict.fromkeys(cut, "a")
    await cluster.rounds(2 * CUT_ROUNDS)
    assert await cluster.owners() == dict.fromkeys(cut, 10)
    await cluster.rounds(2 * CUT_ROUNDS - 1)
    assert (await cluster.owners()).keys().isdisjoint(cut)


async def test_other_cells_are_no_witnesses_for_a_server_that_they_do_not_have(cluster: Cluster) -> None:
    cell = cluster.table.cells[3]
    await cluster.open(cell, 10)
    cluster.missing = dict.fromkeys(cell, "a/9")
    await cluster.rounds(10 * CUT_ROUNDS)
    assert await cluster.owners() == dict.fromkeys(cell, 10)


@pytest.mark.parametrize("content", [None, b"{", b'{"cells": [["x"]]}'], ids=["lost", "cut short", "wrong"])
async def test_a_table_that_is_lost_or_damaged_is_written_again(
    cluster: Cluster, content: bytes | None
) -> None:
    registry, before = cluster.store.registry, await cluster.store.registry.get(DOCUMENT)
    await (registry.put(DOCUMENT, content) if content else registry.delete(DOCUMENT))
    await cluster.rounds(41)
    assert await registry.get(DOCUMENT) == before


async def test_servers_that_come_one_by_one_get_their_places_in_a_few_tables(cluster: Cluster) -> None:
    version = cluster.table.version
    for number in range(15, 60):
        heard = cluster.pulses["c0"].heard
        cluster.pulses["c0"].heard = Heard(seated=heard.seated | {min(SEATED)._replace(number=number)})
        await cluster.rounds(1)
    await cluster.rounds(10)
    assert (len(cluster.table.firms["a"].line), cluster.table.version) == (60, version + 2)


async def test_only_a_server_that_stays_away_loses_its_place(cluster: Cluster) -> None:
    for turn in range(SETTLING_ROUNDS + 8):
        for pulse in cluster.pulses.values():
            pulse.heard = Heard(seated=frozenset(x for x in SEATED if x.number not in (14, turn // 4)))
        await cluster.rounds(1)
    assert sorted(cluster.table.firms["a"].line) == list(range(14))


def test_a_coordinator_vouches_for_no_server_that_it_lacks_and_complains_of_no_guest() -> None:
    table = revise(Table(), dict.fromkeys(NAMES, "host:1"), SEATED)
    directory, [seated, *lacked] = Directory("c0"), table.firms["a"].members[table.cell_of("c0")]
    directory.publish(table, [], [])
    guest = min(set(range(15)) - {seated, *lacked})
    echoes = directory.comparable({"a": 9, f"a/{seated}": 9, f"a/{guest}": 0}, 8.5)
    assert echoes == {"a": 9, f"a/{seated}": 9} | {f"a/{number}": 8.5 for number in lacked}


async def test_one_coordinator_writes_a_death_into_the_table_even_the_last_writers(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    writers, replace = set(), Registry.replace

    async def noted(registry: Registry, *arguments) -> bool:
        writers.update(name for name, pulse in cluster.pulses.items() if pulse._store.registry is registry)
        return await replace(registry, *arguments)

    monkeypatch.setattr(Registry, "replace", noted)
    await cluster.rounds(2 * DEAD_ROUNDS, without=["c0", "c5"])
    assert (writers, cluster.table.lost.keys()) == ({"c1"}, {"c0", "c5"})


async def test_a_lone_heir_shares_a_full_coordinators_sessions_with_the_other_cells(cluster: Cluster) -> None:
    dead, mate = cluster.table.cells[2]
    await cluster.open([dead], 70)
    await cluster.rounds(2)
    await cluster.rounds(DEAD_ROUNDS + 2, without=[dead])
    assert dead not in (owners := await cluster.owners()) and owners[mate] < 30
