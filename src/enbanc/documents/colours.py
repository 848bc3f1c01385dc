"""When text cannot be told from what lies behind it. A colour is six hex digits, or else a word."""

import re
from collections.abc import Iterable

from enbanc.documents.document import Remark

WHITE, BLACK = "FFFFFF", "000000"
CLEAR = "TRANSPARENT"
_HEX = re.compile("#?([0-9A-F]{6}|[0-9A-F]{3})")
_RGB = re.compile(r"RGBA?\((\d{1,3}),(\d{1,3}),(\d{1,3})(?:,1(?:\.0*)?)?\)")
_NAMED = {"WHITE": WHITE, "BLACK": BLACK, "WINDOW": WHITE, "WINDOWTEXT": BLACK}
_NEARLY_BLACK, _NEARLY_WHITE = 0x28, 0xFC
"""Text that was pasted from a PDF or an email is often 231F20 or 222222."""


def colour(written: str) -> str:
    """One spelling for each colour. What is not understood stays as it is, in capitals."""
    written = "".join(written.upper().split())
    if found := _HEX.fullmatch(written):
        channels = list(bytes.fromhex("".join(digit * (6 // len(found[1])) for digit in found[1])))
    elif found := _RGB.fullmatch(written):
        channels = [min(int(each), 255) for each in found.groups()]
    else:
        return _NAMED.get(written, written)
    if max(channels) <= _NEARLY_BLACK:
        return BLACK
    return WHITE if min(channels) >= _NEARLY_WHITE else bytes(channels).hex().upper()


def of_channels(channels: Iterable[float]) -> str:
    """The colour of red, green and blue from 0 to 1."""
    return colour(bytes(round(255 * min(max(each, 0), 1)) for each in channels).hex())


def brightness(shade: str) -> float | None:
    """From 0 to 1, if the colour is known."""
    if not _HEX.fullmatch(shade):
        return None
    red, green, blue = bytes.fromhex(shade)
    return (0.299 * red + 0.587 * green + 0.114 * blue) / 255


def why_unseen(ink: str, ground: str, *, edged: bool) -> Remark | None:
    """`FAINT` if the text is `edged` with an outline or a shadow, which may show it after all."""
    if not ink or ink not in (ground, CLEAR):
        return None
    if edged and ink in (WHITE, CLEAR):  # A redaction stays one.
        return Remark.FAINT
    return {CLEAR: Remark.HIDDEN, WHITE: Remark.WHITE}.get(ink, Remark.BLACKED_OUT)
