"""The search among the tokens that no firm listed."""

import time
from collections import Counter

import numpy as np
import pytest

from enbanc.decoding.blend import SPAN, UNIFORM, decide, new_blend
from enbanc.decoding.codes import UNIT, code_of
from enbanc.decoding.penalties import Penalty, drop, dropped_boost
from enbanc.decoding.unlisted import luckiest_unlisted, new_sweep
from enbanc.domain.roster import Member, Roster
from enbanc.models.standins import standin_tokenizer


@pytest.mark.parametrize("heat", [0, 1, 7, 600, UNIT, 2 * UNIT])
def test_it_finds_the_token_that_scoring_every_one_finds(heat: int) -> None:
    rng = np.random.default_rng(heat)
    for size in 3, 256, 1500:
        sweep = new_sweep(size)
        for _ in range(100):
            listed, banned, output = (
                rng.integers(0, rng.integers(size) + 1, rng.integers(2 * size), np.int32) for _ in range(3)
            )
            key = int(rng.integers(-(1 << 63), 1 << 63))
            frequency, presence = rng.choice([0, 0, 1, -1, 20, -20, 2 * UNIT, -2 * UNIT], 2).tolist()
            times = Counter(output.tolist())
            boosts = {
                token: dropped_boost(key, token, heat, drop(times[token], frequency, presence))
                for token in sorted(set(range(size)) - {*listed.tolist(), *banned.tolist()})
            }
            found = luckiest_unlisted(sweep, listed, banned, key, heat, Penalty(frequency, presence, output))
            assert found == max(boosts, key=boosts.__getitem__, default=-1)


@pytest.mark.parametrize("heat", [0, 1, 600])
def test_a_cold_verdict_costs_about_as_much_as_a_warm_one(heat: int) -> None:
    blend, sweep = new_blend(Roster((Member("a", 1, "m"),), standin_tokenizer().vocabulary, 4096))
    entries, spans = np.array([700 << 16 | code_of(0.5)]), np.array([(0, 1, 1.0)], SPAN)
    penalty = Penalty(0, 2 * UNIT, np.arange(500, 700, dtype=np.int32))

    def cost(heat: int, position: int) -> float:
        began = time.thread_time()
        decide(blend, sweep, entries, spans, UNIFORM, 1, position, heat, penalty)
        return time.thread_time() - began

    cold, warm = np.median([(cost(heat, at), cost(UNIT, at)) for at in range(200)], axis=0)
    assert cold < 5 * warm
