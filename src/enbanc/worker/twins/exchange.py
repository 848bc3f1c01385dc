"""What a server asks of its twins, sends them and takes from them. It has no clock and no socket.

A coordinator names, for some of a server's sessions, the twin that has the text or is reading it. The server
asks that twin for the states, and leaves the text unread. State is never awaited for long: the server reads
whatever has been late for much longer than reading would take.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from enbanc.decoding.arrays import Flags, Records
from enbanc.forest.errors import ProtocolError
from enbanc.forest.trees import NONE
from enbanc.models.base import Model, States, Stretches
from enbanc.tuning import Tuning
from enbanc.wire.twins import MAX_TWINS, RUN, WANT, Beat, Doubt, Parcel, Wants, records
from enbanc.wire.window import Window
from enbanc.worker import containment
from enbanc.worker.cache import Chore
from enbanc.worker.mirror import Mirror
from enbanc.worker.twins import books
from enbanc.worker.twins.parcels import contents, fill, unpacked
from enbanc.worker.twins.transit import Transit

_UNIT_BYTES = 128 << 10
"""A window counts a token once for each of these, so at most 3 GiB is on its way to a twin."""
_PARCEL_BYTES, _MOST_PARCELS = 16 << 20, 16
"""Of a mirror's states for one twin in one sending. Packing them delays a pass's answers."""
_PARTS = 4
"""A window goes in at least so many parcels. As one, it would leave the port idle until acknowledged."""
_SHUNNED_S = 60.0
"""It must outlast the link of a silent coordinator, whose mirrors may name an accused twin as a source."""
_MOST_WAITING = 4096
_EARLY_S = 0.6
"""The longest that a parcel waits for its mirror to hear of its tokens."""
_ACKNOWLEDGE_S = 0.4
"""Acknowledgements wait this long for a beat that goes anyway, unless they free `_PRESSING` of the window."""
_PRESSING = 2048


@dataclass(slots=True, eq=False)
class _Twin:
    window: Window = field(default_factory=lambda: Window(least=256, first=8192, most=24576, target_s=0.3))
    transit: Transit = field(default_factory=Transit)
    its_wants: list[Wants] = field(default_factory=list)
    arrived: list[tuple[Parcel, Records, States, float]] = field(default_factory=list)
    taken: list[float] = field(default_factory=list)
    """When each of the parcels that it has finished with arrived."""
    freed: int = 0
    """What those have spent of its window."""
    wants: list[Wants] = field(default_factory=list)
    unsent: deque[int] = field(default_factory=deque)
    """What each parcel that has yet to go has spent of the window."""
    packed: deque[Parcel] = field(default_factory=deque)
    """The model's thread adds to it. This, `wants` and `taken` go with the next beat."""
    fresh: int = 0
    unproven: int = 0
    """How many of the last of those were packed by the work under way, and how many still await a probe."""

    @property
    def ready(self) -> int:
        return len(self.packed) - self.unproven

    def has_news(self, now: float) -> bool:
        owed = self.taken and (self.freed >= _PRESSING or now - self.taken[0] > _ACKNOWLEDGE_S)
        return bool(self.wants or self.ready or owed)


