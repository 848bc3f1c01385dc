"""Has the cluster write text for a drafter, through the ordinary API, into a file that can be added to."""

import contextlib
import fcntl
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol

from enbanc.client import Client, ClientError, Session
from enbanc.client.shapes import Options, Prompt
from enbanc.domain.tokenizer import SAMPLE, Tokenizer
from enbanc.models.card import ModelError


class Request(NamedTuple):
    number: int
    prompt: Prompt
    options: Options


class Collection(Protocol):
    """A file of generated text. Its methods are called one at a time."""

    def add(self, request: Request, session: Session) -> None: ...

    @property
    def tokens(self) -> int:
        """How many it holds to train on."""


@contextlib.contextmanager
def opened(path: Path, header: str) -> Iterator[BinaryIO]:
    """The file that starts with the line `header`, to append to and to read from after that line.

    The text can quote the firms' documents, so only its owner may read a new file.
    """
    line = f"{header}\n".encode()
    with open(path, "a+b", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ModelError(f"another run is using {path}: wait for it, or name another file") from None
        file.seek(0)
        if not (found := file.read(len(line))):
            file.write(line)
        elif found != line:
            raise ModelError(
                f"{path} does not hold samples for this kind of drafter and this tokenizer: name another file"
            )
        yield file


def generate(
    client: Client,
    tokenizer: Tokenizer,
    requests: Iterator[Request],
    collection: Collection,
    sessions: int,
    progress: Callable[[int], None],
) -> None:
    """Run the `requests`, that many `sessions` at once. Only these sessions' text is ever read."""
    lock, stop = threading.Lock(), threading.Event()
    tokens = tokenizer.encode(SAMPLE)
    with _erased(client, client.start(tokens, max_tokens=1)) as session:
        if session.prompt != tokenizer.decode(tokens):
            raise ClientError("the cluster reads tokens as other text: its firms have another tokenizer")

    def lane() -> None:
        while True:
            with lock:
                request = next(requests, None)
            if request is None or (session := _run(client, request, stop)) is None:
                return
            with lock:
                collection.add(request, session)
                progress(collection.tokens)

    with ThreadPoolExecutor(sessions) as pool:
        try:
            for ended in as_completed([pool.submit(lane) for _ in range(sessions)]):
                ended.result()
        finally:
            stop.set()


@contextlib.contextmanager
def _erased(client: Client, session: Session) -> Iterator[Session]:
    try:
        yield session
    finally:
        with contextlib.suppress(ClientError):
            client.call("DELETE", f"/v1/sessions/{session.id}", object)


def _run(client: Client, request: Request, stop: threading.Event) -> Session | None:
    """The finished session, or nothing once `stop` is set."""
    with _erased(client, client.start(request.prompt, **request.options)) as started:
        if any(stop.is_set() for _ in client.stream(started.id)):
            return None
        session = client.get(started.id)
    if session.finish_reason != "stop" and len(session.tokens) < session.max_tokens:
        reason = session.error or session.finish_reason
        raise ClientError(f"a session ended early ({reason}); the same command goes on from here")
    return session
