"""Tests that a model's scores make sense and depend on the prefix alone, before it joins a roster.

The scores of each prefix, asked alone and from an empty cache, are the truth. Every other way to
ask must give the same lists, to the last code.
"""

import copy
import itertools
import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT
from enbanc.decoding.nucleus import checked
from enbanc.domain.outline import Outline, other_conventions, other_tokens
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import STRETCH, Model, Stretches
from enbanc.models.card import backend_of, load_tokenizer
from enbanc.models.conformance import require_rule
from enbanc.models.firms import load_model
from enbanc.models.offers import offers_of
from enbanc.models.sanity import built_in_loss

_CLAUSES = (
    "The Supplier shall indemnify the Customer against all losses that arise from any breach of this "
    "Agreement, provided that the Customer gives prompt written notice of the claim.",
    "§ 4.2 “Confidential Information” means any information that Société Énergie or 株式会社 discloses.",
    "Either party may terminate on 30 days' notice.\n\n9.1 This Agreement is governed by English law. " * 12,
)
_DRAFT = 4

_Tokens = tuple[int, ...]
_Scores = dict[_Tokens, bytes]
_Served = Callable[[Model], Iterator[Model]]


class Finding(NamedTuple):
    name: str
    passed: bool
    detail: str
    note: bool = False
    """Whether it is something to know, rather than a test."""


class _Session(NamedTuple):
    trunk: _Tokens
    branches: list[_Tokens]
    """A tree of drafts, parents first."""

    def prefixes(self) -> list[_Tokens]:
        return [self.trunk + branch for branch in self.branches]


