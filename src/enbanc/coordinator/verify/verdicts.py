"""Decides tokens. A root's token is decided only when every firm has answered for it."""

import numpy as np

from enbanc.coordinator.trees import Editor, Trees, edit, sprout
from enbanc.coordinator.verify.answers import Answers
from enbanc.coordinator.verify.constraints import decide_blanks
from enbanc.coordinator.verify.events import Decided, Reason
from enbanc.coordinator.verify.follow_ups import INCONCLUSIVE, follow_up
from enbanc.coordinator.verify.penalty import penalty_at
from enbanc.coordinator.verify.states import FAILED, LISTED
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.decoding.blend import EXACT, Blend, decide, new_blend
from enbanc.decoding.codes import WHOLE
from enbanc.decoding.penalties import Penalty
from enbanc.decoding.proof import UNPROVEN, prove
from enbanc.decoding.ties import prove_tie
from enbanc.decoding.unlisted import Sweep
from enbanc.domain.roster import Roster
from enbanc.forest.trees import NONE, child_of, following
from enbanc.forest.work import ADVANCE, CLOSE, LEVELS, MAX_NAMED
from enbanc.jit import kernel, lean_kernel
from enbanc.pinning import pinned

_SLOT, _START, _END = range(3)
"""The rows of a table with a column for each run of one slot's tokens. Its end is among all runs' tokens."""


@lean_kernel
def _proof(
    blend: Blend, entries: I64, cells: Records, slot: np.void, size: int, penalty: Penalty
) -> tuple[int, float]:
    """The token, or INCONCLUSIVE, or NONE while a firm still owes a list; and the weighted dropped mass."""
    token, dropped, listed = prove(blend, entries, cells, slot, size, penalty), 0, True
    if token != UNPROVEN and slot["rebuild"] == EXACT:
        return token, 0.0
    for firm in range(len(cells)):
        dropped += blend.units[firm] * cells[firm]["missing"]
        listed &= cells[firm]["state"] == LISTED
    return (
        token if token != UNPROVEN else INCONCLUSIVE if listed else NONE,
        dropped / WHOLE / blend.units.sum(),
    )


@lean_kernel
def _verdict_at(trees: Trees, blend: Blend, sweep: Sweep, entries: I64, number: int) -> int:
    """The node's token, or a negative number unless every firm has answered and the answers decide it."""
    node, mark, cells = trees.nodes[number], trees.marks[number], trees.cells[number]
    if mark["news"] and mark["heard"] == len(cells):
        mark["news"], plan = 0, trees.plans[node["slot"]]
        if mark["verdict"] >= 0:
            return int(mark["verdict"])
        penalty = penalty_at(trees, number)
        if plan["mode"] == EXACT:
            mark["verdict"], mark["dropped"] = _proof(
                blend, entries, cells, trees.slots[node["slot"]], node["size"], penalty
            )
        else:
            mark["verdict"], mark["dropped"] = decide(
                blend, sweep, entries, cells, plan["mode"], plan["key"], node["size"], plan["heat"], penalty
            )
    return int(mark["verdict"])


@kernel
def _advance(
    trees: Trees, blend: Blend, sweep: Sweep, entries: I64
) -> tuple[I64, I64, I64, F64, U8, int, int, bool]:
    """Returns the runs; for each token its node, id, dropped mass and servers; how many tokens ended a round
    and how many were followed up; and `Verdicts.is_stuck`.
    """
    firms, most = len(blend.units), len(trees.nodes)
    runs, decided = np.empty((3, len(trees.slots)), np.int64), np.empty((2, most), np.int64)
    dropped, servers = np.empty(most), np.empty((most, firms), np.uint8)
    count = moved = rounds = follow_ups = 0
    is_stuck = False
    for number in range(len(trees.slots)):
        slot, first = trees.slots[number], count
        runs[_SLOT, moved], runs[_START, moved] = number, slot["size"] - trees.plans[number]["prompt"]
        while slot["size"] and _verdict_at(trees, blend, sweep, entries, slot["root"]) >= 0:
            root, mark = slot["root"], trees.marks[slot["root"]]
            decided[0, count], decided[1, count], dropped[count] = root, mark["verdict"], mark["dropped"]
            for firm in range(firms):
                servers[count, firm] = trees.cells[root, firm]["server"]
            count, follow_ups = count + 1, follow_ups + (trees.nodes[root]["level"] > 1)
            if slot["size"] + 1 == slot["room"]:
                edit(trees, CLOSE, root, 0, 0)
                rounds += 1
                break
            child = child_of(trees.nodes, root, mark["verdict"])
            if child == NONE:
                child = sprout(trees, root, mark["verdict"])
            rounds += trees.marks[child]["born"] != mark["born"]
            edit(trees, ADVANCE, child, 0, 0)
        runs[_END, moved], moved = count, moved + (count > first)
        if not slot["size"]:
            continue
        # Where the root waits for a follow-up, find out now whether any draft will need one too.
        node = slot["root"] if trees.marks[slot["root"]]["heard"] == firms else NONE
        while node != NONE:
            _verdict_at(trees, blend, sweep, entries, node)
            node = following(trees.nodes, slot["root"], node)
        is_stuck |= trees.nodes[slot["root"]]["level"] == LEVELS or trees.marks[slot["root"]]["refusals"] > 0
    columns = decided[0, :count], decided[1, :count], dropped[:count], servers[:count]
    return runs[:, :moved], *columns, rounds, follow_ups, is_stuck


