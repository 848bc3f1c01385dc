"""Tokens are independent samples of the tempered blend. Every seed is fixed, so every verdict is too."""

import math

import numpy as np
import pytest

from enbanc import reference
from enbanc.decoding.arrays import F64, I64
from enbanc.domain.settings import Settings
from tests.oracle import toys

ROWS = np.array([(0, 0, 1, 12, 8, 8, 2, 1), (0, 0, 2, 2, 4, 3, 15, 6)]) / 32
WEIGHTS = (1, 2)
SAMPLES = 15_000
Z = 4.0
"""A right sampler would exceed this many standard deviations about once in 30,000 tests."""


def sample(rows: F64, seed: int, count: int, temperature: float = 1) -> I64:
    models = [toys.constant(str(firm), row) for firm, row in enumerate(rows)]
    settings = Settings(seed=seed, max_tokens=count, temperature=temperature, k=rows.shape[1])
    return np.fromiter(reference.tokens(models, toys.roster_of(models, WEIGHTS), [1], settings), np.int64)


def tempered(rows: F64, temperature: float = 1) -> F64:
    odds = np.average(rows, axis=0, weights=WEIGHTS) ** (1 / temperature)
    return odds / odds.sum()


def misfit(tokens: I64, shares: F64) -> float:
    """Pearson's chi-squared, as standard deviations of a normal (Wilson and Hilferty)."""
    seen, expected = np.bincount(tokens, minlength=len(shares)), shares * len(tokens)
    possible = expected > 0
    assert not seen[~possible].any()
    freedom = possible.sum() - 1
    ratio = ((seen - expected)[possible] ** 2 / expected[possible]).sum() / freedom
    return (ratio ** (1 / 3) - 1 + 2 / (9 * freedom)) / math.sqrt(2 / (9 * freedom))


def pair_misfit(first: I64, second: I64, shares: F64) -> float:
    return misfit(first * len(shares) + second, np.outer(shares, shares).ravel())


@pytest.mark.parametrize("temperature", [0.5, 1, 2])
def test_tokens_follow_the_tempered_blend_and_a_three_point_bias_would_show(temperature: float) -> None:
    tokens, shares = sample(ROWS, 1, SAMPLES, temperature), tempered(ROWS, temperature)
    assert misfit(tokens, shares) < Z
    for token in range(2, 8):
        biased = shares * (1 - shares[token] - 0.03) / (1 - shares[token])
        biased[token] = shares[token] + 0.03
        assert misfit(tokens, biased) > Z


def test_positions_are_independent() -> None:
    tokens, shares = sample(ROWS, 2, 2 * SAMPLES), tempered(ROWS)
    for lag in (1, 2, 3, 8, 256, 4096):
        blocks = tokens[: len(tokens) // (2 * lag) * 2 * lag].reshape(-1, 2, lag)
        assert pair_misfit(blocks[:, 0].ravel(), blocks[:, 1].ravel(), shares) < Z
    first, second = tokens[::2], tokens[1::2].copy()
    second[::16] = first[::16]
    assert pair_misfit(first, second, shares) > Z


def test_neighbouring_seeds_are_independent() -> None:
    runs, shares = np.array([sample(ROWS, seed, 11) for seed in range(1500)]), tempered(ROWS)
    assert misfit(runs[:, 0], shares) < Z
    assert pair_misfit(runs[::2].ravel(), runs[1::2].ravel(), shares) < Z
    assert pair_misfit(runs[::2, 1:].ravel(), runs[1::2, :-1].ravel(), shares) < Z


@pytest.mark.heavy
def test_the_far_tail_of_32000_tokens_gets_its_share() -> None:
    zipf = np.concatenate(([0, 0], 1 / np.arange(1, 31_999)))
    rows = np.array([zipf, np.concatenate(([0, 0], zipf[:1:-1]))]) / zipf.sum()
    tokens, shares = sample(rows, 3, 8000, 1.3), tempered(rows, 1.3)
    for bins in (np.arange(32_000) // 1000, np.arange(32_000) % 64):
        assert misfit(bins[tokens], np.bincount(bins, shares)) < Z
