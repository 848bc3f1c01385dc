"""Finds every spelling of a term that a reader would call the same word.

A term is never compiled into a pattern: `re` has one cache for all users, and a hit in it can be timed.
"""

import bisect
import itertools
import re
import unicodedata
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from enbanc.domain.request import RequestError
from enbanc.domain.spelling import View, edges_of_marks, letters, letters_spelled_out, plain, signs
from enbanc.masking.detect.runs import JOINED_FORMS
from enbanc.masking.match.dictionary import lemmas
from enbanc.masking.match.words import CALENDAR, GRAMMAR, Ordinary

MOST_MATCHES = 200_000
"""Places where a term may be, in one request. Looking at so many takes about a second."""
_LETTERS_A_MATCH = 50
"""A long term, such as a link, counts as several. Each of its places costs time by its length."""
_TELLING = 4
"""The letters from which a term is recognised inside a longer word. A shorter one may be there by chance."""
_LONGEST_WORD = 30
_WORD = re.compile(r"[^\W_]+")
_PLURAL = re.compile("(?i:e?s)")
_UMLAUTS = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue", "ø": "oe", "å": "aa"})
_SPELLED_OUT = re.compile("(?<=[aou])e")
_DIGRAPH = re.compile("[aou]e|aa")
_IN_A_PATH = frozenset("_@/\\")
_BETWEEN_TEXTS = "\n¤¤\n"


class Abandoned(Exception):
    """Nobody waits for the answer any longer."""


class Effort:
    """Bounds one request's matching, and lets another thread end it."""

    def __init__(self) -> None:
        self.abandoned = False
        self._left = MOST_MATCHES

    def spend(self, matches: int) -> None:
        self._left -= matches
        if self.abandoned:
            raise Abandoned
        if self._left < 0:
            raise RequestError(f"the terms to hide or release occur over {MOST_MATCHES:,} times", "mask")


class Term(NamedTuple):
    text: str
    own: bool
    """Whether the user chose it. If not, a name that is an ordinary word needs its capital, as Cook does."""


