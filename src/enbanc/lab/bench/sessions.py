"""The figures of one session."""

import msgspec

from enbanc.lab.bench.client import Attempt


class SessionResult(msgspec.Struct, frozen=True, kw_only=True):
    """One counted session. Times are in seconds, and `submitted` is since the load began."""

    id: str | None
    lane: int
    user: str
    outcome: str
    detail: str
    submitted: float
    prompt_length: int
    """In characters, or in tokens if it was given as tokens."""
    length: int
    """The output tokens that it wrote or, if it did not finish, asked for."""
    tokens: int
    speed: float
    first_token: float
    """Endless, which JSON shows as null, if it was refused or failed before it had a token."""
    longest_pause: float
    paused_at: float
    """When that pause began, since the load did."""
    reconnects: int
    marks: list[float]
    """The time from submitting to each hundredth token."""


def summarize(record: Attempt) -> SessionResult:
    """A session that was refused or failed has speed 0. An unfinished one has its speed so far."""
    assert record.ended is not None
    finished = record.outcome == "finished"
    last = record.ended if record.last is None else record.last
    until = last if finished else record.ended
    served = finished or record.outcome == "unfinished"
    return SessionResult(
        id=record.id,
        lane=record.lane,
        user=record.user,
        outcome=record.outcome,
        detail=record.detail,
        submitted=record.submitted,
        prompt_length=len(record.body["prompt"]),
        length=record.counted if finished else record.stop_at or record.body.get("max_tokens", 0),
        tokens=record.counted,
        speed=record.counted / (until - record.submitted) if served else 0,
        first_token=record.first_token_s,
        longest_pause=max(record.longest_pause, until - last),
        paused_at=record.paused_at if record.longest_pause > until - last else last,
        reconnects=record.reconnects,
        marks=[round(mark - record.submitted, 3) for mark in record.marks],
    )
