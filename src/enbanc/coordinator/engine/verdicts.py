"""Decides tokens. A root's token is decided only when every firm has answered for it."""

import numpy as np

from enbanc.coordinator.engine.answers import Answers
from enbanc.coordinator.engine.events import Decided
from enbanc.coordinator.engine.trees import Editor, Trees, edit, sprout
from enbanc.decoding.arrays import I64, U8, Records
from enbanc.decoding.blend import EXACT, Blend, Sweep, decide, new_blend
from enbanc.decoding.noise import mix
from enbanc.decoding.proof import UNPROVEN, prove
from enbanc.domain.roster import Roster
from enbanc.jit import lean_kernel
from enbanc.wire.forest import NONE, child_of
from enbanc.wire.work import ADVANCE, CLOSE, DEEPEN, LEVELS

_WITHHELD = -2
_VERDICT = np.dtype(
    [
        ("slot", np.int64),
        ("index", np.int64),
        ("token", np.int64),
        ("dropped", np.float64),
        ("guess", np.int64),
        ("ends_round", np.int64),
        ("followed_up", np.int64),
    ]
)


_LONG_FOLLOW_UPS = 16
"""How many roots at a time may ask for thousands of entries."""


@lean_kernel
def _follow_up(trees: Trees, number: int) -> None:
    """Ask for longer lists, once every firm has sent what was asked and it was not enough."""
    node = trees.nodes[number]
    for cell in trees.cells[number]:
        if cell["level"] < node["level"]:
            return
    if node["level"] > 1:
        busy = 0
        for slot in trees.slots:
            busy += slot["size"] > 0 and slot["root"] != number and trees.nodes[slot["root"]]["level"] > 2
        if node["parent"] != NONE or busy >= _LONG_FOLLOW_UPS:
            trees.marks[number]["news"] = 1
            return
    if node["level"] == LEVELS:
        trees.marks[number]["verdict"] = _WITHHELD
    else:
        edit(trees, DEEPEN, number, node["level"] + 1, 0)
        trees.marks[number]["asked_at"] = trees.cursor[0]["now"]


@lean_kernel
def verdict_at(trees: Trees, blend: Blend, sweep: Sweep, entries: I64, number: int) -> int:
    """The node's token, or a negative number unless every firm has answered and the answers decide it."""
    node, mark, cells = trees.nodes[number], trees.marks[number], trees.cells[number]
    if mark["news"] and mark["heard"] == len(cells):
        mark["news"], plan = 0, trees.plans[node["slot"]]
        if mark["verdict"] != NONE:
            return int(mark["verdict"])
        if plan["mode"] == EXACT:
            mark["verdict"] = prove(blend, entries, cells, mix(plan["key"], node["size"]), plan["heat"])
            if mark["verdict"] == UNPROVEN:
                _follow_up(trees, number)
        else:
            mark["verdict"], mark["dropped"] = decide(
                blend, sweep, entries, cells, plan["mode"], plan["key"], node["size"], plan["heat"]
            )
    return int(mark["verdict"])


@lean_kernel
def _advance(trees: Trees, blend: Blend, sweep: Sweep, entries: I64, verdicts: Records, servers: U8) -> int:
    count, firms = 0, len(blend.units)
    for number in range(len(trees.slots)):
        slot, plan = trees.slots[number], trees.plans[number]
        while slot["size"] and verdict_at(trees, blend, sweep, entries, slot["root"]) >= 0:
            root, size, verdict = slot["root"], slot["size"], verdicts[count]
            token, cells, dropped = (
                trees.marks[root]["verdict"],
                trees.cells[root],
                trees.marks[root]["dropped"],
            )
            verdict["followed_up"] = trees.nodes[root]["level"] > 1
            verdict["slot"], verdict["index"], verdict["token"] = number, size - plan["prompt"], token
            verdict["dropped"], verdict["guess"], verdict["ends_round"] = (
                dropped,
                trees.marks[root]["guess"],
                1,
            )
            for firm in range(firms):
                servers[count, firm] = cells[firm]["server"]
            count += 1
            if size + 1 == slot["room"]:
                edit(trees, CLOSE, root, 0, 0)
                break
            child = child_of(trees.nodes, root, token)
            if child == NONE:
                child = sprout(trees, root, token)
            verdict["ends_round"] = not trees.marks[child]["drafted"]
            edit(trees, ADVANCE, child, 0, 0)
    return count


class Verdicts:
    def __init__(self, roster: Roster, editor: Editor, answers: Answers, counters: dict[str, int]) -> None:
        self._editor, self._answers, self._counters = editor, answers, counters
        self.blend, self.sweep = new_blend(roster)

    @property
    def entries(self) -> I64:
        return self._answers.entries

    def advance(self, names: dict[int, str]) -> list[Decided]:
        """Move each trunk as far as it is decided, and close the slots that are full."""
        trees = self._editor.trees(len(names))
        verdicts = np.empty(len(trees.nodes), _VERDICT)
        servers = np.empty(trees.cells.shape, np.uint8)
        count = _advance(trees, self.blend, self.sweep, self._answers.entries, verdicts, servers)
        if count == 0:
            return []
        verdicts = verdicts[:count]
        self._count(verdicts)
        starts = np.flatnonzero(np.diff(verdicts["slot"], prepend=-1))
        tokens, dropped, firms = (
            verdicts["token"].tolist(),
            verdicts["dropped"].tolist(),
            len(self.blend.units),
        )
        panel, ends = servers[:count].tobytes(), [*starts[1:].tolist(), count]
        runs = zip(
            verdicts["slot"][starts].tolist(),
            verdicts["index"][starts].tolist(),
            starts.tolist(),
            ends,
            strict=True,
        )
        return [
            Decided(
                names[slot], index, tokens[start:end], panel[start * firms : end * firms], dropped[start:end]
            )
            for slot, index, start, end in runs
        ]

    def following_up(self) -> bool:
        """Whether any root is in a follow-up, and so may be waiting for its turn to ask for more."""
        forest = self._editor.forest
        return bool((forest.nodes["level"][forest.slots["root"][forest.slots["size"] > 0]] > 1).any())

    def withheld(self) -> list[tuple[int, int]]:
        """The slots whose root even full lists did not prove, each with the firm that held back most."""
        editor, slots = self._editor, self._editor.forest.slots
        stuck = np.flatnonzero((slots["size"] > 0) & (editor.marks["verdict"][slots["root"]] == _WITHHELD))
        cutoffs = editor.cells["cutoff"][slots["root"][stuck]]
        return list(zip(stuck.tolist(), np.argmax(cutoffs * self.blend.units, axis=1).tolist(), strict=True))

    def _count(self, verdicts: Records) -> None:
        counters = self._counters
        counters["tokens"] += len(verdicts)
        counters["drafted"] += int(np.count_nonzero(verdicts["guess"] != NONE))
        counters["accepted"] += int(np.count_nonzero(verdicts["guess"] == verdicts["token"]))
        counters["follow_ups"] += int(verdicts["followed_up"].sum())
        counters["rounds"] += int(verdicts["ends_round"].sum())
