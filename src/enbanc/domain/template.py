"""Chat templates, rendered as Transformers renders them, but in a sandbox and without a clock."""

import json
from collections.abc import Mapping, Sequence
from typing import Any, NoReturn

import jinja2
import jinja2.ext
import jinja2.sandbox
import msgspec

from enbanc.domain.turn import Turn

_MOST_OWN_TEXT = 1 << 20
"""Characters that a template may write beyond twice those of the messages."""


class _Generation(jinja2.ext.Extension):  # type: ignore[misc]
    """`{% generation %}` marks the assistant's text for training, and renders as its content."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Any) -> Any:
        next(parser.stream)
        return parser.parse_statements(("name:endgeneration",), drop_needle=True)


def _refuse(message: str) -> NoReturn:
    raise ValueError(message)


def _to_json(value: object, ensure_ascii: bool = False, **options: Any) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


_SANDBOX = jinja2.sandbox.ImmutableSandboxedEnvironment(
    trim_blocks=True, lstrip_blocks=True, extensions=[_Generation, jinja2.ext.loopcontrols]
)
_SANDBOX.filters["tojson"] = _to_json
_SANDBOX.globals["raise_exception"] = _refuse
# The same messages must always give the same tokens.
del _SANDBOX.filters["random"], _SANDBOX.globals["lipsum"]


class Template:
    def __init__(self, source: str, names: Mapping[str, str]) -> None:
        """`names` holds the variables that spell control tokens, such as `eos_token`."""
        try:
            self._template = _SANDBOX.from_string(source, globals=dict(names))
        except (jinja2.TemplateError, RecursionError) as error:
            raise ValueError(f"the chat template does not compile: {error}") from None

    def render(self, messages: Sequence[Turn]) -> str:
        """The conversation up to where the assistant writes. Raises ValueError.

        A last message of the assistant's is left open, for the models to continue.
        """
        begun = ""
        if messages[-1].role == "assistant":
            messages, begun = messages[:-1], messages[-1].content
        room = _MOST_OWN_TEXT + 2 * sum(len(message.content) for message in messages)
        variables = {"messages": msgspec.to_builtins(list(messages)), "tools": None, "documents": None}
        parts = []
        try:
            for part in self._template.generate(variables, add_generation_prompt=True):
                parts.append(part)
                if (room := room - len(part)) < 0:
                    _refuse("it writes too much")
        except Exception as error:  # a template can raise whatever its operations do
            raise ValueError(f"the chat template refuses these messages: {str(error)[:200]}") from None
        return "".join(parts) + begun
