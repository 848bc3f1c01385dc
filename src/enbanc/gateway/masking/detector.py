"""Runs detection off the event loop, a passage at a time, so that no user waits for another's long text."""

import asyncio
import hashlib
import re
import time
from collections import OrderedDict
from collections.abc import Iterator
from weakref import WeakValueDictionary

import structlog

from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.limits.metering import MeteredThreads
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from enbanc.masking.detect.reading import Found
from enbanc.masking.match.links import links
from enbanc.masking.match.words import Ordinary

_PASSAGE = re.compile(
    r".{0,2000}?[^\n]{100}[a-z][.;]\n\n|.{1,2000}(?:\Z|(?<=[a-z]{4}[.;])\s)|(?P<cut>.{1000,2000}\s|.{2000})",
    re.DOTALL,
)
"""Up to the end of a paragraph of prose, and at most 2,000 characters. Short lines stay together, since
a signature block or an address may have a paragraph for each."""
_OVERLAP = 200
"""Characters that are read again after a cut inside a sentence, so that no name is read in halves only."""
_LOADING_S = 20.0
_RETRY_S = 30
_REMEMBERED = 20_000
"""Passages. Only a digest and offsets are kept of each, so there is no text to erase."""


def passages(text: str) -> Iterator[tuple[int, str]]:
    """Each with its offset."""
    at = 0
    while passage := _PASSAGE.match(text, at):
        yield at, passage[0]
        at = passage.end()
        if passage["cut"]:
            at = max(text.rfind(" ", at - 2 * _OVERLAP, at - _OVERLAP) + 1, at - 2 * _OVERLAP)


class Detector:
    def __init__(self) -> None:
        self._threads = MeteredThreads(2, "detect")
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._found: OrderedDict[bytes, list[Found]] = OrderedDict()
        self._loading: asyncio.Future[recogniser.Recogniser] | None = None
        self._failed_at: float | None = None

    async def terms(self, user: str, text: str, public: int = 0) -> dict[str, str]:
        """The kind of each term that is found past the first `public` characters. Those are only context."""
        model, terms = await self._model(), dict[str, str]()
        named: dict[int, int] = {}
        async with self._turns.setdefault(user, asyncio.Lock()):
            for offset, passage in passages(text):
                if offset + len(passage) > public:
                    for start, end, kind in await self._find(user, passage, model):
                        if offset + end > public:
                            terms.setdefault(passage[start:end], kind)
                            if kind != "Website":
                                named[offset + start] = offset + end
        for start, end in await asyncio.to_thread(list, links(text, model.is_ordinary, named)):
            if end > public:
                terms.setdefault(text[start:end], "Website")
        return terms

    async def ordinary(self) -> Ordinary:
        return (await self._model()).is_ordinary

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _find(self, user: str, passage: str, model: recogniser.Recogniser) -> list[Found]:
        # The user is part of the key, or a quick answer would show that another had sent the same words.
        key = hashlib.blake2b(f"{user}:{passage}".encode(), digest_size=16).digest()
        if key not in self._found:
            loop = asyncio.get_running_loop()
            self._found[key] = await loop.run_in_executor(self._threads, find, passage, model)
            if len(self._found) > _REMEMBERED:
                self._found.popitem(last=False)
        self._found.move_to_end(key)
        return self._found[key]

    async def _model(self) -> recogniser.Recogniser:
        """Loaded when it is first needed. Without it a request is refused, never sent with names in it."""
        if self._failed_at and time.monotonic() - self._failed_at > _RETRY_S:
            self._loading = self._failed_at = None
        loading = self._loading = self._loading or asyncio.ensure_future(asyncio.to_thread(recogniser.load))
        try:
            async with asyncio.timeout(_LOADING_S):
                return await asyncio.shield(loading)
        except TimeoutError:
            message = "the gateway is fetching the model that finds names"
            raise ApiError(503, "masking_not_ready", message, "mask", retry_after=10) from None
        except recogniser.RecogniserError as error:
            if self._failed_at is None:
                self._failed_at = time.monotonic()
                structlog.get_logger().error("names cannot be masked", reason=str(error))
            message = "the gateway lacks the model that finds names; its log says why"
            raise ApiError(503, "masking_unavailable", message, "mask", retry_after=_RETRY_S) from None
