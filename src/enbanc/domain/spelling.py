"""What a reader would call the same words, whichever characters spell them.

Nothing here is cached between calls: a quick answer would show what another user had written.
"""

import bisect
import functools
import re
import unicodedata
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from enbanc.domain.strokes import STROKED

_JOINED = {"æ": "ae", "Æ": "Ae", "œ": "oe", "Œ": "Oe", "þ": "th", "Þ": "Th", "ß": "ss", "ẞ": "SS"}
_PLAIN = (
    STROKED
    | _JOINED
    | dict.fromkeys("‘’‚‛ʼʻ´`′", "'")
    | dict.fromkeys("“”„‟«»″", '"')
    | dict.fromkeys("⁰¹²³⁴⁵⁶⁷⁸⁹™℠", "^")  # A footnote's number or a mark is no part of the word before it.
    | dict.fromkeys("\u115f\u1160\u2800\u3164\uffa0", " ")
    | {"\x1f": "", "\x1e": "-", "−": "-"}  # Word's own soft and unbreakable hyphens
)
_OPTIONAL_MARK = re.compile(
    "[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u0640\u064b-\u065f\u0670\u180b-\u180d\u1ab0-\u1aff"
    "\u1dc0-\u1dff\u20d0-\u20ff\ufe00-\ufe0f\ufe20-\ufe2f\U000e0100-\U000e01ef]"
)
"""Accents, Hebrew and Arabic vowel points, and variation selectors. An Indic vowel sign is a letter."""
_LOOKALIKES = str.maketrans("авекмнорстухіјѕαβεζηικμνορτυχ", "abekmhopctyxijsabezhikmnoptyx")
"""Cyrillic and Greek letters that pass for Latin ones, in one case or the other."""
_UMLAUT = re.compile("[äöüø]|[aou]\u0308|(?P<ring>å|a\u030a)", re.IGNORECASE)
_OFF_THE_LINE = "<super>", "<sub>"
_SHORT = 1000
"""Characters, below which arrays cost more than they save."""
_BETWEEN_DIGITS = re.compile(r"(?<=\d)(\W)(?=\d)")


_Codes = NDArray[np.uint32]
_Offsets = NDArray[np.intp]
_Change = Callable[[str], str]


class View:
    """A text with each character replaced by any number of others, and the way back to its offsets."""

    def __init__(self, original: str, text: str, origins: Callable[[], _Offsets]) -> None:
        self._original, self.text, self._find_origins = original, text, origins

    def original(self, start: int, end: int) -> tuple[int, int]:
        """The whole characters, with their accents, that these came from."""
        end = self._origins[end - 1] + 1
        while _OPTIONAL_MARK.match(self._original, end):
            end += 1
        return self._origins[start], end

    def source(self, offset: int) -> int:
        """Where the character at that offset came from."""
        return self._origins[offset]

    def place(self, offset: int) -> int:
        """Where the character at that offset of the original went, or else the next that was kept."""
        return bisect.bisect_left(self._origins, offset)

    @functools.cached_property
    def _origins(self) -> memoryview:
        return self._find_origins().data


def plain(text: str) -> View:
    """Without accents, ligatures or invisible characters, and with one kind of dash and quote. Case stays.

    A run of blanks becomes a line break if it holds one, else a tab, since it may part two columns.
    """
    if text.isascii() and text.isprintable() and "  " not in text and "%20" not in text:
        return View(text, text, lambda: np.arange(len(text)))
    codes, origins, later = _changed(text, _plain)
    single = codes.copy()
    single[later] = single[later - 1] = 0  # Part of one character is no blank.
    blank = (single == ord(" ")) | (single == ord("\n")) | (single == ord("\t"))
    escaped = np.flatnonzero(single[:-2] == ord("%"))
    escaped = escaped[(single[escaped + 1] == ord("2")) & (single[escaped + 2] == ord("0"))]
    blank[escaped] = blank[escaped + 1] = blank[escaped + 2] = True
    dropped = np.flatnonzero(blank[1:] & blank[:-1]) + 1
    starts = dropped[np.diff(dropped, prepend=-1) > 1] - 1
    ends = dropped[np.diff(dropped, append=len(codes) + 1) > 1] + 1
    breaks = np.flatnonzero(single == ord("\n"))
    has_break = np.searchsorted(breaks, starts) < np.searchsorted(breaks, ends)
    is_one_escape = (ends - starts == 3) & (codes[starts] == ord("%"))
    codes[starts] = np.where(has_break, ord("\n"), np.where(is_one_escape, ord(" "), ord("\t")))
    return _view(text, np.delete(codes, dropped), np.delete(origins, dropped))


