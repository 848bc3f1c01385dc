"""Finds the terms in a text. It shares out the passages that its user has not sent before."""

import asyncio
import hashlib
import time
from collections.abc import Callable, Hashable, Iterable, Sequence, Sized
from typing import TypeVar
from weakref import WeakValueDictionary

import structlog

from enbanc.domain.escapes import as_read
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.cache import Cache
from enbanc.gateway.masking.searchers import Asker, Searchers
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.excerpts import Readings
from enbanc.masking.detect.finding import candidate_keys, find
from enbanc.masking.detect.passages import passages
from enbanc.masking.detect.reading import Found
from enbanc.masking.match.links import links
from enbanc.masking.match.words import Ordinary

_Given = TypeVar("_Given")
_Result = TypeVar("_Result", bound=Sized)
_LONG = 4000
"""Characters, from which a text may not use every searcher."""
_JOB = 1500
"""Characters, from which passages make a job. A longer text is searched on several cores at once."""
_LOADING_S = 20.0
_RETRY_S = 30


class Detector:
    def __init__(self) -> None:
        self.cache = Cache()
        self._searchers = Searchers()
        self._begun: WeakValueDictionary[tuple[str, Hashable], asyncio.Lock] = WeakValueDictionary()
        self._loading: asyncio.Future[recogniser.Recogniser] | None = None
        self._failed_at: float | None = None

    async def terms(
        self,
        user: str,
        text: str,
        public: int = 0,
        searched: Callable[[int], None] = lambda _: None,
    ) -> dict[str, str]:
        """The kind of each term that is found past the first `public` characters. Those are only context.

        `searched` is told of each further number of characters that are done.

        Escapes, as in a tool's JSON, break names up, but a path may only seem to have one. So a text with any
        is searched both as it is and as it reads.
        """
        terms = await self._as_written(user, text, public, searched)
        if (read := text[:public] + await asyncio.to_thread(as_read, text[public:])) == text:
            return terms
        more = await self._as_written(user, read, public, lambda _: None)
        return await asyncio.to_thread(_without_escapes, text, terms, more) | more

    async def _as_written(
        self, user: str, text: str, public: int, searched: Callable[[int], None]
    ) -> dict[str, str]:
        model = await self._model()
        cut, asker = await asyncio.to_thread(_digested, text, public), Asker(user, len(text) - public > _LONG)
        keys = await self._each(asker, candidate_keys, [(digest, part, len(part)) for _, part, digest in cut])
        searches = [
            ((digest, hash(familiar)), (passage, familiar), len(passage))
            for (_, passage, digest), familiar in zip(cut, map(Readings().familiar, keys), strict=True)
        ]
        found = await self._each(asker, find, searches, searched)
        spans = (
            (offset + start, offset + end, kind)
            for (offset, _, _), own in zip(cut, found, strict=True)
            for start, end, kind in own
            if offset + end > public
        )
        terms, named = await asyncio.to_thread(_terms, text, spans)
        for start, end in await asyncio.to_thread(list, links(text, model.is_ordinary, named)):
            if end > public:
                terms.setdefault(text[start:end], "Website")
        return terms

    async def ordinary(self) -> Ordinary:
        return (await self._model()).is_ordinary

    def close(self) -> None:
        self._searchers.close()

    async def _each(
        self,
        asker: Asker,
        work: Callable[[list[_Given], recogniser.Recogniser], list[_Result]],
        tasks: Sequence[tuple[Hashable, _Given, int]],
        done: Callable[[int], None] = lambda _: None,
    ) -> list[_Result]:
        """What `work` makes of each task, unless it is cached. A task has a key, and its text's length."""
        user, results = asker.user, dict[Hashable, _Result]()

        def is_cached(key: Hashable) -> bool:
            if (cached := self.cache.get(user, key)) is not None:
                results[key] = cached
            return cached is not None

        async def run(job: dict[Hashable, _Given], length: int) -> None:
            async with self._begun.setdefault((user, next(iter(job))), asyncio.Lock()):
                # Another of her requests may have done the same job meanwhile.
                if left := {key: given for key, given in job.items() if not is_cached(key)}:
                    made = await self._searchers.run(asker, work, [*left.values()])
                    for key, result in zip(left, made, strict=True):
                        results[key] = result
                        self.cache.put(user, key, result, 100 * len(result))
            done(length)

        jobs, job, length, met = [], dict[Hashable, _Given](), 0, set[Hashable]()
        for number, (key, given, characters) in enumerate(tasks, 1):
            if key in met or is_cached(key):
                done(characters)
            else:
                job[key], length = given, length + characters
                met.add(key)
            if job and (length >= _JOB or number == len(tasks)):
                jobs.append(asyncio.create_task(run(job, length)))
                job, length = {}, 0
        try:
            await asyncio.gather(*jobs)
        finally:
            for each in jobs:
                each.cancel()
        return [results[key] for key, _, _ in tasks]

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


def _terms(text: str, spans: Iterable[Found]) -> tuple[dict[str, str], dict[int, int]]:
    """Each term's kind, and where those that are no websites start and end."""
    terms, places = dict[str, str](), dict[int, int]()
    for start, end, kind in spans:
        terms.setdefault(text[start:end], kind)
        if kind != "Website":
            places[start] = end
    return terms, places


def _without_escapes(text: str, terms: dict[str, str], as_it_reads: dict[str, str]) -> dict[str, str]:
    r"""In \nPeter, the name is not nPeter. In C:\thomas it is thomas."""

    def has_one(term: str) -> bool:
        is_likely = term[0] == "n" or (term[0] in "frt" and not term[1:2].islower())
        return is_likely and term[1:] in as_it_reads and text.count(f"\\{term}") == text.count(term)

    return {term: kind for term, kind in terms.items() if not has_one(term)}


def _digested(text: str, public: int) -> list[tuple[int, str, bytes]]:
    """The offset, words and digest of each passage that is not all public."""
    own = ((offset, passage) for offset, passage in passages(text) if offset + len(passage) > public)
    return [(offset, passage, hashlib.sha256(passage.encode()).digest()) for offset, passage in own]
