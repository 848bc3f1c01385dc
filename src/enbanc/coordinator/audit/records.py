"""The part of an audit that needs no firm: whether all that is shown of a session fits its tokens.

No message here may quote the session's text, since the operator reads it.
"""

import asyncio
import struct
from collections.abc import Sequence
from typing import NamedTuple, get_args

import msgspec
import numpy as np

from enbanc.coordinator.firms.trust import server_document
from enbanc.decoding.arrays import token_array
from enbanc.domain.masks import Masking
from enbanc.domain.request import RequestError, Sampling, SessionRequest, convert, resolve, tidied
from enbanc.domain.roster import Roster
from enbanc.domain.session import FinishReason, Session, Span, Transcript
from enbanc.domain.settings import CHAT_RULE
from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.turn import Turn
from enbanc.store import Damaged, NoSuchSession, Store

UNDECODABLE = msgspec.DecodeError, struct.error, LookupError, ValueError, ArithmeticError
"""What reading a damaged session can raise."""
_UNKNOWABLE = (
    "who asked for the session and when, its matter, its parent, and where its precedent ends",
    "which of a firm's servers answered, since they all give the same scores",
    "how much of the prompt the firms had cached",
    "a change to the prompt's tokens or the settings that leaves the models writing the same",
)


class Altered(Exception):
    """The record says something that cannot be so."""


class StoredSession(NamedTuple):
    transcript: Transcript
    roster: Roster
    tokenizer: Tokenizer
    unknown: list[str]
    """What no audit can tell of this session."""


async def examine(store: Store, name: str) -> StoredSession:
    """A session that is consistent and safe to replay. Raises Altered, NoSuchSession or Unavailable."""
    transcript, spans = await _read(store, name)
    session = transcript.session
    roster, tokenizer = await _roster(store, session)
    _check_settings(session, roster)
    unknown = [
        *_UNKNOWABLE,
        *await asyncio.to_thread(_check_prompt, session, roster, tokenizer),
        *await _check_provenance(store, session, roster, spans),
        *await _check_ending(store, session),
    ]
    await _check_parent(store, session)
    return StoredSession(transcript, roster, tokenizer, unknown)


def require_resumable(transcript: Transcript, roster: Roster) -> None:
    """Raises Altered for an open session that would upset the engine or the firms."""
    session, tokens = transcript.session, transcript.tokens
    _check_settings(session, roster)
    if not len(tokens) == session.count < session.settings.max_tokens:
        raise Altered("its count does not fit its tokens")
    if max(tokens, default=0) >= roster.vocabulary.size:
        raise Altered("the output holds a token outside the vocabulary")
    if len(transcript.servers) not in (0, len(roster.members)):
        raise Altered("its provenance does not have one server for each firm")


async def _read(store: Store, name: str) -> tuple[Transcript, list[Span]]:
    try:
        transcript, spans = await store.sessions.read(name), await store.sessions.provenance(name)
    except Damaged as error:
        raise Altered(str(error)) from None
    except UNDECODABLE:
        raise Altered("the stored session cannot be decoded") from None
    if transcript is None:
        raise NoSuchSession(f"there is no session {name}")
    if len(transcript.tokens) < transcript.session.count:
        raise Altered("fewer tokens are stored than the session counts")
    return transcript, spans


async def _roster(store: Store, session: Session) -> tuple[Roster, Tokenizer]:
    """Both are named by their content. The firms, weights and models that are shown come from the roster."""
    try:
        roster = await store.rosters.get(session.roster)
        if roster and roster.id == session.roster:
            content = await store.rosters.tokenizer(roster.vocabulary.tokenizer)
            tokenizer = await asyncio.to_thread(Tokenizer.from_bytes, content or b"")
            if tokenizer.fingerprint == roster.vocabulary.tokenizer:
                return roster, tokenizer
    except (msgspec.DecodeError, ValueError):
        pass
    raise Altered("the stored roster or its tokenizer is not the one that the session names")


def _check_settings(session: Session, roster: Roster) -> None:
    """Workers hang up on terms that no gateway would accept, so those must never be replayed."""
    settings = msgspec.to_builtins(session.settings)
    try:
        convert({name: settings[name] for name in settings.keys() & Sampling.__struct_fields__}, Sampling)
    except RequestError as error:
        raise Altered(f"no session can have this {error.param}") from None
    if session.settings.rule == 1 and (
        session.settings.frequency_penalty or session.settings.presence_penalty
    ):
        raise Altered("no session under rule 1 can have a penalty")
    if not 0 < len(session.prompt) <= roster.context - session.settings.max_tokens:
        raise Altered("the prompt and max_tokens do not fit the roster's context")
    if not _all_below(session.prompt, roster.vocabulary.size):
        raise Altered("the prompt holds a token outside the vocabulary")
    if not 0 <= session.cached_tokens <= len(session.prompt):
        raise Altered("cached_tokens is not a part of the prompt")


