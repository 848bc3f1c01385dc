"""A session as a response of OpenAI's Responses API, whole or as a stream of numbered events.

Events are made token by token, so an event's number and content follow from the stored session alone.
That is what lets any gateway resume a stream after any number.
"""

from collections.abc import AsyncIterator
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from enbanc.domain.events import Commit, Done
from enbanc.domain.session import FinishReason, ServiceTier, Session
from enbanc.domain.text import TextStream, ThoughtStream, ThoughtText
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, draining
from enbanc.gateway.openai.running import Indexed, Running
from enbanc.gateway.openai.shapes import MODEL, THOUGHT_ID

Status = Literal["in_progress", "completed", "incomplete", "cancelled", "failed"]

_STATUSES: dict[FinishReason | None, Status] = {
    None: "in_progress",
    "stop": "completed",
    "length": "incomplete",
    "cancelled": "cancelled",
    "roster_retired": "failed",
    "failed": "failed",
}
_encode = msgspec.json.Encoder().encode


class OutputText(msgspec.Struct):
    text: str
    type: str = "output_text"
    annotations: list[str] = []
    logprobs: list[str] = []


class OutputMessage(msgspec.Struct, tag="message"):
    id: str
    status: Status
    content: list[OutputText]
    role: str = "assistant"


class ReasoningText(msgspec.Struct):
    text: str
    type: str = "reasoning_text"


class Reasoning(msgspec.Struct, tag="reasoning"):
    id: str
    content: list[ReasoningText]
    summary: list[str] = []


class ResponseUsage(msgspec.Struct):
    input_tokens: int
    output_tokens: int
    total_tokens: int
    input_tokens_details: dict[str, int]
    output_tokens_details: dict[str, int]


class Response(msgspec.Struct, kw_only=True):
    """`id` is the session's. `seed`, `roster`, `unknown_placeholders` and `possible_verbs` are ours."""

    id: str
    object: str = "response"
    model: str = MODEL
    created_at: int
    status: Status
    output: list[Reasoning | OutputMessage] = []
    usage: ResponseUsage | None = None
    error: dict[str, str | None] | None = None
    incomplete_details: dict[str, str] | None = None
    background: bool | None = None
    """Only the request that starts it knows."""
    previous_response_id: str | None
    max_output_tokens: int
    temperature: float
    top_p: float
    service_tier: ServiceTier
    seed: int
    roster: str
    unknown_placeholders: list[str] | UnsetType = UNSET
    possible_verbs: tuple[str, ...] | UnsetType = UNSET
    parallel_tool_calls: bool = False
    tool_choice: str = "none"
    tools: list[str] = []


def begun(session: Session, background: bool | None = None) -> Response:
    settings = session.settings
    return Response(
        id=session.id,
        created_at=int(session.created_at),
        status="in_progress",
        background=background,
        previous_response_id=session.parent,
        max_output_tokens=settings.max_tokens,
        temperature=settings.temperature,
        top_p=settings.top_p,
        service_tier=session.service_tier,
        seed=settings.seed,
        roster=session.roster,
    )


def with_text(session: Session, text: str, thought: ThoughtText, background: bool | None = None) -> Response:
    """The response as far as `session` has got. `thought` and `text` are what its tokens say."""
    response, read = begun(session, background), len(session.prompt)
    response.status = status = _STATUSES[session.finish_reason]
    own: Status = status if status in ("in_progress", "completed") else "incomplete"
    response.output = [_reasoning(session, thought.text)] if thought.text else []
    response.output.append(OutputMessage(_item_id(session), own, [OutputText(text)]))
    if session.masking:
        response.unknown_placeholders = session.masking.unknown_placeholders(text) or UNSET
        response.possible_verbs = session.masking.possible_verbs or UNSET
    response.usage = ResponseUsage(
        read,
        session.count,
        read + session.count,
        {"cached_tokens": session.cached_tokens, "cache_write_tokens": 0},
        {"reasoning_tokens": thought.tokens},
    )
    if status == "incomplete":
        response.incomplete_details = {"reason": "max_output_tokens"}
    elif status in ("cancelled", "failed"):
        why = "it was cancelled" if status == "cancelled" else session.failure or "its roster was retired"
        response.error = {"code": "server_error", "message": why, "type": "server_error", "param": None}
    return response


