"""The tokens of the stretches of text that each user has lately sent. See journal/tokenizing-once.md."""

import hashlib
import re
import threading
from collections.abc import Iterator
from itertools import islice

from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking.cache import Cache

_STRETCH = 2000
"""Characters, at least."""
_AT_ONCE = 32
"""Stretches in one call. After each, the thread must win the interpreter back from the event loop."""
_MOST_BYTES = 64 << 20
_SAMPLE = 1 << 18
_BETWEEN_WORDS = re.compile(r"[^\W\d_](?= [^\W\d_])")
_LEAD = "a"
"""It stands for the text before a stretch, since a tokenizer treats the start of a text differently."""


class TooManyTokens(Exception):
    """The rest of the text was not split."""

    def __init__(self, first: list[int], text: str) -> None:
        self.first, self.text = first, text


class TokenCache:
    """Safe to share between threads. No entry serves two users, so its speed tells her nothing of others."""

    def __init__(self) -> None:
        self._entries = Cache(_MOST_BYTES)
        self._lock = threading.Lock()
        self._ids: dict[int, int] = {}

    def interned(self, tokens: list[int]) -> list[int]:
        """With one object for each id, so that a prompt takes 8 bytes a token rather than 40."""
        return list(map(self._ids.setdefault, tokens, tokens))

    def split(self, user: str, tokenizer: Tokenizer, most: int, text: str) -> list[int]:
        """As `tokenizer.split_each([text])[0]`. It gives up soon after `most` tokens."""
        if len(text) < _STRETCH:
            return self.interned(tokenizer.split_each([text])[0])
        tokens, [lead], stretches = list[int](), tokenizer.split_each([_LEAD]), _stretches(tokenizer, text)
        skipped = 0
        while some := list(islice(stretches, _AT_ONCE)):
            if len(tokens) > most:
                raise TooManyTokens(tokens, text)
            keys = [hashlib.sha256((tokenizer.fingerprint + each).encode()).digest() for each in some]
            with self._lock:
                known = {key: ids for key in keys if (ids := self._entries.get(user, key))}
            if new := {key: each for key, each in zip(keys, some, strict=True) if key not in known}:
                _require_few(tokenizer, "".join(new.values()), most, text)
                split = tokenizer.split_each(list(new.values()))
                known |= {key: tuple(self.interned(ids)) for key, ids in zip(new, split, strict=True)}
                with self._lock:
                    for key in new:
                        self._entries.put(user, key, known[key], 8 * len(known[key]))
            for key in keys:
                tokens += known[key][skipped:]
                skipped = len(lead)
        return tokens

    def expire(self) -> None:
        with self._lock:
            self._entries.expire()

    def users(self) -> set[str]:
        with self._lock:
            return self._entries.users()

    def forget(self, user: str) -> None:
        with self._lock:
            self._entries.forget(user)


def _stretches(tokenizer: Tokenizer, text: str) -> Iterator[str]:
    """Each but the first has `_LEAD` before it. Cuts follow line ends, so an edit moves only the nearest."""
    start, lead = 0, ""
    while tokenizer.splits_locally and (at := start + _STRETCH) < len(text):
        marks = (text.find(mark, at, at + _STRETCH) for mark in "\n.")
        gaps = _BETWEEN_WORDS.finditer(text, next((mark for mark in marks if mark > 0), at))
        if not (cut := next((gap.end() for gap in gaps if tokenizer.ends_word(gap[0])), 0)):
            break
        yield lead + text[start:cut]
        start, lead = cut, _LEAD
    yield lead + text[start:]


def _require_few(tokenizer: Tokenizer, uncut: str, most: int, text: str) -> None:
    """Megabytes with no cut in them would take a tokenizer hundreds, so their start speaks for them."""
    if len(uncut) > 2 * _SAMPLE:
        [first] = tokenizer.split_each([uncut[:_SAMPLE]])
        if len(first) * len(uncut) > most * _SAMPLE:
            raise TooManyTokens(first, text)
