"""What a gateway makes of a whole coordinator's status."""

import time
from types import SimpleNamespace

import msgspec
import pytest

from enbanc.coordinator import node
from enbanc.coordinator.firms.panel import Panel, Seat
from enbanc.coordinator.placement.states import State
from enbanc.domain.session import NewSession
from enbanc.domain.settings import Settings
from enbanc.gateway.status.gauges import paused
from enbanc.wire.feed import SILENCE_S, Status
from enbanc.wire.feeds import Feeds
from tests.coordinator.court import Court
from tests.coordinator.test_rosters_in_use import coordinator_of
from tests.engine.rig import Rig
from tests.simulation.parts import Letters
from tests.wire.test_feeds import Feed


def fill(rig: Rig, link: int) -> None:
    """An earlier session takes all of that server's room."""
    rig.engine.limit(link, 100)
    rig.engine.open("filler", [1, 7], 0, Settings(seed=2, max_tokens=300, ignore_eos=True), 0)
    rig.step()


async def test_only_a_session_that_is_being_written_vouches_for_the_firms(court: Court) -> None:
    rig, coordinator = Rig([1]), coordinator_of(court)
    panel = Panel(rig.roster, Letters(rig.models[0]), rig.engine, time.monotonic() + 3600)
    coordinator._links.add(panel)
    await court.store.rosters.add(rig.roster)
    user = await court.store.accounts.add_user("ada", "a")
    settings = Settings(seed=1, max_tokens=300, ignore_eos=True)
    new = NewSession(user=user.id, roster=panel.id, prompt=[1, 7], settings=settings)
    session = (await court.store.sessions.create(new, owner="me"))[0].id
    fill(rig, 0)
    coordinator._sessions.adopt(await court.store.sessions.read(session), panel, 0)
    lacking = {panel.id: ["firm-0"]}
    other = Status("other", 1, lacking, lacking, {}, {}, rosters={panel.id: 1})

    def named() -> list[str]:
        feeds = Feeds(lambda _: None, lambda: None, lambda: None)
        own = msgspec.structs.replace(coordinator._status(), absent={panel.id: []}, fit=True)
        feeds.live = {Feed(): own, Feed(): other}
        feeds.review()
        return feeds.waiting_for("another session", panel.id)

    rig.step()
    assert session in rig.engine.states[State.AWAITING_ROOM]
    assert named() == ["firm-0"]
    rig.engine.close("filler")
    rig.engine.limit(0, None)
    rig.step()
    assert session in rig.engine.states[State.RUNNING]
    assert named() == ["firm-0"]
    panel.backdate("firm-0", time.monotonic() - SILENCE_S)
    assert paused([coordinator._status()]) == 1
    panel.backdate("firm-0", time.monotonic() + 3600)
    rig.run(steps=10)
    assert rig.written[session]
    assert named() == []


async def test_a_hung_firm_is_named_for_a_new_roster_whose_sessions_await_room(
    court: Court, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The rosters differ in a weight. The second firm's server heartbeats, and answers nothing."""
    old, new, coordinator = Rig([1, 1]), Rig([2, 1]), coordinator_of(court)
    user = await court.store.accounts.add_user("ada", "a")
    lines = [SimpleNamespace(heard_at=0.0, payload_at=0.0, working_at=0.0) for _ in range(2)]
    fill(new, 1)
    for lane, rig in enumerate((old, new)):
        panel = Panel(rig.roster, Letters(rig.models[0]), rig.engine, 0)
        coordinator._links.add(panel)
        panel.seats = {at: Seat(line, lane, at, 0, f"firm-{at}/0", True) for at, line in enumerate(lines)}
        await court.store.rosters.add(rig.roster)
        settings = Settings(seed=1, max_tokens=300, ignore_eos=True)
        request = NewSession(user=user.id, roster=panel.id, prompt=[1, 7], settings=settings)
        session = (await court.store.sessions.create(request, owner="me"))[0].id
        coordinator._sessions.adopt(await court.store.sessions.read(session), panel, 0)
        rig.run(steps=10)
        rig.run(links=[0], steps=100)
    lines[0].heard_at = lines[0].payload_at = lines[1].heard_at = old.now
    monkeypatch.setattr(node, "time", SimpleNamespace(monotonic=lambda: old.now, thread_time=float))
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    well: dict[str, list[str]] = {old.roster.id: [], new.roster.id: []}
    idle = Status("idle", 0, well, well, {}, {})
    feeds.live = {Feed(): msgspec.structs.replace(coordinator._status(), fit=True), Feed(): idle}
    feeds.review()
    assert feeds.absent(old.roster.id) == ["firm-1"]
    assert session in new.engine.states[State.AWAITING_ROOM]
    assert (feeds.waiting_for(session, new.roster.id), feeds.absent(new.roster.id)) == (["firm-1"],) * 2
