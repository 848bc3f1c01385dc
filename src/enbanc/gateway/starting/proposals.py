"""From a request to the session that it would start. Nothing here writes."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, NoReturn, TypeVar

from msgspec.structs import replace

from enbanc.constraints.jobs import job_for, with_automaton
from enbanc.domain.constraints import field_of
from enbanc.domain.request import (
    CompletionSessionRequest,
    ConversationRequest,
    Limits,
    Overlong,
    RequestError,
    ResponseSessionRequest,
    SessionRequest,
    prompt_limits,
    resolve_tidied,
    tidied,
    with_tools_described,
)
from enbanc.domain.session import Detail, NewSession
from enbanc.domain.settings import Settings
from enbanc.gateway.cluster.catalog import Catalog, Entry
from enbanc.gateway.masking import previews
from enbanc.gateway.masking.masker import Context, Masker
from enbanc.gateway.masking.sources import Sources, named_by, no_such_answer, no_such_parent
from enbanc.gateway.starting import overlong
from enbanc.gateway.starting.compiling import Compiling
from enbanc.gateway.starting.token_cache import TokenCache, TooManyTokens
from enbanc.gateway.starting.tokenizing import Tokenizing
from enbanc.store import Store, StoreError, User
from enbanc.store.tables.deleters import Deleters, tag_of
from enbanc.store.tables.scopes import Change, scope_of

Finished = tuple[NewSession, Change]
_Result = TypeVar("_Result")
_MESSAGE_LENGTH = 100
"""Characters that cost about as much as rendering one message, however short it is."""
_BEFORE_MASKING = 2
"""The limit is on what the firms read. The real text may be this many times as long, to bound the work."""
_GIVE_UP_AFTER = 200_000
"""Tokens past the limit."""
_EXPIRE_EVERY_S = 2.0


class Draft(NamedTuple):
    request: SessionRequest
    finish: Callable[[], Awaitable[Finished]]
    """Gives the session, masked by her choices as they were last read."""

    def seeded(self, seed: int) -> "Draft":
        """The same with another seed. It shares this one's work and its prompt."""

        async def finish() -> Finished:
            new, change = await self.finish()
            return replace(new, settings=replace(new.settings, seed=seed)), change

        return Draft(self.request, finish)


