"""Decides what is hidden in a new session, from its text, its matter, its parent and the user's choices."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from enbanc.domain.masks import MAX_MASKS, MAX_TERMS, Masking, Terms, fold
from enbanc.domain.request import RequestError, SessionRequest
from enbanc.domain.session import NewSession, Session
from enbanc.domain.turn import Turn
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.hiding import hide, kind_of
from enbanc.gateway.masking.patterns import NAMES
from enbanc.store import Store
from enbanc.store.terms import HIDE, RELEASE

Tokenize = Callable[[SessionRequest], Awaitable[NewSession]]


class Masker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.detector = Detector()

    async def mask(
        self, new: NewSession, request: SessionRequest, inherited: Masking | None, tokenize: Tokenize
    ) -> NewSession:
        """`new`, which `tokenize` made from `request`, with tokens that spell placeholders."""
        if not isinstance(request.prompt, str):
            raise RequestError("a prompt of token ids cannot be masked; send text, or mask: false", "mask")
        asked = request.mask if isinstance(request.mask, Terms) else Terms()
        remembered = await self._store.terms.get(new.user, new.matter) if new.matter else {}
        terms = _settled([remembered, _kinds(inherited.terms) if inherited else {}, _kinds(asked)])
        texts = [message.content for message in new.messages] or [new.prompt_text]
        public = await self._published(texts[0])
        texts[0] = texts[0].removeprefix(public)
        found = {term: kind for term, kind in remembered.items() if kind in NAMES}
        found = await self.detector.terms(new.user, "\n\n".join(texts)) | found
        masks = inherited.masks if inherited else ()
        texts, masks = await asyncio.to_thread(hide, texts, found, terms, masks, public)
        texts[0] = public + texts[0]
        if len(masks) > MAX_MASKS:
            raise RequestError(f"with its parent's, the prompt needs over {MAX_MASKS:,} placeholders", "mask")
        messages = tuple(Turn(message.role, text) for message, text in zip(new.messages, texts, strict=False))
        prompt = "" if messages else texts[0]
        sent = await tokenize(replace(request, prompt=prompt, messages=messages, clause_start=0))
        masking = Masking(sent.prompt_text, sent.messages, masks, terms)
        return replace(new, prompt=sent.prompt, settings=sent.settings, masking=masking)

    async def remember(self, session: Session, masking: Masking) -> None:
        """Have the session's matter keep its names and the user's choices."""
        kinds = {mask.text: kind_of(mask.placeholder) for mask in masking.masks}
        names = {term: kind for term, kind in kinds.items() if kind in NAMES}
        if session.matter and (terms := names | _kinds(masking.terms)):
            await self._store.terms.remember(session.id, terms)

    async def _published(self, text: str) -> str:
        """The longest start of `text` that is a published precedent, or the first whole lines of one."""
        starts = [""]
        for precedent in await self._store.precedents.starting_like(text):
            shared = os.path.commonprefix([precedent, text])  # noqa: RUF071  # These are texts, not paths.
            starts.append(shared if shared == precedent else shared[: shared.rfind("\n") + 1])
        return max(starts, key=len)


def _kinds(terms: Terms) -> dict[str, str]:
    """A term that is on both lists is hidden."""
    return dict.fromkeys(terms.release, RELEASE) | dict.fromkeys(terms.hide, HIDE)


def _settled(choices: Iterable[dict[str, str]]) -> Terms:
    """The last choice about each term holds."""
    last = {
        fold(term): (term.strip(), kind)
        for kinds in choices
        for term, kind in kinds.items()
        if kind in (HIDE, RELEASE) and fold(term)
    }
    if len(last) > MAX_TERMS:
        raise RequestError(f"with those of its matter and parent, mask has over {MAX_TERMS} terms", "mask")
    return Terms(*(tuple(term for term, kind in last.values() if kind == each) for each in (HIDE, RELEASE)))
