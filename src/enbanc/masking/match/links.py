"""Finds whole links in a text as it was typed, however long they are and wherever they wrap.

A passage may hold only a part of one, and in plain text %20 is a space, which would end it.
"""

import re
from collections.abc import Iterator, Mapping

from enbanc.domain.spelling import plain
from enbanc.masking.detect.patterns import CUT_LINK_START, LINK, LINK_PIECE, LINK_SIGN
from enbanc.masking.match.words import GRAMMAR, Ordinary

_START = re.compile(rf"(?P<whole>{LINK.pattern})|{CUT_LINK_START}")
_NEXT_LINE = re.compile(
    r"(?P<edge>[^\w\s<>\"”]{0,8})[^\S\n]*\n(?:[^\S\n]|>)*"
    rf"(?![\w.+'-]{{1,64}}@\w)(?P<piece>{LINK_PIECE})"
)
_INNER_SIGN = re.compile(r"[/=&%_#?]|\.[a-z]{2,5}\Z")
_NUMBERING = re.compile(r"\d{1,2}(?:\.\d{1,2})*|\(\w{1,4}")
_ITEM = re.compile(r"\A\((?:[ivx]{1,4}|[a-z]|\d{1,2})\)")
_LONGEST_HOST = 200
_HAS_PATH = re.compile(r"[^/]/(?!/)(?<!:/)|[?#]")


def links(text: str, ordinary: Ordinary, named: Mapping[int, int]) -> Iterator[tuple[int, int]]:
    """`named` gives the end of each name or amount by its start. It may keep its own placeholder."""
    end = 0
    while link := _next_start(text, end):
        end, has_path = link.end(), bool(_HAS_PATH.search(link[0]))
        own_end = end
        while (line := _NEXT_LINE.match(text, end)) and _goes_on(line, has_path, ordinary):
            own_end = end if link["whole"] and _is_named(line, named) else line.end()
            end, has_path = line.end(), has_path or "/" in line["piece"]
        if link["whole"] or end > link.end():
            yield link.start(), own_end


def _next_start(text: str, at: int) -> re.Match[str] | None:
    for sign in LINK_SIGN.finditer(text, at):
        if link := _START.search(text, max(at, sign.start() - _LONGEST_HOST), sign.end()):
            return link
        at = sign.end()
    return None


def _goes_on(line: re.Match[str], has_path: bool, ordinary: Ordinary) -> bool:
    """Whether a line's first word may be more of the link that the line before ends in."""
    piece, last = line["piece"], line.string[line.end("edge") - 1]
    if LINK.match(piece) or _NUMBERING.fullmatch(piece) or piece.lower() in GRAMMAR:
        return False
    if _is_grammar(piece) and not _NEXT_LINE.match(line.string, line.end()):
        return False
    if _INNER_SIGN.search(piece) or plain(last).text in "/-_&=#%+~":  # A soft hyphen becomes nothing.
        return True
    is_word = piece.isalpha() and (piece.istitle() or piece.isupper() or ordinary(piece))
    return has_path and not is_word


def _is_named(line: re.Match[str], named: Mapping[int, int]) -> bool:
    """Whether a term holds all of a line's first word. A name of one word may as well end the link."""
    return named.get(line.start("piece"), 0) >= line.end() + line["piece"].isalpha()


def _is_grammar(piece: str) -> bool:
    """Such as and/or, or (ii)the. These tell nothing even if a link does end in them."""
    return all(word in GRAMMAR for word in _ITEM.sub("", piece.lower()).split("/"))
