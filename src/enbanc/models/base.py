"""The interface between a model and the rest of the system. Drafters use it too."""

from abc import ABC, abstractmethod
from collections.abc import Iterator

import numpy as np

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.decoding.select import select_rows
from enbanc.domain.roster import Vocabulary


class Model(ABC):
    """Next-token probabilities as a pure function of the prefix.

    The same prefix must give the same bits whatever else is in the batch, whatever was cached,
    and on every machine that reports the same fingerprint.
    """

    fingerprint: str
    vocabulary: Vocabulary
    context: int
    read_tokens = 16384
    """The most prompt to read in one pass."""
    thread_safe = False
    """Whether several threads may call `score` at once."""

    @abstractmethod
    def probabilities(self, handle: int, prefix: I32) -> F32:
        """One probability for each token of the vocabulary. `handle` names a session's cache."""

    def read(self, handle: int, prefix: I32) -> None:  # noqa: B027
        """Warm the cache of `handle` with a part of a long prompt."""

    def forget(self, handle: int) -> None:  # noqa: B027
        """Drop whatever is cached for `handle`."""

    def rows(self, batch: Batch) -> Iterator[F32]:
        """The probabilities of every position of a pass, in order. Override it to batch."""
        for position in range(len(batch.asks)):
            yield self.probabilities(int(batch.asks[position]["handle"]), batch.prefix(position))

    def score(self, batch: Batch) -> Lists:
        """The list that each position of a pass asks for."""
        banned = np.array(self.vocabulary.banned, np.int32)
        return select_rows(self.rows(batch), batch.asks, banned, self.vocabulary.size)
