"""Chat templates, rendered as Transformers renders them, but in a sandbox and without a clock."""

import datetime
import json
from collections.abc import Iterable, Mapping, Sequence, Sized
from contextvars import ContextVar
from typing import Any, NoReturn

import jinja2
import jinja2.ext
import jinja2.sandbox
import jinja2.visitor
import msgspec

from enbanc.domain.turn import Turn

_MOST_OWN_TEXT = 1 << 20
"""Characters that a template may write beyond twice those of the messages."""
_MOST_STEPS = 300_000
"""Turns of a loop that a template may take, beyond two for each pair of messages."""
_CALL_STEPS = 10
_steps_left: ContextVar[int] = ContextVar("steps left")
_longest: ContextVar[int] = ContextVar("longest")
"""The length of any value that a template makes on its way, which is four times what it may write."""
_GOES_ON = "CONTINUE_FINAL_MESSAGE_TAG "
"""Put after the assistant's words to find their end. Its space shows whether the template trims them."""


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


def _charge(steps: int) -> None:
    _steps_left.set(left := _steps_left.get() - steps)
    if left < 0:
        _refuse("it takes too much work")


@jinja2.pass_context  # type: ignore[untyped-decorator]
def _counted(_: object, items: Iterable[object]) -> list[object]:
    """It takes a context only so that Jinja does not run it while compiling."""
    _charge(len(listed := list(items)))
    return listed


@jinja2.pass_context  # type: ignore[untyped-decorator]
def _bounded(_: object, value: object) -> object:
    if isinstance(value, str | list | tuple) and len(value) > _longest.get():
        _refuse("it takes too much work")
    return value


class _Bounding(jinja2.visitor.NodeTransformer):  # type: ignore[misc]
    """Checks the result of each operation that can make a value longer, and that `_Sandbox` does not see."""

    def visit_Concat(self, node: Any) -> Any:
        return jinja2.nodes.Filter(
            self.generic_visit(node), "bounded", [], [], None, None, lineno=node.lineno
        )

    visit_Filter = visit_Concat


class _Sandbox(jinja2.sandbox.ImmutableSandboxedEnvironment):  # type: ignore[misc]
    """It counts steps, not seconds, so that a busy machine refuses nothing that an idle one takes."""

    intercepted_binops = frozenset({"*", "**", "+", "%"})

    def call(self, context: Any, function: Any, /, *arguments: Any, **named: Any) -> Any:
        _charge(_CALL_STEPS if isinstance(function, jinja2.runtime.Macro | jinja2.runtime.LoopContext) else 0)
        return _bounded(context, super().call(context, function, *arguments, **named))

    def call_binop(self, context: Any, operator: str, left: Any, right: Any) -> Any:
        if operator in ("+", "%"):  # A filter around each would halve the terms that Python can compile.
            return _bounded(context, super().call_binop(context, operator, left, right))
        for count, other in ((left, right), (right, left))[operator == "**" :]:
            if isinstance(count, int) and isinstance(other, Sized):
                _charge(max(count, 0) * len(other))
            elif isinstance(count, int) and isinstance(other, int):
                _charge(other.bit_length() * (max(count, 0) if operator == "**" else 1))
        return super().call_binop(context, operator, left, right)


_SANDBOX = _Sandbox(trim_blocks=True, lstrip_blocks=True, extensions=[_Generation, jinja2.ext.loopcontrols])
_SANDBOX.filters["tojson"] = _to_json
_SANDBOX.filters["counted"] = _counted
_SANDBOX.filters["bounded"] = _bounded
_SANDBOX.globals["raise_exception"] = _refuse
# The same messages must always give the same tokens.
del _SANDBOX.filters["random"], _SANDBOX.globals["lipsum"]


class Template:
    def __init__(self, source: str, names: Mapping[str, str], rendering: int) -> None:
        """`names` holds the variables that spell control tokens, such as `eos_token`.

        Rendering 2 is Transformers'. A roster that was stored with rendering 1 keeps it, so that its
        sessions replay: there is no date, and the assistant's words follow the generation prompt.
        """
        self._as_transformers = rendering > 1
        try:
            tree = _Bounding().visit(_SANDBOX.parse(source))
            for loop in list(tree.find_all(jinja2.nodes.For)):
                loop.iter = jinja2.nodes.Filter(loop.iter, "counted", [], [], None, None, lineno=loop.lineno)
            self._template = _SANDBOX.from_string(tree.set_environment(_SANDBOX), globals=dict(names))
        except (RecursionError, MemoryError):  # Python's parser raises the second when its stack is full.
            raise ValueError("the chat template does not compile: it is nested too deeply") from None
        except Exception as error:  # Compiling works out constants, which can raise anything.
            reason = error.msg if isinstance(error, SyntaxError) else error  # Its line is not the template's.
            raise ValueError(f"the chat template does not compile: {reason}") from None

    def render(self, messages: Sequence[Turn], date: datetime.date, /, **variables: object) -> str:
        """The conversation up to where the assistant writes. Raises ValueError.

        A last message of the assistant's is left open, for the models to continue.
        """
        *earlier, last = messages
        if self._as_transformers:
            variables["strftime_now"] = date.strftime
        if last.role != "assistant":
            return self._run(messages, variables, generation_prompt=True)
        if not self._as_transformers:
            return self._run(earlier, variables, generation_prompt=True) + last.content
        marked = [*earlier, Turn(last.role, last.content + _GOES_ON)]
        whole = self._run(marked, variables, generation_prompt=False)
        text, found, rest = whole.rpartition(_GOES_ON.strip())
        if not found or last.content.strip() not in text:
            raise ValueError(
                "the chat template drops words of the assistant's last message, so it cannot go on"
            )
        return text if rest.startswith(" ") else text.rstrip()

    def _run(self, messages: Sequence[Turn], given: dict[str, object], *, generation_prompt: bool) -> str:
        room = _MOST_OWN_TEXT + 2 * sum(len(message.content) for message in messages)
        variables = given | {
            "messages": msgspec.to_builtins(list(messages)),
            "tools": None,
            "documents": None,
        }
        parts = []
        _longest.set(4 * room)
        _steps_left.set(_MOST_STEPS + 2 * len(messages) ** 2)
        try:
            for part in self._template.generate(variables, add_generation_prompt=generation_prompt):
                parts.append(part)
                if (room := room - len(part)) < 0:
                    _refuse("it writes too much")
        except Exception as error:  # a template can raise whatever its operations do
            raise ValueError(f"the chat template refuses these messages: {str(error)[:200]}") from None
        return "".join(parts)
