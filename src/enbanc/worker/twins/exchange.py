"""What a server asks of its twins, sends them and takes from them. It has no clock and no socket.

A coordinator names, for some of a server's sessions, the twin that has the text or is reading it. The server
asks that twin for the states, and leaves the text unread. State is never awaited for long: the server reads
whatever has been late for much longer than reading would take, and whatever a silent twin owes.
"""

import math
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from enbanc.decoding.arrays import Records
from enbanc.models.base import Model, States, Stretches
from enbanc.tuning import Tuning
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import NONE
from enbanc.wire.twins import MAX_IN_BEAT, MAX_TWINS, RUN, WANT, Beat, Parcel, Wants, records
from enbanc.wire.window import Window
from enbanc.worker import containment
from enbanc.worker.cache import Chore
from enbanc.worker.mirror import Mirror
from enbanc.worker.twins import books

_UNIT_BYTES = 128 << 10
"""A window counts a token once for each of these, so at most 2 GiB is on its way to a twin."""
_PARCEL_BYTES, _MOST_PARCELS = 16 << 20, 16
"""Of a mirror's states for one twin in one sending. Packing them delays a pass's answers."""
_PARTS = 4
"""A window goes in at least so many parcels. As one, it would leave the port idle until acknowledged."""
_SHUNNED_S = 60.0
_MOST_WAITING = 4096


@dataclass(slots=True, eq=False)
class _Twin:
    window: Window = field(default_factory=lambda: Window(least=256, first=8192, most=16384, target_s=0.3))
    silent: bool = False
    shunned_until: float = -math.inf
    """Its states did not fit the model."""
    its_wants: list[Wants] = field(default_factory=list)
    arrived: list[tuple[Parcel, Records, States, float]] = field(default_factory=list)
    taken: list[float] = field(default_factory=list)
    """When each of the parcels that it has finished with arrived."""
    wants: list[Wants] = field(default_factory=list)
    unsent: deque[int] = field(default_factory=deque)
    """What each parcel that has yet to go has spent of the window."""
    packed: deque[Parcel] = field(default_factory=deque)
    """The model's thread adds to it. This, `wants` and `taken` go with the next beat."""


