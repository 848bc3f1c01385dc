"""Decides what is hidden in a new session, from its text, its matter, its sources and the user's choices."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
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
from enbanc.gateway.masking.choices import Choices, require_few
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.previews import Progress
from enbanc.gateway.masking.sources import Sources
from enbanc.masking.match.hiding import OWN, Hidden, Source, hide
from enbanc.masking.match.matching import Effort
from enbanc.masking.match.parties import ShortForms
from enbanc.store import Store
from enbanc.store.tables.scopes import NO_MATTER, Change, Choice, Remembered, Scope, is_matter

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]

_FORGOTTEN = ("Amount", OWN)
"""The kinds that a matter need not remember: an amount shows itself, and her own terms are choices."""
MOST_NAMES = 10_000
"""That a matter remembers. Their short forms do not count."""
_OPENING = 2000
"""The characters by which the cache knows a prompt. A shorter one is not worth keeping."""


class NowMasked(Exception):
    """The request was drawn up unmasked, and turns out to need masking."""


@dataclass(eq=False)
class Context:
    """What the sessions of one request are masked with or pass on, apart from their texts."""

    user: str
    mask: bool | AskedTerms | None
    sources: Sources
    read: Remembered = field(default_factory=lambda: Remembered(0, 0, {}))
    """Its scopes, as they last were."""
    progress: Progress = field(default_factory=Progress)
    detected: dict[str, str] = field(default_factory=dict)
    """The kind of each term in any of its prompts."""

    @property
    def own(self) -> str:
        return self.sources.own

    @property
    def scopes(self) -> list[str]:
        return [self.own, *self.sources.further]

    @property
    def asked(self) -> AskedTerms:
        return self.mask if isinstance(self.mask, AskedTerms) else AskedTerms()

    @property
    def masked(self) -> bool:
        """A request that does not say is masked if a matter or a source has anything to hide."""
        if self.mask is not None:
            return bool(self.mask)
        matters = (self.scope(name) for name in self.scopes if is_matter(name))
        hiding = (each.detected or any(choice.hidden_at for choice in each.choices) for each in matters)
        return self.sources.masked or bool(self.sources.found) or any(hiding)

    def scope(self, name: str) -> Scope:
        return self.read.scopes.get(name, Scope())

    def names_in(self, scopes: Sequence[str]) -> dict[str, str]:
        """The nearest says of what kind each is."""
        return {term: kind for name in reversed(scopes) for term, kind in self.scope(name).detected.items()}

    def change(self, choices: list[Choice] | None = None, detected: Mapping[str, str] = {}) -> Change:
        """What its sessions were masked by, and do to its own scope."""
        revisions = {name: None if self.mask is False else self.scope(name).revision for name in self.scopes}
        return Change(revisions, choices, detected)

    def choices(self) -> Choices:
        """Those of its scopes, with those that it asks for."""
        read, asked = self.read, self.asked
        further = {name: self.scope(name).choices for name in self.sources.further}
        choices = Choices(self.scope(self.own).choices, further, in_matter=is_matter(self.own))
        choices.inherit(self.sources.released)
        seen = {term.strip(): read.counted_in(asked.seen_for(term)) for term in asked.release}
        choices.release(seen, seen.__getitem__)
        choices.hide(map(str.strip, asked.hide))
        return choices

    def weighed(self, forms: ShortForms) -> Choices:
        """Its choices, without the releases that would uncover what a source from elsewhere masked."""

        def masked(scopes: Sequence[str], hidden: dict[str, str]) -> dict[str, str]:
            return forms.added_to((), (self.names_in(scopes) | hidden).items())

        choices = self.choices()
        for (released, scopes), hidden in self.sources.unweighed.items():
            choices.heed(released, partial(masked, scopes, hidden))
        return choices

    def agrees_with(self, change: Change) -> bool:
        """Whether nothing new has been read since that was drawn up."""
        return change.revisions == self.change().revisions


class Masked(NamedTuple):
    new: NewSession
    change: Change


class Masker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.detector = Detector()
        self._choosers = set[str]()
        """The users who are known to have made a choice with no matter."""

    async def begin(self, user: str, mask: bool | AskedTerms | None, sources: Sources) -> Context:
        """The usual request reads nothing. If its user has Hides after all, its write finds that out."""
        context = Context(user, mask, sources)
        if mask or context.scopes != [NO_MATTER] or user in self._choosers:
            await self.refresh(context)
        read, asked = context.read, context.asked
        if any(read.counted_in(asked.seen_for(term)) > read.counted for term in asked.release):
            raise RequestError("mask.seen must be a version that POST /v1/masks gave you", "mask")
        return context

    async def refresh(self, context: Context) -> None:
        if context.mask is not False:
            context.read = await self._store.scopes.read(context.user, context.scopes, context.scopes)
        if context.scope(NO_MATTER).revision:
            self._choosers.add(context.user)

    async def pass_on(self, new: NewSession, context: Context) -> Masked:
        """It hides nothing, but passes on to its continuations all that its sources hide.

        A Hide with no matter has only those requests masked that show its term, and not all her programs'.
        """
        if context.masked:
            raise NowMasked
        if context.scope(NO_MATTER).choices:
            ordinary, effort = await self.detector.ordinary(), Effort()

            def shown() -> set[str]:
                terms = Terms(context.choices().hidden())
                return hide(_texts(new) + _literals(new), {}, terms, Source(), ordinary, (), effort).matched

            try:
                if await asyncio.to_thread(shown):
                    raise NowMasked
            finally:
                effort.abandoned = True
        if hidden := context.sources.hidden:
            new = replace(new, absent_names=tuple(hidden.items()))
        return Masked(new, context.change())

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
        if new.settings.constraint:
            others += await asyncio.to_thread(new.settings.constraint.literals, searched=True)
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
        known = beside | context.names_in(context.scopes)
        texts, cache = _texts(new), self.detector.cache
        opening = "".join(text[:_OPENING] for text in texts)[:_OPENING]
        searched, offsets = cache.get(new.user, hash(opening)) or (None, None)
        forms = ShortForms(ordinary, offsets)

        def work() -> tuple[Hidden, Terms, Change]:
            choices = context.weighed(forms)
            terms = Terms(choices.hidden(), choices.terms(sources.chosen).release)
            kinds = forms.added_to(detected[0].items(), known.items())
            source = Source(sources.masks, forms.added_to((), sources.found.items()), sources.sent)
            hidden = hide(
                texts + _literals(new), kinds, terms, source, ordinary, detected[1], effort, searched
            )
            # Beyond its matter's, it takes the choices that its sources had, and the Hides that its text has.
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
        rest = unmatched, RULE, hidden.possible_verbs, tuple(hidden.texts[len(texts) :])
        masking = Masking(sent.prompt_text, sent.messages, hidden.masks, terms, *rest)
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


def _literals(new: NewSession) -> list[str]:
    """They are masked after the prompt, so they change none of its placeholders."""
    return new.settings.constraint.literals() if new.settings.constraint else []
