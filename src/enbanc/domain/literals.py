"""The words and numbers of a constraint that its automaton may spell, so that masking can see them."""

import json
import re
from collections.abc import Iterator
from typing import NamedTuple

_DATA = {"const", "enum", "required", "dependentRequired"}
_BY_KEY = {"properties", "patternProperties", "dependencies", "dependentSchemas"}
BOUNDS = "minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf"

_KEY = re.compile("[a-z_]*")
_VARIANTS = re.compile(r"\[([^\W\d]{1,3})\]|\((?:\?:)?([^\W\d]{0,3}(?:\|[^\W\d]{0,3}){1,3})\)")
"""Of a few letters, as in [Mm](ü|ue)ller."""
_SYNTAX = re.compile(
    r"(?P<blank>\\s|\[ [^]]{0,8}\])"
    r"|\\(?P<sign>\W)"
    r"|(?P<joins>\(\?:|[()?*+^$]|\{[0-9,]*\})"
    r"|\[(?:\\.|[^]\\]){0,200}+\]|\\[dDwWS]|\|"
)
_FILLER = re.compile(r"(?<![^\n-])(\w)\1{3,}(?![^\n-])")
"""Such as the zeros of the nil UUID."""
_TELLING = re.compile(r"[^\W\d]{2}|\d(?:\W?\d){6}")
"""A word or a long number. A pattern for dates has shorter ones, such as 00-02-29."""


class Literal(NamedTuple):
    text: str
    is_searched: bool
    """Whether names are looked for in it. One that is known from elsewhere is hidden in any."""


def of_words(text: str) -> Literal:
    """A plain key such as notice_days shows no name by itself."""
    return Literal(text, not _KEY.fullmatch(text))


def of_pattern(pattern: str) -> list[Literal]:
    """A search would take its syntax for account numbers, so only what it spells is searched."""
    return [Literal(pattern, is_searched=False), *map(of_words, filter(None, [_spelt_by(pattern)]))]


def _spelt_by(pattern: str) -> str:
    r"""Acme Ltd, for ^[Aa]cme\s+Ltd$. Of variants it takes the first and the last. A class ends a line."""

    def plain(found: re.Match[str]) -> str:
        return found["sign"] or (" " if found["blank"] else "" if found["joins"] else "\n")

    def with_variants(at: int) -> str:
        return _VARIANTS.sub(lambda found: (found[1] or found[2].split("|"))[at], pattern)

    readings = "\n".join(dict.fromkeys([with_variants(0), with_variants(-1), pattern]))
    lines = _FILLER.sub("", _SYNTAX.sub(plain, readings)).split("\n")
    return "\n\n".join(dict.fromkeys(filter(_TELLING.search, lines)))


def of_schema(schema: str) -> Iterator[Literal]:
    """In order. Each part is a schema, data, or the value of the keyword that names its kind."""
    waiting = [(json.loads(schema), "schema")]
    while waiting:
        part, kind = waiting.pop()
        if isinstance(part, str) and kind != "schema":
            yield from of_pattern(part) if kind == "pattern" else [of_words(part)]
        elif type(part) in (int, float) and kind != "schema":
            yield Literal(repr(part), is_searched=kind == "data")
        elif isinstance(part, list):
            waiting += [(each, kind) for each in reversed(part)]
        for name, each in reversed(part.items()) if isinstance(part, dict) else ():
            if kind == "schema":
                is_named = name in _BY_KEY or name in ("$defs", "definitions", "pattern", *BOUNDS)
                waiting.append((each, "data" if name in _DATA else name if is_named else "schema"))
            else:
                waiting.append((each, "data" if kind == "data" or isinstance(each, list) else "schema"))
                own = "pattern" if kind == "patternProperties" else "data"
                waiting += [(name, own)] * (kind == "data" or kind in _BY_KEY)