class Exchange:
    def __init__(self, mirrors: Mapping[int, Mirror], tuning: Tuning) -> None:
        self.taken = 0
        """The tokens whose states it has got."""
        self._mirrors, self._tuning = mirrors, tuning
        self._twins: dict[int, _Twin] = {}
        self._spoilt: deque[tuple[_Twin, Mirror, Records]] = deque()
        """What the model has refused. Its thread adds to it."""
        self._behind, self._sent_at = 0, -math.inf

    @property
    def linked(self) -> frozenset[int]:
        return frozenset(self._twins)

    @property
    def has_news(self) -> bool:
        return any(twin.taken or twin.wants or twin.packed for twin in self._twins.values())

    def link(self, number: int) -> None:
        self._twins[number] = _Twin()

    def unlink(self, number: int) -> None:
        self._twins.pop(number, None)
        for mirror in self._mirrors.values():
            for name in ("asked", "asker"):
                mirror.books[name][mirror.books[name] == number] = NONE

    def miss(self, number: int) -> None:
        """A twin's beat is overdue."""
        self._twins[number].silent = True

    def hear(self, number: int, beat: Beat, now: float) -> None:
        """Its parcels are delivered apart."""
        twin = self._twins[number]
        twin.silent = False
        twin.its_wants += beat.wants
        for waited_s in beat.taken:  # for a pass, which says nothing of the network
            twin.window.acknowledge(now - waited_s)
        if any(len(each.wants) % WANT.itemsize for each in beat.wants):
            raise ProtocolError("a twin's request is cut short")

    def deliver(self, number: int, parcel: Parcel, arrived_at: float) -> None:
        runs, twin = records(parcel.runs, RUN), self._twins[number]
        try:
            states = np.frombuffer(parcel.states, parcel.dtype).reshape(parcel.shape)
        except (TypeError, ValueError):
            raise ProtocolError("a twin's states are not of the size that it says") from None
        sizes = runs["end"] - runs["start"]
        whole = (
            states.ndim and sizes.sum() == len(states) and (sizes > 0).all() and sizes.max() <= len(states)
        )
        if not whole or runs["start"].min() < 0 or len(twin.arrived) >= _MOST_WAITING:
            raise ProtocolError("a twin's states are not those of its runs")
        twin.arrived.append((parcel, runs, states, arrived_at))

    def take(self, now: float, token_s: float) -> list[Chore]:
        """Before a pass is planned: take what has come, and set each mirror's `waits`.

        The chores put the states in the model's cache.
        """
        while self._spoilt:
            twin, mirror, stretches = self._spoilt.popleft()
            twin.shunned_until, slots = now + _SHUNNED_S, mirror.forest.slots
            slots["read"][np.isin(slots["handle"], stretches["handle"])] = 0
        chores = [chore for number in self._twins for chore in self._unpack(number, now)]
        usable = sum(1 << at for at, x in self._twins.items() if not x.silent and now >= x.shunned_until)
        patience_s = self._tuning.state_patience_s + self._tuning.state_slower * self._behind * token_s
        self._behind = 0
        for feed, mirror in self._mirrors.items():
            if not (usable or mirror.waits.any()) or not mirror.model.state_bytes:
                continue
            columns = mirror.forest.slots, mirror.books, mirror.sources, mirror.mine
            mirror.waits, behind, wants, twins = books.choose(*columns, usable, now, patience_s)
            self._behind += behind
            for number in set(twins.tolist()):
                self._ask(number, mirror.model.fingerprint, feed, wants[twins == number])
        return chores

    def give(self, now: float) -> list[Chore]:
        """After a pass is planned: the chores that pack what the twins lack. They must follow that pass."""
        if not self._twins or now < self._sent_at + self._tuning.state_every_s:
            return []
        self._subscribe()
        chores: list[Chore] = []
        for mirror in self._mirrors.values():
            for _ in range(_MOST_PARCELS):
                if not self._fill_parcels(mirror, chores):
                    break
        self._sent_at = now if chores else self._sent_at
        return chores

    def beats(self, now: float, next_s: float, *, parcels: bool = True) -> Iterator[tuple[int, Beat]]:
        """One for each twin. No `parcels` may go while the pass that packs them is under way."""
        for number, twin in self._twins.items():
            packed = [twin.packed.popleft() for _ in range(len(twin.packed) * parcels)]
            for _ in packed:
                twin.window.mark(now, twin.unsent.popleft())
            waited = [min(max(now - arrived_at, 0), 3600) for arrived_at in twin.taken]
            beat, twin.taken, twin.wants = Beat(next_s, waited, twin.wants, packed), [], []
            yield number, beat

    def _fill_parcels(self, mirror: Mirror, chores: list[Chore]) -> bool:
        """Add the chores that pack a parcel for each twin. Returns whether more may be due."""
        forest, units = mirror.forest, _units(mirror.model.state_bytes)
        room, most = np.zeros(MAX_TWINS, np.int64), -(-_PARCEL_BYTES // (mirror.model.state_bytes or 1))
        for number, twin in self._twins.items():
            room[number] = min(twin.window.room // units, most, math.ceil(twin.window.size / _PARTS / units))
        runs, stretches, places = books.due_runs(forest.slots, mirror.books, forest.tokens, room)
        for place in set(places.tolist()):
            twin, chosen = self._twins[place & 63], places == place
            part = Stretches(forest.tokens, stretches[chosen])
            twin.window.spend((size := part.size) * units)
            chores.append(partial(_pack, mirror.model, part, place >> 6, runs[chosen], twin.packed))
            twin.unsent.append(size * units)
        return not room[places & 63].all()

    def _ask(self, number: int, model: str, feed: int, wants: Records) -> None:
        self._twins[number].wants.append(Wants(model, feed, wants.tobytes()))

    def _subscribe(self) -> None:
        for number, twin in self._twins.items():
            for asked in twin.its_wants:
                wants = records(asked.wants, WANT)
                for mirror in self._mirrors.values():
                    if mirror.model.fingerprint == asked.model and mirror.model.state_bytes:
                        books.subscribe(mirror.forest.slots, mirror.books, wants, number, asked.feed)
            twin.its_wants.clear()

    def _unpack(self, number: int, now: float) -> Iterator[Chore]:
        twin = self._twins[number]
        arrived, twin.arrived = twin.arrived, []
        for parcel, runs, states, arrived_at in arrived:
            twin.taken.append(arrived_at)
            mirror = self._mirrors.get(parcel.feed)
            if mirror is None or mirror.model.fingerprint != parcel.model:
                stops = np.array([(handle, 0, NONE) for handle in runs["handle"]], WANT)
            elif states.nbytes != len(states) * mirror.model.state_bytes:
                twin.shunned_until = now + _SHUNNED_S
                continue
            else:
                forest = mirror.forest
                stretches, used, stops = books.accept(
                    forest.slots, mirror.books, forest.tokens, runs, number, now
                )
                if len(stretches):
                    part = Stretches(forest.tokens, stretches)
                    self.taken += (size := part.size)
                    yield partial(
                        self._absorb, twin, mirror, part, states if size == len(used) else states[used]
                    )
            if len(stops):
                self._ask(number, parcel.model, parcel.feed, stops)

    def _absorb(self, twin: _Twin, mirror: Mirror, part: Stretches, states: States) -> None:
        if not containment.attempt("absorb", lambda: mirror.model.absorb(part, states)):
            for handle in part.rows["handle"].tolist():
                containment.forget(mirror.model, handle)
            self._spoilt.append((twin, mirror, part.rows))


def _units(state_bytes: int) -> int:
    return max(-(-state_bytes // _UNIT_BYTES), 1)


def _pack(model: Model, part: Stretches, feed: int, runs: Records, packed: deque[Parcel]) -> None:
    """Each mark of the window needs its parcel. One with no bytes makes the twin read the texts instead."""
    states = np.empty((part.size, 0), np.uint8)
    try:
        states = model.export(part)
    finally:
        data = states.tobytes() if states.nbytes <= MAX_IN_BEAT else states.ravel().view(np.uint8).data
        packed.append(Parcel(model.fingerprint, feed, runs.tobytes(), states.dtype.str, states.shape, data))
