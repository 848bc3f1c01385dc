"""The penalty that bears on a node of the trees."""

from enbanc.coordinator.trees import Trees
from enbanc.decoding.penalties import Penalty, is_penalised
from enbanc.jit import inline_kernel


@inline_kernel
def penalty_at(trees: Trees, number: int) -> Penalty:
    """The node's branch is spelled in the spare room after its trunk, so this holds until the next call.

    The output counts no reference, so only lean kernels may call this.
    """
    node = trees.nodes[number]
    slot = trees.slots[node["slot"]]
    text = trees.tokens[slot["start"] : slot["start"] + node["size"]]
    if is_penalised(slot):
        for at in range(node["size"] - 1, slot["size"] - 1, -1):
            text[at], node = node["token"], trees.nodes[node["parent"]]
    return Penalty(slot["frequency"], slot["presence"], text[slot["prompt"] :])
