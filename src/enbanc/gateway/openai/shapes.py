"""The JSON of the compatible routes."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from enbanc.domain.request import Id, Sampling
from enbanc.domain.session import ServiceTier

MODEL = "enbanc"
THOUGHT_ID = "rs_"
"""Starts the id of a reasoning item."""
MAX_CHOICES = 128
"""The sessions that one request may start."""


class StreamOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: bool | None = None
    """Chunks are never padded, so only false is accepted."""

    def __post_init__(self) -> None:
        if self.include_obfuscation:
            raise ValueError("include_obfuscation is not supported; leave it out or send false")


class Delivery(Sampling, frozen=True, kw_only=True):
    """What all kinds of request have in common."""

    model: str
    stream: bool = False
    stream_options: StreamOptions = StreamOptions()
    user: str = ""
    safety_identifier: str = ""
    prompt_cache_key: str = ""
    """The key says who is asking, so these three are only the caller's own notes."""


class Choices(Delivery, frozen=True, kw_only=True):
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICES)] = 1


class CompletionRequest(Choices, frozen=True, kw_only=True):
    """`prompt` is text or token ids, or a list of such prompts."""

    prompt: str | list[int | str | list[int]]


class Part(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["text", "input_text", "output_text"]
    text: str


class Message(msgspec.Struct, forbid_unknown_fields=True):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part]
    name: str = ""
    type: Literal["message"] = "message"
    id: str = ""
    status: str = ""
    phase: str = ""
    """Like the role, these five are no part of the prompt."""
    reasoning_content: str = ""
    reasoning: str = ""
    """An earlier thought, under either name. The models do not read it again."""


class Item(Message, forbid_unknown_fields=True):
    """A message, or `{"type": "item_reference", "id"}` for an earlier response's output.

    Of a thought that is passed back only the id counts, which keeps a masked conversation masked.
    """

    type: Literal["message", "item_reference", "reasoning"] = "message"  # type: ignore[assignment]


class ChatMessage(Message, forbid_unknown_fields=True):
    """An assistant's may have calls, and a tool's has a result. Results are read in the order given."""

    role: Literal["system", "developer", "user", "assistant", "tool"]  # type: ignore[assignment]
    tool_calls: list["ToolCall"] = []
    tool_call_id: str = ""

    def __post_init__(self) -> None:
        if (self.role == "tool") != bool(self.tool_call_id) or (self.tool_calls and self.role != "assistant"):
            raise ValueError("a tool's message needs tool_call_id, and only an assistant's has tool_calls")


class ChatRequest(Choices, frozen=True, kw_only=True):
    """The models know no roles: the messages' texts are joined, and the answer continues them."""

    messages: list[ChatMessage]
    max_completion_tokens: int | None = None


class ResponseRequest(Delivery, frozen=True, kw_only=True):
    """The instructions, the conversation of the previous response, and the input are joined as in chat."""

    input: str | list[Item] = ""
    instructions: str = ""
    previous_response_id: Id | None = None
    max_output_tokens: int | None = None
    background: bool = False


class Called(msgspec.Struct, gc=False):
    arguments: str
    name: str | UnsetType = UNSET


class ToolCall(msgspec.Struct, gc=False):
    """In a stream, only a call's first chunk has its `id`, `type` and name."""

    function: Called
    id: str | UnsetType = UNSET
    type: Literal["function"] | UnsetType = UNSET
    index: int | UnsetType = UNSET


class Said(msgspec.Struct, gc=False):
    content: str | None
    role: Literal["assistant"] | UnsetType = "assistant"
    reasoning_content: str | UnsetType = UNSET
    tool_calls: list[ToolCall] | UnsetType = UNSET


class Choice(msgspec.Struct, gc=False):
    """It has `text` for a completion, `message` for chat, and `delta` for streamed chat."""

    index: int
    finish_reason: str | None
    text: str | UnsetType = UNSET
    message: Said | UnsetType = UNSET
    delta: Said | UnsetType = UNSET
    session: str | UnsetType = UNSET
    seed: int | UnsetType = UNSET
    """The choice's own session and seed, if the request has several."""
    unknown_placeholders: list[str] | UnsetType = UNSET
    """With its `finish_reason`, if the models made up any."""
    possible_verbs: tuple[str, ...] | UnsetType = UNSET
    """With its `finish_reason`, if masking hid any with a name."""
    logprobs: None = None


class Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int
    total_tokens: int
    prompt_tokens_details: dict[str, int]
    completion_tokens_details: dict[str, int] | UnsetType = UNSET


class Completion(msgspec.Struct, gc=False):
    """An answer, or one chunk of it. `id` is the first session's, and `system_fingerprint` is its roster."""

    id: str
    object: str
    created: int
    system_fingerprint: str
    seed: int
    service_tier: ServiceTier
    choices: list[Choice]
    usage: Usage | UnsetType | None = UNSET
    model: str = MODEL


class ModelCard(msgspec.Struct):
    id: str = MODEL
    object: str = "model"
    created: int = 0
    owned_by: str = "consortium"


class ModelList(msgspec.Struct):
    data: list[ModelCard]
    object: str = "list"
