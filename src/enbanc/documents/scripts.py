"""Superscripts and subscripts in plain text. Set on the line, "$5,000¹" would be ten times the sum."""

import unicodedata

_LONGEST = 8
"""Characters. More are words in small print, which Unicode's small letters would make unreadable."""
_ORDINAL_ENDINGS = "st", "nd", "rd", "th"


def _small_forms(tag: str) -> dict[str, str]:
    parts = {chr(code): unicodedata.decomposition(chr(code)).split() for code in range(0xB0, 0x2100)}
    forms = {chr(int(of[1], 16)): small for small, of in parts.items() if len(of) == 2 and of[0] == tag}
    return forms | {"-": forms["−"]}


_RAISED, _LOWERED = _small_forms("<super>"), _small_forms("<sub>")


def superscript(text: str) -> str:
    return text if text.strip().lower() in _ORDINAL_ENDINGS else _set(text, _RAISED, "^")


def subscript(text: str) -> str:
    return _set(text, _LOWERED, "_")


def _set(text: str, forms: dict[str, str], sign: str) -> str:
    letters = [each for each in text if each.isalnum()]
    if len(letters) <= _LONGEST and all(each in forms for each in letters):
        return "".join(forms.get(each, each) for each in text)
    return text.replace(text.strip(), f"{sign}({text.strip()})", 1)
