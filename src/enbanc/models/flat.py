"""The smallest possible model, which a node runs at start-up to load its kernels."""

import numpy as np

from enbanc.decoding.arrays import F32, I32
from enbanc.domain.roster import Vocabulary
from enbanc.models.base import Model


class FlatModel(Model):
    fingerprint = "flat"
    vocabulary = Vocabulary("flat", size=4, eos=1, banned=(0,))
    context = 16

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return np.full(4, 0.25, np.float32)
