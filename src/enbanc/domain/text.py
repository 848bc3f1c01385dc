"""Output tokens to text: the seam with the prompt, unfinished characters, a thought and the end."""

import codecs
import re
from collections.abc import Sequence
from typing import Literal, NamedTuple

from enbanc.domain.session import LAST_TOKENS
from enbanc.domain.settings import Settings
from enbanc.domain.thought import Phase, Thinking, possible_start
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


def drops_space(tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings) -> bool:
    """Whether a space at the start of the output is no part of its text."""
    opens_text = tokenizer.leading_space and not any(tokenizer.pieces[token] for token in reversed(prompt))
    return opens_text or settings.space_in_prompt


def _decoder_after(tokenizer: Tokenizer, prompt: Sequence[int]) -> codecs.IncrementalDecoder:
    """A prompt given as tokens may end inside a character, which the output then finishes."""
    decoder = _Decoder(INVALID_BYTES)
    decoder.decode(b"".join([tokenizer.pieces[token] for token in prompt[-_LONGEST_UNFINISHED:]]))
    return decoder


def ends_within_a_character(tokenizer: Tokenizer, prompt: Sequence[int]) -> bool:
    return bool(_decoder_after(tokenizer, prompt).getstate()[0])


class TextStream:
    """Follows one session's output tokens.

    The text released through token N depends only on the first N tokens, however they were fed.
    To resume at N, feed the first N and ignore what they release. When the session has ended, for
    whatever reason, its whole text is all that was released followed by `held`.

    A thought at the start is no part of the text, and no stop string is looked for in it.
    """

    def __init__(self, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings) -> None:
        self.count = 0
        """The output tokens taken so far."""
        self.finish_reason: Finish | None = None
        self.thinking = Thinking(settings.thought) if settings.thought else None
        """None once the clause has begun."""
        self.gives_thought = False
        """For `ThoughtStream`: it then releases the thought instead, and ends with that."""
        self._pieces = tokenizer.pieces
        self._ends = () if settings.ignore_eos else tokenizer.vocabulary.ends
        self._max_tokens = settings.max_tokens
        self._stops = [stop for stop in settings.stop if stop]
        self._doubtful = ""
        self._ends_with_clause = settings.stop_at_clause_end
        self._watched = self._stops + [_BLANK_LINE] * self._ends_with_clause
        self._recent = tokenizer.decode(prompt[-LAST_TOKENS:]) if self._ends_with_clause else ""
        """The text just before `_doubtful`, if the clause's end is looked for."""
        self._drop_space = drops_space(tokenizer, prompt, settings)
        self._decoder = _decoder_after(tokenizer, prompt)

    @property
    def held(self) -> str:
        """The text held back: a possible start of a stop string, and an unfinished character."""
        unfinished = self._decoder.getstate()[0].decode(errors=INVALID_BYTES)
        if not (thinking := self.thinking):
            return self._doubtful + unfinished
        text = thinking.held + unfinished
        if self.gives_thought:
            text = text.strip() if thinking.phase is Phase.UNDECIDED else text.rstrip()
            return text if thinking.has_thought and thinking.phase < Phase.CLOSED else ""
        return "" if thinking.has_thought else text[: min(self._matches(text), default=len(text))]

    def feed(self, tokens: Sequence[int]) -> Fed:
        """Take the next output tokens, as far as the session's end."""
        if self.finish_reason is not None:
            return Fed(0, "")
        tokens = tokens[: self._max_tokens - self.count]
        for end in self._ends:
            if end in tokens:
                tokens = tokens[: tokens.index(end) + 1]
        if self.thinking:
            fed = self._through_thought(self.thinking, tokens)
        else:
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

    def _through_thought(self, thinking: Thinking, tokens: Sequence[int]) -> Fed:
        """Its steps double, and halve again to find the very token with which the phase comes."""
        goal, taken, step, thought = Phase.CLOSED if self.gives_thought else Phase.CLAUSE, 0, 1, ""
        while taken < len(tokens) and thinking.phase < goal:
            some, state, drop_space = tokens[taken : taken + step], self._decoder.getstate(), self._drop_space
            after, released = thinking.after(self._decode(some))
            if after.phase >= goal and len(some) > 1:
                self._decoder.setstate(state)
                self._drop_space, step = drop_space, len(some) // 2
            else:
                thinking, taken, step, thought = after, taken + len(some), 2 * step, thought + released
        self.thinking = thinking
        if self.gives_thought:
            self.finish_reason = "stop" if thinking.phase >= goal else None
            return Fed(taken, thought)
        if thinking.phase < goal:
            return Fed(taken, "")
        self.thinking = None
        if not self._watched:
            return Fed(len(tokens), thinking.held + self._decode(tokens[taken:]))
        self._doubtful, self._recent = thinking.held, "" if thinking.has_thought else self._recent
        first = self._until_stop(())
        rest = Fed(0, "") if self.finish_reason else self._until_stop(tokens[taken:])
        return Fed(taken + rest.taken, first.text + rest.text)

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
            safe = min(possible_start(text, stop) for stop in self._watched)
            self._doubtful, self._recent = text[safe:], (self._recent + text[:safe])[-_FULL_LINE:]
            return Fed(len(tokens), text[:safe])
        if len(tokens) <= 1:
            self.finish_reason = "stop"
            self._doubtful = ""
            self._decoder.reset()
            return Fed(len(tokens), text[: min(matches)])
        state, self._drop_space = before
        self._decoder.setstate(state)
        first = self._until_stop(tokens[: len(tokens) // 2])
        if self.finish_reason:
            return first
        second = self._until_stop(tokens[first.taken :])
        return Fed(first.taken + second.taken, first.text + second.text)


class ThoughtStream:
    """Follows the thought at the start of a session's output, as a `TextStream` follows the clause."""

    def __init__(self, stream: TextStream) -> None:
        """`stream` is a new one of that session's. If it puts masked names back, so does this."""
        self._stream = stream
        self._shown = bool(stream.thinking and stream.thinking.marks.shown)
        stream.gives_thought = True

    @property
    def ended(self) -> bool:
        return self._stream.finish_reason is not None

    @property
    def count(self) -> int:
        """The tokens that the thought has taken, with its marks."""
        thinking = self._stream.thinking
        return self._stream.count if thinking and thinking.has_thought else 0

    @property
    def held(self) -> str:
        """What ends the thought if the session is stopped now."""
        return self._stream.held if self._shown and not self.ended else ""

    def feed(self, tokens: Sequence[int]) -> str:
        if self.ended:
            return ""
        released = self._stream.feed(tokens).text
        if not self._shown:
            return ""
        return released + self._stream.held if self.ended else released

    def read(self, tokens: Sequence[int], *, whole: bool) -> "ThoughtText":
        """All of it, from a session's first token on. `whole` says that no more tokens will come."""
        return ThoughtText(self.feed(tokens) + self.held * whole, self.count)


class ThoughtText(NamedTuple):
    text: str = ""
    tokens: int = 0
