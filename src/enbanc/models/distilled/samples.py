"""Text for a drafter, generated through the ordinary API and kept in a file so that a run can go on later."""

import contextlib
import fcntl
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import BinaryIO

import numpy as np

from enbanc.client import Client, ClientError
from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import ModelError
from enbanc.models.distilled.train import (
    LOT_SAMPLES,
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    Text,
    digest,
    draw_prompts,
)

_SAMPLE = np.dtype(("<u2", PROMPT_TOKENS + OUTPUT_TOKENS))


class Samples:
    """A line that names the tokenizer, then each sample's prompt and output."""

    def __init__(self, file: BinaryIO, path: Path, tokenizer: Tokenizer) -> None:
        header = f"enbanc samples 1 {tokenizer.splitter}\n".encode()
        self._file, self._path, self._start, self._size = file, path, len(header), tokenizer.vocabulary.size
        file.seek(0)
        if not (found := file.read(len(header))):
            file.write(header)
        elif found != header:
            raise ModelError(f"{path} does not hold samples made with this tokenizer: name another file")
        file.truncate(self._start + len(self) * _SAMPLE.itemsize)  # a crash may have torn the last one

    def __len__(self) -> int:
        return (self._file.seek(0, os.SEEK_END) - self._start) // _SAMPLE.itemsize

    def add(self, sample: list[int]) -> None:
        self._file.write(np.array(sample, _SAMPLE.base).tobytes())
        self._file.flush()

    def texts(self, count: int) -> Iterator[Text]:
        """The first `count` samples."""
        self._file.seek(self._start)
        for first in range(0, count, LOT_SAMPLES):
            lot = np.frombuffer(self._file.read(min(LOT_SAMPLES, count - first) * _SAMPLE.itemsize), _SAMPLE)
            if lot.max() >= self._size:
                raise ModelError(f"{self._path} is damaged: it holds tokens that the tokenizer lacks")
            yield digest(lot.astype(np.int32), self._size)


@contextlib.contextmanager
def opened(path: Path, tokenizer: Tokenizer) -> Iterator[Samples]:
    """The text can quote the firms' documents, so only its owner may read a new file."""
    with open(path, "a+b", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ModelError(f"another run is using {path}: wait for it, or name another file") from None
        yield Samples(file, path, tokenizer)


def generate_sample(
    client: Client, tokenizer: Tokenizer, prompt: list[int], stop: threading.Event
) -> list[int]:
    """The prompt and its output, or nothing once `stop` is set. The session is erased either way."""
    session = client.start(prompt, max_tokens=OUTPUT_TOKENS, temperature=1, top_p=1, ignore_eos=True)
    try:
        if session.prompt != tokenizer.decode(prompt):
            raise ClientError(
                "the cluster reads these tokens as other text: its firms have another tokenizer"
            )
        if any(stop.is_set() for _ in client.stream(session.id)):
            return []
        session = client.get(session.id)
    finally:
        with contextlib.suppress(ClientError):
            client.call("DELETE", f"/v1/sessions/{session.id}", object)
    if len(session.tokens) < OUTPUT_TOKENS:
        reason = session.error or session.finish_reason
        raise ClientError(f"a session ended early ({reason}); the same command goes on from here")
    return prompt + session.tokens


def generate(
    client: Client,
    tokenizer: Tokenizer,
    public: I32,
    samples: Samples,
    wanted: int,
    sessions: int,
    progress: Callable[[str, int, int], None],
) -> None:
    """Add samples until there are `wanted`, with that many `sessions` open at once."""
    numbers, lock, stop = iter(range(len(samples), wanted)), threading.Lock(), threading.Event()

    def lane() -> None:
        for number in numbers:
            [prompt] = draw_prompts(public, tokenizer.opening, 1, number).tolist()
            if not (sample := generate_sample(client, tokenizer, prompt, stop)):
                return
            with lock:
                samples.add(sample)
                progress("Generating", len(samples), wanted)

    with ThreadPoolExecutor(sessions) as pool:
        try:
            for ended in as_completed([pool.submit(lane) for _ in range(sessions)]):
                ended.result()
        finally:
            stop.set()