class Drafts:
    def __init__(self, store: Store, catalog: Catalog, limits: Limits) -> None:
        self.masker = Masker(store)
        self._store, self._catalog, self._limits = store, catalog, limits
        self._tokenizing, self._cache = Tokenizing(), TokenCache()
        self._compiling = Compiling()

    def forget(self, user: str) -> None:
        self.masker.detector.cache.forget(user)
        self._cache.forget(user)
        self._compiling.cache.forget(user)

    async def keep_expiring(self) -> NoReturn:
        """Drops what is old, and the texts of each user who has had one deleted through any gateway."""
        deleters = Deleters(self._store.registry)
        while True:
            await asyncio.sleep(_EXPIRE_EVERY_S)
            self.masker.detector.cache.expire()
            self._cache.expire()
            self._compiling.cache.expire()
            with contextlib.suppress(StoreError):
                tags = await deleters.new()
                for cache in (self._cache, self._compiling.cache) if tags != set() else ():
                    for user in cache.users():
                        if tags is None or tag_of(user) in tags:
                            cache.forget(user)

    def close(self) -> None:
        self._tokenizing.close()
        self._compiling.close()
        self.masker.detector.close()

    async def context(self, user: User, request: SessionRequest, *, must_mask: bool = False) -> Context:
        mask = request.mask or user.always_masked or must_mask or request.mask
        return await self.masker.begin(user.id, mask, await self._sources(user, request))

    async def draw_up(self, user: User, request: SessionRequest, entry: Entry, context: Context) -> Draft:
        """Its date must be settled. Draw up all of a request's prompts before any is finished."""
        if request.roster not in (None, entry.id):
            raise RequestError(f"a new session can only have the current roster, {entry.id}", "roster")
        request = with_tools_described(request)

        async def tokenize(text: SessionRequest, to_mask: bool = False) -> NewSession:
            work = partial(self._tokenize, user, text, entry, to_mask)
            return await self._tokenizing.run(
                user.id, text.length + _MESSAGE_LENGTH * len(text.messages), work
            )

        async def advising(work: Awaitable[_Result]) -> _Result:
            try:
                return await work
            except Overlong as error:
                count = partial(overlong.exactly, error, entry.tokenizer)
                raise await self._tokenizing.run(user.id, len(error.prompt), count) from None

        new, detected = await advising(tokenize(request, context.masked)), None
        if context.masked:
            detected = await self.masker.detect(new, request, context.progress)
            context.detected = detected[0] | context.detected
        last: Finished | None = None

        async def finish() -> Finished:
            nonlocal last
            if not (last and context.agrees_with(last[1])):
                masker = self.masker
                drawn, change = await advising(
                    masker.mask(new, request, context, detected, tokenize)
                    if detected
                    else masker.pass_on(new, context)
                )
                last = await self._compiled(drawn, request, entry), change
            previews.require(request.preview, last[0])
            return last

        return Draft(request, finish)

    async def _compiled(self, new: NewSession, request: SessionRequest, entry: Entry) -> NewSession:
        if not new.settings.constraint:
            return new
        job = job_for(entry.tokenizer, new.prompt, new.settings, new.masking)
        field = field_of(request.response_format, request.structured_outputs, request.tools)
        automaton = await self._compiling.automaton(new.user, job, field)
        return replace(new, settings=with_automaton(new.settings, automaton))

    async def _sources(self, user: User, request: SessionRequest) -> Sources:
        sources = Sources(scope_of(request.matter))
        referred = request.referred if isinstance(request, ConversationRequest) else ()
        names = named_by(request)
        scopes = await self._store.scopes.of(names)
        for name in names:
            draft = await self._store.sessions.read(name, 0, Detail.MASKING)
            if draft is None or name not in scopes or draft.session.user != user.id:
                if name in referred:
                    raise no_such_answer(name)
                raise no_such_parent("mask_like" if name == request.mask_like else "parent")
            sources.add(draft, scopes[name], (await self._catalog.get(draft.session.roster)).tokenizer)
        return sources

    def _resolve(
        self, user: User, request: SessionRequest, entry: Entry, to_mask: bool
    ) -> tuple[list[int], Settings]:
        tokenizer, roster, limits = entry.tokenizer, entry.roster, self._limits
        longest, room = prompt_limits(request, roster, limits)
        if to_mask:
            more = (_BEFORE_MASKING - 1) * longest
            roster = replace(roster, context=roster.context + more + limits.output_tokens)
            limits = replace(limits, prompt_tokens=longest + more)
        split = partial(self._cache.split, user.id, tokenizer, longest + max(longest, _GIVE_UP_AFTER))
        encode = partial(tokenizer.encode if to_mask else tokenizer.encode_whole, split=split)
        field = "messages" if request.messages else "prompt"
        try:
            return resolve_tidied(request, roster, encode, limits, chat=tokenizer, split=split)
        except TooManyTokens as error:
            raise overlong.unread(error, tokenizer, field, longest, room) from None
        except Overlong as error:
            if to_mask:
                raise overlong.unmasked(error, tokenizer, longest, room) from None
            raise

    def _tokenize(self, user: User, request: SessionRequest, entry: Entry, to_mask: bool) -> NewSession:
        request = tidied(request)
        tokenizer, clause_start = entry.tokenizer, request.clause_start
        if isinstance(request, CompletionSessionRequest):
            request.refuse_if_templated(tokenizer.control_names)
        prompt, settings = self._resolve(user, request, entry, to_mask)
        if request.messages:
            text = tokenizer.decode(prompt) + " " * settings.space_in_prompt
            begun = tokenizer.chat_format.without_thought(request.open_text) if tokenizer.chat_format else ""
            words = begun if text.endswith(begun) else begun.strip()
            clause_start = text.rfind(words) if words in text else max(len(text) - len(words), 0)
        else:
            text = request.open_text or tokenizer.decode(prompt)
        if clause_start > len(text):
            raise RequestError("clause_start lies past the end of the prompt", "clause_start")
        return NewSession(
            user=user.id,
            roster=entry.id,
            prompt=self._cache.interned(prompt) if isinstance(request.prompt, list) else prompt,
            settings=settings,
            prompt_text=text,
            messages=request.messages,
            matter=request.matter.strip(),
            parent=request.parent,
            clause_start=clause_start,
            instructions_length=(
                request.instructions_length if isinstance(request, ResponseSessionRequest) else None
            ),
            servers_registered=True,
            bulk=request.service_tier == "flex",
        )
