"""Whether a firm's other servers could take over from one that its firm would like to stop."""

from enbanc.coordinator.placement.health import Health
from enbanc.decoding.arrays import F64, Records
from enbanc.wire.link import Cover


def cover(servers: Records, column: int, used: F64, silent: list[int]) -> Cover:
    """`servers` is the firm's row of the table, and `used` the room that homes take at each."""
    heirs = servers["present"] & ~servers["leaving"] & (servers["health"] < Health.OVERDUE)
    heirs[[column, *silent]] = False
    if not heirs.any():
        return "alone"
    if not (servers["caps"][heirs] >= servers["caps"][column]).all(axis=1).any():
        return "cap"
    return "covered" if (servers["budget"] - used)[heirs].sum() >= used[column] else "room"
