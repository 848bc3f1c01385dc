"""The trees of candidate text that a coordinator edits and every worker mirrors.

A session holds a slot. Its trunk is the prompt and every decided token. Each node is a prefix whose
next token must be scored: the root is the trunk itself, and a child adds one token to its parent.
Both sides run the same edits through `apply`, so a node's number means the same on both, and each
side works out the node's digest for itself.
"""

import numpy as np

from enbanc.constraints.guide import Follower
from enbanc.decoding.arrays import ASK, I32, I64, Batch, Records
from enbanc.decoding.blend import EXACT
from enbanc.decoding.coarse import COARSE, FINE, LONGEST
from enbanc.decoding.noise import mix
from enbanc.forest.arena import Arena, grown
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import ADD, ADVANCE, CLOSE, DROP, FOLLOW_UPS, REFINE, FollowUp, Open, Terms
from enbanc.jit import kernel, lean_kernel

NONE = -1

NODE = np.dtype(
    [
        ("digest", np.int64),  # of the terms and the whole prefix
        ("size", np.int32),  # of the prefix; 0 in a node that is not in use
        ("slot", np.int32),
        ("token", np.int32),
        ("parent", np.int32),
        ("child", np.int32),
        ("sibling", np.int32),
        ("level", np.int32),  # of the list that is asked for: COARSE or FINE, and more for a follow-up
        ("scored", np.int32),  # the last level that this side scored it for, or NONE
    ]
)
SLOT = np.dtype(
    [
        *((term, np.int64) for term in Terms.__struct_fields__),
        ("size", np.int64),  # of the trunk; 0 in a slot that is not in use
        ("start", np.int64),
        ("root", np.int64),
        ("read", np.int64),  # how much of the trunk this side's model has read
        ("opened", np.int64),  # at a worker, 1 from a new session's opening until a token is decided
    ]
)


@lean_kernel
def following(nodes: Records, top: int, node: int) -> int:
    """The node after `node` in a walk of the subtree of `top` that visits parents first."""
    if nodes[node]["child"] != NONE:
        return int(nodes[node]["child"])
    while node != top and nodes[node]["sibling"] == NONE:
        node = nodes[node]["parent"]
    return NONE if node == top else int(nodes[node]["sibling"])


@lean_kernel
def child_of(nodes: Records, parent: int, token: int) -> int:
    node = nodes[parent]["child"]
    while node != NONE and nodes[node]["token"] != token:
        node = nodes[node]["sibling"]
    return int(node)


@kernel
def asked(slot: np.void, level: int) -> int:
    """The most entries that a list may have, besides named tokens."""
    return int(slot["k"]) if level <= FINE else FOLLOW_UPS[level - 2][0]


@lean_kernel
def may_be_coarse(slot: np.void) -> bool:
    """Only the proof of an exact blend can use bounds. Cutting a list would need any penalties."""
    plain = slot["rebuild"] == EXACT and not (slot["audit"] or slot["frequency"] or slot["presence"])
    return bool(plain and slot["reach"] > 0 and slot["k"] <= LONGEST)


@lean_kernel
def _plant(nodes: Records, node: int, slot: int, size: int, digest: int, level: int) -> None:
    new = nodes[node]
    new["slot"], new["size"], new["digest"], new["level"], new["scored"] = slot, size, digest, level, NONE
    new["parent"] = new["child"] = new["sibling"] = NONE


@lean_kernel
def _unlink(nodes: Records, node: int) -> None:
    parent = nodes[nodes[node]["parent"]]
    if parent["child"] == node:
        parent["child"] = nodes[node]["sibling"]
    else:
        elder = parent["child"]
        while nodes[elder]["sibling"] != node:
            elder = nodes[elder]["sibling"]
        nodes[elder]["sibling"] = nodes[node]["sibling"]
    nodes[node]["parent"] = nodes[node]["sibling"] = NONE


@lean_kernel
def _fell(nodes: Records, top: int) -> None:
    node = top
    while node != NONE:
        nodes[node]["size"] = 0
        node = following(nodes, top, node)


@lean_kernel
def apply(nodes: Records, slots: Records, tokens: I32, edit: I64) -> bool:
    """Make one edit, or return False and change nothing if it does not fit the forest."""
    kind, node, first, second = edit[0], edit[1], edit[2], edit[3]
    if node >= len(nodes) or nodes[node]["size"] == 0:
        return False
    target = nodes[node]
    slot = slots[target["slot"]]
    if kind == ADD and first < len(nodes) and nodes[first]["size"] == 0 and target["size"] + 1 < slot["room"]:
        level = COARSE if may_be_coarse(slot) else FINE
        _plant(nodes, first, target["slot"], target["size"] + 1, mix(target["digest"], second), level)
        new = nodes[first]
        new["token"], new["parent"], new["sibling"] = second, node, target["child"]
        target["child"] = first
    elif kind == DROP and target["parent"] != NONE:
        _unlink(nodes, node)
        _fell(nodes, node)
    elif kind == ADVANCE and target["parent"] == slot["root"]:
        _unlink(nodes, node)
        _fell(nodes, slot["root"])
        tokens[slot["start"] + slot["size"]] = target["token"]
        slot["read"] += target["scored"] != NONE
        slot["root"], slot["size"], slot["opened"] = node, target["size"], 0
    elif kind == REFINE:
        target["level"] = max(target["level"], FINE)
    elif kind == CLOSE and target["parent"] == NONE:
        _fell(nodes, node)
        slot["size"] = 0
    else:
        return False
    return True


