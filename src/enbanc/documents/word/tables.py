"""Which parts of a table's style apply to each cell: its header row, its bands and so on."""

from collections.abc import Iterator
from typing import NamedTuple
from xml.etree.ElementTree import Element

from enbanc.documents.word.package import is_on, number, value
from enbanc.documents.word.styles import first, ground, nearest, value_in
from enbanc.documents.word.theme import Theme

_FLAGS = {"firstRow": 0x20, "lastRow": 0x40, "firstColumn": 0x80, "lastColumn": 0x100}
_FLAGS |= {"noHBand": 0x200, "noVBand": 0x400}
_USUAL_LOOK = "04A0"


class Cell(NamedTuple):
    formats: tuple[Element, ...] = ()
    """The `rPr` that the table's style gives its text, the strongest first."""
    ground: str | None = None


def cells(table: Element, styles: list[Element], theme: Theme) -> dict[Element, Cell]:
    """`styles` are the table's, and each on which it is based."""
    on, rows, found = _flags(table.find("tblPr/tblLook")), list(_within(table, "tr")), {}
    sizes = (value_in([table, *styles], f"tblPr/tblStyle{way}BandSize") for way in ("Row", "Col"))
    tall, wide = (max(number(size), 1) for size in sizes)
    parts: dict[str, list[Element]] = {}
    for part in (each for style in styles for each in style.iterfind("tblStylePr")):
        parts.setdefault(part.get("type", ""), []).append(part)
    head = next((at for at, row in enumerate(rows) if not is_on(row.find("trPr/tblHeader"))), len(rows))
    head, left = max(head, 1) * ("firstRow" in on), int("firstColumn" in on)
    for down, row in enumerate(rows):
        for across, cell in enumerate(in_row := list(_within(row, "tc"))):
            top, bottom = down < head, "lastRow" in on and row is rows[-1]
            start, end = across < left, "lastColumn" in on and cell is in_row[-1]
            applies = {
                "nwCell": top and start,
                "neCell": top and end,
                "swCell": bottom and start,
                "seCell": bottom and end,
                "firstRow": top,
                "lastRow": bottom,
                "firstCol": start,
                "lastCol": end,
                f"band{(down - head) // tall % 2 + 1}Horz": not ("noHBand" in on or top or bottom),
                f"band{(across - left) // wide % 2 + 1}Vert": not ("noVBand" in on or start or end),
                "wholeTable": True,
            }
            layers = [*(part for kind in applies if applies[kind] for part in parts.get(kind, ())), *styles]
            grounds = [cell.find("tcPr/shd"), row.find("tblPrEx/shd"), first(layers, "tcPr/shd")]
            behind = first([table, *layers], "tblPr/shd")
            shadings = first(layers, "pPr/shd"), first(grounds, "."), behind
            shaded = nearest(*(ground(each, theme) for each in shadings))
            found[cell] = Cell(tuple(each for layer in layers for each in layer.iterfind("rPr")), shaded)
    return found


def _flags(look: Element | None) -> set[str]:
    """Each is an attribute, or in older files a bit of one number."""
    if look is not None and look.attrib.keys() & _FLAGS.keys():
        return {flag for flag in _FLAGS if is_on(look, flag, "off")}
    bits = int(value(look, ".", _USUAL_LOOK) or "0", 16)
    return {flag for flag, bit in _FLAGS.items() if bits & bit}


def _within(parent: Element, tag: str) -> Iterator[Element]:
    """Its rows or cells, through any content controls around them."""
    for child in parent:
        if child.tag == tag:
            yield child
        elif child.tag != "tbl":
            yield from _within(child, tag)
