"""The refusal of a prompt that is too long, with a number of words whose removal is enough."""

import math
import re
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from enbanc.domain.masks import LABEL, Mask
from enbanc.domain.request import Overlong, RequestError
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.starting.token_cache import TooManyTokens

_PLACEHOLDER = re.compile(rf"\[{LABEL.pattern}\]".encode())
_SEAM = 3
"""Words to spare, since those on each side of a cut may be split anew."""
_SURELY_FITS = 0.85
"""Of the room, for a text that is so long that it was not masked, or not read to its end."""


def exactly(error: Overlong, tokenizer: Tokenizer) -> RequestError:
    """Enough wherever she cuts: the most words that any run of the excess tokens spells.

    A placeholder counts as the words that she sees in its place.
    """
    words, excess = _words_so_far(tokenizer, error.prompt, error.masks), len(error.prompt) - error.room
    cut = int((words[excess:] - words[:-excess]).max(initial=0)) + _SEAM
    return _advising(str(error), error.param, cut, words[-1])


def unmasked(error: Overlong, tokenizer: Tokenizer, limit: int, room: int) -> RequestError:
    words = _words_so_far(tokenizer, error.prompt)
    message = f"prompt has {len(error.prompt):,} tokens before masking; the limit is {limit:,}"
    return _advising(message, error.param, words[-1] - _fitting(words, room), words[-1])


def unread(error: TooManyTokens, tokenizer: Tokenizer, field: str, limit: int, room: int) -> RequestError:
    total = len(_word_starts(error.text.encode()))
    cut = total - _fitting(_words_so_far(tokenizer, error.first), room)
    return _advising(f"prompt has far too many tokens; the limit is {limit:,}", field, cut, total)


def _advising(message: str, field: str | None, cut: int, total: int) -> RequestError:
    cut = 10 * math.ceil(cut / 10)
    advice = f"; cut about {cut:,} words" if 0 < cut < total else ""  # Some scripts have no spaces.
    return RequestError(message + advice, field, "context_length_exceeded")


def _fitting(words: NDArray[np.int64], room: int) -> int:
    run = min(room, len(words) - 1)
    return int((words[run:] - words[:-run]).min() * _SURELY_FITS * room / run)


def _words_so_far(tokenizer: Tokenizer, tokens: list[int], masks: Sequence[Mask] = ()) -> NDArray[np.int64]:
    """How many have begun by the end of each token."""
    pieces = [tokenizer.pieces[token] for token in tokens]
    text, ends = b"".join(pieces), np.cumsum(np.fromiter(map(len, pieces), np.int32))
    words = np.searchsorted(_word_starts(text), ends)
    hidden, more = {mask.placeholder.encode(): len(mask.text.split()) - 2 for mask in masks}, 0 * words
    for found in _PLACEHOLDER.finditer(text):
        more[np.searchsorted(ends, found.end())] += hidden.get(found[0], 0)
    words += np.cumsum(more)
    return words


def _word_starts(text: bytes) -> NDArray[np.int64]:
    blank = np.frombuffer(b" " + text.replace("\xa0".encode(), b"  "), np.uint8) <= ord(" ")
    return np.flatnonzero(blank[:-1] & ~blank[1:])
