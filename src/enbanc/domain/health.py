"""The operator's report on a running installation. It holds no session's text, id or user."""

from typing import Literal

import msgspec

FirmState = Literal["serving", "degraded", "silent", "unseated", "unknown"]
"""A degraded firm answers, but has a server or a cell in which it does not. A silent one pauses all sessions.
An unseated one is connected, but no session can use it."""
Limit = Literal["compute", "link", "distance", "space", "stalls"]
ConcernKind = Literal["damage", "store", "node", "firm", "server", "sessions", "certificate", "other"]


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The whole installation over an interval that ends `at`. A ratio of nothing is None."""

    at: float
    sessions: int
    paused: int
    queued: int
    """The sessions that wait for their turn, or for the firms to read their prompts."""
    queued_tokens: int
    """The tokens of those prompts."""
    held_back: int
    """Those of the sessions that wait behind all others: bulk work, and users who are over their shares."""
    wait_s: float = 0.0
    """What a lawyer at the end of the queue can expect."""
    tokens_per_s: float
    acceptance: float | None
    """The share of draft tokens that were right."""
    bytes_per_token: float | None
    skew: float | None
    """The mean weighted dropped mass of a token, which bounds its skew. It is 0 under `exact`."""


class Server(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    state: Literal["serving", "silent", "refused"]
    detail: str
    coordinators: int
    """How many coordinators it is serving."""
    cells: list[int] = []
    """Those that it is connected to."""
    release: str = ""
    """Of enbanc. Empty while it is not connected."""


class Firm(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    share: float | None
    """Its part of the current roster's weight. None if it has no seat there."""
    state: FirmState
    servers: list[Server]
    latency_ms: float | None
    """The mean wait for an answer, or the length of a silence that paused sessions if that is more."""
    stalls: int
    bytes_per_s: float
    expires_at: float | None
    """When the first of its servers' certificates does."""
    latency_history: list[float | None]


class Coordinator(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    state: Literal["serving", "draining", "unfit", "unheard"]
    sessions: int
    cell: int | None = None
    """None if it is not heard."""


class Cell(msgspec.Struct, frozen=True, kw_only=True):
    """Some coordinators, and the servers of each firm that work for them."""

    number: int
    state: Literal["serving", "degraded", "paused"]
    """A degraded cell writes, but one of its coordinators or servers does not."""
    coordinators: int
    servers: int
    """Those that serve it."""
    sessions: int
    waits_for: list[str]
    """The firms of the current roster that are silent here."""


class Pace(msgspec.Struct, frozen=True, kw_only=True):
    """The firm that holds the others up, and why."""

    firm: str
    limit: Limit
    detail: str
    """The evidence, in sentences."""


class Slow(msgspec.Struct, frozen=True):
    """A part that is slow."""

    part: Literal["firm", "server", "twins", "coordinator", "drafter", "second_drafter", "gateway", "store"]
    name: str
    """A drafter has its coordinator's, and the links between twins have their firm's."""
    detail: str
    """Sentences that name it, and give the evidence."""


class Concern(msgspec.Struct, frozen=True):
    """A problem, as the metrics and alerts tell it from others."""

    kind: ConcernKind
    name: str
    """Of the gateway or coordinator, the firm, the server or the certificate's holder."""
    sentence: str


class Report(msgspec.Struct, frozen=True, kw_only=True):
    roster: str | None
    problems: list[str]
    """What needs the operator, the worst first. Empty when all is well."""
    concerns: list[Concern] = []
    """The same, once for each part that a problem names."""
    window_s: float
    """The time that `recent` and each firm's figures cover."""
    pace: Pace | None = None
    """None if no firm stands out, or nothing was written. It covers the last few seconds."""
    slow: list[Slow] = []
    """The other parts that were slow in those seconds."""
    recent: Point
    history: list[Point]
    firms: list[Firm]
    cells: list[Cell] = []
    coordinators: list[Coordinator]
