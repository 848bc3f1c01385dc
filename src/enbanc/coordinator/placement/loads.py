"""The table of every firm's servers, and the choice among them by load."""

import math

import numpy as np

from enbanc.coordinator.placement.health import Health
from enbanc.decoding.arrays import F64, I64, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel
from enbanc.wire.spans import Span

SERVER = np.dtype(
    [
        ("present", np.bool_),
        ("warm", np.bool_),  # it has read all its sessions that are under way
        ("health", np.int64),
        ("leaving", np.bool_),  # it has asked to be drained
        ("serial", np.int64),  # of the last work that it has answered
        ("done_serial", np.int64),  # as `Lag.done`
        ("done_at", np.float64),
        ("elsewhere", np.float64),  # how many of other coordinators' sessions have their home there
        ("token_s", np.float64),  # its time for one more token, or 0 if that is not known
        ("caps", np.int64, 2),  # as `Server.caps`
        ("budget", np.float64),  # the tokens of open sessions that it can hold for us; infinite if unlimited
        ("linked", np.int64),  # a bit for each twin that it exchanges state with, and watches
        ("known", np.bool_),  # it is or has been present
        ("share", np.float64),  # of our new sessions, as `Engine.assign` gave it
        ("held", np.float64),  # these are as in `Load`
        ("ready", np.float64),
        ("reading_s", np.float64),
        ("pair_s", np.float64),
    ]
)
"""A table has a row for each firm, and a column for each server's number."""

_ALIKE, _MOST_SLOWER = 1.35, 8.0
"""A firm's servers count as equally quick within the first ratio, and as no further apart than the second."""
_MOST_POSITIONS = 60
_FEW_SERVERS = 4
"""A coordinator can afford to hear from so many of each firm in every batch."""
_UNEVEN, _SPARE_SESSIONS = 1.2, 2
"""A session leaves its group at a firm where the group's server has this multiple of the least load."""
_SLIVER = 0.08
"""A span leaves out a position if it has only this share of it, and most of itself elsewhere. Even one
session there would make us write to those servers, and hear from them, in every batch."""


def has_many(servers: Records) -> Flags:
    """By firm."""
    return np.asarray(servers["present"].sum(axis=1) > _FEW_SERVERS)


@lean_kernel
def is_overdue(server: np.void) -> bool:
    return bool(server["health"] >= Health.OVERDUE)


@lean_kernel
def other_than(row: Records, home: int, salt: int, among: int) -> int:
    """Another of a firm's servers, or NONE. Salts spread evenly, and alike at firms with as many servers.

    They spread `among` so many, whose numbers are far apart, since neighbours may share a machine.
    """
    for most_doubt in range(3):
        count = below = 0
        for number in range(len(row)):
            count += number != home and _doubt(row[number]) <= most_doubt
            below = count if number < home else below
        choices = min(count, among)
        steps = (1 + (salt - below) % max(choices, 1)) * (count + 1) // (choices + 1)
        for turn in range(1, len(row) if count else 0):
            other = (home + turn) % len(row)
            if _doubt(row[other]) <= most_doubt:
                if steps == 1:
                    return other
                steps -= 1
    return NONE


@lean_kernel
def _doubt(server: np.void) -> int:
    return 3 if not server["present"] else 2 if is_overdue(server) else int(server["leaving"])


@kernel
def costs(servers: Records) -> F64:
    """What one session costs at each server; infinite if it should get none.

    It is against the quickest quarter of the firm's servers, since one of many will seem quick by chance.
    """
    found, times_s = np.full(servers.shape, np.inf), np.empty(servers.shape[1] + 1)
    for firm, row in enumerate(servers):
        least_doubt, timed, times_s[0] = 2, 0, np.inf
        for server in row:
            least_doubt = min(least_doubt, _doubt(server))
            if server["present"] and server["token_s"]:
                times_s[timed], timed = server["token_s"], timed + 1
        times_s[:timed].sort()
        quickest = times_s[max(timed - 1, 0) // 4]
        for number, server in enumerate(row):
            if _doubt(server) <= least_doubt:
                ratio = server["token_s"] / quickest
                found[firm, number] = 1 if ratio < _ALIKE else min(ratio, _MOST_SLOWER)
    return found


def _line_up(servers: Records) -> I64:
    """For each position and firm, the server's number."""
    shared = servers["share"] > 0
    chosen = np.where(shared.any(axis=1, keepdims=True), shared, servers["present"])
    counts = chosen.sum(axis=1)
    positions = min(math.lcm(*counts[counts > 0].tolist()), _MOST_POSITIONS)
    ranks = ((np.arange(positions)[:, None] + 0.5) / positions * counts).astype(np.int64)
    present_first = np.argsort(~chosen, axis=1, kind="stable")
    return np.asarray(present_first[np.arange(len(servers)), ranks])


def _positions_in(span: Span, positions: int) -> range:
    edges = np.arange(positions + 1) / positions
    overlaps = np.diff(edges.clip(span.start, span.end))
    own = np.flatnonzero(overlaps >= min(_SLIVER / positions, 0.49 * (span.end - span.start)))
    return range(own[0], own[-1] + 1)


def fit_span(servers: Records, span: Span) -> Span:
    """The whole positions that a span comes to."""
    own = _positions_in(span, positions := len(_line_up(servers)))
    return Span(own.start / positions, own.stop / positions)


class Loads:
    """Chooses homes for the sessions that arrive together.

    Each firm's servers divide the range from 0 to 1 equally, and a session has one position in it. So where
    firms have as many servers, sessions fall into groups that share all their homes, and a long prompt or a
    stall holds up only its own group.
    """

    def __init__(self, servers: Records, sessions: F64, span: Span) -> None:
        """`sessions` counts those that have their home at each server. It is kept up to date."""
        self._sessions, self._costs = sessions, costs(servers)
        self._firms, self._homes = np.arange(len(servers)), _line_up(servers)
        self._own = _positions_in(span, len(self._homes))
        self.ours = np.zeros(servers.shape, np.bool_)
        """The servers in our span."""
        self.ours[self._firms, self._homes[self._own]] = True

    def choose(
        self, position: float, loyalty: float, takers: Flags | bool = True, *, roams: bool = False
    ) -> I64:
        """A home among the `takers` at each firm, or NONE.

        The session gets `position` if that is in our span or it `roams`, unless those servers have `loyalty`
        more load, as a share, than our best. Otherwise it leaves the span only at a firm where our servers
        are slow or unable. That others have fewer sessions is no reason: the spans see to that.
        """
        fewest = self._sessions.min(axis=1, where=self.ours, initial=np.inf, keepdims=True)
        loads = np.where(takers, (np.maximum(self._sessions, fewest) + 1) * self._costs, np.inf)
        least = loads.min(axis=1)
        served = least < np.inf
        least[~served] = 1
        ratios = np.minimum(
            (loads[self._firms, self._homes] + _SPARE_SESSIONS) / (least + _SPARE_SESSIONS), 2
        )
        burdens, wanted = ratios.mean(axis=1), int(position * len(ratios))
        best = self._own[burdens[self._own].argmin()]
        chosen = (
            wanted if (roams or wanted in self._own) and burdens[wanted] <= burdens[best] + loyalty else best
        )
        stays = loads[self._firms, self._homes[chosen]] <= (_UNEVEN + loyalty) * (least + _SPARE_SESSIONS)
        homes = np.where(stays, self._homes[chosen], loads.argmin(axis=1))
        self._sessions[self._firms, homes] += served
        return np.where(served, homes, NONE)
