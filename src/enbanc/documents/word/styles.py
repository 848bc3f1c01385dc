"""Formatting, as it is inherited from styles."""

from collections.abc import Iterable
from typing import NamedTuple
from xml.etree.ElementTree import Element

from enbanc.documents.word.package import find, is_on, number, value

_WHITE = "FFFFFF"


class Look(NamedTuple):
    """What of a run's formatting changes the way that it reads."""

    hidden: bool
    struck: bool
    white: bool
    ground: bool | None
    """The run's own."""
    capitals: bool
    underlined: bool
    script: str
    """superscript, subscript, baseline or nothing."""
    rise: int
    """Half-points above the line."""
    font: str
    language: str


class Styles:
    def __init__(self, part: Element, background: Element | None) -> None:
        self._styles = {style.get("styleId", ""): style for style in part.iterfind("style")}
        self._defaults = part.findall("docDefaults/rPrDefault/rPr")
        self._lineages: dict[str, list[Element]] = {}
        self._looks: dict[object, Look] = {}
        usual = (name for name, style in self._styles.items() if _is_default_for_paragraphs(style))
        self.usual = next(usual, "")
        """The style of a paragraph that names none."""
        self.dark_page = background is not None and background.get("color", _WHITE).upper() != _WHITE

    def lineage(self, name: str) -> list[Element]:
        """The style, and then each on which it is based. They may form a ring."""
        if name not in self._lineages:
            found: dict[str, Element] = {}
            step = name
            while step in self._styles and step not in found:
                found[step] = self._styles[step]
                step = value(found[step], "basedOn")
            self._lineages[name] = list(found.values())
        return self._lineages[name]

    def layers(self, kind: str, direct: Element | None, style: str) -> list[Element]:
        """The `pPr` or `rPr` elements that apply, the strongest first."""
        layers = [direct, *(each.find(kind) for each in self.lineage(style))]
        return [layer for layer in layers if layer is not None]

    def look(self, direct: list[Element], paragraph_style: str, of_table: tuple[Element, ...]) -> Look:
        """`direct` is the run's own formatting, and `of_table` its cell's, each the strongest first."""
        if (key := (tuple(direct), paragraph_style, of_table)) not in self._looks:
            self._looks[key] = self._look(direct, paragraph_style, of_table)
        return self._looks[key]

    def _look(self, direct: list[Element], paragraph_style: str, of_table: tuple[Element, ...]) -> Look:
        names = value_in(direct, "rStyle"), paragraph_style
        inherited = [*(self.layers("rPr", None, name) for name in names), list(of_table), self._defaults]
        layers = [*direct, *(layer for style in inherited for layer in style)]
        settings = {setting.tag: setting for layer in reversed(layers) for setting in layer}

        def in_any_style(effect: str) -> bool:
            """Two styles that hide a run make it visible again in Word. A wrong guess that way would leak."""
            if effect not in settings or first(direct, effect) is not None:
                return is_on(settings.get(effect))
            return any(is_on(first(style, effect)) for style in inherited)

        def setting(name: str) -> str:
            return settings[name].get("val", "") if name in settings else ""

        highlight = None if setting("highlight") in ("", "none") else setting("highlight") != "white"
        fonts = (each for layer in layers if (each := layer.find("rFonts")) is not None)
        font = next(
            (each for each in fonts if each.get("ascii") or each.get("asciiTheme")), Element("rFonts")
        )
        return Look(
            hidden=in_any_style("vanish"),
            struck=in_any_style("strike") or in_any_style("dstrike"),
            white=setting("color").upper() == _WHITE,
            ground=nearest(highlight, ground(settings.get("shd"))),
            capitals=is_on(settings.get("caps")),
            underlined=setting("u") not in ("", "none", "words"),
            script=setting("vertAlign"),
            rise=number(setting("position")),
            font="" if font.get("asciiTheme") else font.get("ascii", ""),
            language=next(filter(None, (value(layer, "lang") for layer in layers)), "en"),
        )


def first(layers: Iterable[Element | None], path: str) -> Element | None:
    return next((found for layer in layers if (found := find(layer, path)) is not None), None)


def value_in(layers: Iterable[Element | None], path: str, default: str = "") -> str:
    return value(first(layers, path), ".", default)


def ground(shading: Element | None) -> bool | None:
    """Whether white text shows on it, or None if what lies behind it shows through."""
    if shading is None:
        return None
    pattern, fill = shading.get("val", "nil"), shading.get("fill", "auto").upper()
    patterned = pattern not in ("clear", "nil")
    if patterned and shading.get("color", "auto").upper() != _WHITE:
        return True
    return False if pattern == "solid" else None if fill == "AUTO" else fill != _WHITE


def nearest(*grounds: bool | None) -> bool | None:
    return next((each for each in grounds if each is not None), None)


def _is_default_for_paragraphs(style: Element) -> bool:
    return style.get("type") == "paragraph" and is_on(style, "default", "off")
