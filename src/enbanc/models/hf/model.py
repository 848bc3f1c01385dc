"""A Transformers network as a Model: which tokens a pass must run, and each session's cache."""

import copy
import gc
import hashlib
import itertools
import os
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import structlog

from enbanc.decoding.arrays import F32, I32, Batch, Lists, joined
from enbanc.domain.roster import Vocabulary
from enbanc.models.base import Model, States, Stretches
from enbanc.models.card import CARD, Card, ModelError, fingerprinted_vocabularies, load_tokenizer, read_json
from enbanc.models.hf.attention import PAGE, ROW
from enbanc.models.hf.cache import Cache, Shape
from enbanc.models.hf.contents import unportable
from enbanc.models.hf.half import HALF
from enbanc.models.hf.lists import Lister
from enbanc.models.hf.loading import unchanged
from enbanc.models.hf.lookahead import Lookahead
from enbanc.models.hf.machine import ROWS, Float16Overflow, Machine
from enbanc.models.hf.native import FLOAT
from enbanc.models.hf.network import Network, load_network
from enbanc.models.probe import probe_text

ARITHMETIC = 2
"""Part of the fingerprint. It goes up whenever the same weights would give other probabilities."""
_FLOAT32_ARITHMETIC = 1
"""That of enbanc 0.3 and before, which kept keys and values in float32."""

