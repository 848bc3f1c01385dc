"""Decides what is hidden in a new session, from its text, its matter, its parent and the user's choices."""

import asyncio
import os
import re
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from enbanc.domain.layouts import precedent_at
from enbanc.domain.masks import LABEL, LONGEST_TERM, RULE, Masking, Terms
from enbanc.domain.request import RequestError, SessionRequest
from enbanc.domain.session import NewSession, Session
from enbanc.domain.spelling import term_key
from enbanc.domain.turn import Turn
from enbanc.gateway.catalog import Catalog
from enbanc.gateway.masking import choices
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.hiding import OWN, Hidden, hide, kind_of
from enbanc.gateway.masking.matching import Effort
from enbanc.gateway.masking.names import short_forms
from enbanc.gateway.masking.words import Ordinary
from enbanc.store import Store
from enbanc.store.terms import HIDE, RELEASE

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]

_FORGOTTEN = ("Amount", OWN)
"""The kinds that a matter need not remember: an amount shows itself, and her own terms are choices."""
_WORD_WITH_PLACEHOLDER = re.compile(rf"\w{{0,40}}(?:\[?({LABEL.pattern})\]?\w{{0,40}}){{1,4}}")
_SEAM = 16
"""The tokens of a prompt that its output may join into one word."""


class Masker:
    def __init__(self, store: Store, catalog: Catalog) -> None:
        self._store, self._catalog = store, catalog
        self.detector = Detector()

    async def mask(
        self, new: NewSession, request: SessionRequest, parent: Session | None, tokenize: Tokenize
    ) -> NewSession:
        """`new`, which `tokenize` made from `request`, with tokens that spell placeholders."""
        if not isinstance(request.prompt, str):
            raise RequestError("a prompt of token ids cannot be masked; send text, or mask: false", "mask")
        asked, inherited = _asked(request), parent.masking if parent else None
        remembered = since = await self._remembered(new)
        if parent and parent.matter != new.matter:
            since = await self._remembered(parent)
        terms = choices.settled(asked, remembered, inherited.terms if inherited else Terms(), since)
        masks = inherited.masks if inherited else ()
        texts = [message.content for message in new.messages] or [new.prompt_text]
        at = precedent_at(new.messages)  # Only the layout's own words come before it.
        public = await self._published(texts[at])
        found = await self.detector.terms(new.user, "\n\n".join(texts[at:]), public)
        found |= {term: kind for term, kind in remembered.items() if kind not in (HIDE, RELEASE)}
        found |= {mask.text: kind_of(mask.placeholder) for mask in masks}
        joined, ordinary, effort = await self._joined(parent), await self.detector.ordinary(), Effort()

        def work() -> Hidden:
            kinds = joined | with_short_forms(found.items(), ordinary)
            return hide(texts, kinds, terms, masks, ordinary, [*[0] * at, public], effort)

        try:
            hidden = await asyncio.to_thread(work)
        finally:
            effort.abandoned = True
        turns = zip(new.messages, hidden.texts, strict=False)
        messages = tuple(Turn(message.role, text) for message, text in turns)
        prompt = "" if messages else hidden.texts[0]
        sent = await tokenize(replace(request, prompt=prompt, messages=messages, clause_start=0))
        matched = set(map(term_key, hidden.matched))
        unmatched = tuple(term for term in asked.hide if term_key(term) not in matched)
        masking = Masking(sent.prompt_text, sent.messages, hidden.masks, terms, unmatched, RULE)
        return replace(new, prompt=sent.prompt, settings=sent.settings, masking=masking)

    async def remember(self, session: Session, request: SessionRequest) -> None:
        """Have the session's matter keep what was found, and the choices that `request` made."""
        if session.matter and (masking := session.masking):
            found = [
                (mask.text, kind)
                for mask in masking.masks
                if (kind := kind_of(mask.placeholder)) not in _FORGOTTEN and len(mask.text) <= LONGEST_TERM
            ]
            known = with_short_forms(found, await self.detector.ordinary()) | choices.kinds(masking.terms)
            await self._store.terms.remember(
                session.user, session.matter, known, choices.kinds(_asked(request))
            )

    async def _remembered(self, session: NewSession) -> dict[str, str]:
        return await self._store.terms.get(session.user, session.matter) if session.matter else {}

    async def _published(self, text: str) -> int:
        """The length of the whole lines with which both `text` and a published precedent start."""
        lengths = [0]
        for precedent in await self._store.precedents.starting_like(text):
            shared = os.path.commonprefix([precedent + "\n", text + "\n"])  # noqa: RUF071  # They are no paths.
            lengths.append(shared.rfind("\n") + 1)
        return max(lengths)

    async def _joined(self, parent: Session | None) -> dict[str, str]:
        """The words that the parent's models built on a placeholder. [Person 1]ian was shown as Idaian."""
        if not (
            parent and (masking := parent.masking) and (draft := await self._store.sessions.read(parent.id))
        ):
            return {}
        tokenizer = (await self._catalog.get(parent.roster)).tokenizer
        written = tokenizer.decode([*parent.prompt[-_SEAM:], *draft.tokens])
        return {
            shown: kind_of(word[1])
            for word in _WORD_WITH_PLACEHOLDER.finditer(written)
            if word[0].removesuffix("s").strip("[]") != word[1]
            and (shown := masking.reveal(word[0])) != word[0]
        }


def _asked(request: SessionRequest) -> Terms:
    return request.mask if isinstance(request.mask, Terms) else Terms()


def with_short_forms(found: Iterable[tuple[str, str]], ordinary: Ordinary) -> dict[str, str]:
    kinds = dict(found)
    return {form: kind for term, kind in kinds.items() for form in short_forms(term, kind, ordinary)} | kinds
