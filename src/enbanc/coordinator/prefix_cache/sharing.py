"""Which sessions may share a cached start. No clock, socket or await."""

import array
from dataclasses import dataclass, field

import numpy as np

from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.prefix_cache.shares import CacheShares
from enbanc.domain.session import Session
from enbanc.forest.prefixes import Prefixes
from enbanc.forest.work import Tagged
from enbanc.tagging.tags import LONG_RUN, key_of, tags_of
from enbanc.wire.reuse import Reused, handle_of

_PREPAID = 128
"""Tokens of output that are paid for at a time. It also bounds how many sessions one bucket pays for."""


@dataclass(slots=True)
class _Followed:
    session: Session
    panel: Panel
    output: list[int]
    needs: int = 0
    """The length that the whole text must reach before it can be tagged."""
    paid: int = 0
    """The length up to which the text is published, or paid for from its user's share of the caches."""
    tagged: Tagged | None = None
    key: int = 0
    reused: dict[str, int] = field(default_factory=dict)
    """By firm, the most tokens that one of its servers did not have to read."""


class Sharing:
    def __init__(self) -> None:
        self.secret = b""
        self.shares = CacheShares()
        self._common: dict[str, Prefixes[str]] = {}
        self._followed: dict[int, _Followed] = {}

    def set_common(self, common: dict[str, Prefixes[str]]) -> None:
        """Each roster's published texts and chat template. No session is tagged until they are known."""
        new, self._common = common.keys() - self._common.keys(), common
        for followed in self._followed.values() if new else ():
            self.grew(followed.session.id)

    def opened(self, session: Session, panel: Panel, output: list[int]) -> None:
        """Follow a session that its engine has just opened. `output` is the list that will grow.

        A session that had to wait its turn does not pay again.
        """
        before = self._followed.get(handle := handle_of(session.id))
        self._followed[handle] = _Followed(session, panel, output, paid=before.paid if before else 0)
        self.grew(session.id)

    def grew(self, session_id: str) -> None:
        """A short prompt is tagged late, once its output has made the text long enough."""
        followed = self._followed[handle := handle_of(session_id)]
        session, common = followed.session, self._common.get(followed.panel.id)
        size, told = len(session.prompt) + len(followed.output), followed.tagged
        if not told and common is not None and size >= followed.needs:
            tokens = np.frombuffer(array.array("i", session.prompt + followed.output), np.int32)
            published = common.longest(tokens)[0]
            followed.needs, followed.paid = published + LONG_RUN, max(followed.paid, published)
            if size >= followed.needs:
                start = tokens[: followed.needs]
                tags = tags_of(self.secret, session.user, session.roster, session.created_at, start)
                followed.tagged = Tagged(handle, tags)
                followed.key = key_of(self.secret, session.user, session.roster, start)
        if followed.tagged and not followed.tagged.expendable and size > followed.paid:
            if self.shares.pay(session.user, size + _PREPAID - followed.paid, followed.panel.roster.context):
                followed.paid = size + _PREPAID
            else:
                followed.tagged = Tagged(handle, followed.tagged.tags, expendable=True)
        if followed.tagged and followed.tagged is not told:
            followed.panel.engine.tag(session_id, followed.tagged, followed.key)

    def closed(self, session_id: str) -> None:
        self._followed.pop(handle_of(session_id), None)

    def hear(self, firm: str, reused: Reused) -> None:
        """A session that begins again reuses its own reading, which spared nobody any.

        So does one that gets a slot again, as after a redraw or a doubt of a server. Leaving the queue for
        the first time takes one epoch.
        """
        for handle, tokens in reused.tokens.items():
            if followed := self._followed.get(handle):
                entry = followed.panel.engine.states.entries.get(followed.session.id)
                if entry and entry.seatings <= 1 and followed.session.epoch <= 1:
                    followed.reused[firm] = max(followed.reused.get(firm, 0), tokens)

    def cached_tokens(self, session_id: str) -> int:
        """The prompt tokens that no firm had to read. It is final once the first token is decided."""
        followed = self._followed.get(handle_of(session_id))
        if followed is None:
            return 0
        return min(
            len(followed.session.prompt), *(followed.reused.get(firm, 0) for firm in followed.panel.firms)
        )
