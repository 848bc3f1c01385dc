"""The JSON shapes of the native routes."""

import datetime
from collections.abc import Iterable
from typing import Any

import msgspec

from enbanc.domain.constraints import Constraint, StructuredOutputs
from enbanc.domain.events import Queued, Reading, WaitReason
from enbanc.domain.masks import Masking
from enbanc.domain.request import Limits
from enbanc.domain.roster import Roster
from enbanc.domain.search import Match
from enbanc.domain.session import FinishReason, ServiceTier, Session, Span, State, Transcript
from enbanc.domain.settings import Reconstruction
from enbanc.domain.switches import ThinkingMode
from enbanc.domain.text import ThoughtText
from enbanc.domain.tools import joined
from enbanc.domain.turn import TemplateKwargs, Turn


class Overview(msgspec.Struct, kw_only=True):
    id: str
    state: State
    waiting_for: list[str]
    finish_reason: FinishReason | None
    error: str | None
    count: int
    created_at: float
    roster: str
    service_tier: ServiceTier
    matter: str
    parent: str | None
    clause_start: int
    dropped_mass: None
    """The value would give away a firm's probabilities, but the released client requires the field."""
    prompt_tokens: int
    cached_tokens: int
    seed: int
    max_tokens: int
    temperature: float
    top_p: float
    frequency_penalty: float
    presence_penalty: float
    k: int
    reconstruction: Reconstruction
    stop: tuple[str, ...]
    stop_at_clause_end: bool
    ignore_eos: bool
    date: datetime.date | None
    chat_template_kwargs: TemplateKwargs
    rule: int


class CallView(msgspec.Struct):
    name: str
    arguments: str


class OutputView(Overview, kw_only=True):
    """A session with its committed output and every setting that it uses, but not its prompt."""

    place: int | None
    """In the queue, from 1. Null if it does not wait."""
    wait_s: int | None
    """The expected seconds until it starts. Null unless recent starts support a figure."""
    wait_reason: WaitReason | None
    reading: Reading | None
    """Null unless the firms are reading its long prompt."""
    tokens: list[int]
    text: str
    thought: str
    """What the models wrote for themselves before `text`."""
    thought_tokens: int
    """How many of `tokens` that took."""
    tool_calls: list[CallView]
    """Those that `text` has. The last may be cut off."""
    unknown_placeholders: list[str]
    """Those in `text` that the models made up, and that no name could replace."""
    slow_reason: str | None = None
    """Why it was slow, in a sentence for its user. Only a GET of a slow session that has ended has one."""


class SessionView(OutputView, kw_only=True):
    """A whole session."""

    prompt: str
    messages: tuple[Turn, ...]
    masking: Masking | None
    prompt_token_ids: list[int]
    structured_outputs: StructuredOutputs | None
    """The form that was asked for, under either name."""
    bad_words: tuple[str, ...]
    automaton: bytes | None
    """What those and any tools were compiled to. With it `enbanc reference` replays in any release."""
    carried_placeholders: list[str]
    """The unknown placeholders in the opening of a continuation, which holds its parent's text."""


class Summary(Overview, kw_only=True):
    """A session in a list. `preview` is its prompt from `clause_start` on, or its last instruction."""

    preview: str
    match: Match | None
    """In a search, the passage that it found. Null if the words are only in the matter."""


class Page(msgspec.Struct):
    """Pass `next` as `before` to get the following page. It is null on the last."""

    data: list[Summary]
    next: str | None


class Matters(msgspec.Struct):
    data: list[str]


class Deleted(msgspec.Struct):
    id: str
    deleted: bool = True


class Panel(msgspec.Struct):
    """The roster that a new session gets. Its prompt reaches the servers of all these firms."""

    id: str
    firms: list[str]
    context: int
    chat: bool
    """Whether it has a chat template, and so takes `messages`."""
    thinking: ThinkingMode
    """Whether its models think first. If it is `optional`, `reasoning_effort` can turn that off."""


