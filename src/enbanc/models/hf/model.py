"""A Transformers network as a Model: which tokens a pass must run, and whose caches to keep."""

import hashlib
import itertools
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from enbanc.decoding.arrays import ASK, F32, I32, Batch
from enbanc.models.base import Model
from enbanc.models.card import ModelError, format_1_tokenizer, load_tokenizer
from enbanc.models.hf.cache import Cache
from enbanc.models.hf.maths import softmax
from enbanc.models.hf.network import Network
from enbanc.models.hf.operations import Run, Unsupported

ARITHMETIC = 1
"""Part of the fingerprint. It goes up whenever the same weights would give other probabilities."""

_FORWARD_TOKENS = 256
_CACHE_SETTING = "ENBANC_KV_CACHE_MIB"
_PROFILE_HANDLE = -1


class TransformersModel(Model):
    read_tokens = _FORWARD_TOKENS

    def __init__(self, folder: Path) -> None:
        self.vocabulary = load_tokenizer(folder).vocabulary
        self._budget = _cache_budget()
        self._network = Network(folder)
        self._caches: dict[int, Cache] = {}  # the least recently used first
        self.context = self._network.context
        if self.vocabulary.size > self._network.size:
            sizes = f"{self.vocabulary.size} tokens, but the model only {self._network.size}"
            raise ModelError(f"the tokenizer in {folder} has {sizes}")
        try:
            profile = self._profile()
        except Unsupported as error:
            raise ModelError(
                f"the model in {folder} uses {error}, which has no repeatable form here"
            ) from None
        except (AttributeError, RuntimeError, TypeError) as error:
            raise ModelError(f"this back end cannot run the architecture in {folder}: {error}") from error
        # Conventions are the roster's and change no probability. Rosters know models by this form.
        vocabulary = format_1_tokenizer(folder).vocabulary
        identity = (ARITHMETIC, vocabulary, self.context, self._network.digest, profile)
        self.fingerprint = hashlib.sha256(msgspec.msgpack.encode(identity)).hexdigest()[:16]

    def probabilities(self, handle: int, prefix: I32) -> F32:
        asks = np.zeros(1, ASK)
        asks["handle"], asks["trunk_size"] = handle, len(prefix)
        [row] = self.rows(Batch(prefix, asks))
        return row

    def read(self, handle: int, prefix: I32) -> None:
        if len(prefix):
            self.probabilities(handle, prefix)

    def forget(self, handle: int) -> None:
        self._caches.pop(handle, None)

    def rows(self, batch: Batch) -> Iterator[F32]:
        """Sessions share a forward pass while they fit in it."""
        group: dict[int, tuple[Cache, list[int]]] = {}
        tokens = 0
        for (handle, start, size), asks in itertools.groupby(batch.asks, _session):
            if handle in group or tokens >= _FORWARD_TOKENS:
                yield from self._answer(list(group.values()))
                group, tokens = {}, 0
            cache = self._caches.pop(handle) if handle in self._caches else Cache()
            self._caches[handle] = cache
            cache.reroot(batch.tokens[start : start + size])
            slots = [cache.slot(batch.tokens[ask["branch"] :][: ask["branch_size"]].tolist()) for ask in asks]
            group[handle] = cache, slots
            tokens += max(len(slots), len(cache.tokens) - cache.computed)
        yield from self._answer(list(group.values()))

    def _answer(self, sessions: Sequence[tuple[Cache, list[int]]]) -> list[F32]:
        """Run every slot that is new or asked about. Running one again gives the same keys and values."""
        asked = [(cache, slot) for cache, slots in sessions for slot in slots]
        due = [
            (cache, slot)
            for cache, slots in sessions
            for slot in sorted({*slots, *range(cache.computed, len(cache.tokens))})
        ]
        rows: dict[tuple[Cache, int], F32] = {}
        wanted = set(asked)
        for start in range(0, len(due), _FORWARD_TOKENS):
            part = due[start : start + _FORWARD_TOKENS]
            places = [place for place, token in enumerate(part) if token in wanted]
            for place, logits in zip(places, self._network.logits(_runs(part), places), strict=True):
                rows[part[place]] = row = logits[: self.vocabulary.size]
                softmax(row)
        for cache, _ in sessions:
            cache.computed = len(cache.tokens)
        self._evict(spare=len(sessions))
        return [rows[token] for token in asked]

    def _evict(self, spare: int) -> None:
        excess = sum(cache.nbytes for cache in self._caches.values()) - self._budget
        while excess > 0 and len(self._caches) > spare:
            excess -= self._caches.pop(next(iter(self._caches))).nbytes

    def _profile(self) -> bytes:
        """The scores after fixed tokens. They show any change in the configuration or the libraries."""
        prefix = np.arange(min(48, self.context), dtype=np.int32) * 7919 % self.vocabulary.size
        whole = self.probabilities(_PROFILE_HANDLE, prefix).tobytes()
        self.read(_PROFILE_HANDLE, prefix[:3])
        resumed = self.probabilities(_PROFILE_HANDLE, prefix).tobytes()
        self.forget(_PROFILE_HANDLE)
        if resumed != whole:
            raise Unsupported("state other than keys and values")
        return whole


def _session(ask: np.void) -> tuple[int, int, int]:
    return int(ask["handle"]), int(ask["trunk"]), int(ask["trunk_size"])


def _runs(tokens: Sequence[tuple[Cache, int]]) -> list[Run]:
    return [
        Run(cache, np.array([slot for _, slot in own]), np.array(cache.parents))
        for cache, own in itertools.groupby(tokens, lambda token: token[0])
    ]


def _cache_budget() -> int:
    setting = os.environ.get(_CACHE_SETTING, "4096")
    if not setting.isdecimal():
        raise ModelError(f"{_CACHE_SETTING} must be a whole number of MiB, not {setting!r}")
    return int(setting) << 20
