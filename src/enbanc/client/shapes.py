"""What the native routes take and give. Fields that a newer gateway adds are ignored."""

from collections.abc import Mapping, Sequence
from typing import Any, TypedDict

import msgspec

from enbanc.domain.events import Reading
from enbanc.domain.masks import Masking
from enbanc.domain.search import Match
from enbanc.domain.session import FinishReason, ServiceTier, State
from enbanc.domain.turn import Turn

Prompt = str | Sequence[int] | Sequence[Turn | Mapping[str, str]]
"""Text to continue, its token ids, or messages for a roster with a chat template."""


class Options(TypedDict, total=False):
    """A new session's settings. One that is left out or None takes the gateway's default."""

    max_tokens: int | None
    seed: int | None
    temperature: float | None
    top_p: float | None
    frequency_penalty: float | None
    presence_penalty: float | None
    k: int | None
    reconstruction: str | None
    stop: str | Sequence[str] | None
    stop_at_clause_end: bool | None
    ignore_eos: bool | None
    response_format: Mapping[str, Any] | None
    structured_outputs: Mapping[str, Any] | None
    bad_words: Sequence[str] | None
    tools: Sequence[Mapping[str, Any]] | None
    tool_choice: str | Mapping[str, Any] | None
    parallel_tool_calls: bool | None
    date: str | None
    chat_template_kwargs: Mapping[str, bool | int | str] | None
    reasoning_effort: str | None
    include_reasoning: bool | None
    matter: str | None
    parent: str | None
    clause_start: int | None
    roster: str | None
    mask: bool | Mapping[str, Sequence[str] | int | Mapping[str, int]] | None
    mask_like: str | None
    preview: str | None
    service_tier: str | None


class _Overview(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    state: State
    waiting_for: list[str]
    finish_reason: FinishReason | None
    error: str | None
    count: int
    created_at: float
    roster: str
    service_tier: ServiceTier = "default"
    matter: str
    parent: str | None
    clause_start: int
    dropped_mass: float | None
    prompt_tokens: int
    cached_tokens: int
    seed: int
    max_tokens: int
    temperature: float
    top_p: float
    frequency_penalty: float = 0.0
    presence_penalty: float = 0.0
    k: int
    reconstruction: str
    stop: list[str]
    stop_at_clause_end: bool = False
    ignore_eos: bool
    date: str | None = None
    chat_template_kwargs: dict[str, bool | int | str] = msgspec.field(default_factory=dict)
    rule: int


class Session(_Overview, frozen=True, kw_only=True):
    place: int | None = None
    slow_reason: str | None = None
    wait_s: int | None = None
    wait_reason: str | None = None
    reading: Reading | None = None
    prompt: str
    messages: list[Turn]
    masking: Masking | None = None
    prompt_token_ids: list[int]
    structured_outputs: dict[str, Any] | None = None
    bad_words: list[str] = []
    automaton: bytes | None = None
    tokens: list[int]
    text: str
    tool_calls: list[dict[str, str]] = []
    thought: str = ""
    thought_tokens: int = 0
    unknown_placeholders: list[str] = []
    carried_placeholders: list[str] = []


class Summary(_Overview, frozen=True, kw_only=True):
    preview: str
    match: Match | None = None


class Worker(msgspec.Struct, frozen=True, gc=False):
    firm: str
    server: str
    model: str
    weight: float


class Span(msgspec.Struct, frozen=True):
    start: int
    count: int
    workers: list[Worker]


class RequestCounts(msgspec.Struct, frozen=True):
    total: int
    completed: int
    failed: int


class BatchError(msgspec.Struct, frozen=True):
    code: str
    message: str
    line: int | None


class BatchErrors(msgspec.Struct, frozen=True):
    data: list[BatchError]


class Batch(msgspec.Struct, frozen=True):
    """It has its result files once its `status` is completed, expired or cancelled."""

    id: str
    status: str
    request_counts: RequestCounts
    output_file_id: str | None
    error_file_id: str | None
    input_file_id: str = ""
    errors: BatchErrors | None = None
    """What holds up some of its lines, or what stopped it."""
