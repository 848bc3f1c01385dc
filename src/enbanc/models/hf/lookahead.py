"""Keeps a lone session's next pass going while the coordinator decides its token.

The firm's own leader under the session's noise is usually the blend's. If the next call asks for the position
after it, that pass is finished. Any other call abandons it within one stage.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.decoding.noise import boost
from enbanc.decoding.select import position_key
from enbanc.jit import lean_kernel
from enbanc.models.hf.cache import Cache
from enbanc.models.hf.machine import Machine, Run


@lean_kernel
def _leader(batch: Batch, lists: Lists) -> int:
    """Of the first list, leaving penalties aside."""
    ask, leader, best = batch.asks[0], 0, 0.0
    for entry in lists.entries[: lists.ends[1]]:
        score = entry_mass(entry) * boost(position_key(ask), entry_token(entry), ask["heat"])
        if score > best:
            leader, best = entry_token(entry), score
    return leader


class _Begun(NamedTuple):
    cache: Cache
    run: Run


class Lookahead:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._expected: I32 = np.zeros(0, np.int32)
        self._begun: _Begun | None = None

    def follow(self, cache: Cache, batch: Batch, lists: Lists) -> None:
        """After a pass of one position. It begins the next only if it had expected this one."""
        prefix, leader = batch.prefix(0), _leader(batch, lists)
        expected, self._expected = self._expected, np.append(prefix, leader)
        if np.array_equal(expected, prefix) and (slot := cache.slot([leader])) == cache.computed:
            self._begun = _Begun(cache, self._machine.begin(cache.rows(np.array([slot])), np.array([0])))

    def row(self, cache: Cache | None, batch: Batch) -> F32 | None:
        """For a pass of one position, if that is the one begun."""
        if not (
            self._begun and self._begun.cache is cache and np.array_equal(self._expected, batch.prefix(0))
        ):
            return None
        (own, run), self._begun = self._begun, None
        [row] = run.finish()
        own.advance(len(own))
        own.reroot(batch.prefix(0))
        return None if not own.is_intact() or np.isnan(row[0]) else row

    def abandon(self) -> None:
        """Call it before the machine or a cache is used in any other way."""
        if self._begun:
            self._begun.run.abandon()
            self._begun = None
