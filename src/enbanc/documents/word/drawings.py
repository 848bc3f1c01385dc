"""The words in a drawing, whether it is in DrawingML or in the older VML."""

import colorsys
from collections.abc import Iterator
from xml.etree.ElementTree import Element

from enbanc.documents.colours import brightness, colour, of_channels
from enbanc.documents.document import Remark
from enbanc.documents.word.package import alternative, is_on, number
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
    """Only a change of lightness is worked out. Any other, such as transparency, leaves the colour open."""
    shares = {name: number(stated[:9], -1) / 100_000 for name, stated in changes.items()}
    factor, offset = shares.pop("lumMod", 1), shares.pop("lumOff", 0)
    if brightness(shade) is None or factor < 0 or set(shares.values()) - {1} or shares.keys() - {"alpha"}:
        return MIXED
    hue, lightness, saturation = colorsys.rgb_to_hls(*(each / 255 for each in bytes.fromhex(shade)))
    return of_channels(colorsys.hls_to_rgb(hue, min(lightness * factor + offset, 1), saturation))


def _old_fill(shape: Element) -> str:
    settings = shape.attrib | next((each.attrib for each in shape.iterfind("fill")), {})
    if {settings.get("filled"), settings.get("on")} & {"f", "false"}:
        return LIGHT
    opaque = settings.get("opacity", "1") in ("1", "1.0", "100%", "65536f")
    if not opaque or any(each.get("type", "solid") != "solid" for each in shape.iterfind("fill")):
        return MIXED
    return colour(settings.get("color", settings.get("fillcolor", "white")).partition("[")[0])


def _is_hidden(shape: Element) -> bool:
    unseen = "visibility:hidden" in shape.get("style", "").replace(" ", "")
    return unseen or any(is_on(shape.find(name), "hidden", "off") for name in ("docPr", "cNvPr"))
