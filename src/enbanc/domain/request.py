"""From a request body to the prompt tokens and the settings of a session.

The gateway and the reference both go through here, so a body means the same to each.
"""

import datetime
import json
import re
import secrets
import sys
from collections.abc import Callable, Sequence
from typing import Annotated, ClassVar, Literal, TypeVar

import msgspec
from msgspec import Meta

from enbanc.domain.constraints import BadWords, Constraint, ConstraintError, ResponseFormat, StructuredOutputs
from enbanc.domain.conversation import Plan
from enbanc.domain.layouts import is_revision
from enbanc.domain.masks import AskedTerms, Mask
from enbanc.domain.prompts import for_models, tidy
from enbanc.domain.roster import Roster, Vocabulary
from enbanc.domain.session import PREFILL
from enbanc.domain.settings import CHAT_RULE, SEAM_RULE, Reconstruction, Settings
from enbanc.domain.switches import SwitchError, turns_thinking_off
from enbanc.domain.text import ends_within_a_character
from enbanc.domain.tokenizer import Split, Tokenizer
from enbanc.domain.tools import HEADING, ToolChoice, Tools, described
from enbanc.domain.turn import Effort, TemplateKwargs, Turn, today

MAX_SEED = 2**53 - 1
"""The largest integer that survives JavaScript's numbers."""
MAX_STOPS = 16
MAX_STOP_LENGTH = 256
MAX_MESSAGES = 1000
LEAST_TOP_P = 0.5
"""On a roster of unequal weights. Below it, every firm is often left with just its best token."""

Body = TypeVar("Body", bound=msgspec.Struct)
Encode = Callable[[str], Sequence[int]]
"""`Tokenizer.encode`."""
Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_LENGTH)]
Id = Annotated[str, Meta(max_length=64, pattern=r"^[0-9A-Za-z_-]+$")]
ONE_LINE = r"^[^\x00-\x1f\x7f]*$(?!\n)"

_USE_MESSAGES = "send a conversation as messages, to /v1/chat/completions, and any other text without it"
_SET_BY_US = "messages|tools|documents|add_generation_prompt|strftime_now|raise_exception|.*_token"
_VARIABLE = re.compile(rf"(?!({_SET_BY_US})$)\w{{1,64}}", re.ASCII)
_DEFAULTS = Settings(seed=0)
_PLACE = re.compile(r" - at `\$\.(?P<path>(?P<name>\w{1,64})[^`]{0,100})`$")


class RequestError(ValueError):
    """A request that its sender must change. `param` names the field at fault."""

    def __init__(self, message: str, param: str | None = None, code: str = "invalid_value") -> None:
        super().__init__(message)
        self.param = param
        self.code = code


class Overlong(RequestError):
    """The request would be accepted if `prompt` had only `room` tokens."""

    def __init__(self, message: str, field: str, prompt: list[int], room: int) -> None:
        super().__init__(message, field, "context_length_exceeded")
        self.prompt, self.room = prompt, room
        self.masks: Sequence[Mask] = ()
        """Those whose placeholders the prompt spells."""


class Limits(msgspec.Struct, frozen=True, kw_only=True):
    """The operator's caps on one session."""

    prompt_tokens: int
    output_tokens: int
    k: int


