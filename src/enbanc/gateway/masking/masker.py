"""Decides what is hidden in a new session, from its text, its matter, its sources and the user's choices."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.domain.layouts import parts, precedent_at
from enbanc.domain.masks import LONGEST_TERM, MAX_MASKS, RULE, AskedTerms, Masking, Terms
from enbanc.domain.published import shared_lines
from enbanc.domain.request import Overlong, RequestError, SessionRequest
from enbanc.domain.session import NewSession
from enbanc.domain.spelling import term_key
from enbanc.domain.turn import Turn
from enbanc.gateway.masking.choices import Choices
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.previews import Progress
from enbanc.gateway.masking.sources import Sources, no_such_parent
from enbanc.masking.match.hiding import OWN, Hidden, Source, hide
from enbanc.masking.match.matching import Effort
from enbanc.masking.match.parties import ShortForms
from enbanc.store import Damaged, Store
from enbanc.store.tables.scopes import Change, Remembered, Scope, is_matter, matter_key, new_family

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]

_FORGOTTEN = ("Amount", OWN)
"""The kinds that a matter need not remember: an amount shows itself, and her own terms are choices."""
_MOST_SCOPES = 1000
_OPENING = 2000
"""The characters by which the cache knows a prompt. A shorter one is not worth keeping."""


@dataclass(eq=False)
class Context:
    """What the sessions of one request are masked with, apart from their texts."""

    user: str
    own: str
    """Its matter's scope, or its family's. A family is stored once it has a choice."""
    asked: AskedTerms
    sources: Sources
    further: list[str] = field(default_factory=list)
    """The scopes of its sources, nearest first."""
    read: Remembered = field(default_factory=lambda: Remembered(0, 0, {}))
    """All those, as they last were."""
    saved: bool = False
    """Whether one of its sessions has been written. The others make no newer Hides."""
    progress: Progress = field(default_factory=Progress)

    def scope(self, name: str) -> Scope:
        return self.read.scopes.get(name, Scope())

    def released(self) -> Choices:
        """The choices of its scopes, once its releases are made."""
        read, asked = self.read, self.asked
        further = {name: self.scope(name).choices for name in self.further}
        choices = Choices(self.scope(self.own).choices, further)
        seen = {term.strip(): read.counted_in(asked.seen_for(term)) for term in asked.release}
        choices.release(seen, seen.__getitem__)
        return choices

    def agrees_with(self, change: Change) -> bool:
        """Whether nothing new has been read since that was drawn up."""
        return all(self.scope(name).revision == revision for name, revision in change.revisions.items())


class Masked(NamedTuple):
    new: NewSession
    change: Change


class Masker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.detector = Detector()

    async def begin(self, user: str, label: str, asked: AskedTerms, sources: Sources) -> Context:
        """A draft with no matter joins the family of its parent, if that has one.

        With a new release it founds a family within that one, or the release would reach its siblings.
        """
        theirs = await self._scopes_of(sources)
        family = next((first for first in theirs[:1] if not is_matter(first)), None)
        own = matter_key(label) if label else family or new_family()
        context = Context(user, own, asked, sources, [each for each in theirs if each != own])
        if len(context.further) >= _MOST_SCOPES:
            message = f"a session can descend from {_MOST_SCOPES:,} matters and families; send its text anew"
            raise RequestError(message, "mask")
        await self.refresh(context)
        read = context.read
        if any(read.counted_in(asked.seen_for(term)) > read.counted for term in asked.release):
            raise RequestError("mask.seen must be a version that POST /v1/masks gave you", "mask")
        if own == family and asked.release and (await asyncio.to_thread(context.released)).changed():
            context.own, context.further = new_family(), theirs
        return context

    async def refresh(self, context: Context) -> None:
        matters = {context.own, *map(matter_key, context.sources.matters)}
        read = await self._store.scopes.read(context.user, [context.own, *context.further], matters)
        # If a source is still there after the read, its scopes must have been too.
        if not read.scopes.keys() >= {context.own, *context.further} and not (
            read.scopes.keys() >= set(await self._scopes_of(context.sources))
        ):
            raise Damaged(f"choices of user {context.user} are missing")
        context.read = read

    async def _scopes_of(self, sources: Sources) -> list[str]:
        found = await self._store.scopes.of(sources.sessions)
        if len(found) < len(sources.sessions):
            raise no_such_parent()
        return list(dict.fromkeys(scope for session in sources.sessions for scope in found[session]))

    async def detect(
        self, new: NewSession, request: SessionRequest, progress: Progress
    ) -> tuple[dict[str, str], list[int]]:
        """The terms in its texts, and how many characters at the start of each are published."""
        if not isinstance(request.prompt, str):
            raise RequestError("this request must be masked, which token ids cannot be; send text", "mask")
        texts, at = _texts(new), precedent_at(new.messages)  # Only the layout's own words come before it.
        public = shared_lines(texts[at], await self._store.precedents.starting_like(texts[at]))
        # Each is read alone, or a name or an address would run on into the next.
        first, *others = (part for text in texts[at:] for part in parts(text))
        progress.searched, progress.length = public, len(first) + sum(map(len, others))
        found = await self.detector.terms(new.user, first, public, progress.add)
        for part in others:
            for term, kind in (await self.detector.terms(new.user, part, 0, progress.add)).items():
                found.setdefault(term, kind)
        return found, [*[0] * at, public]

    async def mask(
        self,
        new: NewSession,
        request: SessionRequest,
        context: Context,
        detected: tuple[dict[str, str], list[int]],
        tokenize: Tokenize,
    ) -> Masked:
        """`new`, which `tokenize` made from `request`, with tokens that spell placeholders."""
        ordinary, effort = await self.detector.ordinary(), Effort()
        sources, asked, saved = context.sources, context.asked, context.saved
        own, further = context.scope(context.own), {name: context.scope(name) for name in context.further}
        known = {term: kind for other in further.values() for term, kind in other.detected.items()}
        texts, cache = _texts(new), self.detector.cache
        opening = "".join(text[:_OPENING] for text in texts)[:_OPENING]
        searched, offsets = cache.get(new.user, hash(opening)) or (None, None)
        forms = ShortForms(ordinary, offsets)

        def work() -> tuple[Hidden, Terms, Change]:
            choices = context.released()
            choices.hide(map(str.strip, asked.hide), anew=not saved)
            terms = Terms(choices.hidden(), choices.terms(sources.chosen).release)
            kinds = forms.added_to(detected[0].items(), (known | dict(own.detected)).items())
            source = Source(sources.masks, forms.added_to((), sources.found.items()), sources.sent)
            hidden = hide(texts, kinds, terms, source, ordinary, detected[1], effort, searched)
            # Of further scopes, it takes the choices that its sources had, and the Hides that its text has.
            terms, found = choices.terms(sources.chosen | set(map(term_key, hidden.matched))), {}
            if is_matter(context.own):
                choices.hide(terms.hide, anew=False)
                names = _to_remember({**source.found, **kinds}, hidden.occurring, detected[0], forms)
                found = {term: kind for term, kind in names.items() if term not in own.detected}
            revisions, changed = {name: each.revision for name, each in further.items()}, choices.changed()
            if is_matter(context.own) or own.revision or changed:
                revisions = {context.own: own.revision} | revisions
            return hidden, terms, Change(revisions, changed, found)

        try:
            hidden, terms, change = await asyncio.to_thread(work)
        finally:
            effort.abandoned = True
        if len(opening) == _OPENING:
            size = hidden.searched.size + 300 * len(forms.offsets)
            cache.put(new.user, hash(opening), (hidden.searched, forms.offsets), size)
        turns = zip(new.messages, hidden.texts, strict=False)
        messages = tuple(Turn(message.role, text) for message, text in turns)
        prompt = "" if messages else hidden.texts[0]
        try:
            sent = await tokenize(replace(request, prompt=prompt, messages=messages, clause_start=0))
        except Overlong as error:
            error.masks = hidden.masks
            raise
        unmatched = tuple(term for term in context.asked.hide if term.strip() not in hidden.matched)
        masking = Masking(sent.prompt_text, sent.messages, hidden.masks, terms, unmatched, RULE)
        # What this text does not repeat, a continuation of it may.
        shown = {mask.text for mask in hidden.masks}
        absent = tuple(each for each in (known | sources.found).items() if each[0] not in shown)[-MAX_MASKS:]
        new = replace(new, prompt=sent.prompt, settings=sent.settings, masking=masking, absent_names=absent)
        return Masked(new, change)


def _to_remember(
    kinds: dict[str, str], occurring: set[str], detected: dict[str, str], forms: ShortForms
) -> dict[str, str]:
    """The terms that hid something, and their short forms.

    The spellings that they hid would be new terms, which might hide more of the same text the next time.
    """
    kept = occurring.union(*(forms.of(term, detected.get(term, kinds[term])) for term in occurring))
    short = (term for term in kinds if term in kept and len(term) <= LONGEST_TERM)
    return {term: kinds[term] for term in short if kinds[term] not in _FORGOTTEN}


def _texts(new: NewSession) -> list[str]:
    return [message.content for message in new.messages] or [new.prompt_text]
