"""A real worker among ten cells dials only its own, and leaves one only when it has the next."""

import asyncio

import pytest
from msgspec.structs import replace

from enbanc.coordinator.firms.links import Downlink
from enbanc.store.tables.registry import Seated
from enbanc.worker.joining import dialler
from tests.coordinator.court import until
from tests.worker.test_dialler import SERVER, Site, site  # noqa: F401

NAMES = [f"c{number:02}" for number in range(20)]


@pytest.fixture
async def cells(site: Site, monkeypatch: pytest.MonkeyPatch):  # noqa: F811
    """Each coordinator has a round every moment, and has seated all of its cell's other servers."""
    monkeypatch.setattr("enbanc.coordinator.firms.directory.Directory._lacking", lambda *_: set())
    site.seated = frozenset(Seated("a", number, frozenset("m"), 128, True) for number in range(30))
    for name in NAMES:
        await site.add(name)

    async def rounds() -> None:
        while True:
            for links in site.links.values():
                if links.directory.fresh:
                    links.publish(site.table, [])
            await asyncio.sleep(0.05)

    running = asyncio.create_task(rounds())
    yield site
    running.cancel()


def linked(cells: Site) -> set[str]:
    return {name for name, links in cells.links.items() if SERVER in links.servers}


def own(cells: Site) -> set[str]:
    return set(cells.table.coordinators_of(*SERVER))


def move(cells: Site) -> None:
    table = cells.table
    cells.table = replace(table, version=table.version + 1, cells=table.cells[1:] + table.cells[:1])


@pytest.mark.parametrize("listed", ["a stranger", "everybody", "everybody, without discovery"])
async def test_it_ends_with_links_to_its_own_cell_only(cells: Site, listed: str) -> None:
    strangers = [cells.addresses[name] for name in NAMES if name not in own(cells)]
    addresses = strangers[:1] if listed == "a stranger" else cells.addresses.values()
    async with cells.worker(*addresses, discover="without" not in listed) as worker:
        await until(lambda: linked(cells) == own(cells))
        assert len(own(cells)) == 2 and len(cells.dials) <= 6
        assert worker.dialler.twins == cells.table.firms["a"].members[
            cells.table.cell_of(min(own(cells)))
        ] - {0}


async def test_it_leaves_a_cell_only_once_it_has_the_next_and_no_session_needs_it(
    cells: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with cells.worker(cells.addresses[NAMES[0]]):
        await until(lambda: linked(cells) == own(cells))
        busy, idle = own(cells)
        monkeypatch.setattr(Downlink, "in_use", property(lambda link: link._links is cells.links.get(busy)))
        dials = cells.dials.copy()
        move(cells)
        closed = {name: cells.links.pop(name) for name in own(cells)}
        await until(
            lambda: (
                cells.links[idle].servers[SERVER].released
                and all(cells.dials[name] > dials[name] for name in closed)
            )
        )
        assert linked(cells) == {busy, idle}
        cells.links |= closed
        await until(lambda: linked(cells) == {busy, *own(cells)})
        monkeypatch.setattr(Downlink, "in_use", False)
        await until(lambda: linked(cells) == own(cells))


async def test_if_its_cell_lacks_the_store_it_finds_one_that_has_a_newer_table(
    cells: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(dialler, "_PATIENT_TURN_S", 0.5)
    async with cells.worker(cells.addresses[NAMES[0]]):
        await until(lambda: linked(cells) == own(cells))
        for name in own(cells):
            cells.links[name].directory.lapse(cells.links[name].servers.values())
        move(cells)
        await until(lambda: linked(cells) >= own(cells))


async def test_while_nobody_has_the_store_it_keeps_to_its_cell(
    cells: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(dialler, "_PATIENT_TURN_S", 0.3)
    async with cells.worker(cells.addresses[NAMES[0]]):
        await until(lambda: linked(cells) == own(cells))
        before = [cells.links[name].servers[SERVER] for name in own(cells)]
        for links in cells.links.values():
            links.directory.lapse(links.servers.values())
        await until(lambda: len(cells.dials) > 12)
        assert linked(cells) == own(cells)
        assert [cells.links[name].servers[SERVER] for name in own(cells)] == before
