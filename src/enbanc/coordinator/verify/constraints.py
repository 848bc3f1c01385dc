"""What a constraint adds to checking and deciding. The firms have applied it, so the proof is the same."""

from enbanc.coordinator.trees import Trees
from enbanc.decoding.allowed import has
from enbanc.decoding.arrays import U8
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.forest.scores import SCORED, Columns
from enbanc.forest.trees import NONE
from enbanc.jit import lean_kernel


@lean_kernel
def breaks_constraint(trees: Trees, bits: U8, scores: Columns, serial: int) -> bool:
    """Whether an answer to that work gives mass to a forbidden token. Its other faults are for others."""
    ends, entries, _ = scores.lists
    for index, number in enumerate(scores.nodes):
        if not (0 <= number < len(trees.nodes) and trees.nodes[number]["size"]):
            continue
        mark, remark = trees.marks[number], scores.remarks[index]
        if mark["allowed"] and mark["born"] <= serial and remark["outcome"] == SCORED:
            if mark["lowest"] == NONE or remark["missing"]:
                return True
            for entry in entries[ends[index] : ends[index + 1]]:
                known = 0 <= entry_token(entry) < 8 * bits.shape[1]
                if entry_mass(entry) and not (known and has(bits[mark["allowed"]], entry_token(entry))):
                    return True
    return False


@lean_kernel
def decide_blanks(trees: Trees) -> None:
    """Where every firm has answered and none gives any mass, the token is the lowest that is allowed.

    That is how a forced token is decided, since its lists are empty.
    """
    for number, mark in enumerate(trees.marks):
        waits = mark["allowed"] and mark["verdict"] < 0 and trees.nodes[number]["size"]
        if waits and mark["news"] and mark["heard"] == trees.cells.shape[1]:
            blank = True
            for cell in trees.cells[number]:
                blank &= cell["count"] == 0 and cell["cutoff"] == 0
            if blank:
                mark["verdict"] = mark["lowest"]
