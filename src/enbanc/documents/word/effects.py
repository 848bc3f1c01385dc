"""Word's text effects, which can hide letters of any colour and show those of none."""

from xml.etree.ElementTree import Element

from enbanc.documents.colours import CLEAR, WHITE
from enbanc.documents.word.package import find, is_on, number
from enbanc.documents.word.theme import Theme

_NEARLY_ALL = 98_000
"""In thousandths of a per cent."""


def filling(effect: Element | None, theme: Theme) -> str | None:
    """The colour of a `textFill` or `textOutline`: empty if it has several, and None if none is known.

    Beside a tinted fill, Word saves the result as the run's plain colour.
    """
    if effect is None or find(effect, "noFill") is not None:
        return None if effect is None else CLEAR
    paints = effect.findall("solidFill/*") + effect.findall("gradFill/gsLst/gs/*")
    shades = {_shade(paint, theme) for paint in paints}
    shades = shades - {CLEAR} or shades
    return "" if len(shades) > 1 else next(filter(None, shades), None)


def _shade(paint: Element, theme: Theme) -> str:
    """In a text effect, `alpha` is the transparency."""
    changes = {each.tag: number(each.get("val")) for each in paint}
    if changes.pop("alpha", 0) >= _NEARLY_ALL:
        return CLEAR
    shade = theme.paint(paint)
    lightness = changes.get("lumMod", 100_000) * (shade == WHITE) + changes.get("lumOff", 0)
    if changes and lightness >= _NEARLY_ALL and "shade" not in changes:
        return WHITE
    return shade if changes in ({}, {"lumMod": 100_000}) else ""


def is_edged(settings: dict[str, Element], theme: Theme) -> bool:
    """Whether an outline, a shadow or a glow is drawn. Word also writes them with no size, to mean none."""
    sizes = ("shadow", "blurRad"), ("shadow", "dist"), ("glow", "rad")
    switches = (settings.get(name) for name in ("outline", "shadow", "emboss", "imprint"))
    outline = settings.get("textOutline")
    return (
        (find(outline, "*/*") is not None and filling(outline, theme) != CLEAR)
        or any(number(settings[name].get(size)) for name, size in sizes if name in settings)
        or any(is_on(each) for each in switches if find(each, "*") is None)
    )
