"""What holds a drained roster's panel, on a whole coordinator."""

import asyncio
from collections import Counter

from enbanc.config import CoordinatorConfig
from enbanc.coordinator.audit.audits import _Replay
from enbanc.coordinator.node import Coordinator
from enbanc.store.tables.standing import Cap, ServerId
from tests.coordinator.court import Court


def coordinator_of(court: Court) -> Coordinator:
    config = CoordinatorConfig(store=str(court.folder / "store.db"), identity="")
    coordinator = Coordinator("me", config, court.credentials, court.store, None)
    coordinator._links.add(court.panel)
    coordinator._vetting.informed.set()
    return coordinator


async def test_an_audit_that_begins_while_the_rosters_are_read_keeps_its_panel(court: Court, monkeypatch):
    await court.store.rosters.add(court.panel.roster)
    await court.store.rosters.add(court.convene("model-b").roster)
    coordinator, read = coordinator_of(court), court.store.rosters.all

    async def read_while_an_audit_begins(**options):
        coordinator._audits.rosters += Counter([court.panel.id])
        return [record for record in await read(**options) if not record.current]

    monkeypatch.setattr(court.store.polled.rosters, "all", read_while_an_audit_begins)
    await coordinator._review()
    assert coordinator._links.panels.get(court.panel.id) is court.panel


async def test_a_model_is_not_served_only_if_no_server_holds_it_be_it_away(court: Court):
    coordinator = coordinator_of(court)
    links, replay = coordinator._links, _Replay("session", [], court.panel, finding=asyncio.Future())
    links.servers["a", 0] = None
    links.caps = {ServerId("a", 0): Cap(128, True, frozenset(["model-b"]))}
    assert coordinator._audits._excuse(replay, ["a"]).verdict == "model_not_served"
    links.caps[ServerId("a", 1)] = Cap(128, True, frozenset(["model-a"]))
    assert coordinator._audits._excuse(replay, ["a"]).verdict == "firm_absent"
