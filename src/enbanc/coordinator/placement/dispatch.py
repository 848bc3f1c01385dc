"""The engine's connected servers: what each holds, what it owes, and the work that goes to it."""

import math
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.placement import roles
from enbanc.coordinator.placement.carrier import Carrier
from enbanc.coordinator.placement.cover import cover
from enbanc.coordinator.placement.health import TRANSITIONS, Health, Sign
from enbanc.coordinator.placement.homes import Homes
from enbanc.coordinator.placement.mirrors import Contents, Order, Update, Updates
from enbanc.coordinator.placement.outbox import Outbox, Payloads
from enbanc.coordinator.placement.progress import Progress, Unread
from enbanc.coordinator.placement.room import Room, is_limited
from enbanc.coordinator.placement.seating import Kept, Seating, crowd_of
from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.servers import Server
from enbanc.decoding.arrays import F32, F64, U8, Flags
from enbanc.forest.scores import Head
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT, DRAFTS, HOME, Tagged
from enbanc.tuning import Tuning
from enbanc.wire.link import Cover, Load

_INSPECT_S = 0.2
_OVERDUE_ANSWERS = 3
"""A server with slow passes is overdue only after this many of its usual answers."""
_HUNG_S = 3.0
"""Once it has been overdue for this long, twins with lower caps answer for the firm as if it were gone."""


@dataclass(slots=True)
class _Said:
    """The last columns of `SERVER`."""

    leaving: bool = False
    token_s: float = 0.0
    reading_s: float = 0.0
    others_crowd: float = 0.0
    others_held: float = 0.0
    others_unread: float = 0.0


@dataclass(slots=True)
class _Link:
    server: Server
    source: Source
    carrier: Carrier | None
    budget: float
    column: int = NONE
    """In its firm's row of the table."""
    twins: list[Server] = field(default_factory=list)
    """All the servers of its firm."""
    at_hand: list[Server] = field(default_factory=list)
    """Those that are not hung, and itself."""
    unlike: list[Server] = field(default_factory=list)
    """One of those for each of their caps."""
    contents: Contents = field(default_factory=Contents)
    roles: tuple[bytes, bytes] = b"", b""
    """As it was last sent them, with its sources."""
    outbox: Outbox = field(default_factory=Outbox)
    holds: bool = False
    """Whether its mirror holds a session. If not it is sent nothing, and only its reports say its load."""
    works: bool = False
    """Whether it reads or scores any of them. If it only takes their states, it is asked for no answer."""
    linked: frozenset[int] = frozenset()
    """The numbers of the twins that it exchanges state with, and watches."""
    stalled_serial: int = 0
    """Of the first work since it last stalled."""
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    working_at: float = -math.inf
    """When it last reported that it was in a long pass."""
    said: _Said = field(default_factory=_Said)
    kept: Kept = field(default_factory=Kept)
    health: Health = Health.PROMPT
    silent_since: float = math.inf
    """A firm's only server is never overdue. This keeps a debt that has lasted as long, until it answers."""

    @property
    def overdue(self) -> bool:
        return self.health >= Health.OVERDUE

    @property
    def hung(self) -> bool:
        return self.health is Health.HUNG


