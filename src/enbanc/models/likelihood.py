"""How likely a model finds each token of a given text."""

from collections.abc import Sequence

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import code_of
from enbanc.decoding.nucleus import checked
from enbanc.models.base import Model


def codes(model: Model, handle: int, passage: Sequence[int], start: int, end: int) -> list[int]:
    """The code of the probability of each token of `passage[start:end]`. `start` is at least 1."""
    wanted = passage[start:end]
    asks = np.zeros(len(wanted), ASK)
    asks["handle"], asks["trunk_size"], asks["branch"] = handle, start, start
    asks["branch_size"] = np.arange(len(wanted))
    rows = model.rows(Batch(np.array(passage, np.int32), asks))
    size = model.vocabulary.size
    return [code_of(checked(row, size)[token]) for row, token in zip(rows, wanted, strict=True)]
