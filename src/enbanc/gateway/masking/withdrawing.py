"""Takes back the sessions that wait with a prompt which the firms must no longer get.

A saved prompt never changes, so they fail, and their user asks again. Whatever forbids the prompt is saved
first, and keeps out the sessions that come after it. This follows, before that is confirmed.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from functools import partial

from enbanc.domain.masks import Masking, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.session import Detail, Session
from enbanc.domain.spelling import term_key
from enbanc.gateway.masking.detector import Detector
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.words import Ordinary
from enbanc.store import Store
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables.scopes import digest

_AT_ONCE = 16
"""Each may have the longest prompt."""
_HIDDEN = "it had not started when you hid a term that its prompt shows; send it again"
_UNMASKED = "it had not started when the operator had all your requests masked; send it again"
_REVOKED = "it had not started when the operator revoked your keys"


class Withdrawals:
    def __init__(self, store: Store, detector: Detector, closed: Callable[[str], None]) -> None:
        self._store, self._detector, self._closed = store, detector, closed

    async def after_hide(self, session: Session, terms: Sequence[str], sources: Collection[str]) -> None:
        """`session` came with Hides of these terms. A batch may repeat them in every line."""
        cache, key = self._detector.cache, ("lacking", digest(terms))
        waiting = await self._store.unstarted.before(session.id, sources)
        checked: set[int] = cache.get(session.user, key) or set()
        if doubtful := [name for name in waiting if hash(name) not in checked]:
            shows = partial(
                _shows, {x.strip() for x in terms if term_key(x)}, await self._detector.ordinary()
            )
            await self._fail_those(doubtful, Detail.MASKING, shows, _HIDDEN)
            cache.put(session.user, key, set(map(hash, waiting)), 100 * len(waiting))

    async def after_rule(self, users: Collection[str]) -> None:
        await self._store.accounts.await_writes(users)
        waiting = await self._store.unstarted.of(users)
        await self._fail_those(waiting, Detail.STATE, lambda session: not session.masking, _UNMASKED)

    async def after_revocation(self, user: str) -> None:
        await self._fail(await self._store.unstarted.of([user]), _REVOKED)

    async def _fail_those(
        self, sessions: list[str], detail: Detail, is_due: Callable[[Session], bool], failure: str
    ) -> None:
        """In one write, or the later ones would take the places of the first. A damaged one is due."""
        read, due = partial(self._store.sessions.read_many, detail=detail), list[str]()
        for at in range(0, len(sessions), _AT_ONCE):
            parts, damaged = await apart(read, sessions[at : at + _AT_ONCE])
            found = (each.session.id for part in parts for each in part if is_due(each.session))
            due += [*damaged, *await asyncio.to_thread(list[str], found)]
        await self._fail(due, failure)

    async def _fail(self, sessions: list[str], failure: str) -> None:
        for name in await self._store.unstarted.fail(sessions, failure) if sessions else ():
            self._closed(name)


def _shows(terms: set[str], ordinary: Ordinary, session: Session) -> bool:
    """Whether the firms would get any part of one of the terms."""
    masking = session.masking or Masking(session.prompt_text, session.messages, (), Terms())
    if not (unheeded := sorted(terms.difference(masking.terms.hide))):
        return False
    texts = [turn.content for turn in session.messages] or [session.prompt_text]
    sent = [turn.content for turn in masking.messages] or [masking.prompt]
    chosen = Terms((*masking.terms.hide, *unheeded), masking.terms.release)
    try:
        again = hide(texts, {}, chosen, Source(masking.masks, {}, sent), ordinary)
    except RequestError:
        return True
    return again.texts != sent and not again.matched.isdisjoint(unheeded)
