"""Text as Word paragraphs, with the direction of each script and with tracked changes."""

import itertools
import unicodedata
from collections.abc import Iterator, Sequence

from docx.document import Document
from docx.oxml import OxmlElement
from docx.oxml.ns import qn
from docx.oxml.xmlchemy import BaseOxmlElement
from docx.text.paragraph import Paragraph

from enbanc.gateway.page.redline import Piece

_RIGHT_TO_LEFT = {"L": False, "R": True, "AL": True}
_TRACKED = {"inserted": "w:ins", "deleted": "w:del"}


def add_paragraphs(word: Document, parts: Sequence[Piece]) -> None:
    """A blank line ends a paragraph. If it was inserted or deleted, so is the paragraph's mark."""
    waiting: list[Piece] = []
    alike = itertools.groupby(parts, lambda part: part.kind)
    parts = [Piece(kind, "".join(part.text for part in group)) for kind, group in alike]
    for at, part in enumerate(parts):
        text = part.text.lstrip("\n") if at == 0 else part.text
        *ended, rest = (text.rstrip("\n") if at == len(parts) - 1 else text).split("\n\n")
        for last in ended:
            write(paragraph := word.add_paragraph(), [*waiting, Piece(part.kind, last)])
            waiting = []
            if part.kind in _TRACKED:
                paragraph._p.get_or_add_pPr().append(mark := OxmlElement("w:rPr"))
                mark.append(_change(part.kind))
        waiting.append(Piece(part.kind, rest))
    write(word.add_paragraph(), waiting)
    for number, change in enumerate(word.element.xpath("//w:ins | //w:del")):
        change.set(qn("w:id"), str(number))


def write(paragraph: Paragraph, parts: Sequence[Piece]) -> None:
    """Word does not infer direction. As in Unicode's rule, a paragraph takes that of its first letter."""
    text = "".join(part.text for part in parts)
    own = [_RIGHT_TO_LEFT.get(unicodedata.bidirectional(character)) for character in text]
    if base := next((direction for direction in own if direction is not None), False):
        paragraph._p.get_or_add_pPr().append(OxmlElement("w:bidi"))
    kinds = [part.kind for part in parts for _ in part.text]
    at = 0
    for (kind, right_to_left), characters in itertools.groupby(zip(kinds, _resolved(own, base), strict=True)):
        start, at = at, at + len(list(characters))
        run = paragraph.add_run(text[start:at])
        if right_to_left:
            run.font.rtl = True
        if kind in _TRACKED:
            paragraph._p.append(change := _change(kind))
            change.append(run._r)
            for piece in list(change.iter(qn("w:t"))) if kind == "deleted" else ():
                piece.tag = qn("w:delText")


def _resolved(directions: Sequence[bool | None], base: bool) -> Iterator[bool]:
    """Digits, spaces and punctuation go the paragraph's way, unless both their neighbours go the other."""
    runs = [(direction, len(list(run))) for direction, run in itertools.groupby(directions)]
    sides = [base, *(direction for direction, _ in runs), base]
    for before, (direction, length), after in zip(sides, runs, sides[2:], strict=False):
        yield from [(bool(before) if before == after else base) if direction is None else direction] * length


def _change(kind: str) -> BaseOxmlElement:
    return OxmlElement(_TRACKED[kind], {qn("w:author"): "enbanc"})
