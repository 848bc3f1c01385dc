"""Decides what is hidden in a new session, from its text, its matter, its sources and the user's choices."""

import asyncio
import contextlib
import math
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.domain.layouts import parts, precedent_at
from enbanc.domain.masks import LONGEST_TERM, MAX_MASKS, RULE, Choice, Mask, Masking, Terms
from enbanc.domain.published import shared_lines
from enbanc.domain.request import RequestError, SessionRequest
from enbanc.domain.session import NewSession
from enbanc.domain.spelling import term_key
from enbanc.domain.turn import Turn
from enbanc.gateway.masking import choices
from enbanc.gateway.masking.clock import Moment, StoreClock
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.hiding import OWN, Hidden, hide, kind_of
from enbanc.gateway.masking.matching import Effort
from enbanc.gateway.masking.parties import with_short_forms
from enbanc.gateway.masking.sources import Sources
from enbanc.store import Store
from enbanc.store.terms import Change, Remembered, matter_key

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]

_FORGOTTEN = ("Amount", OWN)
"""The kinds that a matter need not remember: an amount shows itself, and her own terms are choices."""


@dataclass(eq=False)
class Context:
    """What the sessions of one request are masked with, apart from their texts."""

    user: str
    key: str | None
    """Its matter's."""
    asked: Terms
    stamp: float
    sources: Sources
    id: str = field(default_factory=lambda: secrets.token_hex(8))
    followed: set[float] = field(default_factory=set)
    read: dict[str, Remembered] = field(default_factory=dict)
    """Its own matter and those of its sources, as they last were."""

    def agrees_with(self, change: Change) -> bool:
        """Whether nothing new has been read since that was drawn up."""
        return change.read == self.read and change.inherited == self.sources.requests()


class Masked(NamedTuple):
    new: NewSession
    change: Change