class ResponseStream:
    """Takes a session's events from its first token on, and renders those numbered above `after`."""

    def __init__(
        self,
        run: Running,
        text: TextStream,
        thought: ThoughtStream | None,
        after: int = -1,
        background: bool | None = None,
    ) -> None:
        self.final: Response | None = None
        self._run = run
        self._text = text
        self._thought = thought
        self._after = after
        self._background = background
        self._number = -1
        self._said: list[str] = []
        self._thought_said: list[str] = []
        self._thought_place = {
            "item_id": THOUGHT_ID + self._session.id,
            "output_index": 0,
            "content_index": 0,
        }
        self._place: dict[str, object] = {}
        """That of the message's text. It is empty until it is known whether a thought comes first."""

    @property
    def _session(self) -> Session:
        return self._run.sessions[0]

    def opening(self) -> bytes:
        response = begun(self._session, self._background)
        frames = self._frame("created", response=response) + self._frame("in_progress", response=response)
        return frames if self._thought else frames + self._begin_message()

    def frames(self, indexed: Indexed) -> bytes:
        _, event = indexed
        if isinstance(event, Commit):
            return b"".join(map(self._token, event.tokens))
        if not isinstance(event, Done):
            return sse.comment(event)
        held = b"" if self._place else self._think(event.thought) + self._begin_message()
        held += self._delta(event.text) if event.text else b""
        text, thought = "".join(self._said), ThoughtText("".join(self._thought_said), event.thought_tokens)
        ended = msgspec.structs.replace(
            self._session, count=event.count, finish_reason=event.finish_reason, failure=event.error
        )
        self.final = final = with_text(ended, text, thought, self._background)
        if final.error:  # Some clients read nothing else of a stream's last event.
            final.incomplete_details = {"reason": str(event.finish_reason)}
        return (
            held
            + self._frame("output_text.done", **self._place, text=text, logprobs=[])
            + self._frame("content_part.done", **self._place, part=OutputText(text))
            + self._frame("output_item.done", output_index=len(final.output) - 1, item=final.output[-1])
            # OpenAI has no event for a cancellation.
            + self._frame("incomplete" if final.status == "cancelled" else final.status, response=final)
        )

    async def whole(self, events: AsyncIterator[Indexed]) -> Response:
        """The answer that is not streamed."""
        async for event in events:
            self.frames(event)
        if (final := self.final) is None:
            raise draining()
        if (problem := final.error) and (details := final.incomplete_details):
            raise ApiError(410, details["reason"], f"session {final.id} ended early: {problem['message']}")
        return final

    def farewell(self, reason: ApiError) -> bytes:
        """The stock client raises only if it finds `error`. The event takes no number of its own."""
        if self.final:
            return b""
        problem = msgspec.structs.asdict(reason.body.error)
        last = {
            **problem,
            "error": problem,
            "type": "error",
            "sequence_number": max(self._number, self._after),
        }
        return b"event: error\ndata: %b\n\n" % _encode(last)

    def _token(self, token: int) -> bytes:
        text = self._text.feed([token]).text
        if self._place or not self._thought:
            return self._delta(text)
        frames = self._think(self._thought.feed([token]))
        return frames + self._begin_message() + self._delta(text) if self._thought.ended else frames

    def _think(self, thought: str) -> bytes:
        if not thought:
            return b""
        frames = b""
        if not self._thought_said:
            frames += self._frame("output_item.added", output_index=0, item=_reasoning(self._session))
            frames += self._frame("content_part.added", **self._thought_place, part=ReasoningText(""))
        self._thought_said.append(thought)
        return frames + self._frame("reasoning_text.delta", **self._thought_place, delta=thought)

    def _begin_message(self) -> bytes:
        """It also ends any thought."""
        frames, index = b"", 0
        if thought := "".join(self._thought_said):
            frames += self._frame("reasoning_text.done", **self._thought_place, text=thought)
            frames += self._frame("content_part.done", **self._thought_place, part=ReasoningText(thought))
            frames += self._frame("output_item.done", output_index=0, item=_reasoning(self._session, thought))
            index = 1
        item = OutputMessage(_item_id(self._session), "in_progress", [])
        self._place = {"item_id": item.id, "output_index": index, "content_index": 0}
        frames += self._frame("output_item.added", output_index=index, item=item)
        return frames + self._frame("content_part.added", **self._place, part=OutputText(""))

    def _delta(self, text: str) -> bytes:
        self._said.append(text)
        return self._frame("output_text.delta", **self._place, delta=text, logprobs=[])

    def _frame(self, kind: str, **fields: object) -> bytes:
        self._number += 1
        if self._number <= self._after:
            return b""
        fields |= {"type": f"response.{kind}", "sequence_number": self._number}
        return b"event: response.%b\ndata: %b\n\n" % (kind.encode(), _encode(fields))


def _reasoning(session: Session, thought: str = "") -> Reasoning:
    return Reasoning(THOUGHT_ID + session.id, [ReasoningText(thought)] if thought else [])


def _item_id(session: Session) -> str:
    return f"msg_{session.id}"
