"""Which words the model reads: those around a candidate that it has not met often enough.

The model takes most of detection's time, and most of a contract is words in lower case and the same few
defined terms. See journal/cheap-masking.md.
"""

import hashlib
import itertools
import re
from collections import Counter
from collections.abc import Collection, Container, Iterator, Sequence
from typing import NamedTuple

from enbanc.masking.match.dictionary import lemmas
from enbanc.masking.match.words import (
    BODIES,
    DETERMINERS,
    GRAMMAR,
    PUBLIC,
    ROLES,
    Ordinary,
    is_among,
    is_generic,
    listed,
)

Tokens = Sequence[re.Match[str]]

_CONTEXT = 4
"""Words and signs on each side of a candidate. At a passage's start, all come after it."""
_READINGS = 2
"""The passages in which a candidate is read."""
_NO_NAME = GRAMMAR | ROLES
_ALSO_NAMES = listed("card cash court crown day god gross head justice key land law price target")
"""Words of the trade that are also people's names."""
_ABSTRACT = re.compile(
    r"(?i)\w{4,}(?:[st]ion|ity|[ae]nce|ment|ness|ing|[^e]ed|[^l]ly|lly|[ai]ble|ive|ous|ory|ic|ism)s?"
)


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
    generic = set(filter(is_generic, unusual))
    for is_unusual, group in itertools.groupby(words, unusual.__contains__):
        run = list(group)
        start, end = end, end + len(run)
        if not is_unusual or (len(run) == 1 and is_among(run[0], _NO_NAME)):
            continue
        previous = words[start - 1].lower() if start else ""
        has_article = previous in DETERMINERS
        is_body = len(run) > 1 and any(word.lower() in BODIES for word in run)
        own = [word for word in run if word not in generic and (is_body or not _is_shouted(word, ordinary))]
        if not own:
            # The rules never take "the Purchase Price" for a name.
            if not has_article and (is_body or any(_may_be_a_person(word, run) for word in run)):
                yield Candidate(start, end, -_key(previous.isalpha(), *run))
        elif is_body or len(own) > 1 or not (has_article and ordinary(own[0])):  # Nor "the Larger Work".
            # Beside another number, a street or a town is another address.
            numbers = [word for word in words[max(start - 1, 0) : end + 1] if word[0].isdigit()]
            yield Candidate(start, end, _key(has_article, previous.isalpha(), *run, *numbers))


def excerpts(tokens: Tokens, ordinary: Ordinary, familiar: Container[int]) -> list[range]:
    """The tokens around the first of each candidate whose key is not `familiar`."""
    found, met = list[range](), set[int]()
    for start, end, key in candidates(tokens, ordinary):
        if key not in familiar and key not in met:
            met.add(key)
            first = max(start - _CONTEXT, 0)
            last = min(first + end - start + 2 * _CONTEXT, len(tokens))
            if found and first <= found[-1].stop:
                first = found.pop().start
            found.append(range(first, last))
    return found


def _key(*parts: object) -> int:
    """Unlike `hash`, it is the same in every process."""
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=7).digest())


def _is_unusual(word: str, ordinary: Ordinary) -> bool:
    """Whether it has a capital, or is no English word. THE and OF get theirs from a clause in capitals."""
    if word != word.lower():
        return not (word.isupper() and len(word) > 1 and word.lower() in GRAMMAR)
    return len(word) > 3 and word.islower() and not (ordinary(word) or is_abstract(word) or lemmas(word))


def _is_shouted(word: str, ordinary: Ordinary) -> bool:
    """Whether it is prose in capitals, as STATED, FULLY and DOES are. A name would be in a base form."""
    if not (word.isupper() and len(word) > 1 and ordinary(word)):
        return False
    parts = lemmas(word)
    may_name = not parts or "NOUN" in parts or word.lower() in (*parts.get("ADJ", ()), *parts.get("VERB", ()))
    return is_abstract(word) or "AUX" in parts or not may_name


def _may_be_a_person(word: str, run: Sequence[str]) -> bool:
    """Of a word of the trade, such as Price, or Sonia, which in capitals is a rate of interest."""
    if word.lower() in _ALSO_NAMES:
        return len(run) > 1 or word.istitle()
    return word.istitle() and word.lower() in PUBLIC


def is_abstract(word: str) -> bool:
    """Whether it ends as Attribution and Protected do, and few names."""
    return bool(_ABSTRACT.fullmatch(word))
