"""What a search means: which spellings count as the same, and where a text matches."""

import functools
import itertools
import re
import unicodedata
from collections.abc import Sequence

import msgspec

from enbanc.domain.normal_forms import decomposed
from enbanc.domain.strokes import STROKED

MOST_WORDS = 16
_LONGEST_WORD = 200
_CONTEXT = 80
"""Characters shown on each side of a match."""
_IGNORED = re.compile("[\0\u00ad\u0300-\u036f\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufe00-\ufe0f\ufeff]")
"""Accents, once decomposed, and characters that take no room on a page."""
_NOT_PLAIN = re.compile(rb"([\0`\x80-\xff][\0`\x80-\xff]*)")
_PLAIN = {"'": "‘’‚‛ʼ′`", '"': "“”„‟«»", "-": "‐‒–—―−"}
_PART_OF_A_WORD = "#%&@§¶‰"
"""Unicode calls these punctuation, but 15% is not 15."""


class Match(msgspec.Struct, frozen=True):
    """A word that a search found, with what stands on either side of it."""

    before: str
    text: str
    after: str


def fold(text: str) -> str:
    """One spelling for all that read alike. `fold(a + b)` is as long as `fold(a) + fold(b)`."""
    parts = _NOT_PLAIN.split(text.encode(errors="surrogatepass").lower())
    # Most of a contract is ASCII, which needs no more than that. The rest is folded in one go.
    rest = _fold(b"\n".join(parts[1::2]).decode(errors="surrogatepass"))
    parts[1::2] = rest.encode(errors="surrogatepass").split(b"\n")[: len(parts) // 2]
    return b"".join(parts).decode(errors="surrogatepass")


def _fold(text: str) -> str:
    text = _IGNORED.sub("", decomposed(decomposed(text).casefold()))
    for stroked, plain in STROKED.items():
        text = text.replace(stroked, plain)
    for plain, others in _PLAIN.items():
        for other in others:
            text = text.replace(other, plain)
    return text


def query_words(query: str) -> list[str]:
    """The folded words that a text must hold, each anywhere inside one of its own words."""
    words = fold(query).split()
    marks = {each for each in set("".join(words)) if unicodedata.category(each).startswith("P")}
    around = "".join(marks.difference(_PART_OF_A_WORD))
    bare = [stripped for word in words if (stripped := word.strip(around))]
    return list(dict.fromkeys(word[:_LONGEST_WORD] for word in bare or words))[:MOST_WORDS]


def distinct_words(text: str) -> str:
    """A short form of `text` that holds a word of a query exactly when `fold(text)` does."""
    return " ".join(dict.fromkeys(fold(text).split()))


def first_match(texts: Sequence[str], words: list[str]) -> Match | None:
    """Where `texts` first hold `words` as a phrase, or else the longest. A word's start is preferred."""
    each = [re.escape(word) for word in sorted(words, key=len, reverse=True)]
    wanted, folding = [r"\W{1,8}+".join(map(re.escape, words)), *each], functools.cache(fold)
    for pattern, text in itertools.product([rf"(?<!\w){one}" for one in wanted] + wanted, texts):
        if found := re.search(pattern, folding(text)):
            start, stop = _unfolded(text, found.start()), _unfolded(text, found.end())
            stop = max(stop, start + 1)  # the word may be part of what one character folds to
            return Match(
                text[max(0, start - _CONTEXT) : start], text[start:stop], text[stop : stop + _CONTEXT]
            )
    return None


def _unfolded(text: str, length: int) -> int:
    """How many characters of `text`, at most, fold to no more than `length`."""
    low, high = 0, len(text)
    while low < high:
        middle = (low + high + 1) // 2
        if (folded := len(fold(text[low:middle]))) <= length:
            low, length = middle, length - folded
        else:
            high = middle - 1
    return low
