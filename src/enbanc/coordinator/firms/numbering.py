"""Which number a server gets, and when one that is lost has been replaced. No clock and no store.

A dispute is held against a number. So a server that restarts must get its own again, and a newcomer must
never get one that is in dispute, or may yet be. See journal/servers-come-and-go.md.
"""

from collections.abc import Collection, Mapping
from typing import Literal

from enbanc.store.tables.standing import Tenure
from enbanc.wire.fleet import Apply
from enbanc.wire.twins import MAX_TWINS

NUMBERS = range(MAX_TWINS)
REST_S = 90.0
"""Before a newcomer gets a number that was given up. An answer can be disputed for a minute."""
Occupancy = Literal["here", "heard", "unsure", "vacant"]
"""Of a number. Its server is on a link of ours, or is said to be on another coordinator's, or has been silent
too briefly for all to have said so, or has ended."""


def kinship(applicant: Apply, number: int, tenure: Tenure) -> int:
    """How much speaks for the applicant being the server that last had this number, or 0."""
    if number == applicant.former:
        return len(applicant.marks) + 2
    if number in applicant.accused_as:
        return len(applicant.marks) + 1
    if not tenure.marks:  # Before there were marks, a server that named no number had 0.
        return int(number == 0 and tenure != Tenure())
    return len(set(applicant.marks).intersection(tenure.marks))


def choose(
    applicant: Apply,
    tenures: Mapping[int, Tenure],
    occupancy: Mapping[int, Occupancy],
    disputed: Collection[int],
    now: float,
    *,
    patient: bool,
) -> int | None:
    """None if it must wait. A `patient` one does for a number that may turn out to be its own."""
    for number, tenure in tenures.items():
        if applicant.process in tenure.occupants:
            return number
    ranks = {
        number: (closeness, number in disputed or number in applicant.accused_as)
        for number in sorted({*tenures, *applicant.accused_as})
        if (closeness := kinship(applicant, number, tenures.get(number, Tenure())))
    }
    vacant = [number for number in ranks if occupancy.get(number, "vacant") == "vacant"]
    own = max(vacant, key=lambda n: (ranks[n], bool(tenures.get(n, Tenure()).occupants)), default=None)
    better = [number for number, rank in ranks.items() if own is None or rank > ranks[own]]
    for number in better if patient else ():
        at_stake = ranks[number][1] or (own is not None and ranks[own][1])
        if occupancy[number] == "unsure" or (at_stake and occupancy[number] == "heard"):
            return None
    if own is not None:
        return own
    held = {n for n, tenure in tenures.items() if tenure.occupants or now < tenure.left_at + REST_S}
    return min(set(NUMBERS) - held - set(disputed), default=None)


def displaced(applicant: Apply, tenures: Mapping[int, Tenure], disputed: Collection[int]) -> int | None:
    """A number in dispute that was the applicant's, until a neighbour was taken for it while it was away.

    The tenure then has the neighbour's first mark first, and keeps the applicant's further on.
    """
    for number in sorted(disputed):
        earlier = tenures.get(number, Tenure()).marks[1:]
        if number == applicant.former or any(mark in earlier for mark in applicant.marks[:1]):
            return number
    return None


def strength(firm: Collection[Tenure], before: float) -> int:
    """How many servers a firm meant to run, less those that have come since a moment."""
    return sum(tenure.presence in ("joined", "lost") and tenure.came_at < before for tenure in firm)


def replaced(firm: Mapping[int, Tenure]) -> list[int]:
    """The lost servers whose firm runs as many again as it did with them."""
    running = sum(tenure.presence == "joined" for tenure in firm.values())
    return [n for n, tenure in firm.items() if tenure.presence == "lost" and tenure.strength <= running]
