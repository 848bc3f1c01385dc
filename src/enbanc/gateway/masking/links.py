"""Finds whole links in a text as it was typed, however long they are and wherever they wrap.

A passage may hold only a part of one, and in plain text %20 is a space, which would end it.
"""

import re
from collections.abc import Iterator

from enbanc.gateway.masking.patterns import LINK, LINK_PIECE
from enbanc.gateway.masking.words import GRAMMAR, Ordinary

_NEXT_LINE = re.compile(
    rf"(?P<edge>[-.?&=#%+~:]?)[^\S\n]*\n(?:[^\S\n]|>)*(?![^\s@/]{{1,64}}@\w)(?P<piece>{LINK_PIECE})"
)
_INNER_SIGN = re.compile(r"[/=&%_#?]|\.[a-z]{2,5}\Z")
_NUMBERING = re.compile(r"\d{1,2}(?:\.\d{1,2})*|\(\w{1,4}")
_HAS_PATH = re.compile(r"[^/]/(?!/)(?<!:/)|[?#]")


def links(text: str, ordinary: Ordinary) -> Iterator[tuple[int, int]]:
    end = 0
    while link := LINK.search(text, end):
        end, has_path = link.end(), bool(_HAS_PATH.search(link[0]))
        while (line := _NEXT_LINE.match(text, end)) and _goes_on(line, has_path, ordinary):
            end, has_path = line.end(), has_path or "/" in line["piece"]
        yield link.start(), end


def _goes_on(line: re.Match[str], has_path: bool, ordinary: Ordinary) -> bool:
    """Whether a line's first word may be more of the link that the line before ends in."""
    piece, last = line["piece"], line["edge"] or line.string[line.start() - 1]
    if LINK.match(piece) or _NUMBERING.fullmatch(piece) or piece.lower() in GRAMMAR:
        return False
    if _INNER_SIGN.search(piece) or last in "/-_&=#%+~":
        return True
    is_word = piece.isalpha() and (piece.istitle() or piece.isupper() or ordinary(piece))
    return has_path and not is_word
