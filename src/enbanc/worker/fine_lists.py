"""The fine lists behind one mirror's coarse ones, kept so that asking for them takes no pass."""

import numpy as np

from enbanc.decoding.arrays import F64, I64, Lists, Records
from enbanc.decoding.coarse import COARSE, FINE, LONGEST
from enbanc.forest.arena import grown
from enbanc.forest.scores import REMARK, Columns, seal_of
from enbanc.jit import kernel, lean_kernel

_KEPT = np.dtype(
    [
        ("digest", np.int64),  # of the node that it was scored for, whose number another may have by now
        ("answer", np.int64),  # the number of the answer that had the coarse list
        ("cutoff", np.float64),
        ("count", np.int32),
        ("outcome", np.int32),
    ]
)


@lean_kernel
def is_unrefined(node: np.void) -> bool:
    return bool(node["size"] and node["scored"] == COARSE and node["level"] == FINE)


@lean_kernel
def any_unrefined(nodes: Records) -> bool:
    found = False
    for node in nodes:
        found |= is_unrefined(node)
    return found


@lean_kernel
def _keep(
    kept: Records, rows: I64, claimed: tuple[I64, I64, I64], lists: Lists, remarks: Records, answer: int
) -> None:
    nodes, digests, levels = claimed
    for index, node in enumerate(nodes):
        if levels[index] == COARSE:
            own, listed = kept[node], lists.entries[lists.ends[index] : lists.ends[index + 1]]
            own["digest"], own["answer"], own["cutoff"] = digests[index], answer, lists.cutoffs[index]
            own["count"], own["outcome"] = len(listed), remarks[index]["outcome"]
            for at, entry in enumerate(listed):
                rows[node, at] = entry


@kernel
def _take(
    nodes: Records, kept: Records, rows: I64, proven: int
) -> tuple[I64, int, I64, I64, F64, Records, bool]:
    """The columns of the lists that are due, which then count as sent, and whether any other is asked for."""
    due, count, total, left = np.empty(len(nodes), np.int64), 0, 0, False
    for number, node in enumerate(nodes):
        if is_unrefined(node):
            if (
                number < len(kept)
                and kept[number]["digest"] == node["digest"]
                and kept[number]["answer"] <= proven
            ):
                due[count], count, total, node["scored"] = (
                    number,
                    count + 1,
                    total + kept[number]["count"],
                    FINE,
                )
            else:
                left = True
    ends, entries, cutoffs = np.zeros(count + 1, np.int64), np.empty(total, np.int64), np.empty(count)
    remarks, digests = np.zeros(count, REMARK), np.empty(count, np.int64)
    for index, number in enumerate(due[:count]):
        own = kept[number]
        ends[index + 1], cutoffs[index], digests[index] = (
            ends[index] + own["count"],
            own["cutoff"],
            own["digest"],
        )
        remarks[index]["outcome"] = own["outcome"]
        for at in range(own["count"]):
            entries[ends[index] + at] = rows[number, at]
    return due[:count], seal_of(due[:count], digests), ends, entries, cutoffs, remarks, left


class FineLists:
    def __init__(self) -> None:
        self._kept: Records = np.zeros(0, _KEPT)
        self._rows: I64 = np.zeros((0, LONGEST), np.int64)
        """Both are by node."""

    def keep(
        self, claimed: tuple[I64, I64, I64], lists: Lists, remarks: Records, answer: int, nodes: int
    ) -> None:
        """`claimed` is as `Mirror.claim` gave it, and `nodes` is how many the mirror has room for."""
        self._kept, self._rows = grown(self._kept, nodes), grown(self._rows, nodes)
        _keep(self._kept, self._rows, claimed, lists, remarks, answer)

    def take(self, nodes: Records, proven: int) -> tuple[Columns, bool]:
        """Those that are asked for, from the answers up to number `proven`; and whether others must wait."""
        due, seal, ends, entries, cutoffs, remarks, left = _take(nodes, self._kept, self._rows, proven)
        return Columns(due, seal, np.full(len(due), FINE), Lists(ends, entries, cutoffs), remarks), left
