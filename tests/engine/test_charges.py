"""A text is charged once, however often its session is seated."""

import pytest

from enbanc.coordinator.placement.states import Event
from enbanc.domain.settings import Settings
from tests.engine.test_fairness import HEAVY, LONG, court, play, submit
from tests.engine.test_room import limited

CONTRACT = [1, *[7] * 3999]


@pytest.mark.parametrize(("done", "texts"), [(0, 1), (5, 0)], ids=["new", "taken over"])
def test_a_session_that_is_seated_again_pays_no_more_for_its_text(done, texts):
    rig = limited(None)
    rig.written["a"] = CONTRACT[len(CONTRACT) - done :]
    rig.engine.open("a", CONTRACT, done, Settings(seed=1, max_tokens=50), 0, user=HEAVY)
    for _ in range(3):
        play(rig, 1)
        assert rig.engine.states.entries["a"].slot is not None
        rig.engine.notify("a", Event.GAVE_WAY)
    assert round(rig.engine.fairness.spending(rig.now)[HEAVY] / len(CONTRACT)) == texts


def test_a_session_that_draws_its_first_token_again_does_not_wait_for_its_own_charge():
    rig = court()
    play(rig, 10)
    submit(rig, "abc", LONG, max_tokens=5)
    rig.step()
    assert rig.engine.held_back == set("bc")
    rig.engine.notify("a", Event.GAVE_WAY)
    play(rig, 5)
    assert rig.written["a"]
    assert rig.engine.held_back == set("bc")
