"""One line of an input file: what it asks for, and how its sessions start."""

import contextlib
import datetime
import hashlib
import re
from collections.abc import AsyncIterator, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import msgspec
import structlog

from enbanc.chores import describe
from enbanc.domain.masks import AskedTerms
from enbanc.domain.request import (
    MAX_SEED,
    RequestError,
    SessionRequest,
    convert,
    dated,
    parse_object,
)
from enbanc.gateway.batches.uploads import BLANK
from enbanc.gateway.context import MAX_BODY, Gateway, require_few_brackets
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.openai import conversations, requests
from enbanc.gateway.openai.messages import session_of
from enbanc.gateway.openai.shapes import ChatRequest, Delivery, Message, ResponseRequest
from enbanc.gateway.starting.intake import Ask, Asker
from enbanc.store import Store, StoreError
from enbanc.store.tables.batches import BatchRecord, LineResult
from enbanc.store.tables.files import LARGEST_PIECE
from enbanc.store.tables.scopes import scope_of

_LONGEST_ID = 512
_HIDE = re.compile(
    rb"""[Hh](?i:ide) (?: (?<=[^A-Za-z\s]....) | (?<=[a-z]H...) | (?<=[{,"]\s....) )
           s?\s? [^\w\s]{0,6} \s{0,20} [:\[]
         | "mask" \s{0,9} : \s{0,9} \[""",
    re.VERBOSE,
)
"""That word as the end of a field's name, however it was mistyped by hand, or a list in place of a mask."""
_MATTER = re.compile(rb'mat+e?r[\w ]{0,9}"\s*:', re.IGNORECASE)
"""That word in a field's name, also if it is mistyped."""
_SOURCE = re.compile(rb'"(?:id|previous_response_id)"\s*:\s*"(\w{24,70})"')
_BARRED = "earlier_hide_failed"
_SEAM = 40
"""The bytes of one piece in which `_HIDE` may begin, and end in the next."""
_NAMES = {
    "/v1/completions": ("prompt", "max_tokens"),
    "/v1/chat/completions": ("messages", "max_completion_tokens"),
    "/v1/responses": ("input", "max_output_tokens"),
}


@dataclass
class Line:
    result: LineResult
    """As far as it is known. It has a failure once the line is refused."""
    content: bytearray = field(default_factory=bytearray)
    body: requests.Fields = field(default_factory=dict)
    delivery: Delivery | None = None
    may_hide: bool = False
    """Whether it has a field called `hide` anywhere, even if it cannot be parsed, or an unknown `mask`."""
    _completions: list[SessionRequest] = field(default_factory=list)

    @property
    def sources(self) -> list[str]:
        """The sessions that it names anywhere. They are known even if it cannot be parsed."""
        found = (Message("assistant", "", id=name.decode()) for name in _SOURCE.findall(self.content))
        return list(dict.fromkeys(filter(None, map(session_of, found))))

    def check(self, endpoint: str) -> None:
        """All that needs no roster and no store."""
        with self._refusing():
            if not self.content:
                raise deleted()
            if len(self.content) > MAX_BODY:
                raise ApiError(413, "body_too_large", f"it is over {MAX_BODY:,} bytes; shorten the prompt")
            self._unwrap(_parsed(bytes(self.content).rstrip(BLANK)), endpoint)
            mask = self.body.get("mask")
            self.may_hide |= not _is_understood(mask) or (isinstance(mask, dict) and "hide" in mask)
            with requests.explained(self.body, *_NAMES[endpoint]):
                if endpoint == "/v1/responses":
                    self.delivery, choices, n = requests.response(self.body), 1, 1
                elif endpoint == "/v1/chat/completions":
                    self.delivery = chat = requests.chat(self.body)
                    choices = n = chat.n
                else:
                    self._completions, completion = requests.completion(self.body)
                    self.delivery, choices, n = completion, len(self._completions), completion.n
            if self.delivery.stream:
                raise RequestError("a batch cannot stream; leave stream out", "stream")
            self.result = msgspec.structs.replace(self.result, choices=choices, n=n)

    async def start(self, gateway: Gateway, asker: Asker, batch: BatchRecord) -> None:
        """Saves its sessions, or else its Hides. It raises only what is no fault of the line's."""
        if not self.result.failure:
            with self._refusing(), requests.explained(self.body, *_NAMES[batch.order.endpoint]):
                ask = await self._ask(gateway, asker)
                await gateway.intake.start_all(asker, lambda chat: _repeatable(ask(chat), asker, batch))
        if self.result.failure and self.may_hide:
            await self._keep_hides(gateway, asker)

    def heed(self, unsaved_hides: Mapping[str, LineResult]) -> None:
        """Refuses it if it may need an earlier line's Hides that were not kept. Sources may need any."""
        if not self.delivery or self.result.failure:
            return
        for scope in (
            unsaved_hides if unsaved_hides and self.sources else ("", scope_of(self.delivery.matter))
        ):
            if (earlier := unsaved_hides.get(scope)) and earlier.place < self.result.place:
                message = (
                    f"line {earlier.line} has terms to hide that could not be kept; correct it first"
                    if earlier.line
                    else f"request {earlier.place} was lost with any Hides in it; upload the file anew"
                )
                self.refuse(ApiError(400, _BARRED, message, "mask"))

    def refuse(self, error: ApiError) -> None:
        self.result = failed(self.result, error)

    def refuse_as_erased(self, error: ApiError, *, is_lost: bool = False) -> None:
        """A line that went with its session had saved its Hides. One that `is_lost` may not have."""
        self.refuse(error)
        if is_lost:
            self.result = msgspec.structs.replace(self.result, unsaved_hides="")

    async def _keep_hides(self, gateway: Gateway, asker: Asker) -> None:
        """Saves those that can be read. If there may be others, its result notes their scope."""
        scope = ""
        try:
            envelope = _parsed(bytes(self.content).rstrip(BLANK))
            fields = envelope | body if isinstance(body := envelope.get("body"), dict) else envelope
            label, mask = fields.get("matter"), fields.get("mask")
            stated = {} if label is None else {"matter": label}
            if len(_MATTER.findall(self.content)) == ("matter" in fields):
                scope = scope_of(convert(stated, SessionRequest).matter)
            if isinstance(mask, dict) and "hide" in mask:
                hides = convert(stated | {"mask": {"hide": mask["hide"]}}, SessionRequest)
                await gateway.intake.keep_hides(asker.user, hides)
                if scope and _is_understood(mask) and len(_HIDE.findall(self.content)) < 2:
                    return
        except (ApiError, StoreError):
            raise
        except RequestError:
            pass
        except Exception as error:  # or one line would hold up its batch until it expires
            structlog.get_logger().error("a line's Hides could not be kept", error=describe(error))
        self.result = msgspec.structs.replace(self.result, unsaved_hides=scope)

    async def _ask(self, gateway: Gateway, asker: Asker) -> Ask:
        if isinstance(self.delivery, ResponseRequest):
            conversation = await conversations.gather(gateway, asker.user, self.delivery)
            return partial(requests.response_sessions, self.delivery, *conversation)
        if isinstance(self.delivery, ChatRequest):
            return partial(requests.chat_sessions, self.delivery)
        return lambda _: self._completions

    def _unwrap(self, fields: requests.Fields, endpoint: str) -> None:
        name, body = fields.pop("custom_id", None), fields.pop("body", None)
        if not (isinstance(name, str) and 0 < len(name) <= _LONGEST_ID and name == _as_text(name)):
            raise RequestError(f"custom_id must be text of 1 to {_LONGEST_ID} characters", "custom_id")
        self.result = msgspec.structs.replace(self.result, custom_id=name)
        if fields.pop("method", None) != "POST":
            raise RequestError('method must be "POST"', "method")
        if fields.pop("url", None) != endpoint:
            raise RequestError(f"url must be the batch's endpoint, {endpoint}", "url", "mismatched_url")
        if not isinstance(body, dict):
            raise RequestError("body must be a JSON object", "body")
        for other in fields:  # A misplaced `mask` must not be passed over.
            other = _as_text(other[:64])
            raise RequestError(f"{other} is no field of a line; parameters go in body", other)
        self.body = {name: value for name, value in body.items() if value is not None}
        self.body["service_tier"] = "flex"

    @contextlib.contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except RequestError as error:
            self.refuse(ApiError(400, error.code, str(error), error.param))
        except ApiError as error:
            if error.status in (401, 429) or error.status >= 500:
                raise
            self.refuse(error)
        except StoreError:
            raise
        except Exception as error:  # or one line would hold up its batch until it expires
            structlog.get_logger().error("a line of a batch failed", error=describe(error))
            self.refuse(ApiError(500, "internal_error", "the gateway failed; its log says why"))


