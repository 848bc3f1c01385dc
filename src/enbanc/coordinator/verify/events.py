"""What comes out of the engine."""

from typing import Literal, NamedTuple

from enbanc.decoding.arrays import I64
from enbanc.forest.work import Terms

Reason = Literal[
    "contradiction", "omission", "server_away", "disclosure_cap", "audit_refused", "model_failed"
]


class Decided(NamedTuple):
    """The next tokens of a session. Each was decided from an answer of every firm."""

    session: str
    start: int
    """Counted in output tokens."""
    tokens: list[int]
    servers: bytes
    """For each token and then each firm, the number of the server whose answer was blended."""
    dropped: list[float]
    """Each token's weighted dropped mass."""


class Halted(NamedTuple):
    """The engine has closed a session, because going on would mean guessing."""

    session: str
    firm: int
    reason: Reason


class Dispute(NamedTuple):
    """Two answers of a firm that cannot both be true. They may have come from one server."""

    firm: int
    servers: frozenset[int]


class Evidence(NamedTuple):
    """The position that they were given for."""

    terms: Terms
    prefix: I64


class Step(NamedTuple):
    sends: list[tuple[int, bytes]]
    decided: list[Decided]
    halted: list[Halted]
    wake_at: float | None
    poll_s: float = 0.0
    """Until `wake_at`, answers need be read only this often."""
