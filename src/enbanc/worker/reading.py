"""Reads prompts in parts between the scoring, so that a long one delays nobody much."""

import math

import numpy as np

from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass

READ_S = 0.12
"""How long a pass may read for. It is enough for the prompts that come during a stall."""
PATIENCE = 60_000
"""A prompt lets this many tokens of later ones go first, times the root of what its session has to write.

The same wait slows a short session more, but a long one should not wait without end."""


class Reader:
    def __init__(self) -> None:
        self.scored = 0
        """The tokens that the last pass scored."""
        self._total = 0

    def enqueue(self, mirror: Mirror, slot: int) -> None:
        row = mirror.forest.slots[slot]
        patience = PATIENCE * math.isqrt(row["room"] - row["size"])
        row["due"] = self._total + row["size"] - row["read"] + patience

    def read(self, work: Pass, mirrors: dict[int, Mirror], token_s: float, only=None) -> set[int]:
        """Read the prompts that are due first. Returns the feeds that have any to read."""
        waiting = []
        for feed, mirror in mirrors.items():
            unread, due = mirror.unread(), mirror.forest.slots["due"]
            if only:
                unread = unread * (only[feed][0] | only[feed][1])
            for slot in np.flatnonzero(unread).tolist():
                waiting.append((due[slot], feed, slot, int(unread[slot])))
        mine = {feed: mirror.mine() for feed, mirror in mirrors.items()}
        most = min((mirror.model.read_tokens for mirror in mirrors.values()), default=0)
        allowance = self._allowance(most, token_s)
        for _, feed, slot, left in sorted(waiting):
            size, forest = min(left, allowance - work.read), mirrors[feed].forest
            if size == 0:
                break
            row = forest.slots[slot]
            row["read"] += size
            work.read += size
            if size < left or not mine[feed][slot]:
                work.reads.append(
                    (mirrors[feed].model, int(row["handle"]), forest.trunk(slot)[: row["read"]])
                )
        self._total += work.read
        return {feed for _, feed, *_ in waiting}

    def _allowance(self, most: int, token_s: float) -> int:
        """How much a pass may read. It keeps pace with the scoring."""
        usual = min(max(int(READ_S / token_s), most // 8), most) if token_s else most
        return max(usual, 2 * self.scored)
