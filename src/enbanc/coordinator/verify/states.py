"""The life cycle of one firm's answer for one node.

    AWAITED --LIST--> LISTED --FOLLOW_UP--> FOLLOWED_UP --LIST--> LISTED ...
       |                                         |
       +-------- WITHHOLD or FAIL ---------------+--> WITHHELD or FAILED

Every session ends as long as each firm has a server that answers, because every state has a way out:

- AWAITED and FOLLOWED_UP are *owed*. A server answers every question in its mirror, and a new connection
  gets all open questions in its snapshot. What counts is that the answer is to the node's latest question,
  never how long it is, so a server that comes back with a lower cap still pays the debt.
- When every firm is LISTED, the lists prove the token or all firms are followed up. There are only so many
  levels of follow-up, and after the last one the session fails.
- WITHHELD and FAILED are *refusals*. They end the session once the node is its root. Until then the node may
  turn out not to lie on the final text, and then the refusal must change nothing.

A firm's servers may have different caps. While the most generous one is connected, only it can withhold or
end a follow-up; see `Server.outranked`.
"""

import numpy as np

from enbanc.jit import lean_kernel

AWAITED, FOLLOWED_UP, LISTED, WITHHELD, FAILED = range(5)
"""States. Those before LISTED are owed, and those after it are refusals."""

LIST, WITHHOLD, FAIL, FOLLOW_UP = range(4)
"""Events. The first three are a server's answer to the node's latest question."""

# fmt: off
TRANSITIONS = np.array([
    # LIST   WITHHOLD  FAIL    FOLLOW_UP
    [LISTED, WITHHELD, FAILED, AWAITED],      # AWAITED
    [LISTED, WITHHELD, FAILED, FOLLOWED_UP],  # FOLLOWED_UP
    [LISTED, LISTED,   LISTED, FOLLOWED_UP],  # LISTED: a list stands, whatever another server then says
    [LISTED, WITHHELD, FAILED, WITHHELD],     # WITHHELD: another server, or a restarted one, may yet list
    [LISTED, FAILED,   FAILED, FAILED],       # FAILED: likewise
], np.int8)
# fmt: on


@lean_kernel
def move(cell: np.void, mark: np.void, event: int) -> None:
    """Make a cell's transition, and keep its node's count of refusals."""
    before = cell["state"]
    cell["state"] = after = TRANSITIONS[before, event]
    mark["refusals"] += int(after > LISTED) - int(before > LISTED)
