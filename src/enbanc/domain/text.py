"""Output tokens to text: the seam with the prompt, unfinished characters, stop strings, the end."""

import codecs
import re
from collections.abc import Sequence
from typing import Literal, NamedTuple

from enbanc.domain.session import LAST_TOKENS
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import INVALID_BYTES, Tokenizer

Finish = Literal["stop", "length"]

_Decoder = codecs.getincrementaldecoder("utf-8")
_LONGEST_UNFINISHED = 3
_BLANK_LINE, _FULL_LINE = "\n\n", 60
_CLAUSE_END = re.compile(
    rf"""{_BLANK_LINE}(?<=[^\n]{{{_FULL_LINE}}}..)(?:(?<=\...)|(?<=\.["”’')]..))""", re.DOTALL
)
"""A blank line after a full stop, perhaps in quotes or brackets. A shorter line is taken for a heading."""


class Fed(NamedTuple):
    """What a call to `TextStream.feed` made of its tokens."""

    taken: int
    """How many of them belong to the session. The rest come after its end."""
    text: str
    """The text that they released. It is never taken back."""


class TextStream:
    """Follows one session's output tokens.

    The text released through token N depends only on the first N tokens, however they were fed.
    To resume at N, feed the first N and ignore what they release. When the session has ended, for
    whatever reason, its whole text is all that was released followed by `held`.
    """

    def __init__(self, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings) -> None:
        self.count = 0
        """The output tokens taken so far."""
        self.finish_reason: Finish | None = None
        self._pieces = pieces = tokenizer.pieces
        self._ends = () if settings.ignore_eos else tokenizer.vocabulary.ends
        self._max_tokens = settings.max_tokens
        self._stops = [stop for stop in settings.stop if stop]
        self._doubtful = ""
        self._ends_with_clause = settings.stop_at_clause_end
        self._watched = self._stops + [_BLANK_LINE] * self._ends_with_clause
        self._recent = tokenizer.decode(prompt[-LAST_TOKENS:]) if self._ends_with_clause else ""
        """The text just before `_doubtful`, if the clause's end is looked for."""
        opens_text = tokenizer.leading_space and not any(pieces[token] for token in reversed(prompt))
        self._drop_space = opens_text or settings.space_in_prompt
        # A prompt given as tokens may end inside a character, which the output then finishes.
        self._decoder = _Decoder(INVALID_BYTES)
        self._decoder.decode(b"".join([pieces[token] for token in prompt[-_LONGEST_UNFINISHED:]]))

    @property
    def held(self) -> str:
        """The text held back: a possible start of a stop string, and an unfinished character."""
        return self._doubtful + self._decoder.getstate()[0].decode(errors=INVALID_BYTES)

    def feed(self, tokens: Sequence[int]) -> Fed:
        """Take the next output tokens, as far as the session's end."""
        if self.finish_reason is not None:
            return Fed(0, "")
        tokens = tokens[: self._max_tokens - self.count]
        for end in self._ends:
            if end in tokens:
                tokens = tokens[: tokens.index(end) + 1]
        fed = self._until_stop(tokens) if self._watched else Fed(len(tokens), self._decode(tokens))
        self.count += fed.taken
        if fed.taken and tokens[fed.taken - 1] in self._ends:
            self.finish_reason = "stop"
        if self.finish_reason is None and self.count == self._max_tokens:
            self.finish_reason = "length"
        return fed

    def _decode(self, tokens: Sequence[int]) -> str:
        data = b"".join([self._pieces[token] for token in tokens])
        if self._drop_space and data:
            self._drop_space = False
            data = data.removeprefix(b" ")
        return self._decoder.decode(data)

    def _matches(self, text: str) -> list[int]:
        """The places in `text` before which a setting ends the session."""
        matches = [text.index(stop) for stop in self._stops if stop in text]
        if self._ends_with_clause and (end := _CLAUSE_END.search(self._recent + text, len(self._recent))):
            matches.append(end.start() - len(self._recent))
        return matches

    def _until_stop(self, tokens: Sequence[int]) -> Fed:
        """Takes all the tokens in one step, unless they complete a stop string: then it halves them."""
        before = self._decoder.getstate(), self._drop_space
        text = self._doubtful + self._decode(tokens)
        if not (matches := self._matches(text)):
            safe = min(_possible_start(text, stop) for stop in self._watched)
            self._doubtful, self._recent = text[safe:], (self._recent + text[:safe])[-_FULL_LINE:]
            return Fed(len(tokens), text[:safe])
        if len(tokens) == 1:
            self.finish_reason = "stop"
            self._doubtful = ""
            self._decoder.reset()
            return Fed(1, text[: min(matches)])
        state, self._drop_space = before
        self._decoder.setstate(state)
        first = self._until_stop(tokens[: len(tokens) // 2])
        if self.finish_reason:
            return first
        second = self._until_stop(tokens[first.taken :])
        return Fed(first.taken + second.taken, first.text + second.text)


def _possible_start(text: str, stop: str) -> int:
    """The first place from which the rest of `text` could grow into `stop`."""
    start = text.find(stop[0], max(len(text) - len(stop), 0))
    while start >= 0 and not stop.startswith(text[start:]):
        start = text.find(stop[0], start + 1)
    return len(text) if start < 0 else start
