"""The words in a drawing, whether it is in DrawingML or in the older VML."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element

from enbanc.documents.document import Remark
from enbanc.documents.word.package import alternative, is_on

_PICTURES = {"blip", "imagedata", "chart", "relIds", "OLEObject", "control", "contentPart"}


def contents(drawing: Element, remarks: set[Remark]) -> list[Element | str]:
    """Its text boxes, and the text of its WordArt."""
    if any(shape.get("hr") for shape in drawing):  # a rule between paragraphs
        return []
    found = list(_contents(drawing, remarks))
    if not found and not any(map(_is_hidden, drawing)):
        remarks.add(Remark.PICTURE)
    return found


def _contents(parent: Element, remarks: set[Remark]) -> Iterator[Element | str]:
    for element in parent:
        if _is_hidden(element):
            if element.find(".//t") is not None:
                remarks.add(Remark.HIDDEN)
        elif element.tag == "txbxContent":
            yield element
        elif element.tag == "textpath" and (words := element.get("string")):
            yield words
        elif element.tag in _PICTURES:
            remarks.add(Remark.PICTURE)
        else:
            yield from _contents(
                alternative(element) if element.tag == "AlternateContent" else element, remarks
            )


def _is_hidden(shape: Element) -> bool:
    unseen = "visibility:hidden" in shape.get("style", "").replace(" ", "")
    return unseen or any(is_on(shape.find(name), "hidden", "off") for name in ("docPr", "cNvPr"))