_Key = tuple[int, bool]
"""A handle, and whether this is its cache for texts that take LongRoPE's long factors."""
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
        self._budget = _setting("ENBANC_KV_CACHE_MIB", 4096) << 20
        threads = max(_setting("ENBANC_THREADS", min(4, _cores())), 1)
        native_tables = (folder / CARD).exists() and read_json(folder / CARD, _Card).native_tables
        with unchanged(folder):
            network = load_network(folder, self.vocabulary.size, native_tables=native_tables)
        gc.collect()  # PyTorch's copy of the weights hangs on cycles
        self.context, self.unportable = network.context, unportable(folder)
        self._machine = Machine(network.graph, self.vocabulary.size, threads)
        self.fixed_arrays = [*network.graph.fixed_arrays(), self._machine.instructions]
        self._lookahead = Lookahead(self._machine)
        self._lister = Lister(self.vocabulary.size, threads, self._machine.helpers)
        self._layers, self._short = network.graph.layers, network.short_context or sys.maxsize
        self._keep_states_in(HALF)
        try:
            self.probabilities(0, probe_text(self))
            profile = self._profile()
        except Float16Overflow:  # It would fail on most texts.
            self._keep_states_in(FLOAT)
            profile = self._profile()
        vocabularies, steps = fingerprinted_vocabularies(folder), network.graph.digest()
        windows = [layer.window for layer in self._layers]
        identity = self.context, network.digest, profile, steps, windows, network.short_context
        self.fingerprint, *others = (_fingerprint((ARITHMETIC, each, *identity)) for each in vocabularies)
        whole = (vocabularies[1:] or vocabularies) if network.graph.is_plain() else []
        released = self._as_released(network, whole, steps) if whole else []
        self.formers = [*map(self._named, others), *released]

    def widened(self) -> "TransformersModel":
        """The same network with caches of its own, in float32. Its scores are not this fingerprint's."""
        wide = copy.copy(self)
        wide._keep_states_in(FLOAT)
        return wide

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._answer([(self._rooted(handle, prefix), [len(prefix) - 1])])[0]

    def read(self, handle: int, prefix: I32) -> None:
        self._answer([(self._rooted(handle, prefix), [])])

    def forget(self, handle: int) -> None:
        self._lookahead.abandon()
        for long in (False, True):
            self._caches.pop((handle, long), None)

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return self.export(Stretches.one(handle, prefix, start))

    def export(self, stretches: Stretches) -> States:
        """With one copy, where the base class makes two."""
        states, row = self._shape.empty(stretches.size), 0
        for handle, prefix, first in stretches.each():
            for start, end in self._by_factors(first, len(prefix)):
                row += len(slots := np.arange(start, end))
                (cache := self._holding(handle, prefix[:end])).states(slots, states[row - len(slots) : row])
                if not cache.is_intact(start, end):
                    self._lookahead.abandon()
                    raise ModelError("these states were damaged in memory")
        return states

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        self.forget(handle)
        for part, end in zip(states, itertools.accumulate(map(len, states)), strict=True):
            self.extend(handle, prefix[:end], end - len(part), part)

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        for first, end in self._by_factors(start, len(prefix)):
            if first == self._short:
                self._holding(handle, prefix[:first], ahead=1)
            cache = self._rooted(handle, prefix[:end])
            if first <= cache.computed < end:  # With a gap, the text is read when it is needed.
                cache.write(np.arange(cache.computed, end), states[cache.computed - start : end - start])
                cache.advance(end)
                cache.given = end

    def rows(self, batch: Batch) -> Iterator[F32]:
        """Sessions share a forward pass while they fit in it."""
        group: dict[_Key, _Asked] = {}
        tokens, fields = 0, ["handle", "trunk", "trunk_size", "branch", "branch_size"]
        for (handle, start, size, long), run in itertools.groupby(
            batch.asks[fields].tolist(), lambda ask: (*ask[:3], ask[2] + ask[4] > self._short)
        ):
            if (handle, long) in group or tokens >= ROWS:
                yield from self._answer(list(group.values()))
                group, tokens = {}, 0
            asks = list(run)
            cache = self._rooted(handle, batch.tokens[start : start + size], ahead=asks[0][4])
            slots = [cache.slot(batch.tokens[branch : branch + size].tolist()) for *_, branch, size in asks]
            group[handle, long] = cache, slots
            tokens += max(len(slots), len(cache) - cache.computed)
        yield from self._answer(list(group.values()))

    def select(self, batch: Batch, banned: I32) -> Lists:
        """As the base class does it, but on all threads and without checking our own rows."""
        if len(batch.asks) == 1 and not batch.asks[0]["branch_size"]:
            return self._select_alone(batch, banned)
        rows, parts = self.rows(batch), []
        for start in range(0, len(batch.asks), ROWS):
            part = Batch(batch.tokens, batch.asks[start : start + ROWS])
            parts += self._lister.draw(list(itertools.islice(rows, len(part.asks))), part, banned)
        return joined(parts)

    def _select_alone(self, batch: Batch, banned: I32) -> Lists:
        handle, size = batch.asks[["handle", "trunk_size"]].item()
        key = handle, size > self._short
        row = self._lookahead.row(self._caches.get(key), batch)
        [lists] = self._lister.draw([*self.rows(batch)] if row is None else [row], batch, banned)
        if size < self.context and size != self._short:
            self._lookahead.follow(self._caches[key], batch, lists)
        return lists._replace(entries=lists.entries[: lists.ends[1]])

    def _keep_states_in(self, width: int) -> None:
        self._shape = shape = Shape.of(self._layers, width)
        self._caches: dict[_Key, Cache] = {}  # the least recently used first
        self.state_bytes = shape.state_elements * width
        self.open_tokens = self._room = self._budget // (shape.page_elements * width) * PAGE

    def _as_released(self, network: Network, vocabularies: list[Vocabulary], steps: bytes) -> list[Model]:
        """This model as 0.3 and as 0.2 computed and named it."""
        wide = self.widened()
        wide.context = network.cut_context
        rest = wide.context, network.digest, wide._profile()
        graphs = dict.fromkeys(filter(None, (steps, network.reversed_graph)))
        ends: list[tuple[bytes, ...]] = [*((graph,) for graph in graphs), ()]
        known = [(_FLOAT32_ARITHMETIC, each, *rest, *end) for each in vocabularies for end in ends]
        return [wide._named(_fingerprint(each)) for each in known]

    def _named(self, fingerprint: str) -> Model:
        """It shares this model's caches."""
        same = copy.copy(self)
        same.fingerprint = fingerprint
        return same

    def _holding(self, handle: int, prefix: I32, ahead: int = 0) -> Cache:
        cache = self._caches.get((handle, len(prefix) + ahead > self._short))
        if cache is None or cache.known(prefix) < len(prefix):
            self._answer([(cache := self._rooted(handle, prefix, ahead), [])])
        return cache

    def _rooted(self, handle: int, trunk: I32, ahead: int = 0) -> Cache:
        """The cache for texts that go on `ahead` tokens beyond `trunk`."""
        self._lookahead.abandon()
        key = handle, len(trunk) + ahead > self._short
        cache = self._caches.pop(key) if key in self._caches else Cache(self._shape, long=key[1])
        self._caches[key] = cache
        cache.reroot(trunk)
        return cache

    def _by_factors(self, start: int, end: int) -> Iterator[tuple[int, int]]:
        """Cuts a stretch where LongRoPE's factors change.

        A token's state is the one that it has as the last of a text, so that it fits every text that begins
        alike. What the early tokens become in a long text is never handed over, but read where needed.
        """
        return itertools.pairwise(sorted({start, min(max(start, self._short), end), end}))

    def _evict(self, spare: int) -> None:
        """Workers keep within `open_tokens`, counting a long text once. A drafter has no limit but this."""
        if (held := sum(map(len, self._caches.values()))) <= self._room:
            return
        keys = list(self._caches)
        for handle, long in keys[: len(keys) - spare]:
            outgrown = not long and (handle, True) in self._caches
            recent = (handle, long) in keys[-2:]  # A probe must not push out the one text that fills it.
            if held > (self._room if outgrown else 2 * self._room) and (outgrown or not recent):
                held -= len(self._caches.pop((handle, long)))

    def _answer(self, sessions: Sequence[_Asked]) -> list[F32]:
        """States that were given are tested at their first use, and their text is read if they fail.

        The last is computed again, which rests on the model's weights and on every earlier one, but for
        their top layer. It must come out the same. And after each pass every state is held to its digest.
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
        damaged = [cache for cache, _ in sessions if not cache.is_intact()]
        if wrong or damaged:
            answers = self._run(sessions)
            if not all(cache.is_intact() for cache, _ in sessions):
                raise ModelError("states are damaged in memory again and again")
        return answers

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
            cache.advance(len(cache))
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
