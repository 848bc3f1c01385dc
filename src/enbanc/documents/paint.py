"""The colours that CSS gives to letters and to what lies behind them."""

import colorsys
import re
from typing import NamedTuple

from enbanc.documents.colours import BLACK, CLEAR, WHITE, brightness, colour, of_channels, why_unseen
from enbanc.documents.css import MAY_BE_BLACK
from enbanc.documents.document import Remark

_HEX_WITH_ALPHA = re.compile("(#[0-9a-f]{6})([0-9a-f]{2})|(#[0-9a-f]{3})([0-9a-f])")
_NUMBER = r"(\d{1,9}(?:\.\d*)?|\.\d+)(%|deg|)"
_FUNCTION = re.compile(
    rf"(rgb|hsl)a?\(\s*{_NUMBER}[\s,]+{_NUMBER}[\s,]+{_NUMBER}(?:\s*[,/]\s*{_NUMBER})?\s*\)"
)
_UNDERSTOOD = re.compile("[A-Z]*|[0-9A-F]{6}")
_WIDTH = re.compile(r"(?<![\w#.])(?=[\d.]*[1-9])[\d.]+[a-z]|thin|medium|thick|(?:var|calc)\(")
_LAYOUT = re.compile(
    r"(\(.*\))|(?<!\S)(?:none|(?:no-)?repeat\S*|scroll|fixed|left|right|top|bottom|center|\S+-box|0|[\d.]+(?:%|px))(?!\S)"
)
"""What a background may state beside its colour, outside of brackets."""
_INHERITED = {"", "inherit", "unset", "revert"}
_CURRENT, _PICTURE, _UNKNOWN = "CURRENTCOLOR", "?", "VAR(COLOR)"
_TRACE = 0.02
"""An opacity, or a transparency, that nobody notices."""


class Paint(NamedTuple):
    """What an element passes on to its content."""

    ink: str = BLACK
    fill: str = _CURRENT
    """It overrules the ink."""
    ground: str = WHITE
    shadowed: bool = False
    stroked: bool = False
    clipped: bool = False
    """A background shows through the letters alone."""

    def within(self, style: dict[str, str]) -> "Paint":
        own = {name: value for name, value in style.items() if value not in _INHERITED}
        ink = _letters(own.get("color"), self.ink, BLACK)
        ink = self.ink if ink == _CURRENT else ink
        ink = _UNKNOWN if MAY_BE_BLACK in own and ink != BLACK else ink
        shadow, stroke = own.get("text-shadow"), own.get("-webkit-text-stroke")
        return Paint(
            ink,
            _letters(own.get("-webkit-text-fill-color"), self.fill, _CURRENT),
            self._ground(own, ink),
            shadowed=self.shadowed if shadow is None else _is_drawn(shadow),
            stroked=self.stroked if stroke is None else bool(_WIDTH.search(stroke)),
            clipped=self.clipped or "text" in own.get("background-clip", ""),
        )

    def _ground(self, own: dict[str, str], ink: str) -> str:
        if _is_drawn(own.get("background-image", "none")):
            return _PICTURE
        stated = _LAYOUT.sub(r"\1", own.get("background", "")).strip() or "none"
        shade, opacity = _parsed(stated if _is_drawn(stated) else "transparent")
        shade = ink if shade == _CURRENT else shade
        if opacity <= _TRACE or shade in (CLEAR, self.ground):
            return self.ground
        if opacity >= 1 - _TRACE:
            return shade
        if brightness(shade) is None or brightness(self.ground) is None:
            return _PICTURE
        pairs = zip(bytes.fromhex(shade), bytes.fromhex(self.ground), strict=True)
        return of_channels((over * opacity + under * (1 - opacity)) / 255 for over, under in pairs)

    def verdict(self) -> Remark | None:
        """Why its text is unseen, or `FAINT` if that cannot be told."""
        ink = self.ink if self.fill == _CURRENT else self.fill
        unseen = why_unseen(ink, self.ground, edged=self.shadowed or self.stroked or self.clipped)
        understood = _UNDERSTOOD.fullmatch(ink) and _UNDERSTOOD.fullmatch(self.ground)
        return unseen or (None if understood else Remark.FAINT)


def _is_drawn(value: str) -> bool:
    return value not in ("none", "initial")


def _letters(value: str | None, inherited: str, initial: str) -> str:
    if value is None or not _is_drawn(value):
        return initial if value == "initial" else inherited
    shade, opacity = _parsed(value)
    return shade if opacity > _TRACE else CLEAR


def _parsed(value: str) -> tuple[str, float]:
    """A colour, and its opacity from 0 to 1."""
    if found := _HEX_WITH_ALPHA.fullmatch(value):
        return colour(found[1] or found[3]), int(found[2] or found[4] * 2, 16) / 255
    if not (found := _FUNCTION.fullmatch(value)):
        return colour(value), float(value != "transparent")
    wholes = (255, 255, 255, 1) if found[1] == "rgb" else (360, 100, 100, 1)
    first, second, third, opacity = (
        float(number or 1) / (100 if unit == "%" else whole)
        for number, unit, whole in zip(found.groups()[1::2], found.groups()[2::2], wholes, strict=True)
    )
    channels = (first, second, third) if found[1] == "rgb" else colorsys.hls_to_rgb(first, third, second)
    return of_channels(channels), opacity
