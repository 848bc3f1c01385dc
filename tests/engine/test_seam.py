"""Rule 3: after a prompt that ends in a space, the first token starts with one."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc import reference
from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import VOCABULARY, MadeUp, Rig

SPACE, WORDS = 59, range(3, 15)
PIECES = [b"", b"", b"", *[b" word"] * len(WORDS), *[b","] * 44, b" "]


def expected(rig, prompt, settings):
    return list(reference.tokens(rig.models, rig.roster, prompt, settings, PIECES))


@pytest.mark.parametrize("mode", Reconstruction)
def test_the_engine_draws_as_the_reference_does(mode):
    rig, wanted, ways = Rig(drafter=MadeUp(9), max_entries=24, pieces=PIECES), {}, set()
    for seed, (temperature, size, _) in enumerate(itertools.product([0, 0.7], [1, 2, 9], range(6))):
        settings = Settings(
            seed=seed, temperature=temperature, max_tokens=size, reconstruction=mode, k=40, rule=3
        )
        settings = replace(settings, presence_penalty=seed % 2)
        wanted[str(seed)] = tokens = expected(rig, prompt := [1, 3 + seed], settings)
        plain = expected(rig, prompt, replace(settings, rule=2))
        assert PIECES[tokens[0]].startswith(b" ")
        assert (tokens == plain) == PIECES[plain[0]].startswith(b" ")
        ways.add("kept" if tokens == plain else "alone" if tokens[0] == SPACE else "redrawn")
        rig.engine.open(str(seed), prompt, 0, settings, 0)
    rig.run()
    assert (rig.written, rig.halted, rig.engine.sessions) == (wanted, [], 0)
    assert ways == {"kept", "redrawn", "alone"}


def test_a_new_owner_goes_on_at_any_point_of_the_draws():
    for seed, steps in itertools.product(range(4), range(0, 40, 5)):
        first, second = Rig(pieces=PIECES), Rig(pieces=PIECES)
        settings = Settings(seed=seed, max_tokens=8, rule=3)
        first.engine.open("s", [1, 7], 0, settings, 0)
        first.run(steps=steps)
        done = second.written["s"] = first.written["s"].copy()
        second.engine.open("s", [1, 7, *done], len(done), settings, 0)
        second.run()
        assert second.written["s"] == expected(first, [1, 7], settings)


def test_the_first_word_is_as_likely_as_among_the_words():
    rig = Rig((1,))
    row = np.zeros(VOCABULARY.size, np.float32)
    row[[3, 4, 20]] = 0.45, 0.15, 0.4
    rig.models[0].probabilities = lambda *_: row
    firsts = [
        expected(rig, [1], Settings(seed=seed, temperature=1, max_tokens=1, rule=3)) for seed in range(3000)
    ]
    assert firsts.count([3]) / len(firsts) == pytest.approx(0.75, abs=0.025)


def test_a_greedy_session_does_not_depend_on_its_seed():
    rig = Rig()
    for last in range(3, 20):
        settings = [Settings(seed=seed, temperature=0, max_tokens=2, rule=3) for seed in (0, 1, 2)]
        assert len({tuple(expected(rig, [1, last], each)) for each in settings}) == 1
