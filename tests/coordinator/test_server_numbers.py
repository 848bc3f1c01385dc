"""A server's number names one process, at all coordinators."""

import pytest
from msgspec.structs import replace

from enbanc.coordinator.firms.vetting import Vetting
from enbanc.coordinator.ownership.succession import Succession
from enbanc.store import Coordinator
from enbanc.store.tables.registry import Heard
from enbanc.wire.link import Serve
from tests.coordinator.court import HELLO, Court, until


async def answer(court: Court, process: int) -> object:
    return await (await court.join(replace(HELLO, process=process))).got.get()


@pytest.fixture
async def second(court: Court) -> Court:
    """A coordinator whose colleague has seated process 1, and still hears it."""
    assert isinstance(await answer(court, 1), Serve)
    heard = court.links.processes()
    court.restart()
    court.links.elsewhere = heard
    return court


async def test_a_number_that_is_in_use_at_one_coordinator_is_refused_at_another(second, monkeypatch) -> None:
    monkeypatch.setattr("enbanc.coordinator.firms.links._NUMBER_S", 0)
    assert "its own number" in str(await answer(second, 2))


async def test_a_process_that_waits_for_a_number_does_not_keep_its_holder_out(second: Court) -> None:
    await second.join(replace(HELLO, process=2))
    await until(lambda: second.links.tenures)
    assert isinstance(await answer(second, 1), Serve)


async def test_a_process_that_has_lost_its_number_is_unseated_everywhere(court: Court) -> None:
    assert isinstance(await answer(court, 1), Serve)
    vetting, panel, links = Vetting(court.store, court.links), court.panel, court.links
    court.restart()  # It takes the first for dead.
    assert isinstance(await answer(court, 2), Serve)
    links.elsewhere = court.links.processes()
    await vetting.review()
    assert not panel.seats


def test_a_dead_coordinator_keeps_no_number_in_use() -> None:
    succession = Succession("a")
    listed = [Coordinator(name, "", False, 1, heard=Heard(frozenset([n]))) for n, name in enumerate("abc")]
    succession.observe(listed)
    assert succession.heard_by_others() == {1, 2}
    succession.gone("b")
    succession.observe(listed)
    assert succession.heard_by_others() == {2}
