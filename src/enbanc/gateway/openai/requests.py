"""OpenAI's request bodies as session requests. What we cannot honour is refused by name."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

from msgspec.structs import asdict, replace

from enbanc.domain.request import (
    MAX_SEED,
    CompletionSessionRequest,
    ConversationRequest,
    RequestError,
    ResponseSessionRequest,
    Sampling,
    SessionRequest,
    convert,
)
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.openai.messages import (
    as_prompt,
    as_turns,
    kept_apart,
    sessions_named,
    stored_length,
    without_tools,
)
from enbanc.gateway.openai.neutral import without_neutral
from enbanc.gateway.openai.shapes import (
    MAX_CHOICES,
    MODEL,
    THOUGHT_ID,
    ChatRequest,
    Choices,
    CompletionRequest,
    Delivery,
    Message,
    ResponseRequest,
)

Fields = dict[str, object]
_Request = TypeVar("_Request", bound=Delivery)

_OF_TOOLS = "tools", "tool_choice", "parallel_tool_calls"
"""Only a chat can give its calls apart from its text."""
_TOO_LONG = "the prompt is too long and exceeds the context window: "
"""LiteLLM and LangChain recognise this fault by these phrases."""


def completion(fields: Fields) -> tuple[list[SessionRequest], Choices]:
    request = _parse(fields, CompletionRequest)
    prompt = request.prompt
    several = isinstance(prompt, list) and prompt and not isinstance(prompt[0], int)
    prompts: list[Fields] = [{"prompt": each} for each in (prompt if several else [prompt])]
    return _choices(request, prompts, request.max_tokens), request


def chat(fields: Fields) -> ChatRequest:
    return _parse(fields, ChatRequest)


def chat_sessions(request: ChatRequest, templated: bool) -> list[SessionRequest]:
    """`templated` says whether the roster has a chat template."""
    cap = _cap(request, request.max_completion_tokens)
    sessions = _choices(request, [_conversation(without_tools(request.messages), templated)], cap)
    referred = sessions_named(request.messages, "messages")
    return [ConversationRequest(**asdict(each), referred=referred) for each in sessions]


def response(fields: Fields) -> ResponseRequest:
    if isinstance(items := fields.get("input"), list):
        fields = fields | {"input": list(map(_as_item, items))}
    return _parse(fields, ResponseRequest)


def response_sessions(
    request: ResponseRequest,
    conversation: list[Message],
    parent: str | None,
    referred: tuple[str, ...],
    templated: bool,
) -> list[SessionRequest]:
    """`conversation` is all that follows the instructions."""
    instructions = request.instructions
    if instructions and not templated:
        instructions = kept_apart(instructions, conversation)
    # A template may insist that roles alternate, so a reply with no text keeps its turn.
    messages = [
        each
        for each in (Message("system", instructions), *conversation)
        if each.content or (each.role == "assistant" and each is not conversation[-1])
    ]
    session = _session(request, _conversation(messages, templated), _cap(request, request.max_output_tokens))
    given, length = asdict(replace(session, parent=parent)), stored_length(request.instructions)
    return [ResponseSessionRequest(**given, instructions_length=length, referred=referred)]


@contextmanager
def explained(fields: Fields, prompt: str = "prompt", max_tokens: str = "max_tokens") -> Iterator[None]:
    """Word the block's refusals for these clients. The route has its own names for two parameters."""
    names = {name: prompt for name in ("prompt", "messages") if name not in fields}
    names |= {"max_tokens": max_tokens} if max_tokens in fields else {}
    names |= {} if "reasoning_effort" in fields else {"reasoning_effort": "reasoning"}
    names |= {} if "response_format" in fields else {"response_format": "text"}
    try:
        yield
    except RequestError as error:
        message, name = str(error), error.param
        if name in names:
            message, name = message.replace(name, names[name], 1), names[name]
        lead = _TOO_LONG if error.code == "context_length_exceeded" else ""
        raise RequestError(lead + message, name, error.code) from None


def too_large(error: ApiError) -> ApiError:
    """A body over the limit is an overlong prompt too."""
    if error.status == 413:
        error.body.error.message = _TOO_LONG + error.body.error.message
    return error


def require_model(name: str) -> None:
    if name != MODEL:
        raise ApiError(404, "model_not_found", f'the only model is "{MODEL}"', "model")


