"""What leaves the firm: at most `max_entries` distinct tokens for each session and position.

The cap has two parts. The lists of one position are all heads of one ranking, so however often they are
asked for, they disclose no more than the longest does, and nothing need be remembered. Tokens that a
follow-up names beyond the list come out of a reserve, and those are remembered.

A session here is its seed, settings and constraint, which an audit of it shares. A coordinator that invents
sessions can still learn more, but pays a scored position for each `max_entries` tokens.
"""

import hashlib
import itertools
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.constraints.passes import Guided
from enbanc.decoding.allowed import UNGUIDED, Allowed
from enbanc.decoding.arrays import F64, I32, I64, Batch, Lists, Records, joined
from enbanc.decoding.blend import EXACT, UNIFORM, missing_mass, rebuilding, rebuilt_mass
from enbanc.decoding.noise import mix
from enbanc.decoding.penalties import drop, dropped_boost
from enbanc.decoding.select import count_output
from enbanc.forest.scores import CAPPED, MODEL_FAILED, REMARK
from enbanc.forest.trees import Forest
from enbanc.jit import kernel, lean_kernel
from enbanc.models.base import Model
from enbanc.worker import containment

_RESERVED_ONE_IN = 4
"""The share of a cap that is kept for named tokens, unless the cap covers the whole vocabulary."""
_REMEMBERED = 1 << 16
"""The positions whose named tokens are remembered, newest first. Honest use adds one in some thousands."""
_ROWS_AT_ONCE = 32
"""Bounds memory, since a whole row takes eight bytes for each token of the vocabulary."""
_SETTINGS = "k", "top_p", "key", "heat", "rebuild", "top_k", "frequency", "presence", "prompt", "guide"
"""The terms that an audit has in common with its session."""


class _Special(NamedTuple):
    """A position whose answer is not simply the model's list."""

    place: int
    ask: Records
    """What it asks of the firm, as an array of one."""
    slot: np.void
    named: list[int]
    cap: int
    in_batch: bool = False
    """Whether the batch asks for its row in place of its list. A further call would cost a whole pass."""

    @property
    def rebuilt(self) -> bool:
        return bool(_is_rebuilt_here.py_func(self.slot))  # type: ignore[attr-defined]


class Questions(NamedTuple):
    """Some nodes' questions, cut down to the caps. They share nothing that later edits change."""

    batch: Batch
    withheld: I64
    specials: list[_Special]
    guided: Sequence[Guided] = ()


@lean_kernel
def _is_rebuilt_here(slot: np.void) -> bool:
    """Under a constraint, the model's list is of the rebuilt row already."""
    return bool(slot["rebuild"] != EXACT and not slot["guide"])


