"""Every state of a session has a way out, and the engine takes it."""

import pytest

from enbanc.coordinator.placement.states import LINGER_S, RETRY_S, TRANSITIONS, Event, State
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.tuning import Tuning
from tests.engine.rig import STEP_S, Rig
from tests.engine.test_fairness import LONG, SHORT, SMALL, court, play, submit


def reachable(state, events):
    found = {state}
    for _ in State:
        found |= {to for at in found for event, to in TRANSITIONS.get(at, {}).items() if event in events}
    return found


@pytest.mark.parametrize("state", [state for state in State if state is not State.CLOSED], ids=str)
def test_every_state_can_be_reached_closed_and_left_without_being_closed(state):
    assert state in reachable(State.QUEUED, set(Event))
    assert TRANSITIONS[state][Event.CLOSED] is State.CLOSED
    onward = reachable(state, {Event.ADMITTED, Event.STORE_CAUGHT_UP, Event.TIME_UP})
    assert (State.CLOSED if state is State.LEAVING else State.RUNNING) in onward


def brought_to(state, request):
    rig = court(tuning=SMALL if state is State.HELD_BACK else Tuning())
    play(rig, 10)
    if state is State.HELD_BACK:
        submit(rig, ["spree"], LONG, max_tokens=1)
        play(rig, 10)
    if state is State.AWAITING_ROOM:
        rig.engine.limit(0, 600)
    rig.engine.open("s", SHORT, 0, request, rig.now)
    if state is not State.QUEUED:
        play(rig, 5)
    events = {
        State.AWAITING_STORE: Event.STORE_BEHIND,
        State.RESTING: Event.DISPUTED,
        State.LEAVING: Event.SURRENDERED,
    }
    if state in events:
        rig.engine.notify("s", events[state])
    assert rig.engine.states.entries["s"].state is state
    return rig


@pytest.mark.parametrize("state", sorted(TRANSITIONS.keys() - {State.LEAVING}, key=str), ids=str)
@pytest.mark.parametrize("reconstruction", [Reconstruction.EXACT, Reconstruction.UNIFORM])
def test_from_each_state_a_session_goes_on_to_write_the_same_text(state, reconstruction):
    request = Settings(seed=5, max_tokens=30, temperature=1.3, k=9, reconstruction=reconstruction)
    rig = brought_to(state, request)
    play(rig, 3)
    rig.engine.notify("s", Event.STORE_CAUGHT_UP)
    rig.run()
    assert rig.written["s"] == rig.expected(SHORT, request)
    assert not rig.engine.sessions


@pytest.mark.parametrize("state", TRANSITIONS, ids=str)
def test_a_session_that_is_closed_in_any_state_leaves_nothing(state):
    rig = brought_to(state, Settings(seed=5, max_tokens=30))
    for session in list(rig.engine.states.entries):
        rig.engine.close(session)
    play(rig, 3)
    assert not any(rig.engine.states[each] for each in State)
    assert not rig.engine.fairness.spending(rig.now)
    assert (rig.scorers[0].sessions, rig.engine.full_firm) == (0, None)


@pytest.mark.parametrize(
    ("event", "lasts_s", "then"), [(Event.DISPUTED, RETRY_S, 1), (Event.SURRENDERED, LINGER_S, 0)]
)
def test_an_idle_engine_wakes_when_a_sessions_time_is_up(event, lasts_s, then):
    rig = Rig([1])
    rig.engine.open("s", SHORT, 0, Settings(seed=1, max_tokens=300), 0)
    play(rig, 3)
    rig.engine.notify("s", event)
    began, state = rig.now, rig.engine.states.entries["s"].state
    while rig.now + STEP_S < began + lasts_s:
        play(rig, 1)
        assert rig.engine.step(rig.now).wake_at <= began + lasts_s
        assert "s" in rig.engine.states[state]
    play(rig, 2)
    assert len(rig.engine.states[State.RUNNING]) == rig.engine.sessions == then
