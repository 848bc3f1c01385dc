"""What each server does with each session in the next batch, and what it then owes."""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.seating import lack
from enbanc.coordinator.placement.servers import is_overdue, keeper
from enbanc.coordinator.trees import Trees
from enbanc.coordinator.verify.states import LISTED
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT, HOME, NO_SOURCE, STAND_IN, STANDBY, works
from enbanc.jit import kernel, lean_kernel

_READING_S = 60.0
"""A long text that its home has yet to read may wait this much longer for its turn, and not be starved."""


class Roles(NamedTuple):
    """By firm, column and slot."""

    roles: U8
    sources: U8
    """The number of the twin from which the server takes the slot's states, or `NO_SOURCE`."""


@kernel
def review(
    slots: Records,
    sessions: Records,
    places: Records,
    texts: Records,
    servers: Records,
    linked: Flags,
    keepers: int,
    few: bool,
) -> tuple[U8, U8]:
    """Add and drop copies. Returns the `Roles`."""
    roles = np.zeros((*servers.shape, len(slots)), np.uint8)
    sources = np.full(roles.shape, NO_SOURCE, np.uint8)
    for slot in range(len(places)):
        size, session = slots[slot]["size"], sessions[slot]
        for firm in range(len(servers) if size else 0):
            place, row, own = places[slot, firm], servers[firm], texts[slot, firm]
            if place["home"] == NONE:
                continue
            roles[firm, place["home"], slot] = HOME
            _keep_copy(place, session, size, own, row, linked[firm], keepers)
            if place["copy"] != NONE:
                both = roles[firm, :, slot], sources[firm, :, slot]
                _cast(place, session["long"], own, row, linked[firm], few, *both)
    return roles, sources


@lean_kernel
def _keep_copy(
    place: np.void, session: np.void, size: int, texts: Records, row: Records, linked: Flags, keepers: int
) -> None:
    """A text under way gets a copy only once its home holds it, so the firm reads it once.

    A new prompt gets one at once, to hide a stall, unless it is long and the copy would read it too.
    """
    home, copy = place["home"], place["copy"]
    lacks, wanted = lack(texts[home], size), keepers > 0 or place["checked"] or row[home]["leaving"]
    place["fresh"], place["copy_leads"] = place["fresh"] and lacks > 0, False
    if copy != NONE and lacks:
        both_said = texts[copy]["said"] and (texts[home]["said"] or not place["fresh"])
        leads = 4 * lack(texts[copy], size) < 3 * lacks  # Their words are never of the same moment.
        place["copy_leads"] = leads if both_said else not place["fresh"]
    if is_overdue(row[home]):  # `Homes.settle` finds it a stand-in.
        return
    if copy != NONE and lacks:
        if not (place["fresh"] or place["copy_leads"]) and 2 * lack(texts[copy], size) > size:
            place["copy"] = NONE
    elif copy != NONE and (row[copy]["leaving"] or not wanted):
        place["copy"] = NONE
    if place["copy"] == NONE and wanted and (place["fresh"] or not lacks):
        copy = keeper(row, home, home if place["checked"] else session["salt"], max(keepers, 1))
        if copy != NONE and (not lacks or not session["long"] or linked[copy, home]):
            place["copy"] = copy


@lean_kernel
def _cast(
    place: np.void, long: bool, texts: Records, row: Records, linked: Flags, few: bool, roles: U8, sources: U8
) -> None:
    """Give the copy its role. At most one of the two takes states from the other.

    A copy that watches its home stands in only if that has stalled. Any other cannot tell a stall from a long
    pass, so it stands in whenever the home is late. A long text may be parked, so its copy waits until the
    home is overdue, unless that stalled before it had seen the text.
    """
    home, copy = place["home"], place["copy"]
    few, borne = few and not long, Health.LATE if linked[copy, home] else Health.PROMPT
    if long:
        borne = Health.LATE if place["fresh"] and not texts[home]["said"] else Health.STALLED
    reliable = row[home]["health"] <= borne and not place["copy_leads"]
    roles[copy] = STANDBY if reliable and not (few or place["checked"]) else STAND_IN
    if not linked[copy, home] or place["checked"] or (few and reliable):
        return  # Shared states would make both wrong alike, and so defeat their comparison.
    if reliable:
        sources[copy] = row[home]["number"]
    elif row[copy]["health"] <= Health.LATE:
        sources[home] = row[copy]["number"]