@kernel
def _cut_to_caps(
    nodes: Records, slots: Records, chosen: I64, caps: I64, size: int, asks: Records
) -> tuple[I64, I64, bool]:
    """Shorten the lists that are asked for.

    Returns the places to withhold, the special ones, and whether any has a constraint.
    """
    any_guided = False
    withheld, special = np.zeros(len(chosen), np.bool_), np.zeros(len(chosen), np.bool_)
    for place in range(len(chosen)):
        node, ask = nodes[chosen[place]], asks[place]
        slot = slots[node["slot"]]
        cap, any_guided = caps[int(slot["guide"] != 0), slot["audit"]], any_guided or slot["guide"] != 0
        if cap and slot["reach"]:
            ask["k"] = min(ask["k"], cap if cap >= size else cap - cap // _RESERVED_ONE_IN)
            special[place] = node["level"] > 1 or _is_rebuilt_here(slot)
        elif ask["k"] > cap:
            withheld[place], ask["k"] = True, 1  # the model still reads the position, for its cache
    return np.flatnonzero(withheld), np.flatnonzero(special), any_guided


def _guided(forest: Forest, chosen: I64) -> list[Guided]:
    of_places, found = forest.nodes["slot"][chosen], []
    starts = np.flatnonzero(np.diff(of_places, prepend=-1))
    terms = forest.slots[of_places[starts]][["guide", "rebuild", "top_k"]].tolist()
    runs = itertools.pairwise([*starts.tolist(), len(chosen)])
    for slot, run, (guide, rebuild, top_k) in zip(of_places[starts].tolist(), runs, terms, strict=True):
        if guide:
            found.append(Guided(range(*run), forest.followers.get(slot), rebuild, top_k))
    return found


def reserve(cap: int, size: int) -> int:
    """How many tokens may be named at one position, in a vocabulary of that size."""
    return size if cap >= size else cap // _RESERVED_ONE_IN


class Disclosure:
    def __init__(self, *, max_entries: int, audits: bool, guided_entries: int | None = None) -> None:
        """`guided_entries` is a lower cap for sessions with a constraint. At 0 they are refused."""
        guided = max_entries if guided_entries is None else min(guided_entries, max_entries)
        self._caps = np.outer([max_entries, guided], [1, audits])
        self._named: OrderedDict[tuple[str, bytes], set[int]] = OrderedDict()
        """For a model and a position, the tokens that its reserve has gone to."""

    def questions(self, forest: Forest, chosen: I64, size: int) -> Questions:
        """`size` is the vocabulary's."""
        batch = forest.batch(chosen)
        withheld, special, any_guided = _cut_to_caps(
            forest.nodes, forest.slots, chosen, self._caps, size, batch.asks
        )
        specials, room = [], _ROWS_AT_ONCE * size
        for place in special.tolist():
            slot = forest.slots[forest.nodes[chosen[place]]["slot"]].copy()
            cap = int(self._caps[int(slot["guide"] != 0), slot["audit"]])
            own = _Special(place, batch.asks[[place]], slot, forest.named(chosen[place]), cap)
            if own.rebuilt or (own.named and own.ask["k"][0] < size and not slot["guide"]):
                (row,) = _row_asks(batch, [own], size)
                if (room := room - row["k"]) >= 0:
                    batch.asks[place], own = row, own._replace(in_batch=True)
            specials.append(own)
        return Questions(batch, withheld, specials, _guided(forest, chosen) if any_guided else ())

    def answer(
        self, model: Model, questions: Questions, lists: Lists, failed: list[int], allowed: Allowed = UNGUIDED
    ) -> tuple[Lists, Records]:
        """From what the model gave for their batch: a list and a remark for each position."""
        batch, withheld, specials, _ = questions
        remarks = np.zeros(len(batch.asks), REMARK)
        if not (failed or specials or len(withheld)):
            return lists, remarks
        remarks["outcome"][failed], remarks["outcome"][withheld] = MODEL_FAILED, CAPPED
        changed = dict.fromkeys([*withheld.tolist(), *failed], _one(np.zeros(0, np.int64), 0))
        scored = [each for each in specials if each.place not in failed]
        given = [(each, _part(lists, each.place)) for each in scored if each.in_batch]
        wanting = [each for each in scored if not each.in_batch and _needs_row(each, lists)]
        for special, row in itertools.chain(given, _rows(model, batch, wanting, allowed)):
            place, listed = special.place, _part(lists, special.place)
            if row is None:
                remarks["outcome"][place], changed[place] = MODEL_FAILED, _one(np.zeros(0, np.int64), 0)
                continue
            codes = np.zeros(model.vocabulary.size, np.int64)
            codes[_entries(row) >> 16] = _entries(row) & 0xFFFF
            if special.rebuilt or special.in_batch:
                missing = missing_mass(_entries(row)) if special.rebuilt and row.cutoffs[0] else 0
                listed = _list_from(model, codes, missing, special.slot, Batch(batch.tokens, special.ask))
                remarks["missing"][place] = missing
            tokens = self._with_named(model, batch, special, _entries(listed) >> 16)
            changed[place] = _one(tokens << 16 | codes[tokens], listed.cutoffs[0])
        return _replaced(lists, changed), remarks

    def _with_named(self, model: Model, batch: Batch, special: _Special, listed: I64) -> I64:
        """The listed tokens, and as many of the named ones as the position's reserve still covers."""
        if not (beyond := _beyond(special.named, listed)):
            return listed
        key = model.fingerprint, _position(batch, special)
        granted = self._named[key] = self._named.pop(key, set())
        if len(self._named) > _REMEMBERED:
            self._named.popitem(last=False)
        room = reserve(special.cap, model.vocabulary.size)
        for token in beyond:
            if len(granted) < room:
                granted.add(token)
        return np.union1d(listed, np.array([token for token in beyond if token in granted], np.int64))


def _position(batch: Batch, special: _Special) -> bytes:
    """A digest of the session's settings and of the text so far."""
    ask = batch.asks[special.place]
    digest = hashlib.sha256(np.array([special.slot[name] for name in _SETTINGS], np.int64).tobytes())
    for part in "trunk", "branch":
        digest.update(batch.tokens[ask[part] :][: ask[f"{part}_size"]].tobytes())
    return digest.digest()


def _needs_row(special: _Special, lists: Lists) -> bool:
    listed = _part(lists, special.place)
    unanswered = listed.cutoffs[0] and _beyond(special.named, _entries(listed) >> 16)
    return bool(special.rebuilt or unanswered)


def _beyond(named: list[int], listed: I64) -> list[int]:
    known = set(listed.tolist())
    return [token for token in named if token not in known]


def _row_asks(batch: Batch, specials: list[_Special], size: int) -> Records:
    """For each position's whole row, or the top K that it is rebuilt from."""
    asks = batch.asks[[special.place for special in specials]]
    asks["k"] = [special.slot["top_k"] if special.rebuilt else size for special in specials]
    asks["heat"] = asks["reach"] = asks["frequency"] = asks["presence"] = 0
    return asks


def _rows(
    model: Model, batch: Batch, specials: list[_Special], allowed: Allowed
) -> Iterator[tuple[_Special, Lists | None]]:
    """Each position's row, from further calls; None if the model failed."""
    for first in range(0, len(specials), _ROWS_AT_ONCE):
        some = specials[first : first + _ROWS_AT_ONCE]
        asks = _row_asks(batch, some, model.vocabulary.size)
        rows, failed = containment.score(model, Batch(batch.tokens, asks), allowed)
        for index, special in enumerate(some):
            yield special, None if index in failed else _part(rows, index)


@kernel
def _rebuilt_scores(codes: I64, mode: int, missing: int, unlisted: int, ask: np.void, times: I32) -> F64:
    key, scores = mix(ask["key"], ask["trunk_size"] + ask["branch_size"]), np.zeros(len(codes))
    scale, fill = rebuilding(mode, missing, unlisted)
    for token in range(len(codes)):
        if codes[token] or mode == UNIFORM:
            boost = dropped_boost(
                key, token, ask["heat"], drop(times[token], ask["frequency"], ask["presence"])
            )
            scores[token] = rebuilt_mass(codes[token], scale, fill) * boost
    return scores


def _list_from(model: Model, codes: I64, missing: int, slot: np.void, position: Batch) -> Lists:
    """The best tokens of the row in `codes`, or of the one that a plain reconstruction makes of it."""
    banned, ask, times = list(model.vocabulary.banned), position.asks[0], np.zeros(len(codes), np.int32)
    count_output(position, 0, times, 1)
    unlisted = len(codes) - len(banned) - slot["top_k"]
    scores = _rebuilt_scores(codes, slot["rebuild"], missing, unlisted, ask, times)
    scores[banned] = 0
    length = min(ask["k"], len(scores) - 1)
    cutoff = np.partition(scores, -length - 1)[-length - 1]
    above, tied = np.flatnonzero(scores > cutoff), np.flatnonzero((scores == cutoff) & (scores > 0))
    tokens = np.union1d(above, tied[: length - len(above)])
    return _one(tokens << 16 | codes[tokens], cutoff)


def _one(entries: I64, cutoff: float) -> Lists:
    return Lists(np.array([0, len(entries)]), entries, np.array([cutoff], np.float64))


def _part(lists: Lists, start: int, end: int | None = None) -> Lists:
    """List number `start`, or those from it up to `end`."""
    end = start + 1 if end is None else end
    return Lists(lists.ends[start : end + 1], lists.entries, lists.cutoffs[start:end])


def _entries(lists: Lists) -> I64:
    return lists.entries[lists.ends[0] : lists.ends[-1]]


def _replaced(lists: Lists, changed: dict[int, Lists]) -> Lists:
    parts, start = [], 0
    for place in sorted(changed):
        parts += [_part(lists, start, place), changed[place]]
        start = place + 1
    return joined([*parts, _part(lists, start, len(lists.cutoffs))])