class _Bench:
    """Asks one model about the same sessions in different ways."""

    def __init__(self, model: Model, tokenizer: Tokenizer) -> None:
        self._model = model
        self._handles = itertools.count(1)
        self._sessions = []
        for clause in _CLAUSES:
            text = tuple(tokenizer.encode(clause)[: model.context])
            trunk, draft = text[:-_DRAFT], text[-_DRAFT:]
            self._sessions.append(_Session(trunk, [(), draft[1:2], draft[:1], draft[:2], draft[:3], draft]))
        self._prefixes = [prefix for session in self._sessions for prefix in session.prefixes()]
        self._truth: _Scores = {}

    def establish(self) -> None:
        row = self._model.probabilities(next(self._handles), np.array(self._prefixes[0], np.int32))
        checked(row, self._model.vocabulary.size)
        self._truth = self.alone()
        if len(set(self._truth.values())) == 1:
            raise ValueError("every prefix gets the same scores")

    def compare(self, scores: _Scores) -> None:
        if wrong := sum(scores[prefix] != expected for prefix, expected in self._truth.items()):
            raise ValueError(f"the scores differ at {wrong} of {len(self._truth)} positions")

    def as_transformers(self, folder: Path) -> None:
        from enbanc.models.hf.comparison import require_as_transformers  # it needs PyTorch

        trunks = [np.array(session.trunk, np.int32) for session in self._sessions]
        require_as_transformers(folder, self._model, trunks)

    def alone(self) -> _Scores:
        scores: _Scores = {}
        for prefix in self._prefixes:
            scores |= self._pass([(handle := next(self._handles), _Session(prefix, [()]))])
            self._model.forget(handle)
        return scores

    def batched(self) -> _Scores:
        return self._pass([(next(self._handles), session) for session in self._sessions])

    def cut(self) -> _Scores:
        scores: _Scores = {}
        for session, handle in zip(self._sessions, self._handles, strict=False):
            for size in (1, len(session.trunk) // 3 + 1, len(session.trunk) - 1):
                self._model.read(handle, np.array(session.trunk[:size], np.int32))
            for prefix in session.prefixes():
                scores |= self._pass([(handle, _Session(prefix, [()]))])
        return scores

    def rolled_back(self) -> _Scores:
        """Each cache has first followed another text, and a wrong draft."""
        sessions = [(next(self._handles), session) for session in reversed(self._sessions)]
        self._pass([(handle, _Session(own.trunk[:1] + own.trunk[:0:-1], [()])) for handle, own in sessions])
        self._pass([(handle, _Session(own.trunk[:-1], [(), own.trunk[1:2]])) for handle, own in sessions])
        return self._pass(sessions)

    def restored(self) -> _Scores:
        """Each cache is put together from the states of two others, which are gone by then."""
        model, sessions = self._model, []
        for session in self._sessions:
            trunk, (longer, other, joined) = (
                np.array(session.trunk, np.int32),
                itertools.islice(self._handles, 3),
            )
            cut, end = len(trunk) // 3, len(trunk) - 1
            self._pass([(longer, session)])
            states = [
                model.save(longer, trunk[: cut + 1], 0)[:cut].copy(),
                model.save(other, trunk[:end], cut),
            ]
            self.compare(self._truth | self._pass([(longer, session)]))
            model.forget(longer)
            model.forget(other)
            model.restore(joined, trunk[:end], states)
            self.compare(self._truth | self._pass([(joined, session)]))
            self._pass([(joined, _Session(session.trunk[::-1], [()]))])  # which must leave `states` alone
            model.restore(joined, trunk[:end], states)
            sessions.append((joined, session))
        return self._pass(sessions)

    def handed_over(self) -> _Scores:
        """Each cache is built up from another's states in two parts, with a pass after the first."""
        model, sessions = self._model, []
        for session in self._sessions:
            trunk, (home, copy) = np.array(session.trunk, np.int32), itertools.islice(self._handles, 2)
            self._pass([(home, session)])
            for start, end in itertools.pairwise(sorted({0, len(trunk) // 2, len(trunk)})):
                given, taken = (np.array([(each, 0, start, end)], STRETCH) for each in (home, copy))
                states = model.export(Stretches(trunk, given))
                if states.nbytes != (end - start) * model.state_bytes:
                    raise ValueError("a token's state is not of the size that `state_bytes` gives")
                model.absorb(Stretches(trunk, taken), states)
                if end < len(trunk):
                    self._pass([(copy, _Session(session.trunk[:end], [(), session.trunk[:1]]))])
            model.forget(home)
            sessions.append((copy, session))
        return self._pass(sessions)

    def through(self, served: _Served) -> None:
        other = copy.copy(self)
        with_states = (other.restored, other.handed_over) if self._model.state_bytes else ()
        for other._model in served(self._model):
            for handle in range(next(self._handles)):  # A worker knows of every cache.
                self._model.forget(handle)
            for way in (other.batched, other.rolled_back, *with_states):
                self.compare(way())

    def by_the_rule(self) -> None:
        require_rule(self._model, self._batch([(next(self._handles), each) for each in self._sessions]))

    def _batch(self, sessions: Sequence[tuple[int, _Session]]) -> Batch:
        """It asks for full lists."""
        tokens: list[int] = []
        places = []
        for handle, (trunk, branches) in sessions:
            start = len(tokens)
            tokens += trunk
            for branch in branches:
                places.append((handle, start, len(trunk), len(tokens), len(branch)))
                tokens += branch
        asks = np.zeros(len(places), ASK)
        asks[["handle", "trunk", "trunk_size", "branch", "branch_size"]] = places
        asks["k"], asks["top_p"] = self._model.vocabulary.size, UNIT
        return Batch(np.array(tokens, np.int32), asks)

    def _pass(self, sessions: Sequence[tuple[int, _Session]]) -> _Scores:
        lists = self._model.score(self._batch(sessions))
        prefixes = (prefix for _, session in sessions for prefix in session.prefixes())
        spans = zip(prefixes, itertools.pairwise(lists.ends), strict=True)
        return {prefix: lists.entries[start:end].tobytes() for prefix, (start, end) in spans}


def check(folder: Path, served: _Served | None = None) -> Iterator[Finding]:
    """Check the model in `folder`, here and in a second process. Raises ModelError if it does not load.

    `served` puts a worker's own paths in front of a model, in each way that it can be set up.
    """
    model = load_model(folder)
    yield Finding("loads", True, f"model {model.fingerprint}, context {model.context:,} tokens")
    bench = _Bench(model, tokenizer := load_tokenizer(folder))
    yield (first := _attempt("gives probabilities", bench.establish))
    if first.passed:
        if not (offered := _attempt("can be offered", lambda: offers_of(model))).passed:
            yield offered
        yield _predicts(model, tokenizer)
        if tokenizer.chat_format:
            yield _attempt("chat template", tokenizer.chat_format.require_servable)
        if backend_of(folder) == "transformers":
            from enbanc.models.hf.contents import settings_not_in_force  # it needs Transformers

            if idle := settings_not_in_force(folder):
                yield Finding("settings that are not applied", True, ", ".join(idle), note=True)
            if reason := model.unportable:
                yield Finding("same on every processor", False, reason)
            yield _attempt("same as Transformers", lambda: bench.as_transformers(folder))
        yield _attempt("same when asked again", lambda: bench.compare(bench.alone()))
        yield _attempt("same in one batch of draft trees", lambda: bench.compare(bench.batched()))
        yield _attempt("same when read in pieces", lambda: bench.compare(bench.cut()))
        yield _attempt("same after a rollback", lambda: bench.compare(bench.rolled_back()))
        yield _attempt("selects by the decoding rule", bench.by_the_rule)
        if model.state_bytes:
            yield _attempt("same from a shared prefix", lambda: bench.compare(bench.restored()))
            yield _attempt("same from a twin's states", lambda: bench.compare(bench.handed_over()))
        else:
            yield Finding("shares no prefixes", True, "so it reads every prompt anew", note=True)
        if served:
            yield _attempt("same as a worker drives it", lambda: bench.through(served))
        yield _attempt("same after a restart", lambda: bench.compare(_restarted(folder, model.fingerprint)))


def compare(folder: Path, consortium: Outline | None) -> Iterator[Finding]:
    """How the tokenizer and conventions in `folder` differ from those of the consortium's roster."""
    if consortium is None:
        yield Finding("not compared with the consortium", True, "it has no roster yet", note=True)
        return
    own = Outline.of(load_tokenizer(folder))
    problem = other_tokens(own, consortium)
    yield Finding("the consortium's tokenizer", not problem, problem)
    if not problem:
        for difference in other_conventions(own, consortium):
            yield Finding("other conventions", True, difference, note=True)


def _predicts(model: Model, tokenizer: Tokenizer) -> Finding:
    name = "loss on built-in text"
    try:
        loss = built_in_loss(model, tokenizer)
    except Exception as error:  # a firm's own back end may raise anything
        return Finding(name, False, repr(error))
    if loss.absurd:
        return Finding(name, False, f"{loss}. The weights are garbled, or do not go with this tokenizer")
    if loss.poor:
        return Finding(name, True, f"{loss}. The model is untrained or damaged", note=True)
    return Finding(name, True, str(loss))


def _attempt(name: str, trial: Callable[[], object]) -> Finding:
    try:
        trial()
    except Exception as error:  # a firm's own back end may raise anything
        return Finding(name, False, str(error) if isinstance(error, ValueError) else repr(error))
    return Finding(name, True, "")


def _restarted(folder: Path, fingerprint: str) -> _Scores:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as other:
        again, scores = other.submit(_afresh, folder).result()
    if again != fingerprint:
        raise ValueError(f"the fingerprint became {again}")
    return scores


def _afresh(folder: Path) -> tuple[str, _Scores]:
    model = load_model(folder)
    return model.fingerprint, _Bench(model, load_tokenizer(folder)).alone()