def _parse(fields: Fields, kind: type[_Request]) -> _Request:
    own = tuple(name for name in kind.__struct_fields__ if kind is ChatRequest or name not in _OF_TOOLS)
    fields = without_neutral(_with_format(_with_effort(fields)), own)
    if fields.get("stop") == "":
        del fields["stop"]
    if fields.get("seed") == -1:  # llama.cpp's clients ask for a random seed in this way.
        del fields["seed"]
    if fields.get("top_p") == 0 and fields["top_p"] is not False:  # To OpenAI this is greedy decoding.
        fields |= {"top_p": 1, "temperature": 0}
    for name in ("messages", "input"):
        if isinstance(messages := fields.get(name), list):
            fields[name] = [_without_blanks(message) for message in messages]
    request = convert(fields, kind)
    require_model(request.model)
    return request


def _with_effort(fields: Fields) -> Fields:
    """The Responses API spells `reasoning_effort` as `reasoning.effort`."""
    reasoning = fields.get("reasoning")
    if not isinstance(reasoning, dict) or (effort := reasoning.get("effort")) is None:
        return fields
    if fields.get("reasoning_effort", effort) != effort:
        raise RequestError(
            "reasoning_effort is given under two names, with different values", "reasoning_effort"
        )
    return fields | {"reasoning": reasoning | {"effort": None}, "reasoning_effort": effort}


def _with_format(fields: Fields) -> Fields:
    """The Responses API spells `response_format` as `text.format`, with a schema's fields beside its type."""
    text = fields.get("text")
    if not isinstance(text, dict) or not isinstance(form := text.get("format"), dict):
        return fields
    named = {name: value for name, value in form.items() if name != "type"}
    form = {"type": form.get("type")} | ({"json_schema": named} if named else {})
    if fields.get("response_format", form) != form:
        raise RequestError("response_format is given under two names, with different values", "text")
    return fields | {"text": text | {"format": None}, "response_format": form}


def _as_item(item: object) -> object:
    """A reference may leave out its type. Neither it nor a thought has a message's required fields."""
    if not isinstance(item, dict):
        return item
    kind, blank = item.get("type"), {"role": "assistant", "content": ""}
    refers = "id" in item and item.keys() <= {"id", "type"} and kind in (None, "item_reference")
    if kind == "reasoning" or (refers and str(item["id"]).startswith(THOUGHT_ID)):
        return blank | {"type": "reasoning", "id": item.get("id")}
    return item | blank | {"type": "item_reference"} if refers else item


def _conversation(messages: list[Message], templated: bool) -> Fields:
    return {"messages": as_turns(messages)} if templated else {"prompt": as_prompt(messages)}


def _cap(request: Delivery, newer_name: int | None) -> int | None:
    cap = request.max_tokens if newer_name is None else newer_name
    if request.max_tokens not in (None, cap):
        raise RequestError("max_tokens is given under two names, with different values", "max_tokens")
    return cap


def _choices(request: Choices, prompts: list[Fields], max_tokens: int | None) -> list[SessionRequest]:
    """Each prompt's `n` sessions in turn. Their seeds count up from the request's, if it has one."""
    if len(prompts) * request.n > MAX_CHOICES:
        raise RequestError(f"prompt: the prompts times n can be at most {MAX_CHOICES}", "prompt")
    seeds = [None if request.seed is None else (request.seed + i) % (MAX_SEED + 1) for i in range(request.n)]
    sessions = [_session(request, prompt, max_tokens) for prompt in prompts]
    return [replace(session, seed=seed) for session in sessions for seed in seeds]


def _session(request: Delivery, prompt: Fields, max_tokens: int | None) -> SessionRequest:
    sampling = {name: getattr(request, name) for name in Sampling.__struct_fields__}
    kind = CompletionSessionRequest if isinstance(request, CompletionRequest) else SessionRequest
    return convert({**sampling, **prompt, "max_tokens": max_tokens}, kind)


def _without_blanks(message: object) -> object:
    """Clients send our own replies back, with all the empty fields that their library adds."""

    def filled(fields: object) -> object:
        if not isinstance(fields, dict):
            return fields
        return {name: value for name, value in fields.items() if value not in (None, [])}

    message = filled(message)
    if isinstance(message, dict) and "tool_calls" in message:
        message.setdefault("content", "")
    if isinstance(message, dict) and isinstance(parts := message.get("content"), list):
        message["content"] = [filled(part) for part in parts]
    return message
