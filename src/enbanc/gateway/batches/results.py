"""The lines of result files. Each is made from its sessions whenever it is read, so it goes when they go."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.domain.events import Commit, Done
from enbanc.domain.request import ResponseSessionRequest
from enbanc.domain.session import Detail, Session, Transcript
from enbanc.domain.text import ThoughtText
from enbanc.gateway.batches import lines
from enbanc.gateway.batches.shapes import STOPS, BatchError
from enbanc.gateway.context import Gateway
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.revealing import for_streaming
from enbanc.gateway.openai import responses
from enbanc.gateway.openai.answers import Answer, ChatAnswer
from enbanc.gateway.openai.running import Indexed
from enbanc.gateway.openai.shapes import MODEL, Choices, Usage
from enbanc.store import Store
from enbanc.store.tables import batch_ids
from enbanc.store.tables.batches import BatchRecord, LineResult, StopReason

_SESSIONS_AT_ONCE = 16
"""Each may have the longest prompt."""
_ESCAPES = {end.encode(): b"\\u%04x" % ord(end) for end in "\x85\u2028\u2029"}
"""Python's `splitlines` would cut a line at these."""


class _Written(NamedTuple):
    session: Session
    tokens: list[int]
    text: str
    thought: ThoughtText


def id_prefix(batch: BatchRecord) -> str:
    return ResponseSessionRequest.id_prefix * (batch.order.endpoint == "/v1/responses")


def sessions_of(batch: BatchRecord, result: LineResult) -> list[str]:
    prefix = id_prefix(batch)
    return [prefix + result.session(batch.id, n) for n in range(result.choices)]


def stopped(reason: StopReason) -> ApiError:
    return ApiError(410, *STOPS[reason])


async def render(
    gateway: Gateway, batch: BatchRecord, results: Sequence[LineResult]
) -> AsyncIterator[tuple[LineResult, bytes]]:
    """Each result as its sessions now have it, and its line. The sessions must have ended."""
    ids = [session for each in results if not each.failure for session in sessions_of(batch, each)]
    written = _read(gateway, ids)
    for result in results:
        body = None
        if not result.failure:
            choices = [await anext(written) for _ in range(result.choices)]
            try:
                body, tokens = await _answer(batch, [_finished(batch, each) for each in choices], result.n)
                thought_tokens = sum(each.thought.tokens for each in choices if each)
                result = replace(result, tokens=tokens, thought_tokens=thought_tokens)
            except ApiError as error:
                result = lines.failed(result, error)
        line = _line(batch, result, body)
        yield replace(result, size=len(line)), line


async def growth(store: Store, batch: BatchRecord) -> int:
    """The bytes that its output file has gained, or lost, by lines whose sessions were deleted."""
    gained, deleted = 0, await store.batches.deleted_sessions(batch.id, id_prefix(batch))
    if places := [batch_ids.place_of(name) for name in deleted]:
        async for page in store.batches.results(batch.id, min(places), max(places)):
            for result in page:
                if not (result.failure or deleted.isdisjoint(sessions_of(batch, result))):
                    gained += len(_line(batch, lines.failed(result, lines.deleted()), None)) - result.size
    return gained


async def _read(gateway: Gateway, ids: list[str]) -> AsyncIterator[_Written | None]:
    for at in range(0, len(ids), _SESSIONS_AT_ONCE):
        some = ids[at : at + _SESSIONS_AT_ONCE]
        found = {
            each.session.id: each for each in await gateway.store.history.read_many(some, 0, Detail.STATE)
        }
        for name in some:
            yield await _written(gateway, found[name]) if name in found else None


async def _written(gateway: Gateway, transcript: Transcript) -> _Written:
    await asyncio.sleep(0)
    text, session = await gateway.sessions.text(transcript), for_streaming(transcript.session)
    # A line can have 128 choices, and its answer needs only the length of their prompts.
    light = replace(session, prompt=range(len(session.prompt)), prompt_text="", messages=())
    return _Written(light, transcript.tokens, text, await gateway.sessions.thought(transcript))


def _finished(batch: BatchRecord, written: _Written | None) -> _Written:
    if written is None:
        raise lines.deleted()
    session, reason = written.session, written.session.finish_reason
    if reason == "cancelled" and batch.stop_reason:
        raise stopped(batch.stop_reason)
    if reason not in ("stop", "length"):
        raise ApiError(410, str(reason), f"session {session.id} ended early: {session.failure or reason}")
    return written


async def _answer(batch: BatchRecord, choices: list[_Written], n: int) -> tuple[object, tuple[int, int, int]]:
    """What the endpoint would have answered, and the tokens read, cached and written."""
    if batch.order.endpoint == "/v1/responses":
        [(session, _, text, thought)] = choices
        tokens = len(session.prompt), session.cached_tokens, session.count
        return responses.with_text(session, text, thought), tokens

    async def events() -> AsyncIterator[Indexed]:
        for index, (session, tokens, text, thought) in enumerate(choices):
            assert session.finish_reason
            unknown = session.masking.unknown_placeholders(text) if session.masking else []
            yield index, Commit(0, tokens, text, thought.text)
            yield (
                index,
                Done(session.finish_reason, len(tokens), "", None, unknown, thought_tokens=thought.tokens),
            )

    kind = Answer if batch.order.endpoint == "/v1/completions" else ChatAnswer
    whole = await kind([each.session for each in choices], Choices(model=MODEL, n=n)).whole(events())
    usage = whole.usage
    assert isinstance(usage, Usage)
    return whole, (usage.prompt_tokens, usage.prompt_tokens_details["cached_tokens"], usage.completion_tokens)


def _line(batch: BatchRecord, result: LineResult, body: object) -> bytes:
    """A failure is given both as the endpoint's answer and as `error`, since programs look in either."""
    name, status, error = batch_ids.result(batch.id, result.place), 200, None
    if result.failure:
        status, code, message, param = result.failure
        message = f"line {result.line}: {message}" if result.line else f"request {result.place}: {message}"
        body, error = (
            ApiError(status, code, message, param).body,
            BatchError(code, message, param, result.line),
        )
    response = {"status_code": status, "request_id": name, "body": body}
    line = msgspec.json.encode(
        {"id": name, "custom_id": result.custom_id, "response": response, "error": error}
    )
    if not line.isascii():
        for end, escape in _ESCAPES.items():
            line = line.replace(end, escape)
    return line + b"\n"
