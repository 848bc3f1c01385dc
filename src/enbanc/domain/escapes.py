"""What a text says once the escapes of links, web pages, mail and programs are read."""

import functools
import html
import operator
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.domain.spelling import View

_HEX = "[0-9A-Fa-f]"
_BYTE = r"(?:%|\\x|=)"
_NEXT_BYTE = rf"(?:(?:{_BYTE}|=\r?\n=)[89ABab]{_HEX}|\\2[0-7]{{2}})"
"""A later byte of a character in UTF-8. Mail may wrap its line before it."""
_ONE_CASE = "(?:[0-9A-F]{2}|[0-9a-f]{2})"
_DIGITS = re.compile(rf"\\([0-7]{{3}})|{_HEX}+")
_MOST_LAYERS = 16
"""A link within a link is escaped twice, as in %2526."""
_FIRST_LAYERS = 3


def _numbers(escape: str) -> list[int]:
    return [int(each[1], 8) if each[1] else int(each[0], 16) for each in _DIGITS.finditer(escape)]


def _byte(escape: str) -> str:
    return bytes(_numbers(escape)).decode("cp1252", "ignore")


def _code_point(escape: str) -> str:
    halves = "".join(map(chr, _numbers(escape)))
    return halves.encode("utf-16", "surrogatepass").decode("utf-16", "ignore")


_KINDS: dict[str, tuple[str, Callable[[str], str]]] = {
    "html": (r"&#?[0-9A-Za-z]{1,31};", html.unescape),
    "utf8": (
        rf"(?:{_BYTE}[CDcd]{_HEX}|\\3[0-3][0-7]){_NEXT_BYTE}"
        rf"|(?:{_BYTE}[Ee]{_HEX}|\\3[45][0-7]){_NEXT_BYTE}{{2}}"
        rf"|(?:{_BYTE}[Ff][0-4]|\\36[0-4]){_NEXT_BYTE}{{3}}",
        lambda escape: bytes(_numbers(escape)).decode(errors="ignore"),
    ),
    "link": (rf"%(?!20){_ONE_CASE}", _byte),  # `plain` reads %20.
    "mail": (r"=(?:0[9AD]|[289A-F][0-9A-F]|3[A-F]|5F)", _byte),  # No letter or digit, as in n=50.
    "wrap": (r"=\r?\n", lambda _: ""),  # Mail may wrap its line anywhere, even within another escape.
    "byte": (rf"\\x{_ONE_CASE}|\\[0-3][0-7]{{2}}", _byte),
    "unicode": (
        rf"\\u[Dd][89ABab]{_HEX}{{2}}\\u{_HEX}{{4}}|[\\%]u{_HEX}{{4}}|\\U000{_HEX}{{5}}"
        rf"|\\u\{{{_HEX}{{1,5}}\}}|_x{_HEX}{{4}}_",
        _code_point,
    ),
    "blank": (r"\\[fnrt]", lambda escape: "\t" if escape == r"\t" else "\n"),
    "backslash": (r"\\\\", lambda _: "\\"),
}
"""Each kind's pattern for one character, and how that is read."""


class _Layer(NamedTuple):
    text: str
    is_kept: NDArray[np.bool_]
    """For each offset in the layer above, and its end."""
    kinds: set[str | None]


def unescaped(text: str) -> list[View]:
    """Its other readings, with &amp; and %26 as &, and so on. The end of each has a `source` too.

    What only looks like an escape takes a term's letters, as the backslash of a path does before an n. So the
    text is also read after each of its first layers, and without each kind. That makes 13 readings at most.
    """
    layers = list(_layers(text))
    readings = [layers[:depth] for depth in range(1, _FIRST_LAYERS + 1)] + [layers]
    readings += [list(_layers(text, kind)) for kind in _KINDS if any(kind in each.kinds for each in layers)]
    return [_view(text, each) for each in {each[-1].text: each for each in readings if each}.values()]


def meanings(term: str) -> set[str]:
    """What a term with escapes reads as, after its first layer and its last. Each costs a search."""
    layers = list(_layers(term))
    return {layer.text for layer in layers[:1] + layers[-1:]}


def as_read(text: str) -> str:
    """With every layer of its escapes read."""
    return functools.reduce(lambda _, layer: layer.text, _layers(text), text)


def _view(text: str, layers: list[_Layer]) -> View:
    kept = [layer.is_kept for layer in layers]
    return View(
        text, layers[-1].text, lambda: functools.reduce(operator.getitem, kept, np.arange(len(text) + 1))
    )


def _layers(text: str, left_out: str = "") -> Iterator[_Layer]:
    read = functools.cache(lambda kind, escape: _KINDS[kind][1](escape))  # No other user's text meets it.
    for _ in range(_MOST_LAYERS):
        pieces, kinds, is_kept, at = list[str](), set[str | None](), bytearray(b"\1" * (len(text) + 1)), 0
        for escape in _escapes(left_out).finditer(text):
            if len(meant := read(kind := escape.lastgroup, escape[0])) == 1 or kind == "wrap":
                pieces += text[at : (start := escape.start())], meant
                start, at = start + len(meant), escape.end()
                is_kept[start:at] = bytes(at - start)
                kinds.add(kind)
        if not pieces:
            return
        yield _Layer(text := "".join(pieces) + text[at:], np.frombuffer(is_kept, bool), kinds)


@functools.cache
def _escapes(left_out: str) -> re.Pattern[str]:
    kinds = "|".join(f"(?P<{kind}>{pattern})" for kind, (pattern, _) in _KINDS.items() if kind != left_out)
    return re.compile(rf"(?=[&%=\\_])(?:{kinds})")
