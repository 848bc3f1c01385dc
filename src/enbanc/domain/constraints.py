"""What a request can ask of the form of its text, and what a session keeps of that."""

import json
from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from enbanc.domain.literals import of_pattern, of_schema, of_words
from enbanc.domain.masks import Mask
from enbanc.domain.thought import Thought
from enbanc.domain.tools import CallReader, Tool, ToolChoice

MAX_CHARACTERS = 250_000
"""Of a schema, a regular expression, or all the choices together."""
MAX_BAD_WORDS = 500

BadWords = Annotated[
    tuple[Annotated[str, Meta(max_length=100, pattern=r"\S")], ...], Meta(max_length=MAX_BAD_WORDS)
]


class NamedSchema(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Only `schema` counts. It is always enforced, whatever `strict` says, and is no part of the prompt."""

    schema: dict[str, Any]
    name: str | None = None
    description: str | None = None
    strict: bool | None = None


class ResponseFormat(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """As OpenAI spells it."""

    type: Literal["text", "json_object", "json_schema"]
    json_schema: NamedSchema | None = None

    def __post_init__(self) -> None:
        if (self.type == "json_schema") != (self.json_schema is not None):
            raise ValueError('json_schema goes with the type "json_schema", which needs it')


class StructuredOutputs(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """As vLLM spells it. The whole text fits a JSON schema or a regular expression, or is one of some."""

    json: dict[str, Any] | str | None = None
    regex: str | None = None
    choice: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    json_object: bool | None = None


class ConstraintError(ValueError):
    def __init__(self, message: str, field: str) -> None:
        super().__init__(message)
        self.field = field


class Constraint(msgspec.Struct, frozen=True, omit_defaults=True):
    """At most one of `schema`, `regex` and `choice` is set. `bad_words` may come with any, or alone."""

    schema: str = ""
    """A JSON schema, as JSON."""
    regex: str | None = None
    choice: tuple[str, ...] = ()
    bad_words: tuple[str, ...] = ()
    automaton: bytes = b""
    """What the others were compiled to. It alone defines the text, and it alone reaches the firms."""
    tools: tuple[tuple[str, str], ...] = ()
    """The name of each that may be called, and the schema of its arguments."""
    must_call: bool = False
    calls_once: bool = False
    may_think: bool = False
    """Whether a thought may come first. Models that do not think would never close one that they began."""

    @staticmethod
    def of(
        form: ResponseFormat | None, outputs: StructuredOutputs | None, bad_words: tuple[str, ...]
    ) -> "Constraint":
        """It has yet to be compiled. Raises ConstraintError."""
        field, outputs = field_of(form, outputs), outputs or StructuredOutputs()
        schemas = [outputs.json] * (outputs.json is not None) + [{"type": "object"}] * bool(
            outputs.json_object
        )
        if form and form.type != "text":
            schemas.append(form.json_schema.schema if form.json_schema else {"type": "object"})
        if len(schemas) + (outputs.regex is not None) + bool(outputs.choice) > 1:
            message = "give only one of response_format and the json, regex and choice of structured_outputs"
            raise ConstraintError(message, "structured_outputs")
        try:
            schema = "".join(
                _as_json(json.loads(each) if isinstance(each, str) else each) for each in schemas
            )
        except (ValueError, RecursionError):
            raise ConstraintError(f"{field}: the schema is not valid JSON", field) from None
        choice, words = outputs.choice or (), tuple(dict.fromkeys(map(str.strip, bad_words)))
        if len(schema) + len(outputs.regex or "") + sum(map(len, choice)) + len(choice) > MAX_CHARACTERS:
            raise ConstraintError(f"{field} can have at most {MAX_CHARACTERS:,} characters", field)
        return Constraint(schema, outputs.regex, choice, words)

    def with_tools(self, tools: Sequence[Tool], choice: ToolChoice, *, once: bool) -> "Constraint":
        """Raises ConstraintError."""
        schemas = {tool.function.name: tool.function.parameters or {"properties": {}} for tool in tools}
        if len(schemas) < len(tools):
            raise ConstraintError("tools: two have the same name", "tools")
        if isinstance(choice, Tool):
            schemas, once = (
                {name: each for name, each in schemas.items() if name == choice.function.name},
                True,
            )
        if not schemas and choice not in ("none", "auto"):
            raise ConstraintError("tool_choice asks for a call of a function that tools lacks", "tool_choice")
        if not schemas or choice == "none":
            return self
        try:
            callable_ = tuple((name, _as_json(schema)) for name, schema in schemas.items())
        except (ValueError, RecursionError):
            raise ConstraintError("tools: a schema is not valid JSON", "tools") from None
        if sum(len(schema) for _, schema in callable_) > MAX_CHARACTERS:
            raise ConstraintError(f"tools can have at most {MAX_CHARACTERS:,} characters of schemas", "tools")
        return msgspec.structs.replace(self, tools=callable_, must_call=choice != "auto", calls_once=once)

    def call_reader(self) -> CallReader | None:
        return CallReader(after_words=not self.has_form) if self.tools else None

    @property
    def has_form(self) -> bool:
        """Whether it asks more of an answer in words than that it have no bad one."""
        return bool(self.schema or self.choice) or self.regex is not None

    def as_asked(self) -> StructuredOutputs | None:
        schema = json.loads(self.schema) if self.schema else None
        return StructuredOutputs(schema, self.regex, self.choice or None) if self.has_form else None

    def literals(self, *, searched: bool = False) -> list[str]:
        """All that the automaton may spell, which a schema's descriptions are not; or just the `searched`."""
        found = [*of_schema(self.schema)] if self.schema else of_pattern(self.regex) if self.regex else []
        found += map(of_words, (*self.choice, *self.bad_words))
        for name, schema in self.tools:
            found += of_words(name), *of_schema(schema)
        return list(dict.fromkeys(each.text for each in found if each.is_searched or not searched))


def field_of(
    form: ResponseFormat | None, outputs: StructuredOutputs | None, tools: Sequence[Tool] = ()
) -> str:
    """The field to name if the constraint is refused."""
    if form and form.type != "text":
        return "response_format"
    if outputs not in (None, StructuredOutputs()):
        return "structured_outputs"
    return "tools" if tools else "bad_words"


def _as_json(schema: object) -> str:
    if not isinstance(schema, dict):
        raise ValueError
    return json.dumps(schema, ensure_ascii=False, allow_nan=False).encode().decode()


class Job(msgspec.Struct, frozen=True):
    """All that an automaton is compiled from. The constraint is on the text, and it on the output's bytes."""

    constraint: Constraint
    alphabet: bytes = bytes(range(256))
    """The bytes that are a token by themselves. With only these, no text can come to a dead end."""
    drops_space: bool = False
    """Whether the output's first space is no part of the text."""
    thought: Thought | None = None
    endings: tuple[str, ...] = ()
    """What would finish a bad word that the prompt has begun."""
    masks: tuple[Mask, ...] = ()
    sent: tuple[str, ...] = ()
    """If there are masks, the constraint's literals with those placeholders."""