def letters(plain_text: str) -> View:
    """Only its letters, digits and currency signs, in no case. Project Heron and project_heron agree."""
    return _folded(plain_text, _letter)


def letters_spelled_out(text: str, view: View) -> View | None:
    """The `letters` of `view`, which is `plain(text)`, with ö as oe and so on. None if there is no such."""
    umlauts = (_UMLAUT.match(text, at - (text[at] in "\u0308\u030a")) for at in _not_ascii(text))
    added = {view.place(found.start()): "a" if found["ring"] else "e" for found in umlauts if found}
    if not added:
        return None
    codes, origins, _ = _changed(view.text, _letter)
    at = np.searchsorted(origins, list(added), "right")
    codes = np.insert(codes, at, _codes("".join(added.values())))
    return _view(view.text, codes, np.insert(origins, at, list(added)))


def edges_of_marks(text: str, view: View) -> set[int]:
    """Where raised or lowered letters, such as an endnote's mark, start and end in `plain(text)`."""
    small = {at for at in _not_ascii(text) if unicodedata.decomposition(text[at]).startswith(_OFF_THE_LINE)}
    return {view.place(at) for at in small ^ {at + 1 for at in small} if 0 < at < len(text)}


def signs(plain_text: str) -> View:
    """All but its blanks, in no case. This is for terms such as C++, whose letters do not tell them apart."""
    return _folded(plain_text, _sign)


def term_key(term: str) -> str:
    """What all spellings of a term share. $5.00 and $500 differ."""
    text = plain(term).text
    parts = _BETWEEN_DIGITS.split(text)
    parts[::2] = [letters(part).text for part in parts[::2]]
    return key if len(key := "".join(parts)) > 1 else signs(text).text


def label_key(label: str) -> str:
    """What all spellings of a matter's label share."""
    return " ".join(plain(label).text.casefold().split())


def _folded(text: str, change: _Change) -> View:
    if len(text) < _SHORT and text.isascii():
        return View(text, text.translate(_ascii_table(change)), lambda: _changed(text, change)[1])
    return _view(text, *_changed(text, change)[:2])


def _changed(text: str, change: _Change) -> tuple[_Codes, _Offsets, _Offsets]:
    """The new characters, where each came from, and which are not the first to come from there."""
    codes = _codes(text).astype(np.intp)
    rare = np.flatnonzero(codes > 127)
    others, numbers = np.unique(codes[rare], return_inverse=True)
    codes[rare] = 128 + numbers
    pieces = [*_ascii_table(change), *(change(chr(code)) for code in others)]
    lengths = np.array(list(map(len, pieces)))
    origins = np.repeat(np.arange(len(codes)), lengths[codes])
    places = (np.cumsum(lengths) - lengths)[codes[origins]]
    later = np.flatnonzero(origins[1:] == origins[:-1]) + 1
    places[later] += later - np.searchsorted(origins, origins[later])
    return _codes("".join(pieces))[places], origins, later


@functools.cache
def _ascii_table(change: _Change) -> list[str]:
    return [change(chr(code)) for code in range(128)]


def _codes(text: str) -> _Codes:
    return np.frombuffer(text.encode("utf-32-le", "surrogatepass"), "<u4")


def _not_ascii(text: str) -> list[int]:
    return [] if text.isascii() else np.flatnonzero(_codes(text) > 127).tolist()


def _view(original: str, codes: _Codes, origins: _Offsets) -> View:
    return View(original, str(codes.data, "utf-32-le", "surrogatepass"), lambda: origins)


def _plain(character: str) -> str:
    if character in _PLAIN:
        return _PLAIN[character]
    if character.isspace():
        return character if character == "\t" else " " if character.splitlines() == [character] else "\n"
    category = unicodedata.category(character)
    if category in ("Cf", "Cc"):
        return ""
    bare = _OPTIONAL_MARK.sub("", unicodedata.normalize("NFKD", character))
    return "-" if category == "Pd" else "".join([_PLAIN.get(each, each) for each in bare])


def _letter(character: str) -> str:
    kept = unicodedata.category(character).startswith(("L", "N", "M", "Sc"))
    return _uncased(character) if kept else "and" if character == "&" else ""


def _sign(character: str) -> str:
    return _uncased(character.strip())


def _uncased(character: str) -> str:
    return character.casefold().translate(_LOOKALIKES)
