"""Tools: how the models are told of them, how they write a call, and how a call is read back.

It is all plain text, in the form that many open models were trained on. So it needs nothing of a chat
template, and it is masked and stored like any other words.
"""

import json
import re
from collections.abc import Sequence
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec import Meta

from enbanc.domain.thought import possible_start

MARK = "<tool_call>"
BEFORE_NAME, BEFORE_ARGUMENTS, END = f'{MARK}\n{{"name": ', ', "arguments": ', "}\n</tool_call>"
HEADING = "You can call these functions:\n<tools>\n"
MAX_TOOLS = 128

_HEAD = re.compile(f'{re.escape(BEFORE_NAME)}"(.*?)"{re.escape(BEFORE_ARGUMENTS)}', re.DOTALL)
_STRUCTURE = re.compile(r'[{}"\\]')
_Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{1,64}$(?!\n)")]


class Function(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`parameters` is a JSON schema. It is always enforced, whatever `strict` says."""

    name: _Name
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None


class Tool(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    type: Literal["function"]
    function: Function


Tools = Annotated[tuple[Tool, ...], Meta(max_length=MAX_TOOLS)]
ToolChoice = Literal["none", "auto", "required"] | Tool


class Call(NamedTuple):
    name: str
    arguments: str

    def written(self) -> str:
        return f"{BEFORE_NAME}{json.dumps(self.name)}{BEFORE_ARGUMENTS}{self.arguments}{END}"


def described(tools: Sequence[Tool]) -> str:
    functions = (msgspec.structs.replace(tool.function, strict=None) for tool in tools)
    brief = (json.loads(msgspec.json.encode(each), object_hook=_without_pattern) for each in functions)
    lines = "".join(json.dumps(each, ensure_ascii=False) + "\n" for each in brief)
    return f"{HEADING}{lines}</tools>\n\nTo call one, write:\n{Call('its name', '{...}').written()}"


def _without_pattern(schema: dict[str, Any]) -> dict[str, Any]:
    """A format says the same in a word. Zod's pattern for a date is long, and looks like account numbers."""
    if isinstance(schema.get("format"), str) and isinstance(schema.get("pattern"), str):
        del schema["pattern"]
    return schema


def as_result(text: str) -> str:
    return f"<tool_response>\n{text}\n</tool_response>"


class More(NamedTuple):
    """What some more of an output adds to one of its calls."""

    number: int
    name: str | None
    """Only if the call begins here."""
    arguments: str


class CallReader:
    """Takes an output in pieces of any size, and gives the same words and calls however it was cut."""

    def __init__(self, *, after_words: bool) -> None:
        """Without `after_words`, an output is all calls or all words, which may then quote the mark."""
        self.calls = 0
        self._after_words, self._may_call, self._held = after_words, True, ""
        self._depth: int | None = None
        """Of the braces, while it is within a call's arguments."""
        self._is_in_string = self._is_escaped = False

    def feed(self, text: str, *, last: bool = False) -> tuple[str, list[More]]:
        """The words before any call, and what it adds to the calls."""
        words, more, text, self._held = "", list[More](), self._held + text, ""
        while text:
            if self._depth is not None:
                end = self._end_of_arguments(text)
                more.append(More(self.calls - 1, None, text[:end]))
                text = text[end:]
                continue
            start = text.find(MARK) if MARK in text else len(text) if last else possible_start(text, MARK)
            self._may_call &= bool(self._after_words or self.calls or not start)
            start = start if self._may_call else len(text)
            words, text = words + text[:start] * (not self.calls), text[start:]
            if not (head := _HEAD.match(text)):
                self._held = text
                break
            more.append(More(self.calls, head[1], ""))
            self.calls, self._depth, text = self.calls + 1, 0, text[head.end() :]
        return words, more

    def _end_of_arguments(self, text: str) -> int:
        assert self._depth is not None
        at, self._is_escaped = int(self._is_escaped), False
        while found := _STRUCTURE.search(text, at):
            at = found.end()
            if found[0] == "\\":
                at, self._is_escaped = at + 1, at == len(text)
            elif found[0] == '"':
                self._is_in_string = not self._is_in_string
            elif not self._is_in_string:
                self._depth += 1 if found[0] == "{" else -1
                if not self._depth:
                    self._depth = None
                    return at
        return len(text)


def joined(more: Sequence[More]) -> dict[int, More]:
    """One for each call."""
    calls: dict[int, More] = {}
    for each in more:
        earlier = calls.get(each.number, each._replace(arguments=""))
        calls[each.number] = earlier._replace(arguments=earlier.arguments + each.arguments)
    return calls
