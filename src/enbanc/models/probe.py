"""Fixed prefixes whose scores show whether two servers really compute the same model."""

import hashlib
from itertools import combinations, islice
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, I32, Batch, Lists
from enbanc.models.bans import with_bans
from enbanc.models.base import Model

HANDLE = 0
"""No session has it."""
_MOST_EARLIER = 7


class Probe(NamedTuple):
    """Prefixes of `probe_text`, and how many entries are listed for each."""

    lengths: tuple[int, ...]
    entries: int

    @property
    def tokens(self) -> int:
        return sum(self.lengths)

    def batch(self, model: Model) -> Batch:
        asks = np.zeros(len(self.lengths), ASK)
        asks["handle"] = HANDLE
        asks["trunk_size"] = asks["branch"] = 1
        asks["branch_size"] = np.minimum(self.lengths, model.context) - 1
        asks["k"] = min(self.entries, model.vocabulary.size)
        asks["top_p"] = 1 << 16
        return Batch(probe_text(model)[: max(self.lengths)], asks)


FULL = Probe((1, 2, 3, 5, 13, 24), 1024)
SHORT = Probe((3,), 64)
"""It is cheap enough to follow every pass."""


def probe(model: Model) -> str:
    """A digest of the model's scores. It also warms the model."""
    return _digest(model)


def bare_probe(model: Model) -> str:
    """The same with no token banned, which holds even if an ordinary token is made to end a text."""
    return _digest(model, ())


def earlier_probes(model: Model) -> tuple[str, ...]:
    """What it was before any ordinary tokens were made to end a text, the fewest first."""
    banned, ends = model.vocabulary.banned, model.vocabulary.more_eos
    fewer = (each for size in reversed(range(len(ends))) for each in combinations(ends, size))
    return tuple(_digest(model, banned + each) for each in islice(fewer, _MOST_EARLIER))


def probe_text(model: Model) -> I32:
    """Low ids are the common tokens, and the short period makes the text repeat itself."""
    places = np.arange(min(max(FULL.lengths), model.context), dtype=np.int32)
    return (260 + 37 * (places % 11) ** 2) % model.vocabulary.size


def digest_of(lists: Lists) -> str:
    return hashlib.sha256(lists.entries[: lists.ends[-1]].astype("<i8").tobytes()).hexdigest()[:32]


def _digest(model: Model, bans: tuple[int, ...] | None = None) -> str:
    vocabulary = model.vocabulary
    # A digest is pinned to the fingerprint for life, so it must not depend on which tokens may end a text.
    banned = tuple(sorted(vocabulary.banned + vocabulary.more_eos if bans is None else bans))
    try:
        return digest_of(with_bans(model, banned).score(FULL.batch(model)))
    finally:
        model.forget(HANDLE)


def score_one_token(model: Model) -> None:
    """The least work that a pass can hold. Call it before the model serves any session."""
    asks = np.zeros(1, ASK)
    asks["handle"], asks["trunk_size"], asks["k"], asks["top_p"] = HANDLE, 1, 1, 1 << 16
    model.score(Batch(np.array([260 % model.vocabulary.size], np.int32), asks))
    model.forget(HANDLE)
