"""What a node says of its archive, and of the one off site."""

import msgspec

MOST_BEHIND_S = 10.0
"""What the loss of every node may cost."""
FOREIGN = "it holds another store's history, so give this one a new place"


class ArchiveState(msgspec.Struct, frozen=True, kw_only=True):
    since: float = 0.0
    """The earliest moment that it can restore, or 0 if there is none yet."""
    newest: str = ""
    """The label of its last backup."""
    size: int = 0
    days: float = 0.0
    """Its `archive_days`."""
    aged: int = 0
    """A place that the log had reached at least that long ago."""
    failure: str = ""
    """Why it falls behind, if it does. It names no address and no file."""
    repairing: bool = False
    unsearched: bool = False
    """Whether the last repair failed, so that the archive may yet have rows that it did not bring back."""
    missing: int = 0
    """How many lost rows the last repair could not bring back."""
    answered: tuple[str, ...] = ()
    """The last few requests for a repair that it has dealt with."""

    def problems(self, node: str) -> list[str]:
        found = {
            f"The archive of {node} is failing: {self.failure}.": self.failure,
            f"The store has lost rows, and {node} is bringing them back from its archive.": self.repairing,
            f"The archive of {node} cannot bring back every lost row: {self.missing:,} are missing.": (
                self.missing and not (self.repairing or self.unsearched)
            ),
        }
        return [sentence for sentence, holds in found.items() if holds]


class OffsiteState(msgspec.Struct, frozen=True, kw_only=True):
    failure: str = ""
    shipping: bool = False
    """Only the primary does, and knows the rest."""
    since: float = 0.0
    """The earliest moment that it can restore, or 0 if there is none yet."""
    until: float = 0.0
    """It has every commit before this moment."""
    behind_s: float = 0.0

    def problems(self, node: str) -> list[str]:
        found = [f"The off-site archive is failing on {node}: {self.failure}."] * bool(self.failure)
        if self.shipping and not self.since:
            found.append("The off-site archive is not known to hold a backup of this store yet.")
        elif self.behind_s > MOST_BEHIND_S:
            found.append(f"The off-site archive is over {MOST_BEHIND_S:g} s behind.")
        return found