class Exchange:
    def __init__(self, mirrors: Mapping[int, Mirror], tuning: Tuning) -> None:
        self.taken = 0
        """The tokens whose states it has got."""
        self.givers: set[str] = set()
        """The models that have packed a parcel in the work under way. For their thread."""
        self.doubts: frozenset[Doubt] = frozenset()
        self._stamp = 0
        """Of those. A parcel is taken only if it has the same."""
        self._withheld_until = -math.inf
        self._mirrors, self._tuning = mirrors, tuning
        self._twins: dict[int, _Twin] = {}
        self._shunned_until: defaultdict[int, float] = defaultdict(lambda: -math.inf)
        self._spells: dict[int, tuple[float, set[int]]] = {}
        """How long each twin was last shunned for, and the sessions that were open when that began."""
        self._spoilt: deque[tuple[int, Mirror, Records]] = deque()
        """What the model has refused. Its thread adds to it."""
        self._sent_at = self._reviewed_at = -math.inf

    @property
    def linked(self) -> frozenset[int]:
        return frozenset(self._twins)

    def has_news(self, now: float) -> bool:
        return any(twin.has_news(now) for twin in self._twins.values())

    def slow(self, now: float) -> list[int]:
        """The twins whose links do not keep up."""
        return [number for number, twin in self._twins.items() if twin.transit.is_slow(now)]

    def link(self, number: int) -> None:
        self._twins[number] = _Twin()

    def unlink(self, number: int) -> None:
        self._twins.pop(number, None)
        for mirror in self._mirrors.values():
            for name in ("asked", "asker"):
                mirror.books[name][mirror.books[name] == number] = NONE

    def shun(self, number: int, now: float) -> None:
        """Take nothing from that twin for a while, even if it is linked anew.

        If a session from its last spell is still open, it gets twice as long, so that any text is read in
        the end. Otherwise that spell was long enough.
        """
        if now >= self._shunned_until[number]:
            slots = [mirror.forest.slots for mirror in self._mirrors.values()]
            handles = {handle for each in slots for handle in each["handle"][each["size"] > 0].tolist()}
            spell_s, interrupted = self._spells.get(number, (0.0, set()))
            self._spells[number] = 2 * spell_s if handles & interrupted else _SHUNNED_S, handles
        self._shunned_until[number] = now + self._spells[number][0]

    def withhold(self, now: float) -> None:
        """Give nothing to any twin for a while."""
        self._withheld_until = now + _SHUNNED_S

    def doubt(self, news: frozenset[Doubt]) -> None:
        """The caller must drop whatever states these void."""
        self.doubts |= news
        self._stamp = sum(number for _, number in self.doubts) % 2**63

    def hear(self, number: int, beat: Beat, now: float) -> None:
        """Its parcels are delivered apart."""
        twin = self._twins[number]
        twin.its_wants += beat.wants
        for waited_s in beat.taken:  # for a pass, which says nothing of the network
            twin.transit.note(now - waited_s, twin.window.acknowledge(now - waited_s))
        if any(len(each.wants) % WANT.itemsize for each in beat.wants):
            raise ProtocolError("a twin's request is cut short")

    def deliver(self, number: int, parcel: Parcel, arrived_at: float) -> None:
        runs, twin = records(parcel.runs, RUN), self._twins[number]
        states = contents(parcel)
        if not (states.ndim and books.add_up(runs, len(states))) or len(twin.arrived) >= _MOST_WAITING:
            raise ProtocolError("a twin's states are not those of its runs")
        twin.arrived.append((parcel, runs, states, arrived_at))

    def take(self, now: float, token_s: float) -> list[Chore]:
        """Before a pass is planned: take what has come, and set each mirror's `waits`.

        The chores put the states in the model's cache.
        """
        while self._spoilt:
            number, mirror, stretches = self._spoilt.popleft()
            self.shun(number, now)
            slots = mirror.forest.slots
            slots["read"][np.isin(slots["handle"], stretches["handle"])] = 0
        chores = [chore for number in self._twins for chore in self._unpack(number, now)]
        usable = np.zeros(MAX_TWINS, np.bool_)
        usable[senders := [at for at in self._twins if now >= self._shunned_until[at]]] = True
        behind = sum(mirror.behind for mirror in self._mirrors.values())
        patience_s = self._tuning.state_patience_s + self._tuning.state_slower * behind * token_s
        if review := now >= self._reviewed_at + self._tuning.copies_every_s:
            self._reviewed_at = now
        for feed, mirror in self._mirrors.items():
            mirror.rests &= not review
            if mirror.rests or not (senders or mirror.waits.any()) or not mirror.model.state_bytes:
                continue
            columns = mirror.forest.slots, mirror.books, mirror.sources, mirror.mine, mirror.evicted
            mirror.waits, mirror.behind, wants, twins = books.choose(*columns, usable, now, patience_s)
            for number in set(twins.tolist()):
                self._ask(number, mirror.model.fingerprint, feed, wants[twins == number])
        return chores

    def give(self, now: float) -> list[Chore]:
        """After a pass is planned: the chores that pack what the twins lack. They must follow that pass."""
        if not self._twins:
            return []
        self._subscribe()
        if now < self._withheld_until:
            return []
        if due := now >= self._sent_at + self._tuning.state_every_s:
            self._sent_at = now
        chores: list[Chore] = []
        least = 1 if due else books.SLIGHT
        for mirror in self._mirrors.values():
            if not mirror.rests and books.is_due(mirror.forest.slots, mirror.books, least):
                for _ in range(_MOST_PARCELS):
                    if not self._fill_parcels(mirror, least, chores):
                        break
        return chores

    def end_packing(self, *, proven: bool) -> None:
        """On the models' thread, after each piece of work. Its parcels wait for the next, unless `proven`."""
        self.givers.clear()
        for twin in list(self._twins.values()):
            twin.unproven, twin.fresh = 0 if proven else twin.fresh, 0

    def beats(
        self, now: float, next_s: float, watcher: int, *, parcels: bool = True
    ) -> Iterator[tuple[int, Beat]]:
        """One for the `watcher`, and for each twin that has news.

        No `parcels` may go while the pass that packs them is under way.
        """
        for number, twin in self._twins.items():
            if number != watcher and not (parcels and twin.has_news(now)):
                continue
            packed = [twin.packed.popleft() for _ in range(twin.ready * parcels)]
            for _ in packed:
                twin.window.mark(now, twin.unsent.popleft())
            waited = [min(max(now - arrived_at, 0), 3600) for arrived_at in twin.taken]
            beat = Beat(next_s if number == watcher else None, waited, twin.wants, packed)
            twin.taken, twin.freed, twin.wants = [], 0, []
            yield number, beat

    def _fill_parcels(self, mirror: Mirror, least: int, chores: list[Chore]) -> bool:
        """Add the chores that pack a parcel for each twin. Returns whether more may be due."""
        forest, units = mirror.forest, _units(mirror.model.state_bytes)
        room, most = np.zeros(MAX_TWINS, np.int64), -(-_PARCEL_BYTES // (mirror.model.state_bytes or 1))
        for number, twin in self._twins.items():
            room[number] = min(twin.window.room // units, most, math.ceil(twin.window.size / _PARTS / units))
        runs, stretches, parcels = books.due_runs(forest.slots, mirror.books, forest.tokens, room, least)
        more = False
        for number, feed, size, first, end in parcels.tolist():
            twin, part = self._twins[number], Stretches(forest.tokens, stretches[first:end])
            twin.window.spend(size * units)
            parcel = Parcel(
                mirror.model.fingerprint,
                feed,
                mirror.serial,
                runs[first:end].tobytes(),
                "|u1",
                (size, 0),
                b"",
                stamp=self._stamp,
            )
            chores.append(partial(self._pack, mirror.model, part, parcel, twin))
            twin.unsent.append(size * units)
            more = more or not room[number]
        return more

    def _pack(self, model: Model, part: Stretches, parcel: Parcel, twin: _Twin) -> None:
        """Each mark of the window needs its parcel. One left empty makes the twin read the texts instead."""
        self.givers.add(model.fingerprint)
        try:
            fill(parcel, model.export(part))
        finally:
            twin.packed.append(parcel)
            twin.fresh += 1

    def _ask(self, number: int, model: str, feed: int, wants: Records) -> None:
        self._twins[number].wants.append(Wants(model, feed, wants.tobytes()))

    def _subscribe(self) -> None:
        for number, twin in self._twins.items():
            for asked in twin.its_wants:
                wants = records(asked.wants, WANT)
                for mirror in self._mirrors.values():
                    if mirror.model.fingerprint == asked.model and mirror.model.state_bytes:
                        mirror.rests &= not books.subscribe(
                            mirror.forest.slots, mirror.books, wants, number, asked.feed
                        )
            twin.its_wants.clear()

    def _unpack(self, number: int, now: float) -> Iterator[Chore]:
        twin, shunned = self._twins[number], now < self._shunned_until[number]
        arrived, twin.arrived = twin.arrived, []
        for parcel, runs, states, arrived_at in arrived:
            mirror = self._mirrors.get(parcel.feed)
            if mirror and mirror.serial < parcel.serial and now - arrived_at < _EARLY_S:
                twin.arrived.append((parcel, runs, states, arrived_at))
                continue
            twin.taken.append(arrived_at)
            if (
                mirror is None
                or shunned
                or parcel.stamp != self._stamp
                or mirror.model.fingerprint != parcel.model
            ):
                stops = np.array([(handle, 0, NONE, False) for handle in runs["handle"]], WANT)
            elif states.nbytes != len(states) * mirror.model.state_bytes:
                self.shun(number, now)
                continue
            else:
                forest, mirror.rests = mirror.forest, False
                twin.freed += len(states) * _units(mirror.model.state_bytes)
                stretches, used, stops = books.accept(forest.slots, mirror.books, forest.tokens, runs, now)
                if len(stretches):
                    part = Stretches(forest.tokens, stretches)
                    self.taken += (size := int(np.count_nonzero(used)))
                    opened = partial(unpacked, mirror.model, parcel, states)
                    rows = slice(None) if size == len(used) else used
                    yield partial(self._absorb, number, mirror, part, opened, rows)
            if len(stops):
                self._ask(number, parcel.model, parcel.feed, stops)

    def _absorb(
        self, number: int, mirror: Mirror, part: Stretches, opened: Callable[[], States], used: Flags | slice
    ) -> None:
        if not containment.attempt("absorb", lambda: mirror.model.absorb(part, opened()[used])):
            for handle in part.rows["handle"].tolist():
                containment.forget(mirror.model, handle)
            self._spoilt.append((number, mirror, part.rows))


def _units(state_bytes: int) -> int:
    return max(-(-state_bytes // _UNIT_BYTES), 1)