@kernel
def _break_ties(trees: Trees, blend: Blend, entries: I64, roots: I64, named: I64) -> bool:
    """`named` has a row for each root, filled up with NONE. Returns whether any root got its token."""
    proven = False
    for index, root in enumerate(roots):
        slot, asked = trees.slots[trees.nodes[root]["slot"]], named[index][named[index] != NONE]
        output = trees.tokens[slot["start"] + slot["prompt"] : slot["start"] + slot["size"]]
        penalty = Penalty(slot["frequency"], slot["presence"], output)
        token = prove_tie(blend, entries, trees.cells[root], slot, slot["size"], penalty, asked)
        if token != UNPROVEN:
            trees.marks[root]["verdict"], proven = token, True
    return proven


class Verdicts:
    def __init__(self, roster: Roster, editor: Editor, answers: Answers, counters: dict[str, int]) -> None:
        self._editor, self._answers, self._counters = editor, answers, counters
        blend, sweep = new_blend(roster)
        self.blend, self.sweep = pinned(blend), pinned(sweep)
        self.is_stuck = False
        """Whether the last `advance` may have left a root for `break_ties` or `dead_ends`."""

    @property
    def entries(self) -> I64:
        return self._answers.entries

    def advance(self, names: dict[int, str]) -> tuple[list[Decided], I64]:
        """Move each trunk as far as it is decided, and close full slots. Also returns the nodes decided."""
        trees = self._editor.trees(len(names))
        if is_guided := bool(self._editor.forest.followers):
            decide_blanks(trees)
        found = _advance(trees, self.blend, self.sweep, self._answers.entries)
        runs, nodes, ids, masses, servers, rounds, follow_ups, self.is_stuck = found
        if is_guided and len(nodes):
            self._editor.find_allowed(trees.slots["root"][trees.slots["size"] > 0])
        self._counters["tokens"] += len(nodes)
        self._counters["rounds"] += rounds
        self._counters["follow_ups"] += follow_ups
        tokens, dropped, panel, firms = ids.tolist(), masses.tolist(), servers.tobytes(), servers.shape[1]
        decided, first = [], 0
        for slot, start, end in runs.T.tolist():
            own = tokens[first:end], panel[first * firms : end * firms], dropped[first:end]
            decided.append(Decided(names[slot], start, *own))
            first = end
        return decided, nodes

    def follow_up(self) -> None:
        """Ask for more wherever all the lists have come and prove nothing. Call it before each flush."""
        follow_up(self._editor, self.blend, self.entries)

    def break_ties(self) -> bool:
        """Just after `advance`: try the roots with no follow-up left. If one is proven, advance again."""
        forest = self._editor.forest
        roots = forest.slots["root"][forest.slots["size"] > 0]
        roots = roots[self._spent(roots)].astype(np.int64)
        named = np.full((len(roots), MAX_NAMED), NONE, np.int64)
        for row, tokens in zip(named, map(forest.named, roots.tolist()), strict=True):
            row[: len(tokens)] = tokens
        return _break_ties(self._editor.trees(), self.blend, self.entries, roots, named)

    def dead_ends(self) -> list[tuple[int, int, Reason]]:
        """After `break_ties`: each slot whose root can get no token on its terms, the firm, and why."""
        forest, marks = self._editor.forest, self._editor.marks
        live = np.flatnonzero(forest.slots["size"])
        roots = forest.slots["root"][live]
        dead = self._spent(roots) | (marks["refusals"][roots] > 0)
        return [(slot, *self._blame(slot)) for slot in live[dead].tolist()]

    def _spent(self, roots: I64) -> Flags:
        inconclusive = self._editor.marks["verdict"][roots] == INCONCLUSIVE
        return np.asarray(inconclusive & (self._editor.forest.nodes["level"][roots] == LEVELS))

    def _blame(self, number: int) -> tuple[int, Reason]:
        slot = self._editor.forest.slots[number]
        cells = self._editor.cells[slot["root"]]
        firm = int(np.argmax(cells["state"]))
        if cells[firm]["state"] == LISTED:  # blame the firm that held back most
            return int(np.argmax(cells["cutoff"] * self.blend.units)), "disclosure_cap"
        if cells[firm]["state"] == FAILED:
            return firm, "model_failed"
        # Any cap leaves room for a short list, so only an audit is refused where tokens are proven.
        return firm, "audit_refused" if slot["reach"] and slot["audit"] else "disclosure_cap"
