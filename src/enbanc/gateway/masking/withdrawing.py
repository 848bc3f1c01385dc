"""Takes back the sessions that wait with a prompt which the firms must no longer get.

A saved prompt never changes, so they fail, and their user asks again. Whatever forbids the prompt is saved
first, and keeps out the sessions that come after it. This follows, before that is confirmed.
A Hide's own write also takes back those that were found before it, since its gateway may not live to follow.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from functools import partial

from enbanc.domain.masks import Masking, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.session import PREFILL, Detail, Session
from enbanc.domain.spelling import term_key
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.masker import Context
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.words import Ordinary
from enbanc.store import Store
from enbanc.store.database import Statement
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables.scopes import digest
from enbanc.store.tables.unstarted import failing

_AT_ONCE = 16
"""Each may have the longest prompt."""
_LOOKS = 2
"""The first may take long. The second reads only what was saved meanwhile."""
_OPENING = 1000
"""Characters. What ends a prefill may be words that she has changed since."""
_STOPPED = "it had not started when you stopped a later session with the same text"
_HIDDEN = "it had not started when you hid a term that its prompt shows; send it again"
_UNMASKED = "it had not started when the operator had all your requests masked; send it again"
_REVOKED = "it had not started when the operator revoked your keys"


class Withdrawals:
    def __init__(self, store: Store, detector: Detector, closed: Callable[[str], None]) -> None:
        self._store, self._detector, self._closed = store, detector, closed

    async def before_hide(self, context: Context) -> tuple[list[str], list[Statement]]:
        """The sessions that a request's Hides take back, and the statements that do so in its write."""
        user, terms, due = context.user, context.asked.hide, list[str]()
        for _ in range(_LOOKS if terms else 0):
            waiting = await self._store.unstarted.reached_from(user, context.own, context.sources.sessions)
            if not (others := sorted(set(waiting).difference(due))):
                break
            due += await self._showing(user, others, terms)
        return due, [failing(due, _HIDDEN)] * bool(due)

    async def after_write(self, due: list[str]) -> None:
        """One that had got a token by then goes on."""
        parts, damaged = await apart(self._store.history.progress, due)
        for name in *damaged, *(x for part in parts for x in part if part[x].finish_reason == "failed"):
            self._closed(name)

    async def after_hide(self, session: Session, terms: Sequence[str], sources: Collection[str]) -> None:
        """`session` came with Hides of these terms."""
        waiting = await self._store.unstarted.before(session.id, sources)
        await self._fail(await self._showing(session.user, waiting, terms), _HIDDEN)

    async def after_stop(self, draft: Session) -> None:
        """The prefills that waited ahead of it with the start of its prompt stop too."""
        if draft.count or draft.id.startswith(PREFILL):
            return
        waiting = {name for name in await self._store.unstarted.of([draft.user]) if name.startswith(PREFILL)}
        if waiting and (whole := await self._store.sessions.get(draft.id, Detail.TEXT)):
            earlier = waiting.intersection(await self._store.unstarted.before(draft.id, waiting))
            await self._fail(
                await self._those(sorted(earlier), Detail.TEXT, partial(_opens, whole)), _STOPPED
            )

    async def after_rule(self, users: Collection[str]) -> None:
        await self._store.accounts.await_writes(users)
        waiting = await self._store.unstarted.of(users)
        await self._fail(await self._those(waiting, Detail.STATE, lambda each: not each.masking), _UNMASKED)

    async def after_revocation(self, user: str) -> None:
        await self._fail(await self._store.unstarted.of([user]), _REVOKED)

    async def _showing(self, user: str, sessions: list[str], terms: Sequence[str]) -> list[str]:
        """The others are remembered, since a batch may repeat its Hides in every line."""
        cache, key = self._detector.cache, ("lacking", digest(terms))
        lacking: set[int] = cache.get(user, key) or set()
        if not (doubtful := [name for name in sessions if hash(name) not in lacking]):
            return []
        shows = partial(_shows, {x.strip() for x in terms if term_key(x)}, await self._detector.ordinary())
        due = await self._those(doubtful, Detail.MASKING, shows)
        cache.put(user, key, set(map(hash, set(sessions).difference(due))), 100 * len(sessions))
        return due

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


def _opens(draft: Session, prefill: Session) -> bool:
    return draft.prompt_text.lstrip().startswith(prefill.prompt_text.strip()[:_OPENING])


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
