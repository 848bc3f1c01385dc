"""Decides what the drafter's model works on. It never waits for a verdict, and has no clock or socket.

A prefix is worth its chance of lying on the final text, counted in its session's bars. A pass takes the
prefixes in order of worth for as long as each adds more to the pass's worth than to its time.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from enbanc.decoding.arrays import ASK, F64, I64, Batch, Lists, Records
from enbanc.drafter.guard import Guarded
from enbanc.drafter.messages import CURVE, GUESS, HINT, KINDS, SESSION, Brief, Cost, Guesses
from enbanc.drafter.search import (
    TEXT,
    Memory,
    search,
    spell,
    take_hints,
    take_lists,
    take_others,
    take_sessions,
)
from enbanc.forest.arena import Arena, grown
from enbanc.models.base import Model
from enbanc.tuning import Tuning

_LEAST_CHANCE = 1e-3
"""However low a bar is, a session's tree stays a few thousand prefixes."""
_MEMORY = 0.97
"""How much of the record of time for each token is left after a pass."""
_BRIEFS = msgspec.msgpack.Decoder(Brief)


class Pass(NamedTuple):
    batch: Batch
    """First the chosen visits, and then perhaps a part of a long prompt."""
    chosen: I64
    tokens: int
    """Scored or read."""


class Lookahead:
    """Call `follow` with the briefs that have come, then `next_pass`, `run` and `finish`; and repeat."""

    def __init__(self, model: Model, cost: Cost, tuning: Tuning | None = None) -> None:
        self._model, self._vocabulary, self._tuning = (
            Guarded(model),
            model.vocabulary.size,
            tuning or Tuning(),
        )
        self._pass_s, self._spent_s, self._tokens = cost.pass_s, cost.token_s, 1.0
        self._memory, self._curves, self._trunks = Memory.empty(), np.zeros(KINDS, CURVE), Arena(np.int32)
        self._sessions: Records = np.zeros(0, SESSION)
        self._texts: Records = np.zeros(0, TEXT)
        self._seats: dict[int, int] = {}
        """By handle, each session's row. A free row is all zeros."""
        self._handles = np.zeros(0, np.int64)
        self._passes, self._heard, self._answered = 1, 0, 0
        self._price = 0.0
        """The worth that a prefix needed in the last pass."""

    def follow(self, payload: bytes) -> None:
        brief = _BRIEFS.decode(payload)
        self._heard += len(payload)
        for handle in brief.ended:
            self._forget(handle)
        if brief.sessions:
            told, tokens = np.frombuffer(brief.sessions, SESSION), np.frombuffer(brief.tokens, np.int32)
            seats = [
                self._seats[handle] if handle in self._seats else self._open(handle, room)
                for handle, room in zip(told["handle"].tolist(), told["room"].tolist(), strict=True)
            ]
            own = self._sessions, self._texts, self._trunks.data
            take_sessions(self._memory, *own, told, np.array(seats), tokens)
        if brief.ended or len(self._handles) != len(self._seats):
            self._handles = np.array(sorted(self._seats), np.int64)
        take_hints(self._memory, np.frombuffer(brief.hints, HINT), self._handles, self._passes)
        for guesses, stronger in (brief.weaker, False), (brief.stronger, True):
            if guesses:
                known = self._handles, self._vocabulary, self._passes
                take_others(self._memory, np.frombuffer(guesses, GUESS), stronger, *known)
        for guide in brief.guides:
            self._model.guide(*guide)
        curves = np.frombuffer(brief.curves, CURVE)
        self._curves[: len(curves)] = curves

    def next_pass(self) -> Pass | None:
        """None if nothing is worth guessing at until another brief comes."""
        sessions, visits = self._sessions, self._memory.visits
        seats = np.flatnonzero(sessions["size"] < sessions["horizon"])
        if not len(seats):
            return None
        unread = np.maximum(sessions["size"] - 1 - self._texts["read"], 0)
        seats, part = self._readable(seats, unread)
        chosen = self._choose(seats)
        if not len(chosen) and not len(part):
            return None
        served = np.unique(visits["seat"][chosen])
        self._texts["read"][served] = sessions["size"][served]
        depths = visits["size"][chosen] - sessions["size"][visits["seat"][chosen]]
        branch = self._take(int(depths.sum()))
        tokens, asks = spell(visits, chosen, sessions, self._texts, self._trunks.data, branch)
        count = len(chosen) + int(unread[served].sum())
        for seat, size in part:
            ask, text = np.zeros(1, ASK), self._texts[seat]
            text["read"], count = text["read"] + size, count + size
            ask["handle"], ask["top_p"], ask["k"] = sessions[seat]["handle"], sessions[seat]["top_p"], 1
            ask["trunk"], ask["trunk_size"] = text["start"], text["read"]
            asks = np.concatenate((asks, ask))
        return Pass(Batch(tokens, asks), chosen, count)

    def run(self, work: Pass) -> Lists:
        return self._model.score(work.batch)

    def finish(self, work: Pass, lists: Lists, lasted_s: float) -> bytes:
        """Returns the pass's guesses, for the coordinator."""
        if len(lists.entries):  # A pass that failed may have ended at once, and all later ones would shrink.
            self._pass_s = min(self._pass_s, lasted_s)
            self._spent_s = self._spent_s * _MEMORY + lasted_s - self._pass_s
            self._tokens = self._tokens * _MEMORY + work.tokens
        self._passes += 1
        known = self._sessions, self._curves, lists, self._vocabulary, self._passes
        return self._answer(take_lists(self._memory, work.chosen, *known).tobytes())

    def receipt(self) -> bytes | None:
        """What to send in place of guesses before going to sleep, so that silence always means a fault."""
        return self._answer(b"") if self._answered < self._heard else None

    @property
    def _token_s(self) -> float:
        return max(self._spent_s / self._tokens, 1e-7)

    def _answer(self, guesses: bytes) -> bytes:
        self._answered = self._heard
        return msgspec.msgpack.encode(Guesses(self._heard, guesses))

    def _readable(self, seats: I64, unread: I64) -> tuple[I64, list[tuple[int, int]]]:
        """The seats whose trunks this pass can read to the end, shortest first; and one to read a part of."""
        order = seats[np.argsort(unread[seats], kind="stable")]
        totals = np.cumsum(unread[order])
        budget = max(int(self._tuning.drafter_reading * self._pass_s / self._token_s), 16 + 2 * len(seats))
        fitting = int(np.searchsorted(totals, budget, side="right"))
        left = budget - (int(totals[fitting - 1]) if fitting else 0)
        return order[:fitting], [(int(seat), left) for seat in order[fitting : fitting + 1] if left]

    def _choose(self, seats: I64) -> I64:
        visits, bars = self._memory.visits, np.maximum(self._sessions["bar"], _LEAST_CHANCE)
        floors = np.maximum(self._tuning.drafter_floor * bars, _LEAST_CHANCE)
        for least in self._price / 2, 0:  # Most of what lies below the last price need not be visited.
            found = search(
                self._memory, self._sessions, seats, np.maximum(floors, least * bars), self._passes
            )
            if len(found) or not least:
                break
        worth = visits["likely"][found] / bars[visits["seat"][found]]
        chosen: I64 = found[worth >= self._set_price(worth)]
        return chosen

    def _set_price(self, worth: F64) -> float:
        """Returns the least worth to take. No child is worth more than its parent, so none goes alone."""
        if not len(worth):
            return 0
        worth, token_s = np.sort(worth)[::-1], self._token_s * self._tuning.drafter_price
        rates = np.cumsum(worth) / (self._pass_s + token_s * np.arange(1, len(worth) + 1))
        self._price = float(rates.max()) * token_s
        return float(worth[np.argmax(rates)])

    def _open(self, handle: int, room: int) -> int:
        if len(self._seats) == len(self._sessions):
            rows = 2 * len(self._sessions) + 4
            self._sessions, self._texts = grown(self._sessions, rows), grown(self._texts, rows)
        seat = self._seats[handle] = int(np.argmin(self._sessions["room"]))
        self._texts[seat] = self._take(room), 0
        self._sessions[seat]["room"] = room
        return seat

    def _forget(self, handle: int) -> None:
        seat, memory = self._seats.pop(handle), self._memory
        self._sessions[seat] = memory.rows[memory.prefixes.free(handle)] = 0
        self._model.forget(handle)

    def _take(self, size: int) -> int:
        return self._trunks.take(size, lambda: (self._texts["start"], self._sessions["room"]))
