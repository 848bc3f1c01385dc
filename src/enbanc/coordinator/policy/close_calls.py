"""Finds the nodes whose coarse lists will hardly prove a token, so that the fine ones are asked for early."""

import numpy as np

from enbanc.coordinator.draft_trees import Nodes
from enbanc.coordinator.policy.candidates import HEARD
from enbanc.coordinator.policy.evidence import Evidence
from enbanc.decoding.arrays import I64
from enbanc.decoding.coarse import COARSE
from enbanc.jit import kernel


@kernel
def close_calls(nodes: Nodes, evidence: Evidence, missing: float, ratio: float, chance: float) -> I64:
    """The three limits are those in `Tuning`."""
    found, count = np.empty(len(nodes.size), np.int64), 0
    for node in range(len(nodes.size)):
        if not nodes.size[node] or nodes.level[node] != COARSE or not nodes.guides[node]:
            continue
        belief, best, second = evidence.beliefs[node], np.float32(0), np.float32(0)
        if belief["missing"] <= missing and belief["likely"] >= chance:
            for score in evidence.scores[node, HEARD]:
                best, second = max(best, score), max(second, min(best, score))
            found[count] = node
            count += int(second >= ratio * best)
    return found[:count]
