"""One server at one moment."""

from collections.abc import Iterable
from typing import Literal, get_args

import msgspec

from enbanc.wire.link import Cover
from enbanc.wire.twins import LinkFault
from enbanc.worker.status.timesheet import Activity

Stopping = Literal["unused", Cover, "unknown"]
"""What stopping it would do. It is `unused` if it serves no roster, and `unknown` if no coordinator objects
but one has not answered."""


class ModelRoom(msgspec.Struct, frozen=True):
    model: str
    tokens: int
    """Of the open sessions that have their home here."""
    limit: int | None


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    firm: str
    server: int | None
    """None until it has been given a number."""
    release: str
    leaving: bool
    coordinators: int
    """Those that use it."""
    sessions: int
    homes: int
    """Those of the sessions that it scores. It keeps copies of the rest."""
    rooms: list[ModelRoom]
    cache_tokens: int
    cache_limit: int
    passes: int
    read: int
    scored: int
    pass_s: float
    token_s: float
    """0 until passes have differed enough in size. Until then their time is divided by a guess."""
    total_s: dict[Activity, float]
    recent_s: dict[Activity, float]
    expires_at: float
    twin_faults: dict[int, LinkFault] = {}
    stopping: Stopping = "unknown"

    @property
    def is_ready(self) -> bool:
        return bool(self.coordinators) and not self.leaving

    @property
    def can_stop(self) -> bool:
        return self.stopping in ("unused", "covered")


def stopping(answers: Iterable[Cover | None]) -> Stopping:
    """The worst that any coordinator says. None is no answer."""
    covered, *objections = get_args(Cover)
    order: list[Stopping] = ["unused", covered, "unknown", *objections]
    return order[max((order.index(answer or "unknown") for answer in answers), default=0)]