class Dispatch:
    def __init__(self, editor: Editor, tuning: Tuning) -> None:
        self.sources: list[Source] = []
        """The servers in use, which a policy compares: those that held sessions last, or owe an answer."""
        self.overdue_at = math.inf
        """When `inspect` may next find that a server has to be stood in for."""
        self.copies_at = math.inf
        """When the work that waits for resting servers must go."""
        self.pressing = False
        """Whether work must go now, whatever the policy says: a server is new or gone, or a session moved."""
        self.progress = Progress()
        self.seating = Seating(editor)
        """Its table of servers follows the links."""
        self._editor, self._tuning, self._homes = editor, tuning, Homes(self.seating, tuning)
        self._links: dict[int, _Link] = {}
        self._rows: list[list[int]] = [[] for _ in self.seating.servers]
        """The same by firm and column."""
        self._engaged: dict[int, _Link] = {}
        """Those that hold sessions or are among the `sources`."""
        self._shares: list[Mapping[int, float]] = [{} for _ in self._rows]
        self._unentered: set[int] = set()
        self._tags: dict[int, Tagged] = {}
        self._retagged: set[int] = set()
        """By slot, and the slots whose tags have changed since the last work went."""
        self._debts: F64 | None = None
        self._heard = False
        """Whether an answer has come since `overdue_at` was worked out."""
        self._now = self._inspected_at = -math.inf

    def attach(self, link: int, server: Server, carrier: Carrier | None, budget: float = math.inf) -> None:
        if former := self._links.get(link):
            self._retire(former)
        self._links[link] = self._engaged[link] = held = _Link(server, Source(server.firm), carrier, budget)
        if former:  # Its sessions stay, and it must say anew what it holds of them.
            held.column, held.linked = former.column, former.linked
            self.seating.texts[:, server.firm, held.column] = 0
        else:
            self._rows[server.firm].append(link)
        self.sources.append(held.source)
        self._reseat(server.firm)
        self.pressing = True

    def detach(self, link: int) -> None:
        if (gone := self._links.pop(link, None)) is None:
            return
        self._retire(gone)
        self._engaged.pop(link, None)
        self.progress.hear(link, gone.server.firm, {})
        self._rows[gone.server.firm].remove(link)
        self._reseat(gone.server.firm)
        self.pressing |= len(gone.twins) > 1
        self._ask_lesser_twins(gone.server)

    def assign(self, shares: Sequence[Mapping[int, float]], positions: tuple[float, float]) -> None:
        self._homes.positions = positions
        for firm, own in enumerate(shares):
            if list(own.items()) != list(self._shares[firm].items()):
                self._shares[firm] = dict(own)
                self._reseat(firm)

    @property
    def connected(self) -> list[Server]:
        return [held.server for held in self._links.values()]

    def source(self, link: int) -> Source | None:
        return held.source if (held := self._links.get(link)) else None

    def server(self, link: int) -> tuple[Server, list[Server], Source]:
        """A link's server, one at hand for each cap of its firm, and what the policy knows of it."""
        held = self._links[link]
        return held.server, held.unlike, held.source

    def limit(self, link: int, budget: float) -> None:
        if held := self._links.get(link):
            held.budget, self.pressing = budget, True
            self._enter(held)

    def overhear(self, link: int, load: Load, unread: Unread, working_at: float) -> None:
        """The answers of a server that works for us are fresher than its reports."""
        if not (held := self._links.get(link)):
            return
        said, source, seating = held.said, held.source, self.seating
        if not held.works:
            said.leaving, said.token_s = load.leaving, load.token_s
        ours = seating.slots["size"][seating.texts["role"][:, held.server.firm, held.column] == HOME]
        source.elsewhere = max(load.homes - len(ours), 0)
        tokens = max(load.held - int(ours.sum()) - DRAFTS * load.homes, 0)
        said.others_held = tokens + DRAFTS * source.elsewhere
        said.others_crowd = crowd_of(source.elsewhere, tokens, self._tuning.long_text)
        said.leaving, said.reading_s = said.leaving or load.leaving, load.reading_s
        source.pair_s, source.diverted, held.working_at = load.pair_s, load.diverted, working_at
        self.progress.hear(link, held.server.firm, unread)
        self._enter(held)

    def note_twins(self, link: int, linked: Iterable[int]) -> None:
        if held := self._links.get(link):
            held.linked = frozenset(linked)
            self.seating.linked[held.server.firm, held.column] = self._among(held.server.firm, held.linked)

    def alarm(self, link: int, twin: int) -> bool:
        """A server says that its twin is frozen. Returns whether that is news."""
        row = self._row(self._links[link].server.firm)
        return any(held.server.server == twin and held.works and self._note(held, Sign.ALARM) for held in row)

    def uses(self, link: int) -> bool:
        held = self._links.get(link)
        return held is not None and self._homes.uses(held.server.firm, held.column)

    def may_leave(self, link: int) -> bool:
        held = self._links[link]
        return held.said.leaving and self._homes.may_leave(held.server.firm, held.column)

    def cover(self, link: int, silent: list[int]) -> Cover:
        firm, column = self._links[link].server.firm, self._links[link].column
        columns = np.flatnonzero(self._among(firm, silent)).tolist()
        return cover(self.seating.servers[firm], column, self.room().used_at(firm), columns)

    @property
    def is_limited(self) -> bool:
        return is_limited(self.seating.servers)

    def room(self) -> Room:
        return self._homes.room()

    def admit(self, slot: int, key: int | None, tagged: Tagged | None, last: bytes, room: Room) -> None:
        """Sessions with one `key` prefer the same homes. `last` has the servers of its last token, if any."""
        self._tags.pop(slot, None)
        self._homes.place(slot, key, tagged.tags if tagged else (), last, room)
        if tagged:
            self.tag(slot, tagged)

    def tag(self, slot: int, tagged: Tagged) -> None:
        self._tags[slot] = tagged
        self._retagged.add(slot)

    def hear(self, link: int, head: Head, now: float) -> None:
        held, self._heard = self._links[link], True
        held.source.lag.answered(head, now)
        held.source.serial, self._debts = head.serial, None
        is_news = head.number == 1 or head.leaving != held.said.leaving
        held.said.leaving, held.said.token_s = head.leaving, head.token_s
        if stock := head.stock:
            is_news |= stock.unread != held.said.others_unread
            held.said.others_unread = stock.unread
            self.seating.hear(held.server.firm, held.column, stock, head.serial, now)
        if head.number == 1 or (stock and any(stock.orphans.values())):
            self._homes.note_arrival()
            self._inspected_at = -math.inf
        held.silent_since = math.inf
        if held.heard_at is not None:
            held.heard_at = now
        if held.health is Health.STALLED and head.serial >= held.stalled_serial:
            self._note(held, Sign.WOKE)
        if is_news:
            self._enter(held)
        else:  # Writing a row takes longer than the rest of this, and only `inspect` needs it.
            self._unentered.add(link)

    def refer(self, link: int, slots: Iterable[int]) -> None:
        """A twin that discloses more may be allowed to give what this server still owes for these."""
        held = self._links[link]
        at_hand = self._among(held.server.firm, [each.server for each in held.at_hand])
        for slot in slots:
            self._homes.refer(slot, held.server.firm, at_hand)

    def avoid(self, slot: int, firm: int, failed: Container[int]) -> Literal["best", "lesser", "none"]:
        """Keep a session at the most generous of the firm's servers that have not failed."""
        links = self._row(firm)
        servers = [held.server for held in links if not held.hung] or [held.server for held in links]
        audit = self._editor.forest.slots[slot]["audit"]
        caps = {each.server: each.caps[audit] for each in servers}
        if not (most := max((cap for number, cap in caps.items() if number not in failed), default=0)):
            return "none" if servers else "best"
        left = [number for number, cap in caps.items() if cap == most and number not in failed]
        self.pressing |= self._homes.confine(slot, firm, self._among(firm, left))
        return "best" if most == max(caps.values()) else "lesser"

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although one of its sessions waits for its firm.

        An overdue or silent one still owes what it was asked, even if its sessions have since left it.
        """
        if self._debts is None:
            self._debts = self._homes.debts()[0]
        held = self._links[link]
        asked_at = min(self._debts.item(held.server.firm, held.column), held.silent_since)
        asked_at = min(asked_at, held.source.lag.oldest[1]) if held.overdue else asked_at
        return None if asked_at == math.inf or held.heard_at is None else max(asked_at, held.heard_at)

    @property
    def inspect_at(self) -> float:
        """From when `inspect` will look again."""
        return min(self._inspected_at + _INSPECT_S, self.overdue_at)

    def inspect(self, now: float) -> list[tuple[int, int]]:
        """A few times a second, look for servers that are frozen, overloaded or faulty.

        Returns each slot and firm at which every server has omitted the root.
        """
        self._now, self._debts = now, None
        due = now >= self.inspect_at
        if self.pressing or due:  # before admission, which counts the room that the homes take
            self.pressing |= self._homes.settle()
        if not due:
            if self._heard and all(source.lag.oldest[1] == math.inf for source in self.sources):
                self._time_all(now)  # Nothing is in flight, so the alarm is all that may wake the engine.
            return []
        self._inspected_at = now
        for link in self._unentered & self._links.keys():
            self._enter(self._links[link])
        self._unentered.clear()
        self._debts, omitted = self._homes.debts()
        self.pressing |= bool(len(omitted))
        lost = [(slot, firm) for slot, firm in omitted.tolist() if not self._homes.evict(slot, firm)]
        self._note_silences(now)
        self._time_all(now)
        if self._has_twins:
            if self.pressing:  # A server may have just become overdue.
                self._homes.settle()
            self.pressing |= self._homes.rebalance(now)
        return lost

    def send(self, urgencies: bytes, worth: F32, *, awaited: bool) -> list[tuple[int, bytes]]:
        """The work for every server that has any. The farthest set the pace, so they go first."""
        editor, self._debts = self._editor, None
        for held in self._engaged.values():
            if held.health == (Health.PROMPT if held.source.late else Health.LATE):
                self._note(held, Sign.FELL_BEHIND if held.source.late else Sign.CAUGHT_UP)
        cast = self._homes.review()
        updates, compared = Updates(editor, worth, self._tags, self._retagged), self._homes.compared()
        holding, working, scoring = (counts := roles.count(*cast)).tolist()
        for firm, column in np.argwhere(counts[0]).tolist():
            link = self._rows[firm][column]
            self._engaged[link] = self._links[link]
        due, changed, self.pressing = [], self.pressing or editor.changed, False
        for link, held in self._engaged.items():
            firm, column = held.server.firm, held.column
            if (holds := holding[firm][column] > 0) or held.holds or held.heard_at is None:
                own, told = (
                    cast.roles[firm, column],
                    cast.sources[firm, column].tobytes() if held.linked else b"",
                )
                order = Order(own.tobytes(), held.source.price, told, compared[firm])
                update = self._update(held, updates, order, own)
                changed = changed or held.roles != (update.order.roles, told) or not update.is_empty
                due.append((not working[firm][column], -(held.source.quickest_s or 0), link, update, holds))
        if not changed:
            return []
        sends: list[tuple[int, bytes]] = []
        payloads: Payloads = {}
        for rests, _, link, update, holds in sorted(due):
            held = self._links[link]
            mirror = held.server.mirror if held.heard_at is None else None
            # A stalled or silent server is left a question, so that it stays in debt until it shows life.
            doubted = held.health >= Health.STALLED or held.silent_since < math.inf
            asks = (awaited and not rests) or (doubted and held.source.lag.oldest[1] == math.inf)
            held.outbox.waiting.append(update)
            if rests and holds and not (held.works or asks or update.work.opens or mirror is not None):
                self.copies_at = min(self.copies_at, self._now + self._tuning.copies_every_s)
            else:
                emptied = held.outbox.empty(payloads, mirror=mirror, asks=asks, urgencies=urgencies)
                sends += [(link, payload) for payload in emptied]
            if mirror is not None or (held.holds and not (held.works or rests)):
                held.heard_at = self._now
            held.contents, held.roles = update.contents, (update.order.roles, update.order.sources)
            held.holds, held.works = holds, not rests
            if asks:
                held.source.lag.asked(editor.serial, self._now)
        roles.note_sent(self.seating.texts, *cast, editor.serial)
        self._apportion(scoring)
        self._retagged.clear()
        editor.flush()
        return sends

    def update_copies(self) -> list[tuple[int, bytes]]:
        payloads: Payloads = {}
        self.copies_at = math.inf
        return [(link, each) for link, held in self._links.items() for each in held.outbox.empty(payloads)]

    def _update(self, held: _Link, updates: Updates, order: Order, own: U8) -> Update:
        """A session whose text is still on its way is left out, also of `own`, the roles of the order."""
        update = updates.of(held.contents, order)
        opens, carrier = update.work.opens, held.carrier
        if carrier is None or not (opens or carrier.is_busy):
            return update
        tags = {
            x.slot: tagged
            for x in opens
            if self.seating.sessions[x.slot]["long"] and (tagged := self._tags.get(x.slot))
        }
        if (ready := carrier.sift(opens, order.roles, tags)) == opens:
            return update
        if unsent := list({each.slot for each in opens} - {each.slot for each in ready}):
            own[unsent] = ABSENT
            update = updates.of(held.contents, order._replace(roles=own.tobytes()))
        return update._replace(work=replace(update.work, opens=ready))

    def _apportion(self, scoring: list[list[int]]) -> None:
        """Say which servers are in use, and for what share of the sessions."""
        if not (sessions := np.count_nonzero(self._editor.forest.slots["size"])):
            return
        self.sources.clear()
        for link, held in sorted(self._engaged.items()):
            source = held.source
            source.part = scoring[held.server.firm][held.column] / sessions
            if held.works or source.late or source.lag.oldest[1] < math.inf:
                self.sources.append(source)
            elif not held.holds:
                del self._engaged[link]
        if self._has_twins:
            self.overdue_at = min(self.overdue_at, self._now + self._tuning.overdue_server_s)

    def _note_silences(self, now: float) -> None:
        for link, held in self._links.items():
            since = self.owed_since(link) if len(held.twins) == 1 else None
            if since is not None and now - since >= self._tuning.overdue_server_s:
                held.silent_since = since

    def _time_all(self, now: float) -> None:
        self.overdue_at, self._heard = math.inf, False
        for link, held in list(self._links.items()) if self._has_twins else ():
            owing = held.works or held.overdue or held.source.lag.oldest[1] < math.inf
            if owing and held is self._links[link]:
                self._time(link, held, now)

    def _time(self, link: int, held: _Link, now: float) -> None:
        """Find whether a server is overdue, or else when it will be. In a long pass it has only stalled."""
        owed_since, lag = self.owed_since(link), held.source.lag
        since = min(lag.oldest[1], math.inf if owed_since is None else owed_since)
        due_at = self._due_at(held, since)
        silent_at = max(due_at, held.working_at + self._tuning.overdue_server_s)
        if now < silent_at:
            self.overdue_at = min(self.overdue_at, due_at if now < due_at else silent_at)
        self._note(held, Sign.DEADLINE if now >= silent_at else Sign.ALARM if now >= due_at else Sign.NOT_DUE)
        if now >= silent_at + _HUNG_S:
            self._note(held, Sign.LAST_DEADLINE)

    def _note(self, held: _Link, sign: Sign) -> bool:
        """Returns whether its state has changed."""
        if (health := TRANSITIONS[held.health].get(sign)) is None:
            return False
        if health is Health.STALLED:
            held.stalled_serial = self._editor.serial
        was_hung, held.health = held.hung, health
        self.seating.servers["health"][held.server.firm, held.column] = health
        self.pressing |= held.overdue
        if was_hung or held.hung:
            self._regroup(held.server.firm)
        if held.hung:
            self._ask_lesser_twins(held.server)
        return True

    def _ask_lesser_twins(self, lost: Server) -> None:
        """A twin that discloses less could not answer for the firm until now, so it is asked again."""
        for link, twin in [(link, self._links[link]) for link in self._rows[lost.firm]]:
            if any(twin.server.outranked([lost])):
                self.attach(link, twin.server.afresh(), twin.carrier, twin.budget)

    def _due_at(self, held: _Link, since: float) -> float:
        if len(held.twins) == 1:
            return math.inf
        least_s = self._tuning.overdue_server_s * (1 + held.source.diverted)  # Long texts are dear to move.
        return since + max(least_s, _OVERDUE_ANSWERS * held.source.lag.answer_s)

    @property
    def _has_twins(self) -> bool:
        return bool(self.seating.servers.shape[1] > 1)

    def _row(self, firm: int) -> list[_Link]:
        return [self._links[link] for link in self._rows[firm]]

    def _among(self, firm: int, numbers: Container[int]) -> Flags:
        """By column, whether the firm's server has one of these numbers."""
        found = np.zeros(self.seating.servers.shape[1], np.bool_)
        found[: len(self._rows[firm])] = [held.server.server in numbers for held in self._row(firm)]
        return found

    def _enter(self, held: _Link) -> None:
        server, said, shares = held.server, held.said, self._shares[held.server.firm]
        place = bool(shares) and server.server not in shares, shares.get(server.server, 0), held.budget
        state = held.health, server.answers > 0, *held.source.lag.done
        load = (
            said.leaving,
            said.token_s,
            said.reading_s,
            said.others_crowd,
            said.others_unread,
            said.others_held,
        )
        self.seating.servers[server.firm, held.column] = (
            True,
            server.server,
            server.caps,
            *place,
            *state,
            *load,
        )

    def _retire(self, held: _Link) -> None:
        self.sources[:] = [source for source in self.sources if source is not held.source]

    def _reseat(self, firm: int) -> None:
        """The columns are in the order of the shares, which positions follow, and then of the numbers."""
        ranks = {number: rank - len(self._shares[firm]) for rank, number in enumerate(self._shares[firm])}
        self._rows[firm].sort(key=lambda link: ranks.get(number := self._links[link].server.server, number))
        row, self._debts = self._row(firm), None
        self.seating.reseat(firm, [held.column for held in row], [held.kept for held in row])
        for column, held in enumerate(row):
            held.column = column
            self._enter(held)
            self.seating.linked[firm, column] = self._among(firm, held.linked)
        self._regroup(firm)

    def _regroup(self, firm: int) -> None:
        for held in (links := self._row(firm)):
            held.twins = [twin.server for twin in links]
            held.at_hand = [twin.server for twin in links if twin is held or not twin.hung]
            held.unlike = list({twin.caps: twin for twin in held.at_hand}.values())
