"""Which words of a long text the model reads: those around a candidate that it has not met often enough.

The model takes nearly all of detection's time, and most of a contract is words in lower case and the same few
defined terms. See journal/masking-whole-contracts.md.
"""

import itertools
import re
from collections import Counter
from collections.abc import Collection, Container, Iterator, Sequence
from typing import NamedTuple

from enbanc.masking.detect.passages import PROSE
from enbanc.masking.match.dictionary import lemmas
from enbanc.masking.match.words import DETERMINERS, GRAMMAR, ROLES, Ordinary, is_among, is_generic

Tokens = Sequence[re.Match[str]]

_CONTEXT = 4
"""Words and signs on each side of a candidate."""
_READINGS = 2
"""The passages in which a candidate is read."""
_NO_NAME = GRAMMAR | ROLES


class Candidate(NamedTuple):
    """Tokens of which the rules may make a name or an address, if the model agrees."""

    start: int
    end: int
    key: int
    """The same for the same words in the same kind of place. Negative if all are words of the trade."""


class Readings:
    """How often the model has read each candidate, so far in one text."""

    def __init__(self) -> None:
        self._counts = Counter[int]()

    def familiar(self, keys: Collection[int]) -> frozenset[int]:
        """Counts the next passage's candidates, and gives those that it need not read."""
        counts = self._counts
        counts.update(keys)
        return frozenset([key for key in keys if counts[key] > (1 if key < 0 else _READINGS)])


def candidates(tokens: Tokens, ordinary: Ordinary) -> Iterator[Candidate]:
    words, end = [token[0] for token in tokens], 0
    unusual = {word for word in set(words) if _is_unusual(word, ordinary)}
    for is_unusual, group in itertools.groupby(words, unusual.__contains__):
        run = list(group)
        start, end = end, end + len(run)
        if not is_unusual or (len(run) == 1 and is_among(run[0], _NO_NAME)):
            continue
        previous = words[start - 1].lower() if start else ""
        if not all(map(is_generic, run)):
            # Beside another number, a street or a town is another address.
            numbers = [word for word in words[max(start - 1, 0) : end + 1] if word[0].isdigit()]
            place = previous in DETERMINERS, previous.isalpha()
            yield Candidate(start, end, abs(hash((*place, *run, *numbers))))
        elif previous not in DETERMINERS:  # The rules never take "the Purchase Price" for a name.
            yield Candidate(start, end, -abs(hash((previous.isalpha(), *run))))


def excerpts(tokens: Tokens, ordinary: Ordinary, familiar: Container[int]) -> list[range]:
    """The tokens around the first of each candidate whose key is not `familiar`, within its sentence."""
    found, met = list[range](), set[int]()
    for start, end, key in candidates(tokens, ordinary):
        if key not in familiar and key not in met:
            met.add(key)
            first, last = start, end
            while start - first < _CONTEXT and not _is_break(tokens, first):
                first -= 1
            while last - end < _CONTEXT and not _is_break(tokens, last):
                last += 1
            if found and first + _is_break(tokens, first) <= found[-1].stop:
                first = found.pop().start
            found.append(range(first, last))
    return found


def _is_unusual(word: str, ordinary: Ordinary) -> bool:
    """Whether it has a capital, or is a rare noun. THE and OF get theirs from a clause in capitals."""
    if word != word.lower():
        return not (word.isupper() and len(word) > 1 and word.lower() in GRAMMAR)
    return len(word) > 3 and word.islower() and not ordinary(word) and "NOUN" in (lemmas(word) or ["NOUN"])


def _is_break(tokens: Tokens, at: int) -> bool:
    """Whether a sentence surely starts with that token, or there is none."""
    if not 0 < at < len(tokens):
        return True
    text, start = tokens[at].string, tokens[at].start()
    if text[start - 1] == "\n" and PROSE.match(text, start):
        return tokens[at - 1][0] in (".", "\n")
    ended = at > 1 and tokens[at - 1][0] == "." and len(last := tokens[at - 2][0]) > 4 and last.islower()
    return ended and text[start - 1].isspace()
