"""How well some firms' blend predicts a given text."""

from collections.abc import Sequence

import numpy as np

from enbanc.decoding.arrays import I64
from enbanc.decoding.codes import WHOLE, mass_of


def blended_loss(codes: I64, units: Sequence[int]) -> float:
    """In nats, summed. Row `i` has the code that firm `i` gave each token. The least mass counts as 1."""
    distinct, places = np.unique(codes, return_inverse=True)
    masses = np.array([mass_of(code) for code in distinct])[places]
    return float(-np.log(np.maximum(np.average(masses, 0, units), 1) / WHOLE).sum())
