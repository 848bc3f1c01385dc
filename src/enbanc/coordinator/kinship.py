"""Which sessions may share a cached start. No clock, socket or await.

A tag is a keyed hash of the user, the period, and the session's tokens as far as `LONG_RUN` beyond any text
that is common to all. So two sessions have a tag in common only if one user began them lately with the same
long run of her own. Every coordinator works out the same tags, and none has to look another session up.
"""

import hashlib
import hmac
from dataclasses import dataclass, field

import msgspec
import numpy as np

from enbanc.coordinator.panel import Panel
from enbanc.domain.session import Session
from enbanc.wire.prefixes import Prefixes
from enbanc.wire.reuse import IDLE_S, Reused, Tagged, handle_of

LONG_RUN = 128
"""Tokens. Stock openings are shorter, and would otherwise link most of a lawyer's sessions."""


@dataclass(slots=True)
class _Followed:
    session: Session
    panel: Panel
    output: list[int]
    needs: int = 0
    """The length that the whole text must reach before it can be tagged."""
    tagged: Tagged | None = None
    reused: dict[str, int] = field(default_factory=dict)
    """By firm, the most tokens that one of its servers did not have to read."""


class Kinship:
    def __init__(self) -> None:
        self.secret = b""
        self._common: dict[str, Prefixes[str]] = {}
        self.news: list[tuple[Panel, Tagged]] = []
        """To send before the engines next step, so that tags come ahead of their sessions."""
        self._followed: dict[int, _Followed] = {}

    def set_common(self, common: dict[str, Prefixes[str]]) -> None:
        """Each roster's published texts and chat template. No session is tagged until they are known."""
        new, self._common = common.keys() - self._common.keys(), common
        for followed in self._followed.values() if new else ():
            self.grew(followed.session.id)

    def opened(self, session: Session, panel: Panel, output: list[int]) -> None:
        """`output` is the list that will grow."""
        self._followed[handle_of(session.id)] = _Followed(session, panel, output)
        self.grew(session.id)

    def grew(self, session_id: str) -> None:
        """A short prompt is tagged late, once its output has made the text long enough."""
        followed = self._followed[handle := handle_of(session_id)]
        session, common = followed.session, self._common.get(followed.panel.id)
        if followed.tagged or common is None or len(session.prompt) + len(followed.output) < followed.needs:
            return
        tokens = np.array(session.prompt + followed.output, np.int32)
        followed.needs = common.longest(tokens)[0] + LONG_RUN
        if len(tokens) >= followed.needs:
            period, start = int(session.created_at // IDLE_S), tokens[: followed.needs].tobytes()
            followed.tagged = Tagged(
                handle, [self._tag(session, each, start) for each in (period, period - 1)]
            )
            self.news.append((followed.panel, followed.tagged))

    def closed(self, session_id: str) -> None:
        self._followed.pop(handle_of(session_id), None)

    def tagged(self, panel: Panel) -> list[Tagged]:
        """For a server that has just taken its seat."""
        return [each.tagged for each in self._followed.values() if each.tagged and each.panel is panel]

    def hear(self, firm: str, reused: Reused) -> None:
        for handle, tokens in reused.tokens.items():
            if followed := self._followed.get(handle):
                followed.reused[firm] = max(followed.reused.get(firm, 0), tokens)

    def cached_tokens(self, session_id: str) -> int:
        """The prompt tokens that no firm had to read. It is final once the first token is decided."""
        followed = self._followed.get(handle_of(session_id))
        if followed is None:
            return 0
        return min(
            len(followed.session.prompt), *(followed.reused.get(firm, 0) for firm in followed.panel.firms)
        )

    def _tag(self, session: Session, period: int, start: bytes) -> int:
        named = msgspec.msgpack.encode((session.user, session.roster, period, start))
        return int.from_bytes(hmac.digest(self.secret, named, hashlib.sha256)[:8], "little", signed=True)
