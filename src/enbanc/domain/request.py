"""From a request body to the prompt tokens and the settings of a session.

The gateway and the reference both go through here, so a body means the same to each.
"""

import json
import re
import secrets
from collections.abc import Callable, Sequence
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

from enbanc.domain.roster import Roster, Vocabulary
from enbanc.domain.settings import Reconstruction, Settings

MAX_SEED = 2**53 - 1
"""The largest integer that survives JavaScript's numbers."""
MAX_STOPS = 16
MAX_STOP_LENGTH = 256

Body = TypeVar("Body", bound=msgspec.Struct)
Encode = Callable[[str], Sequence[int]]
"""`Tokenizer.encode`."""
Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_LENGTH)]

_DEFAULTS = Settings(seed=0)
_FIELD = re.compile(r"- at `\$\.(\w+)[^`]*`$|field `(.*)`$", re.DOTALL)
_SURROGATE = re.compile("[\ud800-\udfff]")


class RequestError(ValueError):
    """A request that its sender must change. `param` names the field at fault."""

    def __init__(self, message: str, param: str | None = None, code: str = "invalid_value") -> None:
        super().__init__(message)
        self.param = param
        self.code = code


class Limits(msgspec.Struct, frozen=True, kw_only=True):
    """The operator's caps on one session."""

    prompt_tokens: int
    output_tokens: int
    k: int


class SessionRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What to write. A field that is absent or null takes its default."""

    prompt: Annotated[str, Meta(min_length=1)] | Annotated[list[int], Meta(min_length=1)]
    max_tokens: Annotated[int, Meta(ge=1)] | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = _DEFAULTS.temperature
    top_p: Annotated[float, Meta(gt=0, le=1)] = _DEFAULTS.top_p
    k: Annotated[int, Meta(ge=1)] | None = None
    reconstruction: Reconstruction = _DEFAULTS.reconstruction
    stop: Stop | Annotated[tuple[Stop, ...], Meta(max_length=MAX_STOPS)] = ()
    ignore_eos: bool = False
    roster: Annotated[str, Meta(max_length=64)] | None = None


def parse_request(body: bytes) -> SessionRequest:
    """Check everything about a session body that needs no roster."""
    return convert(parse_object(body), SessionRequest)


def resolve(
    request: SessionRequest, roster: Roster, encode: Encode, limits: Limits | None = None
) -> tuple[list[int], Settings]:
    """The prompt's tokens, and the settings with every default filled in.

    Without `limits`, only the roster's own context and vocabulary bound the request.
    """
    limits = limits or Limits(
        prompt_tokens=roster.context, output_tokens=roster.context, k=roster.vocabulary.size
    )
    prompt = _prompt_tokens(request.prompt, roster.vocabulary, encode)
    longest = min(limits.prompt_tokens, roster.context - 1)
    if len(prompt) > longest:
        message = f"prompt has {len(prompt):,} tokens; the limit is {longest:,}"
        raise RequestError(message, "prompt", "context_length_exceeded")
    room = min(limits.output_tokens, roster.context - len(prompt))
    widest = min(limits.k, roster.vocabulary.size)
    return prompt, Settings(
        seed=secrets.randbelow(MAX_SEED + 1) if request.seed is None else request.seed,
        max_tokens=_capped("max_tokens", request.max_tokens, _DEFAULTS.max_tokens, room),
        temperature=request.temperature,
        top_p=request.top_p,
        k=_capped("k", request.k, _DEFAULTS.k, widest),
        reconstruction=request.reconstruction,
        stop=(request.stop,) if isinstance(request.stop, str) else request.stop,
        ignore_eos=request.ignore_eos,
    )


def parse_object(body: bytes) -> dict[str, object]:
    """The fields of a JSON object, without those that are null."""
    try:
        fields = json.loads(body.decode("utf-8-sig"))
    except UnicodeDecodeError:
        raise RequestError("the body is not UTF-8", code="invalid_json") from None
    except RecursionError:
        raise RequestError("the body is nested too deeply", code="invalid_json") from None
    except ValueError as error:
        raise RequestError(f"the body is not valid JSON: {error}", code="invalid_json") from None
    if not isinstance(fields, dict):
        raise RequestError("the body must be a JSON object", code="invalid_json")
    return {name: value for name, value in fields.items() if value is not None}


def convert(fields: dict[str, object], kind: type[Body]) -> Body:
    """Check `fields` against a struct, and name the field at fault if they do not fit."""
    for name, value in fields.items():
        if _has_surrogate(name):
            raise RequestError("a field's name holds half of a surrogate pair", code="invalid_json")
        if any(map(_has_surrogate, value if isinstance(value, list) else [value])):
            raise RequestError(f"{name} holds half of a surrogate pair, which is not text", name[:64])
    try:
        return msgspec.convert(fields, kind)
    except UnicodeEncodeError:
        raise RequestError("the body holds half of a surrogate pair, which is not text") from None
    except msgspec.ValidationError as error:
        raise _explain(str(error)) from None


def _explain(problem: str) -> RequestError:
    found = _FIELD.search(problem)
    if found is None:
        return RequestError(problem[:200])
    if found[1]:
        detail = problem[: found.start()].strip()[:200]
        if found[1] == "reconstruction":
            detail = f"expected one of {', '.join(Reconstruction)}"
        return RequestError(f"{found[1]}: {detail[:1].lower()}{detail[1:]}", found[1])
    name = found[2][:64]
    if problem.startswith("Object missing"):
        return RequestError(f"{name} is required", name, "missing_parameter")
    return RequestError(f"{name} is not a supported parameter", name, "unsupported_parameter")


def _has_surrogate(value: object) -> bool:
    return isinstance(value, str) and not value.isascii() and _SURROGATE.search(value) is not None


def _prompt_tokens(prompt: str | list[int], vocabulary: Vocabulary, encode: Encode) -> list[int]:
    if isinstance(prompt, str):
        return list(encode(prompt))
    opening = list(encode(""))
    body = prompt[len(opening) :] if prompt[: len(opening)] == opening else prompt
    control = {vocabulary.eos, *vocabulary.banned}
    if not body or any(not 0 <= token < vocabulary.size or token in control for token in body):
        message = f"prompt must hold token ids from 0 to {vocabulary.size - 1}, and no control tokens"
        raise RequestError(message, "prompt")
    return opening + body


def _capped(name: str, asked: int | None, default: int, cap: int) -> int:
    if asked is None:
        return min(default, cap)
    if asked > cap:
        raise RequestError(f"{name} can be at most {cap:,} for this request", name)
    return asked
