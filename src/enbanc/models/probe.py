"""Fixed prefixes whose scores show whether two servers really compute the same model."""

import hashlib
from itertools import combinations, islice

import numpy as np

from enbanc.decoding.arrays import ASK, I32, Batch
from enbanc.models.bans import with_bans
from enbanc.models.base import Model

_LENGTHS = (1, 2, 3, 5, 13, 24)
SHORT_PROBE_TOKENS, PROBE_TOKENS = 3, sum(_LENGTHS)
_ENTRIES = 1024
_HANDLE = 0
_MOST_EARLIER = 7


def probe(model: Model) -> str:
    """A digest of the model's scores. It also warms the model."""
    return _digest(model, _LENGTHS, _ENTRIES)


def bare_probe(model: Model) -> str:
    """The same with no token banned, which holds even if an ordinary token is made to end a text."""
    return _digest(model, _LENGTHS, _ENTRIES, ())


def earlier_probes(model: Model) -> tuple[str, ...]:
    """What it was before any ordinary tokens were made to end a text, the fewest first."""
    banned, ends = model.vocabulary.banned, model.vocabulary.more_eos
    fewer = (each for size in reversed(range(len(ends))) for each in combinations(ends, size))
    return tuple(_digest(model, _LENGTHS, _ENTRIES, banned + each) for each in islice(fewer, _MOST_EARLIER))


def short_probe(model: Model) -> str:
    """The same for one short prefix, which is cheap enough to follow every pass."""
    return _digest(model, (SHORT_PROBE_TOKENS,), 64)


def probe_text(model: Model) -> I32:
    """Low ids are the common tokens, and the short period makes the text repeat itself."""
    places = np.arange(min(max(_LENGTHS), model.context), dtype=np.int32)
    return (260 + 37 * (places % 11) ** 2) % model.vocabulary.size


def _digest(model: Model, lengths: tuple[int, ...], entries: int, bans: tuple[int, ...] | None = None) -> str:
    vocabulary = model.vocabulary
    tokens = probe_text(model)[: max(lengths)]
    asks = np.zeros(len(lengths), ASK)
    asks["handle"] = _HANDLE
    asks["trunk_size"] = asks["branch"] = 1
    asks["branch_size"] = np.minimum(lengths, model.context) - 1
    asks["k"] = min(entries, vocabulary.size)
    asks["top_p"] = 1 << 16
    # A digest is pinned to the fingerprint for life, so it must not depend on which tokens may end a text.
    banned = tuple(sorted(vocabulary.banned + vocabulary.more_eos if bans is None else bans))
    try:
        lists = with_bans(model, banned).score(Batch(tokens, asks))
        return hashlib.sha256(lists.entries[: lists.ends[-1]].astype("<i8").tobytes()).hexdigest()[:32]
    finally:
        model.forget(_HANDLE)


def score_one_token(model: Model) -> None:
    """The least work that a pass can hold. Call it before the model serves any session."""
    asks = np.zeros(1, ASK)
    asks["handle"], asks["trunk_size"], asks["k"], asks["top_p"] = _HANDLE, 1, 1, 1 << 16
    model.score(Batch(np.array([260 % model.vocabulary.size], np.int32), asks))
    model.forget(_HANDLE)
