"""What a reader would call the same words, whichever characters spell them.

Nothing here is cached between calls: a quick answer would show what another user had written.
"""

import bisect
import re
import unicodedata
from collections.abc import Callable, Sequence

STROKED = dict(zip("øØłŁđĐðÐħĦı", "oOlLdDdDhHi", strict=True))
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
_BLANKS = re.compile(r"(?:\s|%20){2,}|%20")
_BETWEEN_DIGITS = re.compile(r"(?<=\d)(\W)(?=\d)")


class View:
    """A text with each character replaced by any number of others, and the way back to its offsets."""

    def __init__(self, text: str, pieces: Sequence[str]) -> None:
        self._original = text
        self.text = "".join(pieces)
        self._origins = [at for at, piece in enumerate(pieces) for _ in piece]

    def original(self, start: int, end: int) -> tuple[int, int]:
        """The whole characters, with their accents, that these came from."""
        end = self._origins[end - 1] + 1
        while _OPTIONAL_MARK.match(self._original, end):
            end += 1
        return self._origins[start], end

    def place(self, offset: int) -> int:
        """Where the character at that offset of the original went, or else the next that was kept."""
        return bisect.bisect_left(self._origins, offset)


def plain(text: str) -> View:
    """Without accents, ligatures or invisible characters, and with one kind of dash and quote. Case stays.

    A run of blanks becomes a line break if it holds one, else a tab, since it may part two columns.
    """
    pieces = _each(text, _plain)
    shown = [at for at, piece in enumerate(pieces) if piece]
    for run in _BLANKS.finditer("".join([pieces[at][0] if len(pieces[at]) == 1 else "x" for at in shown])):
        for at in shown[run.start() : run.end()]:
            pieces[at] = ""
        pieces[shown[run.start()]] = "\n" if "\n" in run[0] else " " if run[0] == "%20" else "\t"
    return View(text, pieces)


def letters(plain_text: str) -> View:
    """Only its letters, digits and currency signs, in no case. Project Heron and project_heron agree."""
    return View(plain_text, _each(plain_text, _letter))


def letters_spelled_out(text: str, view: View) -> View | None:
    """The `letters` of `view`, which is `plain(text)`, with ö as oe and so on. None if there is no such."""
    added = {view.place(found.start()): "a" if found["ring"] else "e" for found in _UMLAUT.finditer(text)}
    if not added:
        return None
    return View(view.text, [each + added.get(at, "") for at, each in enumerate(_each(view.text, _letter))])


def edges_of_marks(text: str, view: View) -> set[int]:
    """Where raised or lowered letters, such as an endnote's mark, start and end in `plain(text)`."""
    small = {each for each in set(text) if unicodedata.decomposition(each).startswith(_OFF_THE_LINE)}
    edges = range(1, len(text)) if small else ()
    return {view.place(at) for at in edges if (text[at - 1] in small) != (text[at] in small)}


def signs(plain_text: str) -> View:
    """All but its blanks, in no case. This is for terms such as C++, whose letters do not tell them apart."""
    return View(plain_text, _each(plain_text, lambda each: _uncased(each.strip())))


def term_key(term: str) -> str:
    """What all spellings of a term share. $5.00 and $500 differ."""
    text = plain(term).text
    parts = _BETWEEN_DIGITS.split(text)
    parts[::2] = [letters(part).text for part in parts[::2]]
    return key if len(key := "".join(parts)) > 1 else signs(text).text


def label_key(label: str) -> str:
    """What all spellings of a matter's label share."""
    return " ".join(plain(label).text.casefold().split())


def _each(text: str, change: Callable[[str], str]) -> list[str]:
    changed = {each: change(each) for each in set(text)}
    return [changed[each] for each in text]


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


def _uncased(character: str) -> str:
    return character.casefold().translate(_LOOKALIKES)
