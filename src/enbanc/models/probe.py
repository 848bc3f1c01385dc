"""Fixed prefixes whose scores show whether two servers really compute the same model."""

import hashlib

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.models.bans import with_bans
from enbanc.models.base import Model

_LENGTHS = (1, 2, 3, 5, 13, 24)
_ENTRIES = 1024
_HANDLE = 0


def probe(model: Model) -> str:
    """A digest of the model's scores. Call it before the model serves any session; it also warms it."""
    vocabulary = model.vocabulary
    # Low ids are the common tokens, and the short period makes the prefix repeat itself.
    tokens = (260 + 37 * (np.arange(max(_LENGTHS)) % 11) ** 2) % vocabulary.size
    asks = np.zeros(len(_LENGTHS), ASK)
    asks["handle"] = _HANDLE
    asks["trunk_size"] = asks["branch"] = 1
    asks["branch_size"] = np.minimum(_LENGTHS, model.context) - 1
    asks["k"] = min(_ENTRIES, vocabulary.size)
    asks["top_p"] = 1 << 16
    # A digest is pinned to the fingerprint for life, so it must not depend on which tokens may end a text.
    banned = tuple(sorted(vocabulary.banned + vocabulary.more_eos))
    lists = with_bans(model, banned).score(Batch(tokens.astype(np.int32), asks))
    model.forget(_HANDLE)
    digest = hashlib.sha256(lists.entries[: lists.ends[-1]].astype("<i8").tobytes())
    return digest.hexdigest()[:32]


def score_one_token(model: Model) -> None:
    """The least work that a pass can hold. Call it before the model serves any session."""
    asks = np.zeros(1, ASK)
    asks["handle"], asks["trunk_size"], asks["k"], asks["top_p"] = _HANDLE, 1, 1, 1 << 16
    model.score(Batch(np.array([260 % model.vocabulary.size], np.int32), asks))
    model.forget(_HANDLE)
