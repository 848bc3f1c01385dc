"""The interface between a model and the rest of the system. Drafters use it too."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.allowed import UNGUIDED, Allowed, select_allowed_rows
from enbanc.decoding.arrays import F32, I32, Batch, Lists, Records
from enbanc.decoding.select import select_rows
from enbanc.domain.roster import Vocabulary
from enbanc.jit import kernel

States = NDArray[Any]
"""What a model computed for a run of tokens, such as keys and values. The first axis is the token."""
Saved = Any
"""States that stay in this process, in any form, such as a buffer on an accelerator.

Nothing is asked of them but `len`, the slice of their first tokens, and `copy`.
"""

STRETCH = np.dtype([("handle", np.int64), ("trunk", np.int64), ("start", np.int64), ("end", np.int64)])
"""Some tokens of the session whose text begins at `trunk`."""


@kernel
def _spell(tokens: I32, rows: Records) -> I32:
    spelt, count = np.empty((rows["end"] - rows["start"]).sum(), np.int32), 0
    for row in rows:
        for at in range(row["trunk"] + row["start"], row["trunk"] + row["end"]):
            spelt[count], count = tokens[at], count + 1
    return spelt


class Stretches(NamedTuple):
    """A stretch of each of several sessions, whose states pass between a firm's servers together."""

    tokens: I32
    rows: Records

    @staticmethod
    def one(handle: int, prefix: I32, start: int) -> "Stretches":
        return Stretches(prefix, np.array([(handle, 0, start, len(prefix))], STRETCH))

    @property
    def size(self) -> int:
        return int((self.rows["end"] - self.rows["start"]).sum())

    def spelt(self) -> I32:
        """Their tokens, one stretch after another."""
        return _spell(self.tokens, self.rows)

    def each(self) -> Iterator[tuple[int, I32, int]]:
        """Its handle, the text up to its end, and its start."""
        for handle, trunk, start, end in self.rows.tolist():
            yield handle, self.tokens[trunk : trunk + end], start


class Model(ABC):
    """Next-token probabilities as a pure function of the prefix.

    The same prefix must give the same bits whatever else is in the batch, whatever was cached,
    and on every machine that reports the same fingerprint. Once loaded, it must not depend on its files.
    A back end is made from its folder, and raises `enbanc.models.card.ModelError` for a bad one.
    """

    fingerprint: str
    vocabulary: Vocabulary
    context: int
    read_tokens = 16384
    """The most prompt to read in one pass. Keep a pass well under 2 s, or sessions show as paused."""
    thread_safe = False
    """Whether several threads may call `score` or `select` at once."""
    state_bytes = 0
    """The size of one token's row of `States`. At 0 the model has no `save`, and no prefix is shared."""
    open_tokens: int | None = None
    """How many tokens the caches of all handles can hold together, if there is a limit.

    Coordinators open only the sessions that fit, so within it the model must not drop a cache by itself.
    They leave some room for drafts, which a server's probes use between passes.
    """
    unportable = ""
    """Why other processors would give other scores, if so. It then enters no roster for the first time."""
    fixed_arrays: Sequence[NDArray[Any]] = ()
    """The weights and tables that it scores with, as contiguous arrays that never change once it is loaded.

    A worker digests them again and again, on another thread, and exits if a bit has flipped.
    """
    formers: Sequence["Model"] = ()
    """The same model under each other fingerprint that an earlier release gave it, and a roster may have."""
    pieces: Sequence[bytes] = ()
    """The bytes of each token, for guided sessions. They are set from its folder's tokenizer as it loads."""

    def by_fingerprint(self) -> dict[str, "Model"]:
        """This model under each fingerprint that a roster can know it by, the present one first."""
        return {each.fingerprint: each for each in (self, *self.formers)}

    @abstractmethod
    def probabilities(self, handle: int, prefix: I32) -> F32:
        """One probability for each token of the vocabulary. `handle` names a session's cache."""

    def read(self, handle: int, prefix: I32) -> None:  # noqa: B027
        """Warm the cache of `handle` with a part of a long prompt."""

    def forget(self, handle: int) -> None:  # noqa: B027
        """Drop whatever is cached for `handle`."""

    def save(self, handle: int, prefix: I32, start: int) -> Saved:
        """A copy of the states of `prefix[start:]`.

        The model first reads whatever part of `prefix` the cache of `handle` lacks.
        If that cache goes on beyond `prefix`, it keeps the rest.
        """
        raise NotImplementedError

    def restore(self, handle: int, prefix: I32, states: Sequence[Saved]) -> None:
        """Make the cache of `handle` hold `prefix`, without reading it.

        Joined, `states` have one row for each token of `prefix`. They are shared, so must not be changed.
        """
        raise NotImplementedError

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        """Add the states of `prefix[start:]` to the cache of `handle`, which should hold the rest.

        Override it, since this copies the whole cache.
        """
        self.restore(handle, prefix, [self.save(handle, prefix[:start], 0), states] if start else [states])

    def export(self, stretches: Stretches) -> States:
        """As `save`, for many sessions, and as an array that can be sent or parked.

        Its form may be another than that of `save`: it comes back only through `absorb`.
        """
        return np.concatenate([self.save(*each) for each in stretches.each()])

    def absorb(self, stretches: Stretches, states: States) -> None:
        """As `extend`, for many sessions."""
        for handle, prefix, start in stretches.each():
            size = len(prefix) - start
            self.extend(handle, prefix, start, states[:size])
            states = states[size:]

    def rows(self, batch: Batch) -> Iterator[F32]:
        """The probabilities of every position of a pass, in order. Override it to batch."""
        for position in range(len(batch.asks)):
            yield self.probabilities(int(batch.asks[position]["handle"]), batch.prefix(position))

    def select(self, batch: Batch, banned: I32) -> Lists:
        """The list that each position of a pass asks for, with none of the tokens `banned`.

        Override it to keep whole rows where they were computed. The result must be this one, bit for bit.
        For each of `batch.asks`, set the banned tokens to 0, and score the row as docs/decoding.md says.
        List the best `k` with a score above 0, in order of token. Of equal scores the lower token wins.
        With a `reach`, list only scores of at least `least`: the geometric mean of the best two, over
        `reach`. The cut-off is the best score left out, or `least / 1.25` if that is more.
        """
        return select_rows(self.rows(batch), batch, banned, self.vocabulary.size)

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        """As `select`, for a pass in which some positions have a constraint.

        It calls only `rows`, so a back end whose own `select` knows of no constraint cannot miss one.
        An override must give this result, bit for bit. `decoding/allowed.py` has the rule.
        """
        return select_allowed_rows(self.rows(batch), batch, banned, allowed, self.vocabulary.size)

    def score(self, batch: Batch) -> Lists:
        """`select` under the bans of `vocabulary`. A roster with other bans calls only `select`."""
        return self.select(batch, np.array(self.vocabulary.banned, np.int32))


def score_within(model: Model, batch: Batch, allowed: Allowed) -> Lists:
    """In one call of the model. A pass with no guided position is scored as if there were no such thing."""
    if allowed is UNGUIDED or not batch.asks["allowed"].any():
        return model.score(batch)
    return model.select_allowed(batch, np.array(model.vocabulary.banned, np.int32), allowed)
