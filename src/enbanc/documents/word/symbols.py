"""Symbol fonts draw other characters than the ones that they are given: in Symbol, "m" is a mu."""

from mammoth.docx.dingbats import dingbats

from enbanc.documents.document import UNKNOWN, Remark

_CHARACTERS: dict[tuple[str, int], str] = {
    (font.lower(), code): chr(shown) for (font, code), shown in dingbats.items()
}
_MAPPED = {font for font, _ in _CHARACTERS}
_UNMAPPED = {"zapfdingbats", "zapf dingbats", "monotype sorts", "marlett", "mt extra", "ms outlook"}
_PRIVATE = range(0xF020, 0xF100)
"""Where Word puts the 8-bit codes of a symbol font."""


def in_font(text: str, font: str, remarks: set[Remark]) -> str:
    """The Unicode characters that look as `text` does in that font."""
    font = font.lower()
    symbolic = font in _MAPPED or font in _UNMAPPED or font.startswith("wp ")  # WordPerfect's

    def shown(character: str) -> str:
        code = ord(character)
        if character.isspace() or not (code in _PRIVATE or (symbolic and code < 0x100)):
            return character
        if (font, code & 0xFF) not in _CHARACTERS:
            remarks.add(Remark.SYMBOL)
        return _CHARACTERS.get((font, code & 0xFF), UNKNOWN)

    return text if text.isascii() and not symbolic else "".join(map(shown, text))


def symbol(code: str, base: int, font: str, remarks: set[Remark]) -> str:
    """The character whose code is written in that base."""
    try:
        return in_font(chr(int(code, base)).encode().decode(), font, remarks)
    except (ValueError, OverflowError):  # It is no number, or no character's.
        remarks.add(Remark.SYMBOL)
        return UNKNOWN
