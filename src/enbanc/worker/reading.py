"""Reads prompts in parts between the scoring, so that a long one delays nobody much."""

import numpy as np

from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass

READ_S = 0.06
"""How long a pass usually reads for."""
PATIENCE = 100
"""For each token that a session has yet to write, its prompt lets this many of later ones go first."""


class Reader:
    def __init__(self) -> None:
        self.backlog = 0
        """The tokens that the last pass left unread."""
        self._total = 0

    def enqueue(self, mirror: Mirror, slot: int) -> None:
        row = mirror.forest.slots[slot]
        row["due"] = self._total + row["size"] - row["read"] + PATIENCE * (row["room"] - row["size"])

    def allowance(self, most: int, token_s: float, scored: int) -> int:
        """How much a pass may read. It keeps pace with what the last one `scored`, and with the backlog."""
        usual = min(max(int(READ_S / token_s), most // 8), most) if token_s else most
        return max(usual, 2 * scored, min(self.backlog // 8, 4 * usual))

    def read(self, work: Pass, mirrors: dict[int, Mirror], allowance: int) -> set[int]:
        """Spend the allowance on the prompts that are due first. Returns the feeds that have any."""
        waiting = []
        for feed, mirror in mirrors.items():
            unread, due = mirror.unread(), mirror.forest.slots["due"]
            for slot in np.flatnonzero(unread).tolist():
                waiting.append((due[slot], feed, slot, int(unread[slot])))
        for _, feed, slot, left in sorted(waiting):
            size, forest = min(left, allowance - work.read), mirrors[feed].forest
            if size == 0:
                break
            row = forest.slots[slot]
            row["read"] += size
            work.read += size
            if size < left:
                work.reads.append(
                    (mirrors[feed].model, int(row["handle"]), forest.trunk(slot)[: row["read"]])
                )
        self._total += work.read
        self.backlog = sum(left for *_, left in waiting) - work.read
        return {feed for _, feed, *_ in waiting}
