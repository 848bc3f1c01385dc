"""Finds every spelling of a term that a reader would call the same word.

A term is never compiled into a pattern: `re` has one cache for all users, and a hit in it can be timed.
"""

import functools
import itertools
import re
import unicodedata
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from enbanc.domain.escapes import unescaped
from enbanc.domain.request import RequestError
from enbanc.domain.spelling import View, edges_of_marks, letters, letters_spelled_out, plain, signs
from enbanc.masking.detect.runs import FORMS, JOINED_FORMS
from enbanc.masking.detect.sentences import keeps_its_stop
from enbanc.masking.match.dictionary import lemmas
from enbanc.masking.match.places import Places
from enbanc.masking.match.words import CALENDAR, GRAMMAR, Ordinary

MOST_MATCHES = 200_000
"""Places where a term may be, in one request, or one for each of its characters. So many take a second."""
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
_SWAY = 128
"""The characters on each side of a place that can decide whether it is a match."""
_FEW_LETTERS = 5000
_LONGEST_EDGE = 32


class Abandoned(Exception):
    """Nobody waits for the answer any longer."""


class Effort:
    """Bounds one request's matching, and lets another thread end it."""

    def __init__(self) -> None:
        self.abandoned = False
        self.most, self._spent = MOST_MATCHES, 0

    def spend(self, matches: int) -> None:
        self._spent += matches
        if self.abandoned:
            raise Abandoned
        if self._spent > self.most:
            raise RequestError(f"the terms to hide or release occur over {self.most:,} times", "mask")


class Term(NamedTuple):
    text: str
    own: bool
    """Whether the user chose it. If not, a name that is an ordinary word needs its capital, as Cook does."""


Place = tuple[int, int, int]
"""Where its last letter ends, and its start and end with any punctuation."""


