"""A twin that answers after the token was decided is still compared."""

import pytest

from enbanc.domain.settings import Settings
from tests.engine.rig import MadeUp, Rig


@pytest.mark.parametrize("sound_for", [0, 5, 99])
def test_a_quick_server_that_goes_wrong_is_found_by_its_slow_twin(sound_for):
    class Quick(MadeUp):
        def probabilities(self, handle, prefix):
            return MadeUp(0 if len(prefix) < 2 + sound_for else 7).probabilities(handle, prefix)

    rig = Rig((1,), servers=2)
    rig.connect(0, Quick(0))
    rig.engine.open("session", [1, 7], 0, Settings(seed=1, max_tokens=12, ignore_eos=True), 0)
    rig.step()
    for _ in range(12):
        rig.score(0)
        rig.score(1)
        rig.deliver(0)
        rig.step()
        rig.deliver(1)
    assert len(text := rig.written["session"]) == 12
    found = {dispute: evidence.prefix.tolist() for dispute, evidence in rig.engine.disputes.items()}
    assert found == ({(0, frozenset({0, 1})): [1, 7, *text[:sound_for]]} if sound_for < 12 else {})
