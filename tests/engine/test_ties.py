"""A tie goes to the lowest id, and that is proven however many tokens share it."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import Rig
from tests.engine.test_exact import PROMPT, Fixed, Hostile


def play(models, cap, request, weights=(1, 2, 3)):
    rig = Rig(weights[: len(models)], models=models, max_entries=cap)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run()
    return rig


@pytest.mark.parametrize("cap", [1, 8, 128])
@pytest.mark.parametrize("penalty", [0, 2])
def test_more_tokens_tie_than_a_list_can_hold(cap, penalty):
    request = Settings(seed=1, temperature=0, frequency_penalty=penalty, max_tokens=12)
    rig = play([Hostile(firm, "flat") for firm in range(3)], cap, request)
    assert (rig.halted, rig.written["s"]) == ([], rig.expected(PROMPT, request))


def test_the_fill_of_a_uniform_session_ties_once_its_listed_tokens_are_penalised():
    rows = np.ones((2, 300))
    rows[0, 100:110], rows[1, 105:115] = 3, 4
    request = Settings(
        seed=1, temperature=0, presence_penalty=2, max_tokens=25, k=10, reconstruction=Reconstruction.UNIFORM
    )
    rig, uncapped = (play([*map(Fixed, rows)], cap, request) for cap in (8, 300))
    assert (rig.halted, rig.written["s"]) == ([], rig.expected(PROMPT, request))
    dropped = [[mass for run in each.decided for mass in run.dropped] for each in (rig, uncapped)]
    assert dropped[0] == dropped[1]


@settings(max_examples=250, deadline=None, derandomize=True)
@given(
    rows=st.integers(0, 2**32),
    firms=st.integers(1, 3),
    cap=st.sampled_from([1, 2, 4, 8, 16]),
    step=st.sampled_from([2**-10, 2**-9, 1]),
    penalty=st.sampled_from([0, 0, 0.001, 0.6932, -0.001]),
    temperature=st.sampled_from([0, 0, 1e-4]),
    reconstruction=st.sampled_from(list(Reconstruction)),
)
def test_a_near_tie_is_never_guessed(rows, firms, cap, step, penalty, **request):
    """Masses differ by a code or two, which a cut-off is too coarse to tell, and the firms rank apart."""
    rng = np.random.default_rng(rows)
    models = [Fixed(1 + step * rng.integers(0, 3, 40) * (rng.random(40) < 0.5)) for _ in range(firms)]
    request = Settings(seed=rows, max_tokens=5, k=20, frequency_penalty=penalty, **request)
    rig = play(models, cap, request)
    assert rig.written["s"] == rig.expected(PROMPT, request)[: len(rig.written["s"]) if rig.halted else None]