class Masker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.clock = StoreClock(store)
        self.detector = Detector()
        self._under_way: dict[str, list[Context]] = {}

    @contextlib.contextmanager
    def expecting(self, context: Context) -> Iterator[None]:
        """A request's Hides count for her other requests to this gateway before they are saved."""
        hers = self._under_way.setdefault(context.user, [])
        hers.append(context)
        try:
            yield
        finally:
            hers.remove(context)
            if not hers:
                del self._under_way[context.user]

    async def begin(self, context: Context, first_sent: Moment) -> None:
        """Learns which Hides came before the request's first attempt. Its releases take back no others."""
        is_repeat = first_sent.at != context.stamp
        least, most = await self.clock.skews() if context.asked.hide or context.asked.release else (0, 0)
        context.stamp += most
        if context.key or context.sources.matters:
            await self._store.terms.give_keys(context.user)
        await self.refresh(context)
        stored = [choice for matter in context.read.values() for choice in matter.choices.values()]
        known = [*stored, *context.sources.choices, *context.sources.absent_hides]
        # A stamp in the future is from before the clock went back, which may be after a first attempt.
        read_at = math.inf if is_repeat else time.time() + max(most, first_sent.skew)
        context.followed = choices.preceding(known, first_sent.earliest(least), read_at)

    async def refresh(self, context: Context) -> None:
        keys = filter(None, {context.key, *map(matter_key, context.sources.matters)})
        context.read = {key: await self._store.terms.get(context.user, key) for key in keys}
        context.sources.pass_over(await self._store.terms.refused(context.sources.requests()))

    async def detect(self, new: NewSession, request: SessionRequest) -> tuple[dict[str, str], list[int]]:
        """The terms in its texts, and how many characters at the start of each are published."""
        if not isinstance(request.prompt, str):
            raise RequestError("a prompt of token ids cannot be masked; send text, or mask: false", "mask")
        texts, at = _texts(new), precedent_at(new.messages)  # Only the layout's own words come before it.
        public = shared_lines(texts[at], await self._store.precedents.starting_like(texts[at]))
        # Each is read alone, or a name or an address would run on into the next.
        first, *others = (part for text in texts[at:] for part in parts(text))
        found = await self.detector.terms(new.user, first, public)
        for part in others:
            for term, kind in (await self.detector.terms(new.user, part)).items():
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
        read, sources, unsaved = context.read, context.sources, self._unsaved(context)
        asked = choices.made(context.asked, context.stamp, context.id)
        matter = read[context.key] if context.key else Remembered({}, {})
        theirs = [read[key] for key in read if key != context.key]
        known = {term: kind for other in theirs for term, kind in other.detected.items()}

        def work() -> tuple[Hidden, choices.Settled, list[Choice], dict[str, str]]:
            inherited = _inherited(sources, read)
            rows = [each for other in theirs for each in other.choices.values()]
            elsewhere = [each for other in theirs for each in choices.hides_in_force(other.choices.values())]
            absent = [*choices.hides_in_force(sources.absent_hides), *unsaved]
            # Of other matters, it takes the choices on its own terms, and the Hides that occur in its text.
            keys = {term_key(each.term) for each in (*asked, *matter.choices.values(), *sources.choices)}
            keyed = {each: term_key(each.term) for each in (*rows, *sources.absent_hides, *unsaved)}

            def settle(hides: Iterable[Choice]) -> choices.Settled:
                return choices.settled(
                    asked,
                    context.followed,
                    matter.choices.values(),
                    [*inherited, *(each for each, key in keyed.items() if key in keys), *hides],
                    [each for each in elsewhere if term_key(each.term) in keys],
                )

            terms = choices.terms(settle([*absent, *elsewhere]).session)
            kinds = with_short_forms(
                (known | detected[0] | matter.detected | sources.found).items(), ordinary
            )
            hidden = hide(_texts(new), kinds, terms, sources.masks, ordinary, detected[1], effort)
            keys |= set(map(term_key, hidden.matched))
            found = list(_to_remember(hidden.masks, detected[0]))
            unused = choices.hides_to_carry([each for each, key in keyed.items() if key not in keys])
            settled = settle([])
            choices.require_room(settled, matter.choices.values())
            return hidden, settled, unused, with_short_forms(found, ordinary)

        try:
            hidden, settled, unused, found = await asyncio.to_thread(work)
        finally:
            effort.abandoned = True
        turns = zip(new.messages, hidden.texts, strict=False)
        messages = tuple(Turn(message.role, text) for message, text in turns)
        prompt = "" if messages else hidden.texts[0]
        sent = await tokenize(replace(request, prompt=prompt, messages=messages, clause_start=0))
        unmatched = tuple(term for term in context.asked.hide if term.strip() not in hidden.matched)
        terms = choices.terms(settled.session)
        masking = Masking(sent.prompt_text, sent.messages, hidden.masks, terms, unmatched, RULE)
        # What this text does not repeat, a continuation of it may.
        shown = {mask.text for mask in hidden.masks}
        absent = tuple(each for each in (known | sources.found).items() if each[0] not in shown)[-MAX_MASKS:]
        new = replace(new, prompt=sent.prompt, settings=sent.settings, masking=masking, absent_names=absent)
        new = replace(new, choices=tuple(settled.carried), absent_hides=tuple(unused))
        by = context.id if context.asked.release else ""
        return Masked(new, Change(read, settled.matter, found, by, sources.requests()))

    def _unsaved(self, context: Context) -> list[Choice]:
        return list(
            {
                choice.term: choice
                for other in self._under_way.get(context.user, ())
                if other is not context and other.key in context.read
                for choice in choices.made(Terms(other.asked.hide), other.stamp)
            }.values()
        )


def _inherited(sources: Sources, read: dict[str, Remembered]) -> list[Choice]:
    found, copies = [], list(sources.choices.labelled())
    for label in dict.fromkeys(matter for matter, _ in copies):
        own = [choice for matter, choice in copies if matter == label]
        found += choices.unforgotten(own, read[matter_key(label)].choices.values()) if label else own
    return found


def _to_remember(masks: Iterable[Mask], detected: dict[str, str]) -> Iterator[tuple[str, str]]:
    """Each with its kind, and any name that a link took from the lines below it."""
    for mask in masks:
        own = kind_of(mask.placeholder)
        lines = mask.text.split()[1:] if own == "Website" else []
        taken = [*lines, *re.findall(r"\w+", " ".join(lines))]
        for term, kind in (mask.text, own), *((word, detected[word]) for word in taken if word in detected):
            if kind not in _FORGOTTEN and len(term) <= LONGEST_TERM:
                yield term, kind


def _texts(new: NewSession) -> list[str]:
    return [message.content for message in new.messages] or [new.prompt_text]
