"""A long text keeps to two servers of each firm, which its key alone chooses. Either can be its home.

Both have its states, since one is the other's copy, and both keep them once the session has ended. So any
coordinator finds a contract again with no directory, and still has a choice. See journal/long-texts.md.
"""

import numpy as np

from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.loads import costs
from enbanc.decoding.arrays import F64, I64, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel
from enbanc.tuning import Tuning
from enbanc.wire.leases import DRAFTS

SESSION = np.dtype(
    [
        ("salt", np.int64),
        ("position", np.float64),
        ("long", np.bool_),
        ("unread", np.int64),  # what some firm has lately said that it has yet to read of a long text
        ("unread_at", np.float64),  # when that was last so
        ("first_size", np.int64),
        ("moved_at", np.float64),
        ("advanced_at", np.float64),  # when `unread` last fell
    ]
)
_NEARLY_FULL, _OVERFULL = 0.85, 4
"""Beyond the first share of what a server holds ready, each further share adds this to its burden."""


@lean_kernel
def next_in_line(row: Records, session: np.void, other: int) -> int:
    """The first of a firm's servers in a text's order, but for `other`. A loss changes nobody's order."""
    known = 0
    for number in range(len(row)):
        known = number + 1 if row[number]["known"] else known
    first = int(session["position"] * known)
    for leaving in (False, True):
        for turn in range(known):
            number = (first + 1 + (session["salt"] + turn) % (known - 1)) % known if turn else first
            if number != other and row[number]["present"] and row[number]["leaving"] == leaving:
                return int(number)
    return NONE


@kernel
def _pairs(servers: Records, sessions: Records, slot: int) -> tuple[I64, Flags]:
    """Each firm's two servers, and whether the second only stands for one that is away."""
    pairs, cold, everybody = (
        np.empty((2, len(servers)), np.int64),
        np.empty(len(servers), np.bool_),
        servers.copy(),
    )
    for firm, row in enumerate(servers):
        for server in everybody[firm]:
            server["present"], server["leaving"] = server["known"], False
        pairs[0, firm] = next_in_line(row, sessions[slot], NONE)
        pairs[1, firm] = next_in_line(row, sessions[slot], pairs[0, firm])
        first = next_in_line(everybody[firm], sessions[slot], NONE)
        cold[firm] = pairs[1, firm] != next_in_line(everybody[firm], sessions[slot], first)
    return pairs, cold


def preferred(servers: Records, sessions: Records, slot: int, size: int, tuning: Tuning) -> I64:
    """A new slot's two servers at each firm, in two rows, the better home first."""
    pairs, cold = _pairs(servers, sessions, slot)
    each = _at(_burdens(servers, size, 0, tuning), pairs)
    stalled = _at(servers["health"], pairs) >= Health.STALLED
    better = np.where(stalled[0] == stalled[1], _together(each[0] - each[1], 0, tuning), stalled[0])
    turned = better & (pairs[1] != NONE) & ~cold
    return np.where(turned, pairs[::-1], pairs)


def swaps(servers: Records, places: Records, size: int, unread: int, tuning: Tuning) -> Flags:
    """The firms at which a session under way, with these places, would be better off at its copy."""
    home, copy = places["home"], places["copy"]
    gains = _at(_burdens(servers, 0, 0, tuning), home) - _at(_burdens(servers, size, unread, tuning), copy)
    able = (home != NONE) & (copy != NONE) & (places["omissions"] == 0) & (places["least_cap"] == 0)
    able &= _at(servers["held"], home) > size + 2 * DRAFTS  # or it has its home to itself
    able &= (_at(servers["caps"], copy) >= _at(servers["caps"], home)).all(axis=1)
    return np.asarray(_together(np.where(able, gains, 0), tuning.swap_gain, tuning) & able)


def _together(gains: F64, least: float, tuning: Tuning) -> Flags:
    """Firms choose alike, so that a read holds up the same sessions at all, unless one differs much."""
    usual = np.clip(gains, -3, 3).mean() > least
    return np.asarray(gains > least + (-2 if usual else 2) * tuning.swap_gain)


def _burdens(servers: Records, size: int, unread: int, tuning: Tuning) -> F64:
    """With one more text. A server that holds its firm's mean, and has nothing to read, has 1."""
    present, held = servers["present"], servers["held"] + size
    mean = servers["held"].sum(axis=1, keepdims=True) / np.maximum(present.sum(axis=1, keepdims=True), 1)
    token_s = (servers["token_s"] + servers["pair_s"] * (size - unread / 2)).max(axis=1, keepdims=True)
    reading_s = servers["reading_s"] + unread * token_s  # An idle server may never have timed such a text.
    full = held / np.where(servers["ready"] > 0, servers["ready"], np.inf)
    burdens = (held + tuning.long_text) / (mean + tuning.long_text) * np.minimum(costs(servers), 100)
    burdens += tuning.reading_weight * np.log1p(reading_s / tuning.reading_s)
    return np.asarray(burdens + _OVERFULL * np.maximum(full - _NEARLY_FULL, 0))


def _at(table: F64, numbers: I64) -> F64:
    return np.asarray(table[np.arange(len(table)), numbers])
