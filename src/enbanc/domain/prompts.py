"""The one tidying of text prompts. What a reader cannot see must not steer the models."""

import re

from enbanc.domain.normal_forms import composed

_LINE_ENDS = "\r\n", *"\r\v\f\x85\u2028\u2029"
_MEANINGLESS = re.compile("[\x1f\xad\u180e\u200b\u2060-\u2064\ufeff]")
"""Soft hyphens (Word's own is U+001F), zero-width spaces and word joiners."""
_SELECTOR = re.compile("[\ufe00-\ufe0f\U000e0000-\U000e01ef]")
_STRAY_SELECTORS = re.compile(f"(?<![^\0-\x7f]){_SELECTOR.pattern}++(?!\u20e3)")
"""Variation selectors and tags after ASCII, where they select nothing unless they make a keycap."""
_SPACES = " \t\xa0\u1680\u202f\u205f\u3000" + "".join(map(chr, range(0x2000, 0x200B)))
_MARKS = "\u034f\u061c\u200c\u200d\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u2066\u2067\u2068\u2069"
"""Joiners and direction marks. They shape the text that follows them, so they stay inside a line."""
_FILLERS = "\u115f\u1160\u2800\u3164\uffa0\ufffc"
"""Characters that draw nothing. U+FFFC is what a pasted picture or field leaves behind."""
_CONTROLS = "".join(map(chr, [*range(0x20), *range(0x7F, 0xA0), *range(0x206A, 0x2070)]))
_PRINTABLE = bytes(range(0x20, 0x7F))
_BLANKS = _SPACES + _MARKS + _FILLERS + _CONTROLS


def tidy(text: str) -> str:
    """Make line ends and accents uniform, and drop invisible characters and the blanks that end a line.

    A line break at the end stays, and blanks after the last word become one space if they held any.
    Tidy text is left unchanged. Text that is all blanks becomes one space, never an empty prompt.
    """
    # One step can expose work for another: composing makes an ASCII K of the Kelvin sign, say.
    while (tidier := _tidy_once(text)) != text:
        text = tidier
    return text


def _tidy_once(given: str) -> str:
    rare = given.encode(errors="ignore").translate(None, _PRINTABLE).decode()  # It is far quicker to search.
    text = _MEANINGLESS.sub("", given) if _MEANINGLESS.search(rare) else given
    if _SELECTOR.search(rare):
        text = _STRAY_SELECTORS.sub("", text)
    for line_end in _LINE_ENDS:
        text = text.replace(line_end, "\n")
    lines = text.split("\n")
    kept = [line.rstrip(_BLANKS) for line in lines]
    if kept[-1] and not set(lines[-1][len(kept[-1]) :]).isdisjoint(_SPACES):
        kept[-1] += " "
    return composed("\n".join(kept)) or (given and " ")


def for_models(text: str) -> str:
    """What the tokens of a tidy prompt spell.

    A word's token carries the space before it, so after a lone space models expect a number.
    """
    return text.removesuffix(" ") or text
