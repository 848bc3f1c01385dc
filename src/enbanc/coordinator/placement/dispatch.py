"""The engine's connected servers: what each holds, what it owes, and the work that goes to it."""

import math
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.placement.carrier import Carrier
from enbanc.coordinator.placement.cover import cover
from enbanc.coordinator.placement.health import TRANSITIONS, Health, Sign
from enbanc.coordinator.placement.homes import Homes
from enbanc.coordinator.placement.loads import SERVER, fit_span
from enbanc.coordinator.placement.mirrors import Contents, Order, Update, Updates
from enbanc.coordinator.placement.outbox import Outbox, Payloads
from enbanc.coordinator.placement.progress import Progress, Unread
from enbanc.coordinator.placement.room import Room, is_limited
from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.servers import Server
from enbanc.decoding.arrays import F32, F64, I64, U8, Records
from enbanc.forest.scores import Head
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT, NO_SOURCE, STAND_IN, STANDBY, Tagged
from enbanc.jit import kernel
from enbanc.tuning import Tuning
from enbanc.wire.link import Cover, Load
from enbanc.wire.spans import Span

_INSPECT_S = 0.2
_OVERDUE_ANSWERS = 3
"""A server with slow passes is overdue only after this many of its usual answers."""
_HUNG_S = 3.0
"""Once it has been overdue for this long, twins with lower caps answer for the firm as if it were gone."""


@dataclass(slots=True)
class _Link:
    server: Server
    source: Source
    carrier: Carrier | None
    budget: float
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
    linked: int = 0
    """As in `SERVER`."""
    stalled_serial: int = 0
    """Of the first work since it last stalled."""
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    head: Head = field(default_factory=lambda: Head(0, 0, b"", 0, warm=False))
    """Of its last answer, but with the load that it has last told."""
    load: tuple[float, ...] = 0, 0, 0, 0
    """The last columns of `SERVER`."""
    health: Health = Health.PROMPT
    silent_since: float = math.inf
    """A firm's only server is never overdue. This keeps a debt that has lasted as long, until it answers."""

    @property
    def overdue(self) -> bool:
        return self.health >= Health.OVERDUE

    @property
    def hung(self) -> bool:
        return self.health is Health.HUNG


