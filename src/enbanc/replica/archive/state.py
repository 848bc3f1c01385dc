"""What a node says of its archive."""

import msgspec


class ArchiveState(msgspec.Struct, frozen=True, kw_only=True):
    since: float = 0.0
    """The earliest moment that it can restore, or 0 if there is none yet."""
    newest: str = ""
    """The label of its last backup."""
    size: int = 0
    failure: str = ""
    """Why it falls behind, if it does. It names no address and no file."""
    repairing: bool = False
    missing: int = 0
    """How many lost rows the last repair could not bring back."""
    answered: tuple[str, ...] = ()
    """The last few requests for a repair that it has dealt with."""

    def problems(self, node: str) -> list[str]:
        found = {
            f"The archive of {node} is failing: {self.failure}.": self.failure,
            f"The store has lost rows, and {node} is bringing them back from its archive.": self.repairing,
            f"The archive of {node} cannot bring back every lost row: {self.missing:,} are missing.": (
                self.missing and not self.repairing
            ),
        }
        return [sentence for sentence, holds in found.items() if holds]
