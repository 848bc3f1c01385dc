"""What a coordinator tells the others with each heartbeat."""

import enum

import msgspec

LAGS_ALLOWED = 4
"""An echo or a heartbeat waits for several turns of an event loop, so it gets so many lags longer."""


class Reach(enum.IntEnum):
    """How well a coordinator's links carry one roster, best first."""

    WHOLE = 0
    """No firm is missing here that another coordinator hears."""
    DOUBTFUL = 1
    """One may be. It keeps its sessions, and takes others' only if nobody better can."""
    CUT = 2
    """One is, or the roster cannot be loaded. It wants the roster's sessions taken."""


class Hearing(msgspec.Struct, frozen=True, array_like=True):
    reach: Reach
    unheard: frozenset[str] | None
    """The roster's firms that have not echoed just now, or None if the roster is not loaded."""

    def hears(self, firm: str) -> bool:
        return self.unheard is not None and firm not in self.unheard


class Note(msgspec.Struct, frozen=True):
    rosters: dict[str, Hearing] = {}
    starved: float = 0.0
    """The share of the last round in which its loop was due to run and its machine did not run it."""
    slow: bool = False
    """Whether it wants all its sessions taken, since its machine is far worse than the others'."""
    lag_s: float = 0.0
    pace_s: float = 0.0
    """As in `Vitals`."""
    address: str = ""
    """Where firms reach it."""
    seems_slow: bool = False
    """Whether it has sessions, and recent evidence that it is slow. Those that have none then go on trial."""
    idle: bool = False
    """Whether it had neither sessions nor a trial in the last round, so that its figures may flatter it."""
    cell: int = 0
    """Its own, or its last."""
    sessions: int = 0

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def decode(cls, content: bytes) -> "Note":
        return msgspec.msgpack.decode(content, type=cls) if content else cls()