@lean_kernel
def _apply_all(nodes: Records, slots: Records, tokens: I32, edits: I64) -> bool:
    done = 0
    while done < len(edits) and apply(nodes, slots, tokens, edits[done]):
        done += 1
    return done == len(edits)


@kernel
def _plant_root(nodes: Records, slots: Records, slot: int, named: I64) -> None:
    digest = 0
    for value in named:
        digest = mix(digest, value)
    _plant(nodes, slots[slot]["root"], slot, slots[slot]["size"], digest, FINE)


@lean_kernel
def _depths(nodes: Records, slots: Records, chosen: I64) -> int:
    total = 0
    for node in chosen:
        total += nodes[node]["size"] - slots[nodes[node]["slot"]]["size"]
    return total


@lean_kernel
def _spell(nodes: Records, slots: Records, tokens: I32, chosen: I64, branch: int, asks: Records) -> None:
    for index in range(len(chosen)):
        node, ask = nodes[chosen[index]], asks[index]
        slot = slots[node["slot"]]
        depth = node["size"] - slot["size"]
        ask["handle"], ask["trunk"], ask["trunk_size"] = slot["handle"], slot["start"], slot["size"]
        ask["branch"], ask["branch_size"], ask["k"] = branch, depth, asked(slot, node["level"])
        ask["top_p"], ask["key"], ask["heat"] = slot["top_p"], slot["key"], slot["heat"]
        proven, ask["prompt"], ask["allowed"] = slot["reach"] > 0, slot["prompt"], 0
        ask["frequency"], ask["presence"] = slot["frequency"] * proven, slot["presence"] * proven
        ask["reach"] = slot["reach"] if node["level"] <= FINE else 0
        for at in range(depth - 1, -1, -1):
            tokens[branch + at] = node["token"]
            node = nodes[node["parent"]]
        branch += depth


class Forest:
    def __init__(self) -> None:
        self.nodes: Records = np.zeros(0, NODE)
        self.slots: Records = np.zeros(0, SLOT)
        self._trunks = Arena(np.int32)
        self._named: dict[int, list[int]] = {}
        """By node. An entry is left over from an earlier node unless this one's level is above 1."""
        self.followers: dict[int, Follower] = {}
        """By slot, for guided sessions. Whoever opens and closes the slots keeps this."""

    @property
    def tokens(self) -> I32:
        return self._trunks.data

    def widen(self, nodes: int, slots: int) -> None:
        self.nodes, self.slots = grown(self.nodes, nodes), grown(self.slots, slots)

    def open(self, slot: int, root: int, terms: Terms, prefix: I64) -> None:
        if slot >= len(self.slots) or self.slots[slot]["size"] or root >= len(self.nodes):
            raise ProtocolError(f"slot {slot} cannot be opened")
        if self.nodes[root]["size"] or not 0 < len(prefix) < terms.room:
            raise ProtocolError(f"slot {slot} cannot start at node {root} with {len(prefix)} tokens")
        start = self._take(terms.room)
        self.tokens[start : start + len(prefix)] = prefix
        self.slots[slot] = (*terms.values(), len(prefix), start, root, 0, 0)
        _plant_root(self.nodes, self.slots, slot, np.concatenate((terms.values(), prefix)))

    def edit(self, edits: I64) -> None:
        if not _apply_all(self.nodes, self.slots, self.tokens, edits):
            raise ProtocolError("an edit does not fit the trees")

    def follow_up(self, question: FollowUp) -> None:
        node, nodes = question.node, self.nodes
        if node >= len(nodes) or not nodes[node]["size"] or nodes[node]["level"] >= question.level:
            raise ProtocolError("a follow-up does not fit the trees")
        nodes[node]["level"], self._named[node] = question.level, question.named

    def named(self, node: int) -> list[int]:
        """The tokens that a node's latest question names."""
        return self._named[node] if self.nodes[node]["level"] > 1 else []

    def terms(self, slot: int) -> Terms:
        return Terms(*self.slots[slot].item()[: len(Terms.__struct_fields__)])

    def trunk(self, slot: int) -> I32:
        return self.tokens[self.slots[slot]["start"] :][: self.slots[slot]["size"]]

    def opening(self, slot: int, *, new: bool = False) -> Open:
        """The message that opens `slot` as it stands now."""
        prefix = self.trunk(slot).astype(np.int64)
        return Open.of(slot, int(self.slots[slot]["root"]), self.terms(slot), prefix, new=new)

    def batch(self, chosen: I64) -> Batch:
        """The prefixes of some nodes. Later edits do not disturb them."""
        branch, asks = self._take(_depths(self.nodes, self.slots, chosen)), np.empty(len(chosen), ASK)
        _spell(self.nodes, self.slots, self.tokens, chosen, branch, asks)
        return Batch(self.tokens, asks)

    def _take(self, size: int) -> int:
        slots = self.slots
        return self._trunks.take(size, lambda: (slots["start"], slots["room"] * (slots["size"] > 0)))
