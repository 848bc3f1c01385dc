"""Servers that are lost for a time."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from enbanc.lab.sim.nodes import Server
from enbanc.lab.sim.timeline import Timeline

_TIMEOUT_S = 4.0
"""As `link_timeout_s` is by default."""
_Seconds = Annotated[float, Meta(ge=0)]


class Outage(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    kind: Literal["kill", "freeze"]
    """A killed server comes back empty. A frozen one keeps its states, as one that is cut off does."""
    at_s: _Seconds
    away_s: _Seconds = 8.0
    firm: Annotated[int, Meta(ge=0)] = 0
    servers: Annotated[int, Meta(ge=1)] | None = None
    """The firm's first so many, or all."""
    apart_s: _Seconds = 0.3
    """Each comes back this long after the last."""

    def schedule(self, time: Timeline, servers: Sequence[Server]) -> None:
        """`servers` are the firm's."""
        for turn, server in enumerate(servers[: self.servers]):
            away_s = self.away_s + turn * self.apart_s
            if self.kind == "kill":
                time.at(self.at_s, server.die)
            else:
                time.at(self.at_s, server.freeze, away_s)
                if away_s <= _TIMEOUT_S:
                    continue
                time.at(self.at_s + _TIMEOUT_S, server.hang_up)
            time.at(self.at_s + away_s, server.connect)
