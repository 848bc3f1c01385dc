"""A Transformers network as a Model: which tokens a pass must run, and each session's cache."""

import copy
import gc
import hashlib
import itertools
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import structlog

from enbanc.decoding.arrays import F32, I32, Batch, Lists, joined
from enbanc.models.base import Model, States, Stretches
from enbanc.models.card import CARD, Card, ModelError, format_1_tokenizer, load_tokenizer, read_json
from enbanc.models.hf.attention import PAGE, ROW
from enbanc.models.hf.cache import Cache, Shape
from enbanc.models.hf.lists import Lister
from enbanc.models.hf.machine import ROWS, Machine
from enbanc.models.hf.native import FLOAT
from enbanc.models.hf.network import load_network

ARITHMETIC = 1
"""Part of the fingerprint. It goes up whenever the same weights would give other probabilities."""

_Asked = tuple[Cache, list[int]]
"""A cache, and the slots whose probabilities are wanted."""


class _Card(Card, frozen=True):
    native_tables: bool = False
    """Keep PyTorch's own rotary frequencies, as enbanc 0.1 did. It is off because they differ between
    processors. Turn it on to finish or audit that release's sessions. See journal/traced-networks.md."""


class TransformersModel(Model):
    read_tokens = ROWS

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.vocabulary = load_tokenizer(folder).vocabulary
        budget = _setting("ENBANC_KV_CACHE_MIB", 4096) << 20
        threads = max(_setting("ENBANC_THREADS", min(4, _cores())), 1)
        native_tables = (folder / CARD).exists() and read_json(folder / CARD, _Card).native_tables
        network = load_network(folder, self.vocabulary.size, native_tables=native_tables)
        gc.collect()  # PyTorch's copy of the weights hangs on cycles
        self.context = network.context
        self._machine = Machine(network.graph, self.vocabulary.size, threads)
        self._lister = Lister(self.vocabulary.size, threads, self._machine.helpers)
        self._shape = shape = Shape.of(network.graph.layers)
        self._caches: dict[int, Cache] = {}  # the least recently used first
        self.state_bytes = shape.state_floats * FLOAT
        self.open_tokens = budget // (shape.page_floats * FLOAT) * PAGE
        self._most_tokens = 2 * self.open_tokens
        # Conventions are the roster's and change no probability. Rosters know models by this form.
        vocabulary = format_1_tokenizer(folder).vocabulary
        identity = (ARITHMETIC, vocabulary, self.context, network.digest, self._profile())
        self.fingerprint = _fingerprint((*identity, network.graph.digest()))
        earlier = [identity, (*identity, network.reversed_graph)] if network.reversed_graph else [identity]
        self.formers = [self._named(name) for name in map(_fingerprint, earlier) if name != self.fingerprint]

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._answer([(self._rooted(handle, prefix), [len(prefix) - 1])])[0]

    def read(self, handle: int, prefix: I32) -> None:
        self._answer([(self._rooted(handle, prefix), [])])

    def forget(self, handle: int) -> None:
        self._caches.pop(handle, None)

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return self._holding(handle, prefix).states(np.arange(start, len(prefix)))

    def export(self, stretches: Stretches) -> States:
        """With one copy, where the base class makes two."""
        states, row = np.empty((stretches.size, self._shape.state_floats), np.float32), 0
        for handle, prefix, start in stretches.each():
            row += len(slots := np.arange(start, len(prefix)))
            self._holding(handle, prefix).states(slots, states[row - len(slots) : row])
        return states

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        self.forget(handle)
        cache = self._rooted(handle, prefix)
        for part in states:
            cache.write(cache.computed + np.arange(len(part)), part)
            cache.computed += len(part)
        cache.given = cache.computed

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        cache = self._rooted(handle, prefix)
        if start <= cache.computed < len(prefix):  # With a gap, the text is read when it is needed.
            cache.write(np.arange(cache.computed, len(prefix)), states[cache.computed - start :])
            cache.computed = cache.given = len(prefix)

    def rows(self, batch: Batch) -> Iterator[F32]:
        """Sessions share a forward pass while they fit in it."""
        group: dict[int, _Asked] = {}
        tokens, fields = 0, ["handle", "trunk", "trunk_size", "branch", "branch_size"]
        for (handle, start, size), asks in itertools.groupby(
            batch.asks[fields].tolist(), lambda ask: ask[:3]
        ):
            if handle in group or tokens >= ROWS:
                yield from self._answer(list(group.values()))
                group, tokens = {}, 0
            cache = self._rooted(handle, batch.tokens[start : start + size])
            slots = [cache.slot(batch.tokens[branch : branch + size].tolist()) for *_, branch, size in asks]
            group[handle] = cache, slots
            tokens += max(len(slots), len(cache) - cache.computed)
        yield from self._answer(list(group.values()))

    def select(self, batch: Batch, banned: I32) -> Lists:
        """As the base class does it, but on all threads and without checking our own rows."""
        rows, parts = self.rows(batch), []
        for start in range(0, len(batch.asks), ROWS):
            part = Batch(batch.tokens, batch.asks[start : start + ROWS])
            parts += self._lister.draw(list(itertools.islice(rows, len(part.asks))), part, banned)
        return joined(parts)

    def _named(self, fingerprint: str) -> Model:
        twin = copy.copy(self)
        twin.fingerprint = fingerprint
        return twin

    def _holding(self, handle: int, prefix: I32) -> Cache:
        if handle not in self._caches or self._caches[handle].known(prefix) < len(prefix):
            self.read(handle, prefix)
        return self._caches[handle]

    def _rooted(self, handle: int, trunk: I32) -> Cache:
        cache = self._caches.pop(handle) if handle in self._caches else Cache(self._shape)
        self._caches[handle] = cache
        cache.reroot(trunk)
        return cache

    def _evict(self, spare: int) -> None:
        """Workers keep within `open_tokens`, and so never reach this limit. A drafter has no other."""
        excess = sum(map(len, self._caches.values())) - self._most_tokens
        while excess > 0 and len(self._caches) > spare:
            excess -= len(self._caches.pop(next(iter(self._caches))))

    def _answer(self, sessions: Sequence[_Asked]) -> list[F32]:
        """States that were given are tested at their first use, and their text is read if they fail.

        The last is computed again, which rests on the model's weights and on every earlier one, but for
        their top layer. It must come out the same.
        """
        tests = {}
        for cache, _ in sessions:
            cache.given = min(cache.given, cache.computed)
            if cache.given:
                tests[cache] = (last := np.array([cache.given - 1])), cache.states(last).tobytes()
        answers = self._run(sessions)
        wrong = [cache for cache, (last, given) in tests.items() if cache.states(last).tobytes() != given]
        for cache in tests:
            cache.computed, cache.given = 0 if cache in wrong else cache.computed, 0
        if wrong:
            structlog.get_logger().error("states that were given are wrong", sessions=len(wrong))
        return self._run(sessions) if wrong else answers

    def _run(self, sessions: Sequence[_Asked]) -> list[F32]:
        """Run every slot that is new, asked about or tested. One that is run again gives the same states."""
        parts, asked, first = [], [], 0
        for cache, slots in sessions:
            due = sorted({*slots, *range(cache.computed, len(cache)), *[cache.given - 1] * (cache.given > 0)})
            if due and due[0] < 0:
                raise ValueError("a prefix needs at least one token")
            if due:
                parts.append(cache.rows(np.array(due, np.int64)))
                asked += (first + np.searchsorted(due, slots)).tolist()
                first += len(due)
        answers: dict[int, F32] = {}
        rows, wanted = (
            np.concatenate(parts) if parts else np.zeros(0, ROW),
            np.unique(np.array(asked, np.int64)),
        )
        for start in range(0, len(rows), ROWS):
            own = wanted[(start <= wanted) & (wanted < start + ROWS)]
            result = self._machine.run(rows[start : start + ROWS], own - start)
            if np.isnan(result[:, 0]).any():
                raise ModelError(f"the model in {self._folder} gives scores that are not numbers")
            answers.update(zip(own.tolist(), result, strict=True))
        for cache, _ in sessions:
            cache.computed = len(cache)
        self._evict(spare=len(sessions))
        return [answers[row] for row in asked]

    def _profile(self) -> bytes:
        """The scores after fixed tokens. They show a change in the arithmetic of this machine."""
        prefix = np.arange(min(48, self.context), dtype=np.int32) * 7919 % self.vocabulary.size
        profile = self.probabilities(0, prefix).tobytes()
        self.forget(0)
        return profile


def _fingerprint(identity: tuple[object, ...]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(identity)).hexdigest()[:16]


def _cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _setting(name: str, default: int) -> int:
    setting = os.environ.get(name, str(default))
    if not setting.isdecimal():
        raise ModelError(f"{name} must be a whole number, not {setting!r}")
    return int(setting)