@kernel
def count(roles: U8, sources: U8) -> I64:
    """By firm and column, the sessions that it holds, those that it reads or scores, and those it scores."""
    counts = np.zeros((3, roles.shape[0], roles.shape[1]), np.int64)
    for firm, column in np.ndindex(roles.shape[:2]):
        for slot, role in enumerate(roles[firm, column]):
            if role:
                counts[0, firm, column] += 1
                counts[1, firm, column] += works(role, sources[firm, column, slot])
                counts[2, firm, column] += role >= STAND_IN
    return counts


@lean_kernel
def note_sent(texts: Records, roles: U8, sources: U8, serial: int) -> None:
    for slot in range(len(texts)):
        for firm in range(texts.shape[1]):
            for column in range(texts.shape[2]):
                text, role = texts[slot, firm, column], roles[firm, column, slot]
                if role != text["role"]:
                    if role == ABSENT or text["role"] == ABSENT:
                        text["opened"], text["said"], text["held"] = serial * (role != ABSENT), False, 0
                    text["role"], text["cast"] = role, serial * (role != ABSENT)
                text["works"] = works(role, sources[firm, column, slot])


@kernel
def debts(trees: Trees, places: Records, texts: Records, servers: Records) -> tuple[F64, I64]:
    """For each server, when the oldest root that it owes was asked, or infinity.

    And each slot and firm whose home has said that it has nothing left to do, yet owes the root, or is
    overdue with a root that another has omitted. A server owes nothing for a text that is still on its way.
    """
    oldest, omitted, found = np.full(servers.shape, np.inf), np.empty((places.size, 2), np.int64), 0
    for slot in range(len(places)):
        root = trees.slots[slot]["root"]
        if not trees.slots[slot]["size"] or trees.marks[root]["verdict"] >= 0:
            continue
        for firm in range(len(servers)):
            place, asked_at = places[slot, firm], trees.marks[root]["asked_at"]
            if trees.cells[root, firm]["state"] >= LISTED or place["home"] == NONE:
                continue
            for column in (place["home"], place["copy"]):
                if column != NONE and texts[slot, firm, column]["works"]:
                    oldest[firm, column] = min(oldest[firm, column], asked_at)
            home, text = servers[firm, place["home"]], texts[slot, firm, place["home"]]
            done = asked_at < home["done_at"] and text["role"] == HOME and text["cast"] <= home["done_serial"]
            # The stand-in for such a home is the server that left this root out.
            stranded = is_overdue(home) and place["omitted_size"] == trees.slots[slot]["size"]
            if done or stranded:
                omitted[found, 0], omitted[found, 1], found = slot, firm, found + 1
    return oldest, omitted[:found]


@kernel
def starved(trees: Trees, sessions: Records, places: Records, texts: Records, since: float) -> I64:
    """At each firm, the longest session whose root has been owed since then with no progress, or NONE."""
    longest = np.full(places.shape[1], NONE)
    for slot in range(len(places)):
        root, size = trees.slots[slot]["root"], trees.slots[slot]["size"]
        for firm in range(len(longest) if size and trees.marks[root]["asked_at"] < since else 0):
            place = places[slot, firm]
            if trees.cells[root, firm]["state"] >= LISTED or place["home"] == NONE:
                continue
            queued = sessions[slot]["long"] and lack(texts[slot, firm, place["home"]], size) > 0
            is_longest = longest[firm] == NONE or size > trees.slots[longest[firm]]["size"]
            if is_longest and place["stirred_at"] < since - _READING_S * queued:
                longest[firm] = slot
    return longest