def _all_below(tokens: Sequence[int], size: int) -> bool:
    try:
        return bool(token_array(tokens).view(np.uint64).max() < size)
    except OverflowError:
        return False


def _check_prompt(session: Session, roster: Roster, tokenizer: Tokenizer) -> list[str]:
    """Stored text is never tidied again. It was either encoded, or decoded from tokens that were given."""
    if not 0 <= session.clause_start <= len(session.prompt_text):
        raise Altered("clause_start lies outside the prompt")
    if session.masking:
        unknown = _check_prompt(_as_sent(session, session.masking), roster, tokenizer)
        return [*unknown, "which words the placeholders stood for, since the firms never had them"]
    if (used := session.settings).constraint:
        bare = msgspec.structs.replace(session, settings=msgspec.structs.replace(used, constraint=None))
        unknown = _check_prompt(bare, roster, tokenizer)
        return [
            *unknown,
            "whether its automaton was compiled from what it shows as asked, since compilers change",
        ]
    shown, space = session.prompt_text, " " * session.settings.space_in_prompt
    spelled = tokenizer.decode(session.prompt) + space == shown
    if not (
        spelled or (shown.endswith(space) and tokenizer.encode(shown.removesuffix(space)) == session.prompt)
    ):
        raise Altered("the prompt's text is not what the prompt's tokens spell")
    if (session.messages or session.settings.thought) and not _made_from_messages(session, roster, tokenizer):
        raise Altered("the messages do not give the prompt's tokens")
    return [] if spelled else ["the characters of the prompt that this roster's tokenizer drops or changes"]


def _as_sent(session: Session, masking: Masking) -> Session:
    """The session as the firms had it, if that gives the words which its user is shown."""
    messages = tuple(Turn(message.role, masking.reveal(message.content)) for message in masking.messages)
    if (masking.reveal(masking.prompt), messages) != (session.prompt_text, session.messages):
        raise Altered("the prompt's text is not the masked prompt with its real words")
    sent = {"prompt_text": masking.prompt, "messages": masking.messages}
    return msgspec.structs.replace(session, **sent, clause_start=0, masking=None)


def _made_from_messages(session: Session, roster: Roster, tokenizer: Tokenizer) -> bool:
    used = session.settings
    request = SessionRequest(
        messages=session.messages,
        date=used.date,
        chat_template_kwargs=used.chat_template_kwargs,
        include_reasoning=not used.thought or used.thought.shown,
        rule=CHAT_RULE if used.rule == CHAT_RULE else 1,  # The earlier rules all make the same prompt.
    )
    try:
        prompt, settings = resolve(request, roster, tokenizer.encode, chat=tokenizer)
    except RequestError:
        return False
    return (prompt, settings.thought) == (session.prompt, used.thought) and tidied(request) == request


async def _check_provenance(
    store: Store, session: Session, roster: Roster, spans: Sequence[Span]
) -> list[str]:
    covered = sum(span.count for span in spans)  # read after the count, so an open session may be further on
    if covered != session.count and not (session.open and covered > session.count):
        raise Altered(f"the provenance covers {covered} tokens, and the session has {session.count}")
    if any(len(span.servers) != len(roster.members) for span in spans):
        raise Altered("the provenance does not name one server for each firm")
    named = {(roster.members[seat], server) for span in spans for seat, server in enumerate(span.servers)}
    strangers = sorted(
        [
            f"{member.firm}/{server}"
            for member, server in named
            if await store.registry.get(server_document(member.firm, server, member.model)) is None
        ]
    )
    if strangers and session.servers_registered:
        raise Altered(f"the provenance names {', '.join(strangers)}, which never served that firm's model")
    return [
        f"whether {server} existed: the session is older than the register of servers" for server in strangers
    ]


async def _check_ending(store: Store, session: Session) -> list[str]:
    """The replay checks the endings that follow from the tokens."""
    reason = session.finish_reason
    if reason not in (None, *get_args(FinishReason)) or (reason == "failed") != (session.failure is not None):
        raise Altered("the session's finish reason and its error do not fit")
    if reason == "roster_retired" and not any(
        record.id == session.roster and record.retired_at for record in await store.rosters.all()
    ):
        raise Altered("the session says that its roster was retired, and it was not")
    if reason in ("stop", "length"):
        return []
    return ["whether more tokens were once stored, and why the session did not reach its end"]


async def _check_parent(store: Store, session: Session) -> None:
    if session.parent is None:
        return
    parent = await store.sessions.get(session.parent)
    if parent.user != session.user if parent else await store.sessions.deleted_at(session.parent) is None:
        raise Altered("the earlier session that it names is not one of its user's")
