"""A session's events as an OpenAI answer.

The stream has no `id:` lines and no named events, since the stock client breaks on both.
"""

import msgspec
from msgspec import UNSET, UnsetType

from enbanc.domain.events import Commit, Done
from enbanc.domain.session import Session
from enbanc.gateway import sse
from enbanc.gateway.events import Event
from enbanc.gateway.openai.shapes import Choice, Completion, Said, StreamOptions, Usage
from enbanc.gateway.replies import ApiError, draining

_encode = msgspec.json.Encoder().encode


class Answer:
    """The answer to a request for a completion."""

    whole_object = chunk_object = "text_completion"

    def __init__(self, session: Session, options: StreamOptions) -> None:
        self.done: Done | None = None
        self._session = session
        self._options = options

    def frames(self, event: Event) -> bytes:
        if isinstance(event, Commit):
            return self._chunk(event.text, None, event.start + len(event.tokens)) if event.text else b""
        if not isinstance(event, Done):
            return sse.HEARTBEAT
        self.done = event
        if failure := self._failure(event):
            return (self._chunk(event.text, None, event.count) if event.text else b"") + _frame(failure.body)
        frames = self._chunk(event.text, event.finish_reason, event.count)
        if self._options.include_usage:
            frames += _frame(self._completion(self.chunk_object, [], self._usage(event.count)))
        return frames + b"data: [DONE]\n\n"

    def farewell(self, reason: ApiError) -> bytes:
        """A stream that just stops looks complete to the stock client."""
        return b"" if self.done else _frame(reason.body)

    def whole(self, text: str) -> Completion:
        """The answer that is not streamed. Set `done` first."""
        if self.done is None:
            raise draining()
        if failure := self._failure(self.done):
            raise failure
        choice = self._whole_choice(text, self.done.finish_reason)
        return self._completion(self.whole_object, [choice], self._usage(self.done.count))

    def _whole_choice(self, text: str, finish_reason: str) -> Choice:
        return Choice(finish_reason, text=text)

    def _chunk_choice(self, text: str, finish_reason: str | None) -> Choice:
        return Choice(finish_reason, text=text)

    def _chunk(self, text: str, finish_reason: str | None, count: int) -> bytes:
        usage: Usage | UnsetType | None = UNSET
        if self._options.include_usage:
            usage = self._usage(count) if self._options.continuous_usage_stats else None
        return _frame(self._completion(self.chunk_object, [self._chunk_choice(text, finish_reason)], usage))

    def _completion(self, kind: str, choices: list[Choice], usage: Usage | UnsetType | None) -> Completion:
        session = self._session
        created = int(session.created_at)
        return Completion(session.id, kind, created, session.roster, session.settings.seed, choices, usage)

    def _usage(self, count: int) -> Usage:
        return Usage(len(self._session.prompt), count, len(self._session.prompt) + count)

    def _failure(self, done: Done) -> ApiError | None:
        """OpenAI has no finish reason for these ends. Clients do not retry a 410."""
        if done.finish_reason in ("stop", "length"):
            return None
        message = f"session {self._session.id} ended early: {done.error or done.finish_reason}"
        return ApiError(410, done.finish_reason, message)


class ChatAnswer(Answer):
    whole_object, chunk_object = "chat.completion", "chat.completion.chunk"
    _introduced = False

    def _whole_choice(self, text: str, finish_reason: str) -> Choice:
        return Choice(finish_reason, message=Said(text))

    def _chunk_choice(self, text: str, finish_reason: str | None) -> Choice:
        said, self._introduced = Said(text, UNSET if self._introduced else "assistant"), True
        return Choice(finish_reason, delta=said)


def _frame(data: object) -> bytes:
    return b"data: %b\n\n" % _encode(data)
