"""Reads prompts in parts between the scoring, so that a long one delays nobody much."""

import math

import numpy as np

from enbanc.decoding.arrays import Flags
from enbanc.worker.cache import Caches
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass

READ_S = 0.12
"""How long a pass may read for. It is enough for the prompts that come during a stall."""
PATIENCE = 60_000
"""A prompt lets this many tokens of later ones go first, times the root of what its session has to write.

The same wait slows a short session more, but a long one should not wait without end."""


class Reader:
    def __init__(self, caches: Caches) -> None:
        self._caches = caches
        self.scored = 0
        """The tokens that the last pass scored."""
        self._total = 0

    def enqueue(self, mirror: Mirror, slot: int) -> None:
        row = mirror.forest.slots[slot]
        patience = PATIENCE * math.isqrt(row["room"] - row["size"])
        row["due"] = self._total + row["size"] - row["read"] + patience

    def read(
        self, work: Pass, mirrors: dict[int, Mirror], among: dict[int, Flags | bool], token_s: float
    ) -> set[int]:
        """Read the sessions under way, then the prompts due first. Returns the feeds that have any."""
        waiting = []
        for feed, mirror in mirrors.items():
            unread, slots = mirror.unread() * among[feed], mirror.forest.slots
            new, due = slots["opened"] > 0, slots["due"]
            for slot in np.flatnonzero(unread).tolist():
                waiting.append((new[slot], due[slot], feed, slot, int(unread[slot])))
        most = min((mirror.model.read_tokens for mirror in mirrors.values()), default=0)
        allowance = self._allowance(most, token_s)
        for *_, feed, slot, left in sorted(waiting):
            if not (left := left - self._caches.lend(mirrors[feed], slot)):
                continue
            size, forest = min(left, allowance - work.read), mirrors[feed].forest
            if size == 0:
                break
            row = forest.slots[slot]
            row["read"] += size
            work.read += size
            if size < left or not (mirrors[feed].mine[slot] or row["opened"]):  # else scoring reads it
                work.reads.append(
                    (mirrors[feed].model, int(row["handle"]), forest.trunk(slot)[: row["read"]])
                )
        self._total += work.read
        return {feed for *_, feed, _, _ in waiting}

    def _allowance(self, most: int, token_s: float) -> int:
        """How much a pass may read. It keeps pace with the scoring."""
        usual = min(max(int(READ_S / token_s), most // 8), most) if token_s else most
        return max(usual, 2 * self.scored)
