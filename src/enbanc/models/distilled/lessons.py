"""The text that a network is tuned on: short sessions from public prompts, each with its seed."""

import bisect
import contextlib
import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, BinaryIO

import msgspec

from enbanc.client import Session
from enbanc.client.shapes import Options
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import ModelError
from enbanc.models.distilled import generating
from enbanc.models.distilled.generating import Request
from enbanc.models.distilled.prompts import Prompts

DEFAULT_TOKENS = 15_000
TEMPERATURE = 0.7
"""The gateway's default, so most users'."""
_OPTIONS = Options(max_tokens=128, temperature=TEMPERATURE, top_p=1)
_HELD_OUT_ONE_IN = 8

_Tokens = Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(min_length=1)]


class Lesson(msgspec.Struct, frozen=True):
    number: int
    seed: Annotated[int, msgspec.Meta(ge=0, lt=2**53)]
    prompt: _Tokens
    output: _Tokens


class Lessons:
    """A line that names the tokenizer, then a line of JSON for each lesson."""

    def __init__(self, file: BinaryIO, path: Path, tokenizer: Tokenizer) -> None:
        self._file = file
        self.training: list[Lesson] = []
        self.held_out: list[Lesson] = []
        start, content = file.tell(), file.read()
        whole = content[: content.rfind(b"\n") + 1]  # a crash may have torn the last line
        try:
            for lesson in msgspec.json.Decoder(Lesson).decode_lines(whole):
                if max(lesson.prompt + lesson.output) >= tokenizer.vocabulary.size:
                    raise ModelError(f"{path} is damaged: it holds tokens that the tokenizer lacks")
                self._keep(lesson)
        except msgspec.DecodeError as error:
            raise ModelError(f"{path} is damaged: {error}") from None
        file.truncate(start + len(whole))

    @property
    def tokens(self) -> int:
        return length(self.training)

    def first(self, tokens: int) -> list[Lesson]:
        """The fewest lessons to train on that have that many tokens."""
        ends = list(itertools.accumulate(len(lesson.output) for lesson in self.training))
        return self.training[: bisect.bisect_left(ends, tokens) + 1]

    def suffice(self, tokens: int) -> bool:
        return self.tokens >= tokens and bool(self.held_out)

    def requests(self, prompts: Prompts, tokens: int) -> Iterator[Request]:
        """New ones, for as long as the file has too few `tokens`."""
        last = max((lesson.number for lesson in self.training + self.held_out), default=-1)
        for number in itertools.takewhile(lambda _: not self.suffice(tokens), itertools.count(last + 1)):
            yield Request(number, prompts.draw(number, held_out=_is_held_out(number)), _OPTIONS)

    def add(self, request: Request, session: Session) -> None:
        lesson = Lesson(request.number, session.seed, session.prompt_token_ids, session.tokens)
        self._file.write(msgspec.json.encode(lesson) + b"\n")
        self._file.flush()
        self._keep(lesson)

    def _keep(self, lesson: Lesson) -> None:
        (self.held_out if _is_held_out(lesson.number) else self.training).append(lesson)


def length(lessons: Iterable[Lesson]) -> int:
    """Of their outputs together, in tokens."""
    return sum(len(lesson.output) for lesson in lessons)


def _is_held_out(number: int) -> bool:
    return number % _HELD_OUT_ONE_IN == 0


@contextlib.contextmanager
def opened(path: Path, tokenizer: Tokenizer) -> Iterator[Lessons]:
    with generating.opened(path, f"enbanc lessons 1 {tokenizer.splitter}") as file:
        yield Lessons(file, path, tokenizer)
