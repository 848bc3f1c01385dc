"""OpenAI's request bodies as session requests. What we cannot honour is refused by name."""

import msgspec

from enbanc.domain.request import RequestError, Sampling, SessionRequest, convert
from enbanc.gateway.openai.messages import as_prompt
from enbanc.gateway.openai.shapes import MODEL, ChatRequest, CompletionRequest, Delivery
from enbanc.gateway.replies import ApiError

_NEUTRAL: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none",),
    "functions": ([],),
    "logit_bias": ({},),
    "logprobs": (False,),
    "metadata": ({},),
    "modalities": (["text"],),
    "n": (1,),
    "parallel_tool_calls": (False, True),
    "presence_penalty": (0,),
    "response_format": ({"type": "text"},),
    "service_tier": ("auto", "default"),
    "store": (True,),
    "suffix": ("",),
    "tool_choice": ("none",),
    "tools": ([],),
    "top_logprobs": (0,),
}
"""Parameters that we honour only at the values that ask for nothing."""


def completion(fields: dict[str, object]) -> tuple[SessionRequest, Delivery]:
    request = convert(_without_neutral(fields), CompletionRequest)
    prompt: object = request.prompt
    if isinstance(prompt, list) and prompt and not isinstance(prompt[0], int):
        if len(prompt) > 1:
            raise RequestError("prompt holds several prompts; send one a request", "prompt")
        prompt = prompt[0]
    return _session(request, prompt, request.max_tokens), request


def chat(fields: dict[str, object]) -> tuple[SessionRequest, Delivery]:
    """A refusal may name a parameter as the session does. See `chat_names`."""
    fields = _without_neutral(fields)
    if isinstance(messages := fields.get("messages"), list):
        fields["messages"] = [_without_blanks(message) for message in messages]
    request = convert(fields, ChatRequest)
    cap = request.max_tokens if request.max_completion_tokens is None else request.max_completion_tokens
    if request.max_tokens not in (None, cap):
        raise RequestError("max_tokens is given under two names, with different values", "max_tokens")
    return _session(request, as_prompt(request.messages), cap), request


def chat_names(fields: dict[str, object]) -> dict[str, str]:
    """What this chat request calls the session's parameters."""
    names = {} if "prompt" in fields else {"prompt": "messages"}
    return names | ({"max_tokens": "max_completion_tokens"} if "max_completion_tokens" in fields else {})


def require_model(name: str) -> None:
    if name != MODEL:
        raise ApiError(404, "model_not_found", f'the only model is "{MODEL}"', "model")


def _session(request: Delivery, prompt: object, max_tokens: int | None) -> SessionRequest:
    require_model(request.model)
    sampling = {name: getattr(request, name) for name in Sampling.__struct_fields__}
    return convert({**sampling, "prompt": prompt, "max_tokens": max_tokens}, SessionRequest)


def _without_neutral(fields: dict[str, object]) -> dict[str, object]:
    for name in sorted(_NEUTRAL.keys() & fields.keys()):
        value, allowed = fields[name], _NEUTRAL[name]
        # To Python 0 is False, but `logprobs: 0` asks for the chosen token's.
        if not any(value == one and isinstance(value, bool) == isinstance(one, bool) for one in allowed):
            neutral = msgspec.json.encode(allowed[0]).decode()
            raise RequestError(
                f"{name} is not supported; leave it out or send {neutral}", name, "unsupported_parameter"
            )
    return {name: value for name, value in fields.items() if name not in _NEUTRAL}


def _without_blanks(message: object) -> object:
    """Clients send our own replies back, with all the empty fields that their library adds."""
    if not isinstance(message, dict):
        return message
    return {name: value for name, value in message.items() if value not in (None, [])}
