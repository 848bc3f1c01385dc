"""The events of a request's sessions as a completion, with one choice for each session.

The stream has no `id:` lines and no named events, since the stock client breaks on both.
"""

from collections.abc import AsyncIterator

import msgspec
from msgspec import UNSET, UnsetType

from enbanc.domain.events import Commit, Done
from enbanc.domain.session import Session
from enbanc.domain.tools import joined
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, draining
from enbanc.gateway.openai.running import Indexed, ended_early
from enbanc.gateway.openai.shapes import Called, Choice, Choices, Completion, Said, ToolCall, Usage

_encode = msgspec.json.Encoder().encode


class Answer:
    """The answer to a request for a completion."""

    whole_object = chunk_object = "text_completion"

    def __init__(self, sessions: list[Session], asked: Choices) -> None:
        self.sessions = sessions
        self.streamed = asked.stream
        self._options = asked.stream_options
        self._n = asked.n
        self._counts = [0] * len(sessions)
        self._thought_tokens = 0
        self._ends: dict[int, str] = {}
        self._unknown: dict[int, list[str]] = {}
        self._failure: ApiError | None = None
        self._spoken: set[int] = set()

    def opening(self) -> bytes:
        """The stock client's accumulator breaks unless several choices first appear in order."""
        several = len(self.sessions) > 1
        return b"".join(self._chunk(index, "") for index in range(len(self.sessions)) if several)

    def frames(self, indexed: Indexed) -> bytes:
        index, event = indexed
        if not isinstance(event, Commit | Done):
            return sse.comment(event)
        self._note(index, event)
        return (
            self._chunk(index, event.text, event.thought)
            if event.text or event.thought or index in self._ends
            else b""
        )

    def farewell(self, reason: ApiError) -> bytes:
        """A stream that just stops looks complete to the stock client, so it always gets a last word."""
        if len(self._ends) < len(self.sessions):
            return _frame((self._failure or reason).body)
        usage = self._completion(self.chunk_object, [], self._usage())
        return (_frame(usage) if self._options.include_usage else b"") + b"data: [DONE]\n\n"

    async def whole(self, events: AsyncIterator[Indexed]) -> Completion:
        """The answer that is not streamed."""
        pieces: list[list[str]] = [[] for _ in self.sessions]
        thoughts: list[list[str]] = [[] for _ in self.sessions]
        async for index, event in events:
            if isinstance(event, Commit | Done):
                self._note(index, event)
                pieces[index].append(event.text)
                if event.thought:
                    thoughts[index].append(event.thought)
        if len(self._ends) < len(self.sessions):
            raise self._failure or draining()
        choices = [
            self._whole_choice(index, "".join(text), "".join(thoughts[index]))
            for index, text in enumerate(pieces)
        ]
        return self._completion(self.whole_object, choices, self._usage())

    def _note(self, index: int, event: Commit | Done) -> None:
        if isinstance(event, Commit):
            self._counts[index] += len(event.tokens)
        elif ended_early(event):  # OpenAI has no finish reason for these ends. Clients do not retry a 410.
            message = f"session {self.sessions[index].id} ended early: {event.error or event.finish_reason}"
            self._failure = ApiError(410, event.finish_reason, message)
        else:
            self._ends[index], self._unknown[index] = event.finish_reason, event.unknown_placeholders
            self._thought_tokens += event.thought_tokens

    def _whole_choice(self, index: int, text: str, thought: str) -> Choice:
        return Choice(index, self._ends[index], text=text)

    def _chunk_choice(self, index: int, text: str, thought: str) -> Choice:
        return Choice(index, self._ends.get(index), text=text)

    def _chunk(self, index: int, text: str, thought: str = "") -> bytes:
        usage: Usage | UnsetType | None = UNSET
        if self._options.include_usage:
            usage = self._usage() if self._options.continuous_usage_stats else None
        choice = self._chunk_choice(index, text, thought)
        self._spoken.add(index)
        return _frame(self._completion(self.chunk_object, [choice], usage))

    def _completion(self, kind: str, choices: list[Choice], usage: Usage | UnsetType | None) -> Completion:
        for choice in choices:
            choice.unknown_placeholders = self._unknown.get(choice.index) or UNSET
            own = self.sessions[choice.index]
            if choice.finish_reason and own.masking:
                choice.possible_verbs = own.masking.possible_verbs or UNSET
            if len(self.sessions) > 1:
                choice.session, choice.seed = own.id, own.settings.seed
        first = self.sessions[0]
        created, seed = int(first.created_at), first.settings.seed
        return Completion(first.id, kind, created, first.roster, seed, first.service_tier, choices, usage)

    def _usage(self) -> Usage:
        """A prompt counts once, however many choices it has, and is as cached as the least cached of them."""
        prompts = [self.sessions[at : at + self._n] for at in range(0, len(self.sessions), self._n)]
        read, written = sum(len(choices[0].prompt) for choices in prompts), sum(self._counts)
        cached = sum(min(session.cached_tokens for session in choices) for choices in prompts)
        details = {"reasoning_tokens": self._thought_tokens} if self._thought_tokens else UNSET
        return Usage(read, written, read + written, {"cached_tokens": cached}, details)


class ChatAnswer(Answer):
    whole_object, chunk_object = "chat.completion", "chat.completion.chunk"

    def __init__(self, sessions: list[Session], asked: Choices) -> None:
        super().__init__(sessions, asked)
        self._readers = [
            each.settings.constraint and each.settings.constraint.call_reader() for each in sessions
        ]

    def _whole_choice(self, index: int, text: str, thought: str) -> Choice:
        said = self._said(index, text, thought)
        for call in said.tool_calls or ():
            call.index, said.content = UNSET, said.content or None
        return Choice(index, self._finish_reason(index), message=said)

    def _chunk_choice(self, index: int, text: str, thought: str) -> Choice:
        said = self._said(index, text, thought)
        said.role = UNSET if index in self._spoken else "assistant"
        return Choice(index, self._finish_reason(index), delta=said)

    def _said(self, index: int, text: str, thought: str) -> Said:
        calls = []
        if reader := self._readers[index]:
            text, more = reader.feed(text, last=index in self._ends)
            for number, name, arguments in joined(more).values():
                calls.append(call := ToolCall(Called(arguments), index=number))
                if name is not None:
                    call.function.name, call.type = name, "function"
                    call.id = f"call_{self.sessions[index].id}_{number}"
        return Said(text, reasoning_content=thought or UNSET, tool_calls=calls or UNSET)

    def _finish_reason(self, index: int) -> str | None:
        """A call that is cut off says `length`, or a client would run it."""
        reason, reader = self._ends.get(index), self._readers[index]
        return "tool_calls" if reason == "stop" and reader and reader.calls else reason


def _frame(data: object) -> bytes:
    return b"data: %b\n\n" % _encode(data)
