"""The passes of a server that has sessions under way to read again, because their home was lost.

Their lawyers see nothing until then, and no order shortens the sum. So nearly all of each pass goes to that
reading. The other sessions get their next token but no drafts, and new prompts only a small share.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.jit import kernel
from enbanc.tuning import Tuning

_PAUSED = 8.0
"""An urgency that shows a pause. A session that moves here while another server stands in has less."""
_READINGS = 3
"""The length of such a pass, in usual readings. The other sessions get a token in every second pass."""
_PROMPTS = 1 / 16
"""The share on top of that for new prompts, so that short ones still begin."""


@kernel
def _sort(unread: I64, new: Flags, urgency: F64, few: float) -> tuple[Flags, Flags, int]:
    """Of the sessions under way: those that lack only `few` tokens, those that wait, and what these lack."""
    slight = ~new & (unread <= few)
    waiting = ~new & ~slight & (urgency >= _PAUSED)
    return slight, waiting, (unread * waiting).sum()


class Recovery:
    def __init__(self, tuning: Tuning) -> None:
        self._few = tuning.session_tokens
        self._under_way = False

    def reads(self, unread: I64, new: Flags, urgency: F64, reading: int) -> I64 | None:
        """For each session, the tokens to read in this pass, or None if it is to be an ordinary one.

        A recovery begins when more waits than one such pass can read, and lasts until nothing does.
        """
        room, (slight, waiting, lacking) = _READINGS * reading, _sort(unread, new, urgency, self._few)
        self._under_way = lacking > (0 if self._under_way else room)
        if not self._under_way:
            return None
        order, reads = np.argsort(-urgency / (unread + self._few), kind="stable"), unread * slight
        for chosen, most in (new, int(_PROMPTS * room)), (waiting, room):
            reads[order] += np.diff(np.minimum(np.cumsum((unread * chosen)[order]), most), prepend=0)
        return reads
