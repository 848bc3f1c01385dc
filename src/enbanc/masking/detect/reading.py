"""A passage as words, each with what the model makes of it."""

import bisect
import re
from collections.abc import Container, Iterable, Iterator, Sequence
from typing import NamedTuple

from enbanc.masking.detect.excerpts import Tokens, excerpts, is_abstract
from enbanc.masking.detect.recogniser import Guess, Recogniser
from enbanc.masking.match.dictionary import lemmas
from enbanc.masking.match.words import GRAMMAR, HONORIFICS, PLACES, PUBLIC, is_among, is_generic

Found = tuple[int, int, str]
"""Start, end and kind."""

WORD = re.compile(r"[^\W_]+")
_TOKEN = re.compile(r"[^\W_]+|(\S)\1*|[\n\t]")
_SHOUTING = re.compile(r"\b[A-Z]{2,}(?:[^\w\n]{1,3}[A-Z]+\b)+|\b[A-Z]{5,}\b")
_WHERE = re.compile(r"(?:\b(?:in|at|of|the|and|or)|,) (?:[A-Z]\w+ )?\Z")
_CONTEXT = 60
"""Characters in which a label is looked for."""


class Word(NamedTuple):
    text: str
    start: int
    end: int
    gap: str
    """What lies between it and the word before."""
    guess: Guess
    shouted: bool
    """Whether it stands in capitals, which then say nothing about it."""


class Reading:
    """`text` is plain: see `spelling.py`. `flat` is the same with spaces for line breaks and tabs."""

    def __init__(self, text: str, words: list[Word], model: Recogniser) -> None:
        self.text, self.words, self.model = text, words, model
        self.flat = text.replace("\n", " ").replace("\t", " ")
        self._kinds = [""] * len(text)
        self._starts = [word.start for word in words]

    def take(self, found: Iterable[Found]) -> list[Found]:
        """Marks these as accounted for, and drops those that already were."""
        fresh = []
        for start, end, kind in found:
            if not all(self._kinds[start:end]):
                self._kinds[start:end] = [kind] * (end - start)
                fresh.append((start, end, kind))
        return fresh

    def kind_at(self, at: int) -> str:
        """What the character there has been taken for, if anything."""
        return self._kinds[at] if at < len(self._kinds) else ""

    def index(self, at: int) -> int:
        """That of the first word which starts there or later."""
        return bisect.bisect_left(self._starts, at)

    def before(self, at: int) -> str:
        return self.flat[max(0, at - _CONTEXT) : at]

    def apart(self, phrase: str) -> Guess:
        """The model's surest guess on a phrase, with no other words around it."""
        words = phrase.split()
        return max(self.model.guess(words, [range(len(words))]))

    def previous(self, word: Word) -> str:
        """The word right before it, in lower case, if no more than a space or a title's stop parts them."""
        at = self.index(word.start)
        previous = self.words[at - 1].text.lower() if at else ""
        return previous if word.gap in (" ", "\n") or (word.gap == ". " and previous in HONORIFICS) else ""

    def closed(self, start: int, end: int) -> int:
        """The end, moved past the bracket that closes one inside."""
        return end + (self.text.count("(", start, end) > self.text.count(")", start, end)) * (
            self.text[end : end + 1] == ")"
        )

    def is_place(self, word: Word) -> bool:
        """A jurisdiction, or a well-known town. The model files some companies under places too."""
        known = self.model.knows(word.text.capitalize()) and not self.model.is_ordinary(word.text)
        is_town = known and word.guess.kind == "LOC" and word.guess.chance > 0.5
        return word.text.lower() in PLACES or (is_town and bool(_WHERE.search(self.before(word.start))))


def readings(passages: Sequence[tuple[str, Container[int]]], model: Recogniser) -> list[Reading]:
    """Each passage comes with its familiar candidates. The model reads excerpts around the others.

    It reads them in one call, since its weights take as long to fetch as a few tokens to compute.
    """
    cut, shown, read = [], list[str](), list[range]()
    for text, familiar in passages:
        tokens = tokens_of(text) if WORD.search(text) else []
        shouted = {at for found in _SHOUTING.finditer(text) for at in range(*found.span())}
        own = excerpts(tokens, model.is_ordinary, familiar)
        read += [range(len(shown) + each.start, len(shown) + each.stop) for each in own]
        shown += [
            _calmed(token[0], model) if token.start() in shouted else token[1] or token[0].strip() or ","
            for token in tokens
        ]
        cut.append((text, tokens, shouted))
    guesses = iter(model.guess(shown, read))
    return [Reading(text, list(_words(tokens, guesses, shouted)), model) for text, tokens, shouted in cut]


def _words(tokens: Tokens, guesses: Iterator[Guess], shouted: Container[int]) -> Iterator[Word]:
    end = 0
    for token, guess in zip(tokens, guesses, strict=False):
        if (text := token[0])[0].isalnum():
            start = token.start()
            yield Word(text, start, start + len(text), token.string[end:start], guess, start in shouted)
            end = start + len(text)


def _calmed(word: str, model: Recogniser) -> str:
    """The model learned from news, where capitals are rare. It is shown the case of prose."""
    if word.lower() in GRAMMAR or (is_abstract(word) and model.is_ordinary(word)):
        return word.lower()
    return word if is_among(word, PUBLIC) else word.capitalize()


def tokens_of(text: str) -> Tokens:
    """Its words and signs, and the line breaks that part a block's items. The model gets those as commas."""
    return [
        token
        for token in _TOKEN.finditer(text)
        if not token[0].isspace()
        or (text[(at := token.start()) - 1 : at].isalnum() and not is_wrap(text, at))
    ]


def is_wrap(text: str, at: int) -> bool:
    """Whether the character there is a line break within a sentence, as text from a PDF has."""
    line = text[text.rfind("\n", 0, at) + 1 : at]
    return text[at] == "\n" and len(line) > 50 and sum(map(str.islower, line.split())) > 3


def is_common(word: str) -> bool:
    """Whether a contract or the dictionary has it."""
    return is_generic(word) or bool(lemmas(word))
