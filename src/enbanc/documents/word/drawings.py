"""The words in a drawing, whether it is in DrawingML or in the older VML."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element

from enbanc.documents.colours import brightness, colour
from enbanc.documents.document import Remark
from enbanc.documents.word.package import alternative, is_on
from enbanc.documents.word.styles import LIGHT, MIXED
from enbanc.documents.word.theme import Theme

_PICTURES = {"blip", "imagedata", "chart", "relIds", "OLEObject", "control", "contentPart"}
_OLD_SHAPES = {"shape", "rect", "roundrect", "oval"}


def contents(drawing: Element, theme: Theme, remarks: set[Remark]) -> list[tuple[Element | str, str]]:
    """Its text boxes, and the text of its WordArt, each with the colour behind it."""
    if any(shape.get("hr") for shape in drawing):  # a rule between paragraphs
        return []
    found = list(_contents(drawing, MIXED, theme, remarks))
    if not found and not any(map(_is_hidden, drawing)):
        remarks.add(Remark.PICTURE)
    return found


def _contents(
    parent: Element, fill: str, theme: Theme, remarks: set[Remark]
) -> Iterator[tuple[Element | str, str]]:
    for element in parent:
        if _is_hidden(element):
            if element.find(".//t") is not None:
                remarks.add(Remark.HIDDEN)
        elif element.tag == "txbxContent":
            yield element, fill
        elif element.tag == "textpath" and (words := element.get("string")):
            yield words, fill
        elif element.tag in _PICTURES:
            remarks.add(Remark.PICTURE)
        else:
            inner = alternative(element) if element.tag == "AlternateContent" else element
            yield from _contents(inner, _fill(inner, theme) or fill, theme, remarks)


def _fill(shape: Element, theme: Theme) -> str | None:
    """None if it is no shape. One with no fill may lie over anything, such as a cover's picture."""
    if shape.tag in _OLD_SHAPES:
        return _old_fill(shape)
    if shape.tag != "wsp":
        return None
    if shape.find("spPr/noFill") is not None:
        return LIGHT if shape.find("style/fontRef/schemeClr[@val='lt1']") is None else MIXED
    paint = shape.find("spPr/solidFill/*")
    changes = {each.tag: each.get("val", "") for each in (() if paint is None else paint)}
    if paint is None or not (shade := theme.paint(paint)):
        return MIXED
    return _tinted(shade, changes) if changes else shade


def _tinted(shade: str, changes: dict[str, str]) -> str:
    """Only whether it is clearly light. Another kind of change, such as transparency, leaves that open."""
    if changes.keys() - {"lumMod", "lumOff"} or not all(each[:9].isdecimal() for each in changes.values()):
        return MIXED
    factor, offset = int(changes.get("lumMod", "100000")[:9]), int(changes.get("lumOff", "0")[:9])
    return LIGHT if (brightness(shade) or 0) * factor + offset > 60_000 else MIXED


def _old_fill(shape: Element) -> str:
    settings = shape.attrib | next((each.attrib for each in shape.iterfind("fill")), {})
    if {settings.get("filled"), settings.get("on")} & {"f", "false"}:
        return LIGHT
    if "opacity" in settings or any(each.get("type", "solid") != "solid" for each in shape.iterfind("fill")):
        return MIXED
    return colour(settings.get("color", settings.get("fillcolor", "white")).partition("[")[0])


def _is_hidden(shape: Element) -> bool:
    unseen = "visibility:hidden" in shape.get("style", "").replace(" ", "")
    return unseen or any(is_on(shape.find(name), "hidden", "off") for name in ("docPr", "cNvPr"))
