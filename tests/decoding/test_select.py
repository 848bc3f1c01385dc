"""The pruned search for a list agrees with sorting the whole row."""

import time

import numba
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT, WHOLE, code_of, mass_of
from enbanc.decoding.noise import mix, unrounded_tables
from enbanc.decoding.nucleus import checked
from enbanc.decoding.penalties import NO_PENALTY, Penalty, penalised_boost
from enbanc.decoding.select import select_rows

BANNED = np.array([0, 1], np.int32)


def every_score(row, key, heat, penalty=NO_PENALTY):
    return _every_score(row, key, heat, penalty)


@numba.njit
def _every_score(row, key, heat, penalty):
    return np.array(
        [
            mass_of(code_of(row[token])) * penalised_boost(key, token, heat, penalty)
            for token in range(len(row))
        ]
    )


def shaped_row(shape, size, rng):
    weights = {
        "zipf": lambda: rng.permutation(np.arange(1, size + 1) ** -1.3),
        "flat": lambda: np.ones(size),
        "tied": lambda: rng.integers(0, 3, size) + (np.arange(size) == 2),
        "one-hot": lambda: np.arange(size) == rng.integers(size),
        "steep": lambda: np.exp(rng.normal(0, 12, size)),
    }[shape]()
    return (weights / weights.sum()).astype(np.float32)


@settings(max_examples=800, deadline=None, derandomize=True)
@given(
    shape=st.sampled_from(["zipf", "flat", "tied", "one-hot", "steep"]),
    size=st.sampled_from([5, 300, 1024, 32000, 70001]),
    k=st.sampled_from([0, 1, 2, 8, 64, 320, 1023, 1024, 100000]),
    heat=st.sampled_from([0, 1, UNIT // 10, UNIT, 2 * UNIT]),
    reach=st.sampled_from([0, 1, 30]),
    penalties=st.just((0, 0))
    | st.tuples(*[st.sampled_from([0, UNIT // 3, 2 * UNIT, -UNIT // 3, -2 * UNIT])] * 2),
    seed=st.integers(0, 2**32),
)
def test_a_list_is_the_head_of_the_sorted_row(shape, size, k, heat, reach, penalties, seed):
    row = shaped_row(shape, size, np.random.default_rng(seed))
    key, rng = mix(seed, 92), np.random.default_rng(seed)
    best = np.argsort(-every_score(row, key, heat))[:12]
    text = rng.permutation([*rng.choice(best, 62), *rng.integers(size, size=30)]).astype(np.int32)
    asks = np.array([(0, 0, 80, 80, 12, k, UNIT, seed, heat, reach, *penalties, 7, 0)], ASK)
    lists = select_rows([row], Batch(text, asks), BANNED, size)

    scores = every_score(row, key, heat, Penalty(*penalties, text[7:]))
    scores[BANNED] = 0
    head = np.argsort(-scores, kind="stable")[:k]
    least = np.sqrt(np.sort(scores)[-2:].prod()) / reach if reach else 0
    head = head[(scores[head] > 0) & (scores[head] >= least)]
    assert (lists.entries[: lists.ends[1]] >> 16).tolist() == sorted(head)
    assert lists.cutoffs[0] == max(np.delete(scores, head).max(), least / 1.25)


def test_no_table_entry_is_near_a_rounding_tie():
    for table in unrounded_tables():
        assert np.abs(table % 1 - 0.5).min() > 1e-6


def test_rounding_keeps_a_probability_to_one_part_in_two_thousand():
    for probability in np.geomspace(1e-8, 1, 500):
        assert mass_of(code_of(probability)) / WHOLE == pytest.approx(probability, rel=1 / 1700)


@pytest.mark.parametrize("row", [[0.5, float("nan"), 0.5], [1.5, -0.5, 0], [2, 1, 0], [1, 0]])
def test_a_row_that_is_no_distribution_is_refused(row):
    with pytest.raises(ValueError, match="a model must return"):
        checked(np.array(row, np.float32), 3)


@settings(max_examples=200, deadline=None, derandomize=True)
@given(
    shape=st.sampled_from(["zipf", "flat", "tied", "one-hot", "steep"]),
    size=st.sampled_from([5, 300, 32000, 70001]),
    top_p=st.sampled_from([0, 1, UNIT // 2, 58982, UNIT - 1]),
    seed=st.integers(0, 2**32),
)
def test_a_nucleus_is_the_shortest_head_of_the_sorted_row(shape, size, top_p, seed):
    row = shaped_row(shape, size, np.random.default_rng(seed))
    asks = np.array([(0, 0, 7, 0, 2, size, top_p, 0, 0, 0, 0, 0, 0, 0)], ASK)
    lists = select_rows([row], Batch(np.zeros(9, np.int32), asks), BANNED, size)

    masses = every_score(row, 0, 0).astype(np.int64)
    masses[BANNED] = 0
    order = np.argsort(-masses, kind="stable")[: np.count_nonzero(masses)]
    head = np.sort(order[: np.searchsorted(np.cumsum(masses[order]) * UNIT, masses.sum() * top_p) + 1])
    expected = zip(head.tolist(), (masses[head] / masses[head].sum()).astype(np.float32), strict=True)
    assert lists.entries[: lists.ends[1]].tolist() == [token << 16 | code_of(p) for token, p in expected]


def test_a_whole_row_costs_little_more_when_top_p_has_put_it_out_of_order():
    size = 32000
    row = shaped_row("zipf", size, np.random.default_rng(0))

    def cost(top_p):
        asks = np.zeros(1, ASK)
        asks["k"], asks["top_p"], asks["trunk_size"] = size, top_p, 1
        began = time.thread_time()
        lists = select_rows([row], Batch(np.ones(1, np.int32), asks), BANNED, size)
        spent, listed = time.thread_time() - began, lists.entries[: lists.ends[1]]
        assert len(listed) > size / 2
        assert (np.diff(listed) > 0).all()
        return spent

    assert min(cost(UNIT - 60) for _ in range(5)) < 20 * min(cost(UNIT) for _ in range(5))