class Haystack:
    """All the texts of a prompt, folded once."""

    def __init__(self, texts: Sequence[str], ordinary: Ordinary, effort: Effort) -> None:
        self.texts = texts
        self._ordinary, self._effort = ordinary, effort
        self._starts = [0, *itertools.accumulate(len(text) + len(_BETWEEN_TEXTS) for text in texts)]
        self._plain = plain(joined := _BETWEEN_TEXTS.join(texts))
        self._spelled_out = letters_spelled_out(joined, self._plain)
        self._mark_edges = edges_of_marks(joined, self._plain)
        self._letters, self._signs = letters(self._plain.text), signs(self._plain.text)

    def find(self, term: Term, *, whole: bool = False) -> Iterator[tuple[int, int, int]]:
        """The text's number, start and end of each occurrence. With `whole`, none that is inside a word."""
        self._effort.spend(0)
        shown, text = plain(term.text).text.strip(), self._plain.text
        words = _WORD.findall(shown)
        unmistakable = term.own or not all(map(self._ordinary, words))
        any_case = unmistakable or len(words) != 1 or shown.islower()
        any_case &= term.own or letters(shown).text not in GRAMMAR
        stem, bare = letters(shown).text, []
        if len(stem) > 1:
            view, needles = self._letters, _needles(term.text, inflected=unmistakable)
            bare = _without_ampersands(term, inflected=unmistakable)
            needles += bare
        else:
            view, needles = self._signs, [signs(shown).text]
        searches = [(view, needle) for needle in needles if needle]
        if self._spelled_out and view is self._letters:
            searches += [(self._spelled_out, needle) for needle in needles if _DIGRAPH.search(needle)]
        for view, needle in searches:
            inside = (
                unmistakable and not whole and len(needle) >= (2 if term.own else 3) and not needle.isdigit()
            )
            ends_words = len(stem) <= _TELLING and needle == stem[:-1] + "ies"  # Tories, in depositories.
            telling = len(needle) >= _TELLING and not ends_words
            for start, end in self._places(view, needle):
                if not (any_case or not text[start:end].islower() or _is_in_a_path(text, start, end)):
                    continue
                if not term.own and _is_date(text, start, end):
                    continue
                if self._is_other_words(text[start:end], len(words)):
                    continue
                if needle in bare and self._is_there_by_chance(start, end):
                    continue
                if self._is_whole(start, end) or (inside and self._shows(start, end, telling, term.own)):
                    yield from self._located(*self._plain.original(*_with_edges(text, start, end, shown)))

    def _places(self, view: View, needle: str) -> Iterator[tuple[int, int]]:
        at = view.text.find(needle)
        while at >= 0:
            self._effort.spend(max(1, len(needle) // _LETTERS_A_MATCH))
            yield view.original(at, at + len(needle))
            at = view.text.find(needle, at + 1)

    def _is_other_words(self, found: str, words: int) -> bool:
        """Heron's letters are also those of "her on". H E R O N is still the name."""
        parts = found.split(" ")
        spaced_out = len(parts) > max(words, 1) and max(map(len, parts)) > 1
        return (
            spaced_out
            and not found.istitle()
            and all(part.isalpha() and self._ordinary(part) for part in parts)
        )

    def _is_there_by_chance(self, start: int, end: int) -> bool:
        """Without its ampersand, Sea & Son is a word and R&D is in 3rd. It still shows in rd_plan."""
        text = self._plain.text
        return self._ordinary(text[start:end]) or (end - start == 2 and not _is_in_a_path(text, start, end))

    def _is_edge(self, at: int) -> bool:
        return at in self._mark_edges or _is_break(self._plain.text, at)

    def _is_whole(self, start: int, end: int) -> bool:
        plural = _PLURAL.match(self._plain.text, end)
        return self._is_edge(start) and (self._is_edge(end) or bool(plural and self._is_edge(plural.end())))

    def _shows(self, start: int, end: int, telling: bool, own: bool) -> bool:
        """Heron shows in heronry and myheron. Grant does not in granted, nor Heron in "her onboarding".

        A term that is not `telling` shows in no word of the dictionary: BP does in bpse, and not in subpoena.
        If it was only detected, the rest must be a word or a legal form.
        """
        text = self._plain.text
        if " " in text[start:end] and end - start <= 2 * _TELLING:
            return False
        first, last = start, end
        while start - first < _LONGEST_WORD and not self._is_edge(first):
            first -= 1
        while last - end < _LONGEST_WORD and not self._is_edge(last):
            last += 1
        rest, words = text[first:start] + text[end:last], _WORD.findall(text[first:last])
        if all(self._ordinary(word) or (not telling and lemmas(word)) for word in words):
            return False
        is_rest_known = (len(rest) > 2 and self._ordinary(rest)) or bool(JOINED_FORMS.fullmatch(rest))
        return telling or own or ((first == start or last == end) and is_rest_known)

    def _located(self, start: int, end: int) -> Iterator[tuple[int, int, int]]:
        number = bisect.bisect(self._starts, start) - 1
        offset = self._starts[number]
        if end - offset <= len(self.texts[number]):
            yield number, start - offset, end - offset


def _needles(term: str, *, inflected: bool) -> list[str]:
    """Müller is also Mueller and the reverse, Holdings is Holding, and Tilbury has Tilburies."""
    spelled_out = unicodedata.normalize("NFC", term).lower().translate(_UMLAUTS)
    needles = [letters(plain(each).text).text for each in (term, spelled_out)]
    first = needles[0]
    if inflected and len(first) > _TELLING:
        needles.append(_SPELLED_OUT.sub("", first) if len(first) > _TELLING + 1 else first)
        needles.append(first.removesuffix("s"))
    if inflected and len(first) > 2 and first.endswith("y"):
        needles.append(first[:-1] + "ies")
    return list(dict.fromkeys(needles))


def _without_ampersands(term: Term, *, inflected: bool) -> list[str]:
    """Bath & Body is also bath_body. The letters of a short one that was only detected are too common."""
    needles = _needles(term.text.replace("&", " "), inflected=inflected) if "&" in term.text else []
    return needles if needles and len(needles[0]) >= (2 if term.own else _TELLING) else []


def _is_break(text: str, at: int) -> bool:
    """A script without case may have no spaces, and AcmeCloud and ACMECloud give Acme away."""
    if not 0 < at < len(text):
        return True
    before, after = text[at - 1], text[at]
    if before.isdigit():
        return not after.isdigit()
    if before.isupper() and after.isupper():
        return text[at + 1 : at + 2].islower()
    return not (after.islower() and before.swapcase() != before)


def _is_date(text: str, start: int, end: int) -> bool:
    """Hiding June Bell's first name in 30 June would spoil the date, and give her name away."""
    around = text[max(start - 2, 0) : start] + text[end : end + 2]
    return text[start:end].lower() in CALENDAR and bool(re.search(r"^\d | \d$", around))


def _is_in_a_path(text: str, start: int, end: int) -> bool:
    return not _IN_A_PATH.isdisjoint(text[max(start - 1, 0) : start] + text[end : end + 1])


def _with_edges(text: str, start: int, end: int, term: str) -> tuple[int, int]:
    """Takes in the punctuation that the term starts or ends with, such as the stop of "Inc."."""
    kept = letters(term)
    if len(kept.text) < 2:
        return start, end
    first, last = kept.original(0, len(kept.text))
    lead, trail = term[:first], term[last:]
    return start - len(lead) * text.endswith(lead, 0, start), end + len(trail) * text.startswith(trail, end)
