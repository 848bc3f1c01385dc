"""Works out the allowed tokens for every guided position of a pass, from the texts themselves."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.constraints.guide import Follower
from enbanc.decoding.allowed import UNGUIDED, Allowed, TokenSet
from enbanc.decoding.arrays import I64, Batch
from enbanc.decoding.blend import EXACT


class Guided(NamedTuple):
    """A session's positions in a batch."""

    places: range
    follower: Follower | None
    """None if its constraint cannot be followed here."""
    rebuild: int = EXACT
    top_k: int = 0


class Rules:
    """Collects those of a pass's batches."""

    def __init__(self) -> None:
        self._numbers: dict[tuple[TokenSet, int, int], int] = {}

    def add(self, batch: Batch, sessions: Sequence[Guided]) -> list[int]:
        """Give the asks their rules' numbers. Returns the places at which no token is allowed."""
        tokens, numbers, barred = batch.tokens, self._numbers, list[int]()
        for places, follower, rebuild, top_k in sessions:
            if follower is None:
                barred += places
                continue
            asks, guide, own = batch.asks[places.start : places.stop], follower.guide, []
            trunk = follower.at(tokens[asks[0]["trunk"] :][: asks[0]["trunk_size"]])
            for place, start, size in zip(
                places, asks["branch"].tolist(), asks["branch_size"].tolist(), strict=True
            ):
                allowed = guide.allowed(guide.after(trunk, tokens[start : start + size]))
                own.append(numbers.setdefault((allowed, rebuild, top_k), len(numbers) + 1))
                if not allowed.count:
                    barred.append(place)
            asks["allowed"] = own
        return barred

    def forced(self) -> I64:
        """By rule, the one token that it allows, or -1."""
        return np.array([-1, *(tokens.lowest if tokens.count == 1 else -1 for tokens, _, _ in self._numbers)])

    def allowed(self) -> Allowed:
        return Allowed.of(list(self._numbers)) if self._numbers else UNGUIDED
