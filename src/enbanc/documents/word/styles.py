"""Formatting, as it is inherited from styles."""

from collections.abc import Iterable
from typing import NamedTuple
from xml.etree.ElementTree import Element

from enbanc.documents.colours import BLACK, CLEAR, WHITE, brightness, colour
from enbanc.documents.word.effects import filling, is_edged
from enbanc.documents.word.package import MOST_FORMATS, find, is_on, number, value
from enbanc.documents.word.theme import Theme

MIXED, LIGHT = "mixed", "light"
"""Grounds on which every colour may show. On the second, the automatic colour is black."""
_AUTO = "AUTO"
_HIGHLIGHTS = {"yellow": "FFFF00", "green": "00FF00", "cyan": "00FFFF", "magenta": "FF00FF", "blue": "0000FF"}
_HIGHLIGHTS |= {"red": "FF0000", "darkBlue": "000080", "darkCyan": "008080", "darkGreen": "008000"}
_HIGHLIGHTS |= {"darkMagenta": "800080", "darkRed": "800000", "darkYellow": "808000", "darkGray": "808080"}
_HIGHLIGHTS |= {"lightGray": "C0C0C0", "black": BLACK, "white": WHITE}
_THIN_PATTERNS = {f"pct{share}" for share in (5, 10, 12, 15, 20, 25, 30)}


class Look(NamedTuple):
    """What of a run's formatting changes the way that it reads."""

    hidden: bool
    struck: bool
    ink: str
    fill: str | None
    """That of its text effect. A stronger plain colour is taken to overrule it, but Word may differ."""
    edged: bool
    highlight: str | None
    ground: str | None
    """The run's own."""
    capitals: bool
    underlined: bool
    script: str
    """superscript, subscript, baseline or nothing."""
    rise: int
    """Half-points above the line."""
    font: str
    language: str

    def colours(self, behind: str) -> tuple[str, str]:
        """Of its letters and their ground. The automatic colour adapts to shading, but not to a highlight."""
        shading = self.ground or behind
        ink = self.ink if self.ink != _AUTO else BLACK if _is_light(shading) else ""
        return ink, self.highlight or shading

    def may_be_unseen(self, behind: str) -> bool:
        """Under a black highlight, the automatic colour shows only if the shading is dark."""
        ink, under = self.colours(behind)
        unknown = (ink, under) == ("", BLACK) and brightness(self.ground or behind) is None
        return unknown or self.fill in (CLEAR, under)


class Styles:
    def __init__(self, part: Element, background: Element | None, theme: Theme) -> None:
        self._styles = {style.get("styleId", ""): style for style in part.iterfind("style")}
        self._defaults = part.findall("docDefaults/rPrDefault/rPr")
        self._lineages: dict[str, list[Element]] = {}
        self._looks: dict[object, Look] = {}
        usual = (name for name, style in self._styles.items() if _is_default_for_paragraphs(style))
        self.usual = next(usual, "")
        """The style of a paragraph that names none."""
        self.theme = theme
        paper = (
            WHITE
            if background is None
            else theme.chosen(background) or colour(background.get("color", WHITE))
        )
        self.page = WHITE if paper == WHITE else LIGHT if _is_light(paper) else MIXED
        """A page's colour is not printed, so text of the same colour may be seen."""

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
        key = tuple(direct), paragraph_style, of_table
        look = self._looks.get(key) or self._look(direct, paragraph_style, of_table)
        if len(self._looks) < MOST_FORMATS:
            self._looks[key] = look
        return look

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

        fonts = (each for layer in layers if (each := layer.find("rFonts")) is not None)
        font = next(
            (each for each in fonts if each.get("ascii") or each.get("asciiTheme")), Element("rFonts")
        )
        coloured = (
            each for each in layers if each.find("color") is not None or each.find("textFill") is not None
        )
        fill = filling(find(next(coloured, None), "textFill"), self.theme)
        return Look(
            hidden=in_any_style("vanish"),
            struck=in_any_style("strike") or in_any_style("dstrike"),
            ink=_ink(settings.get("color", Element("color")), self.theme) if fill is None else fill,
            fill=filling(settings.get("textFill"), self.theme),
            edged=is_edged(settings, self.theme),
            highlight=_HIGHLIGHTS.get(setting("highlight")),
            ground=ground(settings.get("shd"), self.theme),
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


def ground(shading: Element | None, theme: Theme) -> str | None:
    """Its colour, or None if what lies behind it shows through."""
    if shading is None:
        return None
    pattern = shading.get("val", "nil")
    fill, lines = (
        theme.chosen(shading, kind) or colour(shading.get(kind.lower(), _AUTO)) for kind in ("Fill", "Color")
    )
    if pattern == "solid":
        return BLACK if lines == _AUTO else lines
    if pattern in ("clear", "nil") or (lines == WHITE and fill in (WHITE, _AUTO)):
        return fill if fill != _AUTO else MIXED if shading.get("themeFill") else None
    return LIGHT if pattern in _THIN_PATTERNS and (fill == _AUTO or _is_light(fill)) else MIXED


def _ink(setting: Element, theme: Theme) -> str:
    """Some programs write black beside any colour of the theme, which is the one that Word shows."""
    ink = colour(setting.get("val", _AUTO))
    themed = setting.get("themeColor", "none") not in ("none", "text1", "dark1")
    return theme.chosen(setting) or ("" if themed and ink in (BLACK, _AUTO) else ink)


def _is_light(shade: str) -> bool:
    return shade == LIGHT or (brightness(shade) or 0) > 0.3


def nearest(*grounds: str | None) -> str | None:
    return next((each for each in grounds if each is not None), None)


def _is_default_for_paragraphs(style: Element) -> bool:
    return style.get("type") == "paragraph" and is_on(style, "default", "off")
