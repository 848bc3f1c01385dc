"""The JSON of the compatible routes."""

from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from enbanc.domain.request import Sampling

MODEL = "enbanc"


class StreamOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: bool | None = None
    """Chunks are never padded, so only false is accepted."""

    def __post_init__(self) -> None:
        if self.include_obfuscation:
            raise ValueError("include_obfuscation is not supported; leave it out or send false")


class Delivery(Sampling, frozen=True, kw_only=True):
    """What the two kinds of request have in common."""

    model: str
    stream: bool = False
    stream_options: StreamOptions = StreamOptions()
    user: str = ""
    """The key says who is asking, so this is only the caller's own note."""


class CompletionRequest(Delivery, frozen=True, kw_only=True):
    """`prompt` is text or token ids, alone or as the only item of a list."""

    prompt: str | list[int | str | list[int]]


class Part(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["text"]
    text: str


class Message(msgspec.Struct, forbid_unknown_fields=True):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part]
    name: str = ""
    """Like the role, it is no part of the prompt."""


class ChatRequest(Delivery, frozen=True, kw_only=True):
    """The models know no roles: the messages' texts are joined, and the answer continues them."""

    messages: list[Message]
    max_completion_tokens: int | None = None
    safety_identifier: str = ""
    prompt_cache_key: str = ""
    """These two replace `user` in OpenAI's API, and like it are only the caller's own notes."""


class Said(msgspec.Struct, gc=False):
    content: str
    role: Literal["assistant"] | UnsetType = "assistant"


class Choice(msgspec.Struct, gc=False):
    """It has `text` for a completion, `message` for chat, and `delta` for streamed chat."""

    finish_reason: str | None
    text: str | UnsetType = UNSET
    message: Said | UnsetType = UNSET
    delta: Said | UnsetType = UNSET
    index: int = 0
    logprobs: None = None


class Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int
    total_tokens: int


class Completion(msgspec.Struct, gc=False):
    """An answer, or one chunk of it. `id` is the session's, and `system_fingerprint` is its roster."""

    id: str
    object: str
    created: int
    system_fingerprint: str
    seed: int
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
