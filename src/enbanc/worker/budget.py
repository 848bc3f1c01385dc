"""One budget of tokens for each pass, which drafts and prompts share.

Usually everything that waits fits. After a stall, or in a rush, sessions are served in order of their urgency
for each token, and the rest wait for the next pass. So a backlog never holds up the urgent ones for long.
"""

import math
import statistics
from collections import deque

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.jit import lean_kernel
from enbanc.tuning import Tuning

_PASSES = 32
"""How many recent passes say what is usual."""
_MOST_HURRIED = 2
"""A pass reads a share of the queued prompts, up to this multiple of its usual reading. A slow server spends
nearly half of its time on prompts anyway, and would otherwise take seconds to clear those of one stall."""
_LONG_WAIT, _ELDEST_SHARE = 4096, 1 / 4
"""From this urgency, which a first token has after about 2 s, the most urgent prompt gets this share of each
pass's reading. By urgency for each token alone, a long prompt's wait would have no bound."""


@lean_kernel
def _totals(nodes: I64, unread: I64, new: Flags, reading: int) -> tuple[int, int, int]:
    """The prompts' tokens, the nodes that one pass's reading could reach, and all tokens of both kinds."""
    queued = ready = total = 0
    for at in range(len(nodes)):
        queued += unread[at] * new[at]
        ready += nodes[at] * (unread[at] <= reading)
        total += unread[at] + nodes[at]
    return queued, ready, total


class Budget:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._demands: deque[int] = deque(maxlen=_PASSES)

    def reading(self, most: int, token_s: float) -> int:
        """The tokens that a pass may usually read. `most` is the model's own limit."""
        return max(min(int(self._tuning.read_s / token_s), most), most // 8, 1) if token_s else most

    def fit(self, nodes: I64, unread: I64, new: Flags, urgency: F64, reading: int) -> tuple[I64, Flags]:
        """For each session, the tokens to read in this pass, and whether to score it if that reads it all.

        `new` marks the sessions whose unread tokens are a prompt.
        """
        tuning, (queued, ready, total) = self._tuning, _totals(nodes, unread, new, reading)
        hurried = min(int(tuning.read_share * queued), _MOST_HURRIED * reading)
        allowance = min(
            queued, max(math.ceil(tuning.least_reading * reading), hurried, int(queued / tuning.drain_passes))
        )
        self._demands.append(ready + allowance)
        reserved = reading * (queued > tuning.pile_up * reading)  # for the sessions under way
        budget = max(int(tuning.catch_up * statistics.median(self._demands)), reading, allowance + reserved)
        if total - queued - ready > tuning.pile_up * reading:  # Drafts must not starve the reading of copies.
            budget = max(budget, ready + reading)
        if queued == allowance and total <= budget:
            return unread, np.ones(len(nodes), np.bool_)
        prompts = unread * new
        waited, own = urgency * (prompts > 0), np.zeros_like(unread)
        if waited[eldest := waited.argmax()] >= _LONG_WAIT:
            own[eldest] = share = min(int(prompts[eldest]), int(_ELDEST_SHARE * allowance))
            unread, prompts, allowance, budget = (
                unread - own,
                prompts - own,
                allowance - share,
                budget - share,
            )
        order = np.argsort(-urgency / (nodes + unread + tuning.session_tokens), kind="stable")
        read = (
            np.diff(np.minimum(np.cumsum(prompts[order]), allowance), prepend=0) + (unread - prompts)[order]
        )
        used = read + nodes[order] * (read == unread[order])
        left, going = budget - (np.cumsum(used) - used), ~new[order]
        # A session that a twin began is under way with its prompt unread, and could use up the reserve alone.
        for group in going, going & (unread[order] <= tuning.session_tokens):
            left[group] = np.maximum(left[group], reserved - (np.cumsum(used[group]) - used[group]))
        reads, served = np.empty_like(unread), np.empty(len(nodes), np.bool_)
        reads[order], served[order] = np.clip(left, 0, read), left > 0
        return reads + own, served
