"""Decides what is hidden in a new session, from its text, its matter, its sources and the user's choices."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.domain.layouts import parts, precedent_at
from enbanc.domain.masks import LONGEST_TERM, RULE, AskedTerms, Masking, Terms
from enbanc.domain.published import shared_lines
from enbanc.domain.request import Overlong, RequestError, SessionRequest
from enbanc.domain.session import NewSession
from enbanc.domain.spelling import term_key
from enbanc.domain.turn import Turn
from enbanc.gateway.masking.choices import Choices, Line, require_few
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.previews import Progress
from enbanc.gateway.masking.sources import Sources, no_such_parent
from enbanc.masking.match.hiding import OWN, Hidden, Source, hide
from enbanc.masking.match.matching import Effort
from enbanc.masking.match.parties import ShortForms
from enbanc.store import Damaged, Store
from enbanc.store.database import Statement
from enbanc.store.tables.families import kin_of, no_later_choice
from enbanc.store.tables.scopes import Change, Choice, Remembered, Scope, is_matter, matter_key, new_family

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]

_FORGOTTEN = ("Amount", OWN)
"""The kinds that a matter need not remember: an amount shows itself, and her own terms are choices."""
MOST_NAMES = 10_000
"""That a matter remembers. Their short forms do not count."""
_OPENING = 2000
"""The characters by which the cache knows a prompt. A shorter one is not worth keeping."""


@dataclass(eq=False)
class Context:
    """What the sessions of one request are masked with or pass on, apart from their texts."""

    user: str
    own: str
    """Its matter's scope, or its family's. A family is stored with a choice or a masked continuation."""
    mask: bool | AskedTerms | None
    sources: Sources
    further: list[str] = field(default_factory=list)
    """The scopes of its sources, nearest first."""
    kin: list[str] = field(default_factory=list)
    """The other families that grew from the same drafts as its sources. Only their Hides count."""
    kin_guard: Statement | None = None
    """It holds until she next makes a choice in any of those, or in a new one."""
    read: Remembered = field(default_factory=lambda: Remembered(0, 0, {}))
    """All those, as they last were."""
    progress: Progress = field(default_factory=Progress)
    detected: dict[str, str] = field(default_factory=dict)
    """The kind of each term in any of its prompts."""
    own_origins: set[str] = field(default_factory=set)
    """Of its prompts, if they are first drafts with Hides and no matter."""

    @property
    def origins(self) -> set[str]:
        return self.sources.origins | self.own_origins

    @property
    def asked(self) -> AskedTerms:
        return self.mask if isinstance(self.mask, AskedTerms) else AskedTerms()

    @property
    def masked(self) -> bool:
        """A request that does not say is masked if its matter or a source has anything to hide."""
        if self.mask is not None:
            return bool(self.mask)
        scopes = self.read.scopes.values()
        hiding = (each.detected or any(choice.hidden_at for choice in each.choices) for each in scopes)
        return self.sources.masked or bool(self.sources.found) or any(hiding)

    def scope(self, name: str) -> Scope:
        scope = self.read.scopes.get(name, Scope())
        if name in self.kin:
            hides = (Choice(each.spellings, each.hidden_at) for each in scope.choices if each.hidden_at)
            return Scope(scope.revision, tuple(hides))
        return scope

    def names_in(self, scopes: Iterable[str]) -> dict[str, str]:
        return {term: kind for name in scopes for term, kind in self.scope(name).detected.items()}

    def change(self, choices: list[Choice] | None = None, detected: Mapping[str, str] = {}) -> Change:
        """What its sessions refer to, and do to its own scope."""
        is_stored = is_matter(self.own) or self.own in self.sources.scopes or self.scope(self.own).revision
        continues = self.sources.families and self.masked
        names = [self.own] * bool(is_stored or choices or continues) + self.further
        revisions = {name: None if self.mask is False else self.scope(name).revision for name in names}
        revisions |= dict.fromkeys(sorted(self.origins))
        return Change(revisions, choices, detected, self.kin_guard, self.sources.sessions)

    def chosen(self, forms: ShortForms) -> Choices:
        """The choices of its scopes, with all that it changes."""

        def masked(line: Line) -> dict[str, str]:
            return forms.added_to((), (self.names_in(line.scopes) | line.hidden).items())

        choices = self.released()
        choices.hide(map(str.strip, self.asked.hide))
        for line in *self.sources.lines.values(), Line("", self.own, [self.own], {}, set()):
            choices.heed(line, partial(masked, line), self.sources.chosen)
        return choices

    def hiding(self) -> Change:
        """What its Hides change if it has no text."""
        choices = self.released()
        choices.hide(map(str.strip, self.asked.hide))
        choices.terms(())  # It refuses too many.
        return self.change(choices.changed())

    def released(self) -> Choices:
        """The choices of its scopes, once its releases are made."""
        read, asked = self.read, self.asked
        further = {name: self.scope(name).choices for name in (*self.further, *self.kin)}
        choices = Choices(self.scope(self.own).choices, further, self.own)
        seen = {term.strip(): read.counted_in(asked.seen_for(term)) for term in asked.release}
        choices.release(seen, seen.__getitem__)
        return choices

    def agrees_with(self, change: Change) -> bool:
        """Whether nothing new has been read since that was drawn up."""
        return change.guard == self.kin_guard and all(
            revision in (None, self.scope(name).revision) for name, revision in change.revisions.items()
        )


class Masked(NamedTuple):
    new: NewSession
    change: Change


class Masker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.detector = Detector()

    async def begin(self, user: str, label: str, mask: bool | AskedTerms | None, sources: Sources) -> Context:
        """A draft with no matter joins the family of its nearest source that has no matter either.

        With a new release it founds a family within that one, or the release would reach its siblings.
        """
        theirs = sources.scopes
        family = next(iter(sources.families), None)
        own = matter_key(label) if label else family or new_family()
        context = Context(user, own, mask, sources, [each for each in theirs if each != own])
        await self.refresh(context)
        read, asked = context.read, context.asked
        if any(read.counted_in(asked.seen_for(term)) > read.counted for term in asked.release):
            raise RequestError("mask.seen must be a version that POST /v1/masks gave you", "mask")
        if own == family and asked.release and (await asyncio.to_thread(context.released)).changed():
            context.own, context.further = new_family(), theirs
            await self.refresh(context)
        return context

    async def refresh(self, context: Context) -> None:
        if context.mask is False:
            return
        scopes, sources = {context.own, *context.further}, context.sources
        kin = await kin_of(self._store.database, context.user, sources.origins)
        read = await self._store.scopes.read(context.user, {*scopes, *kin}, scopes)
        unread = kin.keys() - read.scopes.keys()  # They may have been deleted meanwhile.
        if unread and unread & (await kin_of(self._store.database, context.user, sources.origins)).keys():
            raise Damaged(f"choices of user {context.user} are missing")
        if not read.scopes.keys() >= set(sources.scopes):
            # If a source is still there after the read, its scopes must have been too.
            if len(await self._store.scopes.of(sources.sessions)) < len(sources.sessions):
                raise no_such_parent()
            raise Damaged(f"choices of user {context.user} are missing")
        context.read, context.kin = read, [each for each in kin if each not in scopes]
        if sources.origins:
            latest = max(kin.values(), default=0)
            context.kin_guard = no_later_choice(context.user, sorted(sources.origins), latest)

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
            more = await self.detector.terms(new.user, part, 0, progress.add)
            for term, kind in more.items():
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
        sources, own = context.sources, context.scope(context.own)
        beside = {term: kind for term, kind in context.detected.items() if term not in detected[0]}
        require_few(len(beside))
        known = beside | context.names_in([*context.further, context.own])
        texts, cache = _texts(new), self.detector.cache
        opening = "".join(text[:_OPENING] for text in texts)[:_OPENING]
        searched, offsets = cache.get(new.user, hash(opening)) or (None, None)
        forms = ShortForms(ordinary, offsets)

        def work() -> tuple[Hidden, Terms, Change]:
            choices = context.chosen(forms)
            terms = Terms(choices.hidden(), choices.terms(sources.chosen).release)
            kinds = forms.added_to(detected[0].items(), known.items())
            source = Source(sources.masks, forms.added_to((), sources.found.items()), sources.sent)
            hidden = hide(texts, kinds, terms, source, ordinary, detected[1], effort, searched)
            # Of further scopes, it takes the choices that its sources had, and the Hides that its text has.
            terms, found = choices.terms(sources.chosen | set(map(term_key, hidden.matched))), {}
            if is_matter(context.own):
                choices.hide(terms.hide, anew=False)
                # Those that it has are written too, since its last draft may be deleted meanwhile.
                found = _to_remember({**source.found, **kinds}, hidden.occurring, detected[0], forms)
                _require_room(own.detected, found, forms)
            return hidden, terms, context.change(choices.changed(), found)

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
        masking = Masking(
            sent.prompt_text, sent.messages, hidden.masks, terms, unmatched, RULE, hidden.possible_verbs
        )
        # What this text does not repeat, a continuation of it may.
        shown = {mask.text for mask in hidden.masks}
        absent = tuple(each for each in sources.found.items() if each[0] not in shown)
        new = replace(new, prompt=sent.prompt, settings=sent.settings, masking=masking, absent_names=absent)
        return Masked(new, change)

    async def together(self, context: Context, changes: Sequence[Change]) -> Change:
        """What all of a request's prompts change. They differ only in the names that they bring."""
        found = {term: kind for each in reversed(changes) for term, kind in each.detected.items()}
        if len(found) > len(changes[0].detected):
            held, forms = context.scope(context.own).detected, ShortForms(await self.detector.ordinary())
            await asyncio.to_thread(_require_room, held, found, forms)
        return changes[0]._replace(detected=found)


def unmasked(new: NewSession, context: Context) -> Masked:
    """It hides nothing, but passes on to its continuations all that its sources hide."""
    hidden = {term: kind for line in context.sources.lines.values() for term, kind in line.hidden.items()}
    return Masked(replace(new, absent_names=tuple(hidden.items())), context.change())


def _require_room(held: Mapping[str, str], more: Mapping[str, str], forms: ShortForms) -> None:
    if len(kinds := {**more, **held}) > max(len(held), MOST_NAMES):
        short = {form for term, kind in kinds.items() for form in forms.of(term, kind) if form != term}
        if len(kinds.keys() - short) > MOST_NAMES:
            raise RequestError(f"a matter can remember {MOST_NAMES:,} names; use another matter", "mask")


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
