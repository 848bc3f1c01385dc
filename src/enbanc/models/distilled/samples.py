"""The text that a 4-gram is distilled from: long continuations of public text, two bytes a token."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np

from enbanc.client import Session
from enbanc.client.shapes import Options
from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import ModelError
from enbanc.models.distilled import generating
from enbanc.models.distilled.generating import Request
from enbanc.models.distilled.train import (
    LOT_SAMPLES,
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    Text,
    digest,
    draw_prompts,
)

_SAMPLE = np.dtype(("<u2", PROMPT_TOKENS + OUTPUT_TOKENS))
_OPTIONS = Options(max_tokens=OUTPUT_TOKENS, temperature=1, top_p=1, ignore_eos=True)


class Samples:
    """A line that names the tokenizer, then each sample's prompt and output."""

    def __init__(self, file: BinaryIO, path: Path, tokenizer: Tokenizer) -> None:
        self._file, self._path, self._start, self._tokenizer = file, path, file.tell(), tokenizer
        file.truncate(self._start + len(self) * _SAMPLE.itemsize)  # a crash may have torn the last one

    def __len__(self) -> int:
        return (self._file.seek(0, os.SEEK_END) - self._start) // _SAMPLE.itemsize

    @property
    def tokens(self) -> int:
        return len(self) * OUTPUT_TOKENS

    def requests(self, public: I32, wanted: int) -> Iterator[Request]:
        """Those that would bring the file to `wanted` samples."""
        for number in range(len(self), wanted):
            [prompt] = draw_prompts(public, self._tokenizer.opening, 1, number).tolist()
            yield Request(number, prompt, _OPTIONS)

    def add(self, request: Request, session: Session) -> None:
        self._file.write(np.array(session.prompt_token_ids + session.tokens, _SAMPLE.base).tobytes())
        self._file.flush()

    def texts(self, count: int) -> Iterator[Text]:
        """The first `count` samples."""
        size = self._tokenizer.vocabulary.size
        self._file.seek(self._start)
        for first in range(0, count, LOT_SAMPLES):
            lot = np.frombuffer(self._file.read(min(LOT_SAMPLES, count - first) * _SAMPLE.itemsize), _SAMPLE)
            if lot.max() >= size:
                raise ModelError(f"{self._path} is damaged: it holds tokens that the tokenizer lacks")
            yield digest(lot.astype(np.int32), size)


@contextlib.contextmanager
def opened(path: Path, tokenizer: Tokenizer) -> Iterator[Samples]:
    with generating.opened(path, f"enbanc samples 1 {tokenizer.splitter}") as file:
        yield Samples(file, path, tokenizer)