def _is_understood(mask: object) -> bool:
    """Any other field or value may be meant as a Hide."""
    known = isinstance(mask, dict) and mask.keys() <= set(AskedTerms.__struct_fields__)
    return known or not mask or mask is True


def _repeatable(asked: list[SessionRequest], asker: Asker, batch: BatchRecord) -> list[SessionRequest]:
    """Its seeds and date follow from its batch, since a restore may run a line again."""
    line, date = asker.line, datetime.datetime.fromtimestamp(batch.created_at, datetime.UTC).date()
    assert line

    def settled(choice: int, request: SessionRequest) -> SessionRequest:
        drawn = int.from_bytes(hashlib.sha256(f"{asker.key_id} {line.stem(choice)}".encode()).digest())
        seed = drawn % (MAX_SEED + 1) if request.seed is None else request.seed
        return msgspec.structs.replace(dated(request, date), seed=seed)

    return [settled(*each) for each in enumerate(asked[line.saved :])]


def deleted() -> ApiError:
    return ApiError(410, "session_deleted", "a session of this line was deleted, and the line with it")


def failed(result: LineResult, error: ApiError) -> LineResult:
    problem = error.body.error
    return msgspec.structs.replace(
        result, failure=(error.status, problem.code, problem.message, problem.param)
    )


async def read(store: Store, file: str, count: int) -> AsyncIterator[Line]:
    """Each of a file's `count` requests. An erased one is empty, and an overlong one is cut short."""
    line, seam = Line(LineResult(1, None, None)), b""
    async for pieces in store.files.pieces(file):
        for piece in pieces:
            while line.result.place < piece.place:
                yield line
                line = Line(LineResult(line.result.place + 1, None, None))
            if piece.place:
                seam *= bool(piece.part)
                line.may_hide |= bool(_HIDE.search(seam + piece.content))
                seam = piece.content[-_SEAM:]
            # A line of which a piece was given up as lost must not run without it.
            if piece.place and len(line.content) == piece.part * LARGEST_PIECE <= MAX_BODY:
                line.result = LineResult(piece.place, piece.line, None)
                line.content += piece.content
    yield line
    for place in range(line.result.place + 1, count + 1):
        yield Line(LineResult(place, None, None))


def _parsed(content: bytes) -> requests.Fields:
    try:
        require_few_brackets(content)
        return parse_object(content)
    except RequestError as error:
        message = str(error).replace("the body", "it").replace("line 1 column", "column")
        raise RequestError(message, code=error.code) from None


def _as_text(value: str) -> str:
    """JSON can spell half of a surrogate pair."""
    return value.encode(errors="replace").decode()