class Sampling(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What every route that starts a session takes besides the prompt."""

    max_tokens: Annotated[int, Meta(ge=1)] | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = _DEFAULTS.temperature
    top_p: Annotated[float, Meta(gt=0, le=1)] = _DEFAULTS.top_p
    frequency_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    presence_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    k: Annotated[int, Meta(ge=1)] | None = None
    reconstruction: Reconstruction = _DEFAULTS.reconstruction
    stop: Stop | Annotated[tuple[Stop, ...], Meta(max_length=MAX_STOPS)] = ()
    stop_at_clause_end: bool = False
    ignore_eos: bool = False
    response_format: ResponseFormat | None = None
    structured_outputs: StructuredOutputs | None = None
    bad_words: BadWords = ()
    """Words that the text must not have, however they are split into tokens."""
    tools: Tools = ()
    tool_choice: ToolChoice = "auto"
    parallel_tool_calls: bool = True
    """Whether an answer may have several calls. It never does on a roster with no chat template."""
    date: datetime.date | None = None
    """For a chat template that states the date. None is today."""
    chat_template_kwargs: TemplateKwargs = msgspec.field(default_factory=dict)
    """Switches for the chat template, such as `enable_thinking`. One that it would ignore is refused."""
    reasoning_effort: Effort | None = None
    """`none` turns thinking off, by whichever switch the template has. The session shows that switch."""
    include_reasoning: bool = True
    """False keeps the text of the models' thought out of every answer about the session."""
    matter: Annotated[str, Meta(max_length=200, pattern=ONE_LINE)] = ""
    mask: bool | AskedTerms | None = None
    """Whether to hide names, perhaps with terms of one's own. None follows its matter and sources."""
    service_tier: Literal["auto", "default", "flex", "scale", "priority", "fast", "ultrafast"] = "auto"
    """`flex` is bulk work, which uses only what the lawyers leave. The others are all `default`."""


class SessionRequest(Sampling, frozen=True, kw_only=True):
    """What to write. A field that is absent or null takes its default."""

    default_max_tokens: ClassVar[int] = _DEFAULTS.max_tokens
    id_prefix: ClassVar[str] = ""
    prompt: Annotated[str, Meta(min_length=1)] | Annotated[list[int], Meta(min_length=1)] = msgspec.field(
        default_factory=str
    )
    messages: Annotated[tuple[Turn, ...], Meta(max_length=MAX_MESSAGES)] = ()
    """In place of `prompt`, on a roster with a chat template."""
    roster: Id | None = None
    rule: int | None = None
    """The decoding rule of a session that is to be replayed. None is the newest that fits."""
    parent: Id | None = None
    mask_like: Id | None = None
    """A session on the same contract. As with a parent, what it hid stays hidden, by its placeholders."""
    clause_start: Annotated[int, Meta(ge=0)] = 0
    """How many characters of the prompt are pasted precedent, and no part of the clause."""
    preview: Id | None = None
    """From `POST /v1/masks`. The request is refused if the firms would get anything else."""

    @property
    def length(self) -> int:
        """Characters, or tokens if they are given."""
        return len(self.prompt) + sum(len(message.content) for message in self.messages)

    @property
    def open_text(self) -> str:
        """The text that the output continues: the prompt, or a last message of the assistant's."""
        if self.messages:
            return self.messages[-1].content if self.messages[-1].role == "assistant" else ""
        return self.prompt if isinstance(self.prompt, str) else ""


class ConversationRequest(SessionRequest, frozen=True, kw_only=True):
    """What a chat becomes."""

    referred: tuple[str, ...] = ()
    """The sessions whose texts it holds. What any of them hid stays hidden."""


class ResponseSessionRequest(ConversationRequest, frozen=True, kw_only=True):
    """What a request to the Responses API becomes. Its clients take a cut-off text for a failure."""

    default_max_tokens: ClassVar[int] = sys.maxsize
    id_prefix: ClassVar[str] = "resp_"
    """Without it LangChain's old format passes a response's text back with no id, and so unmasked."""
    instructions_length: int | None = None


class PrefillRequest(SessionRequest, frozen=True, kw_only=True):
    """A text for the firms to read ahead. Its session writes one token, whatever `max_tokens` says."""

    id_prefix: ClassVar[str] = PREFILL


class CompletionSessionRequest(SessionRequest, frozen=True, kw_only=True):
    """What a request for a completion becomes. Some of its clients apply a chat template themselves."""

    def refuse_if_templated(self, control_names: Sequence[str]) -> None:
        """The models would get its markers spelt out as text, and write junk."""
        if name := next(filter(self.open_text.startswith, control_names), None):
            raise RequestError(f"prompt starts with the control token {name}; {_USE_MESSAGES}", "prompt")


def parse_request(body: bytes) -> SessionRequest:
    """Check everything about a session body that needs no roster."""
    return convert(parse_object(body), SessionRequest)


def tidied(request: SessionRequest) -> SessionRequest:
    """The request with its text tidied, and `clause_start` moved with it. Token ids are never altered."""
    if request.messages:
        if request.prompt or request.clause_start:
            raise RequestError("messages cannot be sent with prompt or clause_start", "messages")
        messages = tuple(Turn(message.role, tidy(message.content)) for message in request.messages)
        return msgspec.structs.replace(request, messages=messages)
    if not request.prompt:
        raise RequestError("prompt is required", "prompt", "missing_parameter")
    if not isinstance(request.prompt, str):
        return request
    if request.clause_start > len(request.prompt):
        raise RequestError("clause_start lies past the end of the prompt", "clause_start")
    text = tidy(request.prompt)
    clause_start = min(len(tidy(request.prompt[: request.clause_start])), len(text))
    return msgspec.structs.replace(request, prompt=text, clause_start=clause_start)


def with_tools_described(request: SessionRequest) -> SessionRequest:
    """At the end of the system message, or before the prompt; unless they are there, as in a replay."""
    if not request.tools:
        return request
    text, messages = described(request.tools), request.messages
    if messages:
        own = int(messages[0].role == "system")
        if own and HEADING in messages[0].content:
            return request
        system = Turn("system", f"{messages[0].content}\n\n{text}" if own else text)
        return msgspec.structs.replace(request, messages=(system, *messages[own:]))
    if not isinstance(request.prompt, str):
        raise RequestError("tools need a prompt of text, or messages", "tools", "unsupported_parameter")
    if not request.prompt or request.prompt.startswith(HEADING):
        return request
    lead = f"{text}\n\n"
    return msgspec.structs.replace(
        request, prompt=lead + request.prompt, clause_start=len(lead) + request.clause_start
    )


def dated(request: SessionRequest, date: datetime.date | None = None) -> SessionRequest:
    """The request with its date settled. Only messages have one."""
    return msgspec.structs.replace(
        request, date=(request.date or date or today()) if request.messages else None
    )


def resolve(
    request: SessionRequest,
    roster: Roster,
    encode: Encode,
    limits: Limits | None = None,
    *,
    chat: Tokenizer | None = None,
) -> tuple[list[int], Settings]:
    """The tidied prompt's tokens, and the settings with every default filled in.

    Without `limits`, only the roster's own context and vocabulary bound the request. Messages need `chat`.
    """
    return resolve_tidied(dated(tidied(with_tools_described(request))), roster, encode, limits, chat=chat)


def resolve_tidied(
    request: SessionRequest,
    roster: Roster,
    encode: Encode,
    limits: Limits | None,
    *,
    chat: Tokenizer | None,
    split: Split | None = None,
) -> tuple[list[int], Settings]:
    """`resolve` for a request that is `tidied` and `dated` already."""
    if limits:
        _refuse_a_vote(request, roster)
    limits = limits or Limits(
        prompt_tokens=roster.context, output_tokens=roster.context, k=roster.vocabulary.size
    )
    field = "messages" if request.messages else "prompt"
    plan = Plan((), _template_variables(request))
    space_in_prompt = for_models(request.open_text) != request.open_text
    constraint = _constraint(request)
    rule = _rule(request, space_in_prompt=space_in_prompt, guided=constraint is not None)
    try:
        if request.messages:
            prompt, plan = _message_tokens(request, plan.variables, rule, chat, split)
        else:
            prompt = _prompt_tokens(request.prompt, roster.vocabulary, encode)
    except SwitchError as error:
        raise RequestError(str(error), error.field, "unsupported_parameter") from None
    except ValueError as error:
        raise RequestError(str(error), field) from None
    if not prompt:
        raise RequestError(f"{field} has no tokens", field)
    if constraint and chat and isinstance(request.prompt, list) and ends_within_a_character(chat, prompt):
        raise RequestError("prompt ends within a character, so no text could fit a constraint", "prompt")
    longest, advisable = prompt_limits(request, roster, limits)
    if len(prompt) > longest:
        message = f"prompt has {len(prompt):,} tokens; the limit is {longest:,}"
        raise Overlong(message, field, prompt, advisable)
    room = min(limits.output_tokens, roster.context - len(prompt))
    if request.max_tokens and room < request.max_tokens <= limits.output_tokens:
        message = f"max_tokens can be at most {room:,} after a prompt of {len(prompt):,} tokens"
        raise Overlong(message, "max_tokens", prompt, roster.context - request.max_tokens)
    # A revision writes its clause out again, and may add as much.
    default = max(request.default_max_tokens, 2 * len(prompt) * is_revision(request.messages))
    default = room if plan.thinks else default  # A thought alone is often longer than any clause.
    widest = min(limits.k, roster.vocabulary.size)
    return prompt, Settings(
        seed=seed_of(request),
        max_tokens=_capped("max_tokens", request.max_tokens, default, room),
        temperature=request.temperature,
        top_p=request.top_p,
        frequency_penalty=request.frequency_penalty,
        presence_penalty=request.presence_penalty,
        k=_capped("k", request.k, _DEFAULTS.k, widest),
        reconstruction=request.reconstruction,
        stop=(request.stop,) if isinstance(request.stop, str) else request.stop,
        stop_at_clause_end=request.stop_at_clause_end,
        ignore_eos=request.ignore_eos,
        date=request.date,
        chat_template_kwargs=plan.variables,
        rule=rule,
        space_in_prompt=space_in_prompt,
        thought=plan.thought and msgspec.structs.replace(plan.thought, shown=request.include_reasoning),
        constraint=constraint and msgspec.structs.replace(constraint, may_think=plan.thinks),
    )


def prompt_limits(request: SessionRequest, roster: Roster, limits: Limits) -> tuple[int, int]:
    """The most tokens that a prompt may have, and the most that leave room for this request's output."""
    longest = min(limits.prompt_tokens, roster.context - 1)
    left = roster.context - (request.max_tokens or _DEFAULTS.max_tokens)
    return longest, left if 0 < left < longest else longest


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
        if not _is_text(name):
            raise RequestError("a field's name holds half of a surrogate pair", code="invalid_json")
        if not _is_text(value):
            raise RequestError(f"{name[:64]} holds half of a surrogate pair, which is not text", name[:64])
    try:
        return msgspec.convert(fields, kind)
    except msgspec.ValidationError as error:
        raise _explain(str(error)) from None


def _explain(problem: str) -> RequestError:
    """Reword msgspec's message, and find the top-level field in it."""
    if place := _PLACE.search(problem):
        name, detail = place["name"], problem[: place.start()][:200]
        if repr(ONE_LINE) in detail:
            detail = "expected one line of text, with no control characters"
        elif detail.endswith("of length >= 1"):
            detail = "must not be empty"
        elif name == "chat_template_kwargs":
            detail = 'expected up to 16 variables, each true, false, a whole number or a level such as "low"'
        elif name == "bad_words" and "regex" in detail:
            detail = "must not be blank"
        elif name == "reconstruction":
            detail = f"expected one of {', '.join(Reconstruction)}"
        return RequestError(f"{place['path']}: {detail[:1].lower()}{detail[1:]}", name)
    name = problem.partition("`")[2].removesuffix("`")[:64]
    if problem.startswith("Object missing"):
        return RequestError(f"{name} is required", name, "missing_parameter")
    return RequestError(f"{name} is not a supported parameter", name, "unsupported_parameter")


def _is_text(value: object) -> bool:
    """JSON can spell strings that are not Unicode, and they would fail wherever they were next encoded."""
    try:
        msgspec.json.encode(value)
    except UnicodeEncodeError:
        return False
    except RecursionError:
        raise RequestError("the body is nested too deeply", code="invalid_json") from None
    return True


def _refuse_a_vote(request: SessionRequest, roster: Roster) -> None:
    """Settings that cut every firm's row to one token turn the blend into a vote. A token's share of the
    texts is then the weight of its voters, which names them. See journal/firms-scores.md."""
    if len({member.weight for member in roster.members}) == 1:
        return
    why = "as the firms' weights differ and it would show a firm's best token; lower the temperature instead"
    if request.top_p < LEAST_TOP_P:
        raise RequestError(f"top_p cannot be below {LEAST_TOP_P}, {why}", "top_p")
    if request.k == 1 and request.reconstruction is not Reconstruction.EXACT:
        raise RequestError(f"k cannot be 1 under `{request.reconstruction}`, {why}", "k")


def _template_variables(request: SessionRequest) -> TemplateKwargs:
    field = "chat_template_kwargs"
    given: TemplateKwargs = {name: x for name, x in request.chat_template_kwargs.items() if x is not None}
    if not request.messages:  # There is no thought, so to turn it off asks for nothing.
        effort = {"reasoning_effort": request.reasoning_effort or "none"}
        for name, switches in ((field, given), ("reasoning_effort", effort)):
            if not all(turns_thinking_off(*each) for each in switches.items()):
                message = f"{name} needs messages, and a roster with a chat template"
                raise RequestError(message, name, "unsupported_parameter")
        return {}
    for name in given:
        if not _VARIABLE.fullmatch(name):
            raise RequestError(f"{field} cannot set {name[:64]!r}", field)
    return given


def _message_tokens(
    request: SessionRequest, variables: TemplateKwargs, rule: int, chat: Tokenizer | None, split: Split | None
) -> tuple[list[int], Plan]:
    if chat is None:
        raise ValueError("messages are not supported here")
    *earlier, last = request.messages
    plan = Plan([*earlier, Turn(last.role, for_models(request.open_text) or last.content)], variables)
    if rule == CHAT_RULE and chat.chat_format:
        plan = chat.chat_format.plan(
            plan.messages, request.date or today(), variables, request.reasoning_effort
        )
    return chat.encode_messages(plan.messages, request.date, plan.variables, split), plan


def _prompt_tokens(prompt: str | list[int], vocabulary: Vocabulary, encode: Encode) -> list[int]:
    if isinstance(prompt, str):
        return list(encode(for_models(prompt)))
    opening = list(encode(""))
    body = prompt[len(opening) :] if prompt[: len(opening)] == opening else prompt
    control = {*vocabulary.ends, *vocabulary.banned}
    if body and body[0] in control:
        raise ValueError(f"prompt starts with the control token {body[0]}; {_USE_MESSAGES}")
    if not body or any(not 0 <= token < vocabulary.size or token in control for token in body):
        raise ValueError(f"prompt must hold token ids from 0 to {vocabulary.size - 1}, and no control tokens")
    return opening + body


def _constraint(request: SessionRequest) -> Constraint | None:
    try:
        constraint = Constraint.of(request.response_format, request.structured_outputs, request.bad_words)
        once = not (request.parallel_tool_calls and request.messages)  # A base model would call for ever.
        constraint = constraint.with_tools(request.tools, request.tool_choice, once=once)
    except ConstraintError as error:
        raise RequestError(str(error), error.field) from None
    for name in ("stop", "stop_at_clause_end") if constraint.has_form or constraint.tools else ():
        if getattr(request, name):
            message = f"{name} could end the text before it has the form that you asked for; leave it out"
            raise RequestError(message, name, "unsupported_parameter")
    return None if constraint == Constraint() else constraint


def _rule(request: SessionRequest, *, space_in_prompt: bool, guided: bool) -> int:
    fitting = [2 if request.frequency_penalty or request.presence_penalty else 1]
    fitting += [SEAM_RULE] * space_in_prompt + [CHAT_RULE] * bool(request.messages)
    if guided or (request.messages and (request.reasoning_effort or not request.include_reasoning)):
        fitting = [CHAT_RULE]
    if request.rule not in (None, *fitting):
        raise RequestError(f"rule can only be {' or '.join(map(str, fitting))} for this request", "rule")
    return request.rule or fitting[-1]


def _capped(name: str, asked: int | None, default: int, cap: int) -> int:
    if asked is None:
        return min(default, cap)
    if asked > cap:
        raise RequestError(f"{name} can be at most {cap:,} for this request", name)
    return asked


def seed_of(request: SessionRequest) -> int:
    return secrets.randbelow(MAX_SEED + 1) if request.seed is None else request.seed