class Me(msgspec.Struct):
    """The caller, and the terms on which they write."""

    id: str
    name: str
    firm: str
    admin: bool
    retention_days: int | None
    roster: Panel | None
    limits: Limits
    always_masked: bool


class Scorer(msgspec.Struct):
    firm: str
    server: str
    model: str
    weight: float


class SpanView(msgspec.Struct):
    start: int
    count: int
    workers: list[Scorer]


class Provenance(msgspec.Struct):
    spans: list[SpanView]


def _carried_placeholders(session: Session) -> list[str]:
    opening = session.prompt_text[session.clause_start :]
    return session.masking.unknown_placeholders(opening) if session.masking and session.parent else []


def _tool_calls(session: Session, text: str) -> list[CallView]:
    reader = session.settings.constraint and session.settings.constraint.call_reader()
    calls = joined(reader.feed(text)[1]).values() if reader else ()
    return [CallView(call.name or "", call.arguments) for call in calls]


def output_view(
    transcript: Transcript,
    text: str,
    thought: ThoughtText,
    waiting_for: list[str],
    queued: Queued | None,
    reading: Reading | None,
) -> OutputView:
    session = transcript.session
    return OutputView(
        **_overview(session, waiting_for),
        place=queued.place if queued else None,
        wait_s=queued.wait_s if queued else None,
        wait_reason="firm"
        if waiting_for
        else "reading"
        if reading
        else queued.wait_reason
        if queued
        else None,
        reading=reading,
        tokens=transcript.tokens,
        text=text,
        tool_calls=_tool_calls(session, text),
        thought=thought.text,
        thought_tokens=thought.tokens,
        unknown_placeholders=session.masking.unknown_placeholders(text) if session.masking else [],
    )


def with_prompt(output: OutputView, session: Session) -> SessionView:
    constraint = session.settings.constraint or Constraint()
    return SessionView(
        **msgspec.structs.asdict(output),
        prompt=session.prompt_text,
        messages=session.messages,
        masking=session.masking,
        prompt_token_ids=session.prompt,
        structured_outputs=constraint.as_asked(),
        bad_words=constraint.bad_words,
        automaton=constraint.automaton or None,
        carried_placeholders=_carried_placeholders(session),
    )


def summary(session: Session, waiting_for: list[str], match: Match | None) -> Summary:
    return Summary(**_overview(session, waiting_for), preview=session.preview, match=match)


def provenance(roster: Roster, spans: Iterable[Span]) -> Provenance:
    scorers: dict[tuple[int, int], Scorer] = {}

    def scorer(seat: int, server: int) -> Scorer:
        if (seat, server) not in scorers:
            member = roster.members[seat]
            scorers[seat, server] = Scorer(
                member.firm, f"{member.firm}/{server}", member.model, member.weight
            )
        return scorers[seat, server]

    return Provenance(
        [SpanView(span.start, span.count, [scorer(*at) for at in enumerate(span.servers)]) for span in spans]
    )


def _overview(session: Session, waiting_for: list[str]) -> dict[str, Any]:
    settings = msgspec.structs.asdict(session.settings)
    del settings["space_in_prompt"], settings["thought"]  # `prompt` shows them
    del settings["constraint"]  # It may be long, so only a whole session has it.
    return {
        "id": session.id,
        "state": "paused" if waiting_for else session.state,
        "waiting_for": waiting_for,
        "finish_reason": session.finish_reason,
        "error": session.failure,
        "count": session.count,
        "created_at": session.created_at,
        "roster": session.roster,
        "service_tier": session.service_tier,
        "matter": session.matter,
        "parent": session.parent,
        "clause_start": session.clause_start,
        "dropped_mass": None,
        "prompt_tokens": len(session.prompt),
        "cached_tokens": session.cached_tokens,
        **settings,
    }