class Haystack:
    """A text from `start` on, folded once. Its first `same` characters have been searched before.

    What follows those cannot sway a match that ends by `settled`. The other places are the new ones.
    A text with escapes such as &amp; is searched both as it is and as it reads, and none of it is settled.
    """

    def __init__(self, text: str, ordinary: Ordinary, effort: Effort, start: int = 0, same: int = 0) -> None:
        self.start, self._ordinary, self._effort = start, ordinary, effort
        self._text = text = text[start:]
        self._plain = plain(text)
        self._spelled_out = letters_spelled_out(text, self._plain)
        self._mark_edges = edges_of_marks(text, self._plain)
        self._letters = letters(self._plain.text)
        self._places: dict[View, tuple[Places, int]] = {}
        unsure = self._plain.place(same - start) - _SWAY
        has_lead = self._letters.place(unsure) > 2 * _SWAY and not self._unescaped
        self.settled = start + self._plain.original(unsure, unsure + 1)[0] if has_lead else 0
        self._new = self._plain.place(self.settled - start)

    def endings(self, term: Term) -> tuple[int, ...]:
        """Digests of the last letters of each of its spellings. A term that goes by its signs has none."""
        return tuple({hash(needle[-_TELLING:]) for needle in _all_needles(term)})

    def may_end_in(self, endings: Sequence[int]) -> bool:
        """Whether a new place may."""
        return not endings or self._new_endings is None or not self._new_endings.isdisjoint(endings)

    def has_lead_for(self, term: Term) -> bool:
        """Whether all of a match at a new place would lie well after `start`."""
        longest = max(map(len, (plain(term.text).text, *_all_needles(term))))
        return longest + _SWAY < self._letters.place(self._new) // len("and")

    def numbered(self, words: Sequence[str]) -> Iterator[Place]:
        """Where digits follow one of these, which are no user's."""
        for word in words:
            for found in re.finditer(f"{word.lower()}[0-9]", self._letters.text):
                start, end = self._letters.original(*found.span())
                more = self._plain.text[end : end + 4]
                yield self._place(end, start, end + len(more) - len(more.lstrip("0123456789")))

    def find(self, term: Term, whole: bool, only_new: bool) -> Iterator[Place]:
        yield from self._as_written(term, whole, only_new)
        for view, read in zip(self._unescaped, self._as_read, strict=True):
            self._effort.spend(0)  # It may have been abandoned.
            for last, start, end in read._as_written(term, whole, only_new=False):
                yield (
                    self.start + view.source(last),
                    self.start + view.source(start),
                    self.start + view.source(end),
                )

    @functools.cached_property
    def _unescaped(self) -> list[View]:
        return unescaped(self._text)

    @functools.cached_property
    def _as_read(self) -> list["Haystack"]:
        return [Haystack(view.text, self._ordinary, self._effort) for view in self._unescaped]

    def _as_written(self, term: Term, whole: bool, only_new: bool) -> Iterator[Place]:
        shown, text = plain(term.text).text.strip(), self._plain.text
        stem = letters(shown).text
        words = _WORD.findall(shown)
        unmistakable = term.own or not all(map(self._ordinary, words))
        any_case = unmistakable or len(words) != 1 or shown.islower()
        any_case &= term.own or stem not in GRAMMAR
        lead, trail = _edges(shown) if len(stem) > 1 else ("", "")
        # Whether a legal form has its stop is the text's to say, and not that of a spelling elsewhere.
        has_form = not term.own and any(form.end() == len(shown) for form in FORMS.finditer(shown))
        trail = "" if has_form else trail
        for view, needle, bare in self._searches(term, shown, stem, inflected=unmistakable):
            inside = (
                unmistakable and not whole and len(needle) >= (2 if term.own else 3) and not needle.isdigit()
            )
            ends_words = len(stem) <= _TELLING and needle == stem[:-1] + "ies"  # Tories, in depositories.
            telling = len(needle) >= _TELLING and not ends_words
            for start, end in self._occurrences(view, needle, only_new):
                self._effort.spend(max(1, len(needle) // _LETTERS_A_MATCH))
                if not (any_case or not text[start:end].islower() or _is_in_a_path(text, start, end)):
                    continue
                if not term.own and _is_date(text, start, end):
                    continue
                if self._is_other_words(text[start:end], len(words) + shown.count("&")):
                    continue
                if bare and self._is_there_by_chance(start, end):
                    continue
                if self._is_whole(start, end) or (inside and self._shows(start, end, telling, term.own)):
                    first = start - len(lead) * text.endswith(lead, 0, start)
                    last = end + len(trail) * text.startswith(trail, end)
                    last += has_form and text.startswith(".", end) and keeps_its_stop(text, start, end + 1)
                    yield self._place(end, first, last)

    @functools.cached_property
    def _signs(self) -> View:
        return signs(self._plain.text)

    @functools.cached_property
    def _new_endings(self) -> set[int] | None:
        """None if there are too many to list."""
        views = filter(None, (self._letters, self._spelled_out))
        text = " ".join(view.text[max(view.place(self._new) - _TELLING, 0) :] for view in views)
        if len(text) > _FEW_LETTERS:
            return None
        return {hash(text[at : at + length]) for length in range(2, _TELLING + 1) for at in range(len(text))}

    def _place(self, last_letter: int, start: int, end: int) -> Place:
        first, last = self._plain.original(start, end)
        lettered = last if last_letter == end else self._plain.original(start, last_letter)[1]
        return self.start + lettered, self.start + first, self.start + last

    def _searches(
        self, term: Term, shown: str, stem: str, *, inflected: bool
    ) -> list[tuple[View, str, bool]]:
        """Where to look, for what, and whether that lacks an ampersand of the term's."""
        if len(stem) < 2:
            return [(self._signs, needle, False)] if (needle := signs(shown).text) else []
        bare = _without_ampersands(term, inflected=inflected)
        needles = _needles(term.text, stem, inflected=inflected) + bare
        searches = [(self._letters, each, each in bare) for each in needles]
        if self._spelled_out:
            searches += [(self._spelled_out, each, each in bare) for each in needles if _DIGRAPH.search(each)]
        return searches

    def _occurrences(self, view: View, needle: str, only_new: bool) -> Iterator[tuple[int, int]]:
        if view not in self._places:
            self._places[view] = Places(view.text), view.place(self._new)
        places, settled = self._places[view]
        for at in places.of(needle, max(settled - len(needle) + 1, 0) if only_new else 0):
            yield view.original(at, at + len(needle))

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


def _all_needles(term: Term) -> list[str]:
    if len(stem := letters(plain(term.text).text).text) < 2:
        return []
    return _needles(term.text, stem, inflected=True) + _without_ampersands(term, inflected=True)


def _needles(term: str, first: str, *, inflected: bool) -> list[str]:
    """Its letters come `first`. Müller is also Mueller and the reverse, and Holdings is Holding."""
    needles = [first]
    if not term.isascii():
        needles.append(
            letters(plain(unicodedata.normalize("NFC", term).lower().translate(_UMLAUTS)).text).text
        )
    if inflected and len(first) > _TELLING:
        needles.append(_SPELLED_OUT.sub("", first) if len(first) > _TELLING + 1 else first)
        needles.append(first.removesuffix("s"))
    if inflected and len(first) > 2 and first.endswith("y"):
        needles.append(first[:-1] + "ies")
    return list(dict.fromkeys(needles))


def _without_ampersands(term: Term, *, inflected: bool) -> list[str]:
    """Bath & Body is also bath_body. The letters of a short one that was only detected are too common."""
    if (bare := term.text.replace("&", " ")) == term.text:
        return []
    needles = _needles(bare, letters(plain(bare).text).text, inflected=inflected)
    return needles if len(needles[0]) >= (2 if term.own else _TELLING) else []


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


def _edges(term: str) -> tuple[str, str]:
    """The punctuation that it starts and ends with."""

    def edge(characters: str) -> str:
        return "".join(itertools.takewhile(lambda each: not letters(each).text, characters[:_LONGEST_EDGE]))

    return edge(term), edge(term[::-1])[::-1]
