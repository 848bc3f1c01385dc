"""Runs detection off the event loop, a passage at a time, so that no user waits for another's long text."""

import asyncio
import hashlib
import re
import time
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakValueDictionary

import structlog

from enbanc.gateway.masking import recogniser
from enbanc.gateway.masking.finding import Found, find
from enbanc.gateway.replies import ApiError

_PASSAGE = re.compile(r".{1,2000}(?:\Z|(?<=[a-z]{4}[.;])\s)|.{1,2000}\s|.{1,2000}", re.DOTALL)
"""A paragraph, or as many of its sentences as take about 0.15 s."""
_LOADING_S = 20.0
_RETRY_S = 30
_REMEMBERED = 20_000
"""Passages. Only a digest and offsets are kept of each, so there is no text to erase."""


class Detector:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(2, "detect")
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._found: OrderedDict[bytes, list[Found]] = OrderedDict()
        self._loading: asyncio.Future[recogniser.Recogniser] | None = None
        self._failed_at: float | None = None

    async def terms(self, user: str, text: str) -> dict[str, str]:
        """The kind of each term that is found in the text."""
        model, terms = await self._model(), dict[str, str]()
        async with self._turns.setdefault(user, asyncio.Lock()):
            for paragraph in text.split("\n\n"):
                for passage in _PASSAGE.findall(paragraph):
                    for start, end, kind in await self._find(user, passage, model):
                        terms.setdefault(passage[start:end], kind)
        return terms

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
            return await asyncio.wait_for(asyncio.shield(loading), _LOADING_S)
        except TimeoutError:
            message = "the gateway is fetching the model that finds names"
            raise ApiError(503, "masking_not_ready", message, "mask", retry_after=10) from None
        except recogniser.RecogniserError as error:
            if self._failed_at is None:
                self._failed_at = time.monotonic()
                structlog.get_logger().error("names cannot be masked", reason=str(error))
            message = "the gateway lacks the model that finds names; its log says why"
            raise ApiError(503, "masking_unavailable", message, "mask", retry_after=_RETRY_S) from None
