"""The table of the servers that are attached to an engine, and which of them may be given work.

It has a row for each firm. A row's servers fill its first columns, so its width depends neither on their
numbers nor on any server of another cell.
"""

import numpy as np

from enbanc.coordinator.placement.health import Health
from enbanc.decoding.arrays import F64, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel

SERVER = np.dtype(
    [
        ("present", np.bool_),  # if not, the whole record is zero
        ("number", np.int64),
        ("caps", np.int64, 2),  # the most entries that it discloses: to a session, and to an audit
        ("outsider", np.bool_),  # it is not of our cell, and only finishes what it has
        ("share", np.float64),  # of our new sessions, against the firm's other servers
        ("budget", np.float64),  # the tokens of open sessions that it can hold; infinite if unlimited
        ("health", np.int64),
        ("answered", np.bool_),  # on its present mirror. One that has only connected may be half dead
        ("done_serial", np.int64),  # the last batch after which it said that it had nothing left to do
        ("done_at", np.float64),  # when that batch went
        # The server says the rest itself.
        ("leaving", np.bool_),
        ("token_s", np.float64),  # its time for one more token, or 0 if that is not known
        ("reading_s", np.float64),  # the reading that it has yet to do
        ("others_crowd", np.float64),  # the other coordinators' sessions, as `crowd_of` counts them
        ("others_unread", np.float64),  # the tokens of their paused sessions that it has yet to read
        ("others_held", np.float64),  # the room that their homes take
    ]
)

SOUND, OUTSIDER, LEAVING, OVERDUE, ABSENT = range(5)
"""Why a server should get no new work, from the best case to the worst."""
_ALIKE, _MOST_SLOWER = 1.5, 8.0
"""Servers count as equally quick within the first ratio, and as no further apart than the second."""


@lean_kernel
def is_overdue(server: np.void) -> bool:
    return bool(server["health"] >= Health.OVERDUE)


@lean_kernel
def objection(server: np.void) -> int:
    if not server["present"]:
        return ABSENT
    return OVERDUE if is_overdue(server) else LEAVING if server["leaving"] else int(server["outsider"])


@kernel
def willing(servers: Records) -> Flags:
    """At each firm, the servers to which there is least objection. Only they get new sessions."""
    found = np.empty(servers.shape, np.bool_)
    for firm, row in enumerate(servers):
        least = OVERDUE
        for server in row:
            least = min(least, objection(server))
        for column, server in enumerate(row):
            found[firm, column] = objection(server) <= least
    return found


@kernel
def slowness(servers: Records) -> F64:
    """Each one's time for a token, against its firm's median. One of several will seem quick by chance."""
    found, times_s = np.ones(servers.shape), np.empty(servers.shape[1])
    for firm, row in enumerate(servers):
        timed = 0
        for server in row:
            times_s[timed], timed = server["token_s"], timed + (server["token_s"] > 0)
        times_s[:timed].sort()
        for column in range(len(row) if timed else 0):
            ratio = row[column]["token_s"] / times_s[(timed - 1) // 2]
            found[firm, column] = 1 if ratio < _ALIKE else min(ratio, _MOST_SLOWER)
    return found


@lean_kernel
def keeper(row: Records, home: int, salt: int, among: int) -> int:
    """A server for a copy, or NONE. Salts spread evenly, and alike at firms with as many servers.

    They spread `among` so many, which are far apart in the row, since neighbours may share a machine.
    """
    for most in range(min(objection(row[home]), OUTSIDER) + 1):
        count = below = 0
        for column in range(len(row)):
            count += column != home and objection(row[column]) <= most
            below = count if column < home else below
        choices = min(count, among)
        steps = (1 + (salt - below) % max(choices, 1)) * (count + 1) // (choices + 1)
        for turn in range(1, len(row) if count else 0):
            other = (home + turn) % len(row)
            if objection(row[other]) <= most:
                if steps == 1:
                    return other
                steps -= 1
    return NONE


def narrowed(allowed: Flags, wanted: Flags) -> Flags:
    """In each row, those that are also wanted, if there are any."""
    both = allowed & wanted
    return np.where(both.any(axis=-1, keepdims=True), both, allowed)