@kernel
def _count_roles(roles: U8, sources: U8) -> I64:
    """By firm and server, the sessions that it holds, those that it reads or scores, and those it scores."""
    counts = np.zeros((3, roles.shape[0], roles.shape[1]), np.int64)
    for firm, number in np.ndindex(roles.shape[:2]):
        for slot, role in enumerate(roles[firm, number]):
            if role:
                counts[0, firm, number] += 1
                counts[1, firm, number] += role > STANDBY or sources[firm, number, slot] == NO_SOURCE
                counts[2, firm, number] += role >= STAND_IN
    return counts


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
        self._editor, self._tuning, self._homes = editor, tuning, Homes(editor, tuning)
        self._links: dict[int, _Link] = {}
        self._numbered: dict[tuple[int, int], int] = {}
        """The same by firm and number."""
        self._engaged: dict[int, _Link] = {}
        """Those that hold sessions or are among the `sources`. With many servers most are not."""
        self._servers: Records = np.zeros((editor.cells.shape[1], 1), SERVER)
        """The links as kernels take them. `_enter` follows every change to one."""
        self._shares: dict[int, Mapping[int, float]] = {}
        self._tags: dict[int, Tagged] = {}
        self._retagged: set[int] = set()
        """By slot, and the slots whose tags have changed since the last work went."""
        self._debts: F64 | None = None
        self._heard = False
        """Whether an answer has come since `overdue_at` was worked out."""
        self._now = self._inspected_at = -math.inf

    def attach(self, link: int, server: Server, carrier: Carrier | None, budget: float = math.inf) -> None:
        if (lacking := server.server + 1 - self._servers.shape[1]) > 0:
            self._servers = np.hstack((self._servers, np.zeros((len(self._servers), lacking), SERVER)))
        if former := self._links.get(link):
            self._retire(former)
        self._links[link] = held = _Link(server, Source(server.firm), carrier, budget)
        self._engaged[link], self._numbered[server.firm, server.server] = held, link
        held.linked = former.linked if former else 0
        self.sources.append(held.source)
        self._homes.note_arrival(server.firm, server.server)
        self._enter(held)
        self._regroup(server.firm)
        self._debts, self.pressing = None, True

    def detach(self, link: int) -> None:
        if (gone := self._links.pop(link, None)) is None:
            return
        self._retire(gone)
        self._engaged.pop(link, None)
        self.progress.hear(link, gone.server.firm, {})
        self._regroup(gone.server.firm)
        self.pressing |= len(gone.twins) > 1
        self._ask_lesser_twins(gone.server)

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

    def overhear(self, link: int, load: Load, unread: Unread) -> None:
        """The answers of a server that works for us are fresher, and do not count those."""
        if not (held := self._links.get(link)):
            return
        if load.leaving or not held.works:
            told = held.head if held.works else held.head._replace(elsewhere=load.homes, token_s=load.token_s)
            held.head = told._replace(leaving=load.leaving)
        held.load = load.held, load.ready, load.reading_s, load.pair_s
        held.source.pair_s, held.source.diverted = load.pair_s, load.diverted
        self.progress.hear(link, held.server.firm, unread)
        self._enter(held)

    def note_twins(self, link: int, linked: Iterable[int]) -> None:
        if held := self._links.get(link):
            held.linked = sum(1 << number for number in linked)
            self._enter(held)

    def alarm(self, link: int, twin: int) -> bool:
        """A server says that its twin is frozen. Returns whether that is news."""
        held = self._links.get(self._numbered.get((self._links[link].server.firm, twin), NONE))
        return held is not None and held.works and self._note(held, Sign.ALARM)

    def uses(self, link: int) -> bool:
        return self._links[link].holds

    def may_leave(self, link: int) -> bool:
        held = self._links[link]
        server = held.server
        return held.head.leaving and self._homes.may_leave(server.firm, server.server, self._servers)

    def cover(self, link: int, silent: list[int]) -> Cover:
        server = self._links[link].server
        return cover(self._servers[server.firm], server.server, self.room().used_at(server.firm), silent)

    def keep_to(self, span: Span) -> None:
        self._homes.span = span

    def assign(self, shares: Sequence[Mapping[int, float]]) -> None:
        self._shares = dict(enumerate(shares))
        for held in self._links.values():
            self._enter(held)

    @property
    def span(self) -> Span:
        return fit_span(self._servers, self._homes.span)

    @property
    def is_limited(self) -> bool:
        return is_limited(self._servers)

    def room(self) -> Room:
        return self._homes.room(self._servers)

    def admit(self, slot: int, tag: int | None, room: Room) -> None:
        self._tags.pop(slot, None)
        self._homes.place(slot, tag, room)

    def recall(self, slot: int, servers: bytes) -> None:
        self._homes.recall(slot, servers)

    def tag(self, slot: int, tagged: Tagged) -> None:
        self._tags[slot] = tagged
        self._retagged.add(slot)

    def hear(self, link: int, head: Head, now: float) -> None:
        held, self._heard = self._links[link], True
        if head.number == 1 and not head.token_s:  # It has timed no passes yet.
            self._homes.note_restart(held.server.firm, held.server.server)
        held.source.lag.answered(head, now)
        held.source.serial, held.head, self._debts = head.serial, head, None
        held.silent_since = math.inf
        if held.heard_at is not None:
            held.heard_at = now
        if head.warm and head.serial >= held.stalled_serial:
            self._note(held, Sign.WOKE)
        self._enter(held)

    def refer(self, link: int, slots: Iterable[int]) -> None:
        """A twin that discloses more may be allowed to give what this server still owes for these."""
        held = self._links[link]
        for slot in slots:
            self._homes.refer(slot, held.server.firm, held.at_hand)

    def avoid(self, slot: int, firm: int, failed: Container[int]) -> Literal["best", "lesser", "none"]:
        """Keep a session at the most generous of the firm's servers that have not failed."""
        links = [held for held in self._links.values() if held.server.firm == firm]
        servers = [held.server for held in links if not held.hung] or [held.server for held in links]
        audit = self._editor.forest.slots[slot]["audit"]
        caps = {each.server: each.caps[audit] for each in servers}
        if not (most := max((cap for number, cap in caps.items() if number not in failed), default=0)):
            return "none" if servers else "best"
        left = [number for number, cap in caps.items() if cap == most and number not in failed]
        self.pressing |= self._homes.confine(slot, firm, left)
        return "best" if most == max(caps.values()) else "lesser"

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although one of its sessions waits for its firm.

        An overdue or silent one still owes what it was asked, even if its sessions have since left it.
        """
        if self._debts is None:
            self._debts = self._homes.debts(self._servers)[0]
        held = self._links[link]
        asked_at = min(self._debts.item(held.server.firm, held.server.server), held.silent_since)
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
            self.pressing |= self._homes.replace_lost(self._servers)
        if not due:
            if self._heard and all(source.lag.oldest[1] == math.inf for source in self.sources):
                self._time_all(now)  # Nothing is in flight, so the alarm is all that may wake the engine.
            return []
        self._inspected_at, servers = now, self._servers
        self._debts, omitted = self._homes.debts(servers)
        self.pressing |= bool(len(omitted))
        lost = [(slot, firm) for slot, firm in omitted.tolist() if not self._homes.evict(slot, firm, servers)]
        self._note_silences(now)
        self._time_all(now)
        if servers.shape[1] > 1:
            self._homes.rebalance(servers, self.progress.texts())
        return lost

    def send(self, urgencies: bytes, worth: F32, *, awaited: bool) -> list[tuple[int, bytes]]:
        """The work for every server that has any. The farthest set the pace, so they go first."""
        editor, self._debts = self._editor, None
        for held in list(self._engaged.values()):
            self._note(held, Sign.FELL_BEHIND if held.source.late else Sign.CAUGHT_UP)
        roles, sources = self._homes.review(self._servers)
        updates, compared = Updates(editor, worth, self._tags, self._retagged), self._homes.compared()
        holding, working, scoring = (counts := _count_roles(roles, sources)).tolist()
        for firm, number in np.argwhere(counts[0]).tolist():
            if (link := self._numbered[firm, number]) in self._links:
                self._engaged[link] = self._links[link]
        due, changed, self.pressing = [], self.pressing or editor.changed, False
        for link, held in self._engaged.items():
            firm, number = held.server.firm, held.server.server
            if (holds := holding[firm][number] > 0) or held.holds or held.heard_at is None:
                told = sources[firm, number].tobytes() if held.linked else b""
                update = self._update(
                    held,
                    updates,
                    Order(roles[firm, number].tobytes(), held.source.price, told, compared[firm]),
                )
                changed = changed or held.roles != (update.order.roles, told) or not update.is_empty
                due.append((not working[firm][number], -(held.source.quickest_s or 0), link, update, holds))
        if not changed:
            return []
        sends: list[tuple[int, bytes]] = []
        payloads: Payloads = {}
        for rests, _, link, update, holds in sorted(due):
            held = self._links[link]
            mirror = held.server.mirror if held.heard_at is None else None
            # A stalled or silent server is left a question, so that it stays in debt until it shows life.
            doubted = held.health >= Health.STALLED or held.silent_since < math.inf
            needed = holds and not (rests and held.head.warm)
            asks = (awaited and needed) or (doubted and held.source.lag.oldest[1] == math.inf)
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
        self._apportion(scoring)
        self._retagged.clear()
        editor.flush()
        return sends

    def update_copies(self) -> list[tuple[int, bytes]]:
        payloads: Payloads = {}
        self.copies_at = math.inf
        return [(link, each) for link, held in self._links.items() for each in held.outbox.empty(payloads)]

    def _update(self, held: _Link, updates: Updates, order: Order) -> Update:
        """A session whose text is still on its way is left out."""
        update = updates.of(held.contents, order)
        opens, carrier = update.work.opens, held.carrier
        if carrier is None or not (opens or carrier.is_busy):
            return update
        tags = {
            x.slot: tagged
            for x in opens
            if self._homes.is_long(x.slot) and (tagged := self._tags.get(x.slot))
        }
        if (ready := carrier.sift(opens, order.roles, tags)) == opens:
            return update
        if unsent := list({each.slot for each in opens} - {each.slot for each in ready}):
            self._homes.await_texts(unsent, held.server.firm, held.server.server)
            roles = np.frombuffer(order.roles, np.uint8).copy()
            roles[unsent] = ABSENT
            update = updates.of(held.contents, order._replace(roles=roles.tobytes()))
        return update._replace(work=replace(update.work, opens=ready))

    def _apportion(self, scoring: list[list[int]]) -> None:
        """Say which servers are in use, and for what share of the sessions."""
        if not (sessions := np.count_nonzero(self._editor.forest.slots["size"])):
            return
        self.sources.clear()
        for link, held in sorted(self._engaged.items()):
            source = held.source
            source.part = scoring[held.server.firm][held.server.server] / sessions
            if held.works or source.late or source.lag.oldest[1] < math.inf:
                self.sources.append(source)
            elif not held.holds:
                del self._engaged[link]
        if self._servers.shape[1] > 1:
            self.overdue_at = min(self.overdue_at, self._now + self._tuning.overdue_server_s)

    def _note_silences(self, now: float) -> None:
        for link, held in self._links.items():
            since = self.owed_since(link) if len(held.twins) == 1 else None
            if since is not None and now - since >= self._tuning.overdue_server_s:
                held.silent_since = since

    def _time_all(self, now: float) -> None:
        self.overdue_at, self._heard = math.inf, False
        for link, held in list(self._links.items()) if self._servers.shape[1] > 1 else ():
            owing = held.works or held.overdue or held.source.lag.oldest[1] < math.inf
            if owing and held is self._links[link]:
                self._time(link, held, now)

    def _time(self, link: int, held: _Link, now: float) -> None:
        """Find whether a server is overdue, or else when it will be."""
        owed_since, lag = self.owed_since(link), held.source.lag
        since = min(lag.oldest[1], math.inf if owed_since is None else owed_since)
        if now >= (due_at := self._due_at(held, since)) and not held.overdue:
            due_at += self._recovery_s(held)
        if now < due_at:
            self.overdue_at = min(self.overdue_at, due_at)
        self._note(held, Sign.DEADLINE if now >= due_at else Sign.NOT_DUE)
        if now >= due_at + _HUNG_S:
            self._note(held, Sign.LAST_DEADLINE)

    def _note(self, held: _Link, sign: Sign) -> bool:
        """Returns whether its state has changed."""
        if (health := TRANSITIONS[held.health].get(sign)) is None:
            return False
        if health is Health.STALLED:
            held.stalled_serial = self._editor.serial
        was_hung, held.health = held.hung, health
        self._enter(held)
        self.pressing |= held.overdue
        if was_hung or held.hung:
            self._regroup(held.server.firm)
        if held.hung:
            self._ask_lesser_twins(held.server)
        return True

    def _ask_lesser_twins(self, lost: Server) -> None:
        """A twin that discloses less could not answer for the firm until now, so it is asked again."""
        for link, twin in list(self._links.items()):
            if any(twin.server.outranked([lost])):
                self.attach(link, twin.server.afresh(), twin.carrier, twin.budget)

    def _due_at(self, held: _Link, since: float) -> float:
        if len(held.twins) == 1:
            return math.inf
        least_s = self._tuning.overdue_server_s * (1 + held.source.diverted)  # Long texts are dear to move.
        return since + max(least_s, _OVERDUE_ANSWERS * held.source.lag.answer_s)

    def _recovery_s(self, held: _Link) -> float:
        """How much longer a server gets while its firm reads a lost one's sessions, ours or others'.

        Its passes are then long, its twins could not stand in soon, and a false alarm adds to the reading.
        """
        own_s = held.head.backlog_s * (held.head.backlog_s > self._tuning.read_s)
        twins = (x for x in self._links.values() if x.server.firm == held.server.firm and x.holds)
        overdue_s = self._tuning.overdue_server_s
        return max(
            [own_s, *(overdue_s if x.overdue else x.head.backlog_s * (not x.head.warm) for x in twins)]
        )

    def _enter(self, held: _Link) -> None:
        server, head = held.server, held.head
        row = True, head.warm, held.health, head.leaving, head.serial, *held.source.lag.done, head.elsewhere
        more = head.token_s, server.caps, held.budget, held.linked, True
        share = self._shares.get(server.firm, {}).get(server.server, 0)
        self._servers[server.firm, server.server] = *row, *more, share, *held.load

    def _retire(self, held: _Link) -> None:
        self._servers[held.server.firm, held.server.server] = 0
        self._servers["known"][held.server.firm, held.server.server] = True
        self.sources[:] = [source for source in self.sources if source is not held.source]

    def _regroup(self, firm: int) -> None:
        links = [held for held in self._links.values() if held.server.firm == firm]
        for held in links:
            held.twins = [twin.server for twin in links]
            held.at_hand = [twin.server for twin in links if twin is held or not twin.hung]
            held.unlike = list({twin.caps: twin for twin in held.at_hand}.values())
