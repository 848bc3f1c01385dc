"""Takes back the sessions that wait with a prompt which the firms must no longer get.

A saved prompt never changes, so they fail, and their user asks again. A Hide fails them in its own write.
A rule or a revocation is saved first, and keeps out the sessions that come after it. This follows, before
that is confirmed.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial

from enbanc.domain.masks import Masking, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.session import Detail, Session
from enbanc.domain.spelling import term_key
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.masker import Context
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.words import Ordinary
from enbanc.store import Store
from enbanc.store.database import Statement
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables.scopes import digest
from enbanc.store.tables.unstarted import Reach, failing

_AT_ONCE = 16
"""Each may have the longest prompt."""
_HIDDEN = "it had not started when you hid a term that its prompt shows; send it again"
_UNMASKED = "it had not started when the operator had all your requests masked; send it again"
_REVOKED = "it had not started when the operator revoked your keys"


@dataclass
class Looks:
    """What a request's Hides have found among the sessions that wait."""

    own: Sequence[str] = ()
    seen: set[str] = field(default_factory=set)
    due: list[str] = field(default_factory=list)


class Withdrawals:
    def __init__(self, store: Store, detector: Detector, closed: Callable[[str], None]) -> None:
        self._store, self._detector, self._closed = store, detector, closed

    async def before_hide(self, context: Context, looks: Looks) -> list[Statement]:
        """For a request's write. They fail what its Hides take back, or undo the write if more waits by then.

        Each call reads only the sessions that were saved since the last.
        """
        if not (terms := context.asked.hide):
            return []
        reach = Reach(context.user, context.own, context.sources.sessions)
        await self._look(context.user, await self._store.unstarted.within(reach, looks.seen), terms, looks)
        return [*reach.only([*looks.own, *looks.seen]), *[failing(looks.due, _HIDDEN)] * bool(looks.due)]

    async def after_write(self, due: list[str]) -> None:
        """One that had got a token by then goes on."""
        parts, damaged = await apart(self._store.history.progress, due)
        for name in *damaged, *(x for part in parts for x in part if part[x].finish_reason == "failed"):
            self._closed(name)

    async def after_rule(self, users: Collection[str]) -> None:
        await self._store.accounts.await_writes(users)
        waiting = await self._store.unstarted.of(users)
        await self._fail(await self._those(waiting, Detail.STATE, lambda each: not each.masking), _UNMASKED)

    async def after_revocation(self, user: str) -> None:
        await self._fail(await self._store.unstarted.of([user]), _REVOKED)

    async def _look(self, user: str, sessions: list[str], terms: Sequence[str], looks: Looks) -> None:
        """Those that lack the terms are remembered, since a batch may repeat its Hides in every line."""
        cache, key = self._detector.cache, ("lacking", digest(terms))
        lacking: set[int] = cache.get(user, key) or set()
        if doubtful := [name for name in sessions if hash(name) not in lacking]:
            shows = partial(
                _shows, {x.strip() for x in terms if term_key(x)}, await self._detector.ordinary()
            )
            looks.due += await self._those(doubtful, Detail.MASKING, shows)
        looks.seen.update(sessions)
        cache.put(user, key, set(map(hash, looks.seen.difference(looks.due))), 100 * len(looks.seen))

    async def _those(
        self, sessions: list[str], detail: Detail, is_due: Callable[[Session], bool]
    ) -> list[str]:
        """A damaged one is due."""
        read, due = partial(self._store.sessions.read_many, detail=detail), list[str]()
        for at in range(0, len(sessions), _AT_ONCE):
            parts, damaged = await apart(read, sessions[at : at + _AT_ONCE])
            found = (each.session.id for part in parts for each in part if is_due(each.session))
            due += [*damaged, *await asyncio.to_thread(list[str], found)]
        return due

    async def _fail(self, sessions: list[str], failure: str) -> None:
        """In one write, or the later ones would take the places of the first."""
        for name in await self._store.unstarted.fail(sessions, failure) if sessions else ():
            self._closed(name)


def _shows(terms: set[str], ordinary: Ordinary, session: Session) -> bool:
    """Whether the firms would get any part of one of the terms."""
    masking = session.masking or Masking(session.prompt_text, session.messages, (), Terms())
    if not (unheeded := sorted(terms.difference(masking.terms.hide))):
        return False
    texts = [turn.content for turn in session.messages] or [session.prompt_text]
    sent = [turn.content for turn in masking.messages] or [masking.prompt]
    if constraint := session.settings.constraint:
        texts += (literals := constraint.literals())
        sent += masking.literals if session.masking else literals
    chosen = Terms((*masking.terms.hide, *unheeded), masking.terms.release)
    try:
        again = hide(texts, {}, chosen, Source(masking.masks, {}, sent), ordinary)
    except RequestError:
        return True
    return again.texts != sent and not again.matched.isdisjoint(unheeded)
