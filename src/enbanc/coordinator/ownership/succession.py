"""Whose sessions need a new owner, and which of them are ours to take. No clock, socket or await.

Time is counted in rounds: a round is one of our own heartbeats that the store has accepted. So a
coordinator that is frozen or cut off accuses nobody, and neither does anyone while the store is down.
Each of us is judged by the note in the store, even by itself. So whoever is counted as an heir will claim.
"""

import hashlib
from collections.abc import Container, Iterable, Sequence
from typing import Literal, NamedTuple

from enbanc.coordinator.ownership.notes import LAGS_ALLOWED, Note, Reach
from enbanc.store import Coordinator, Lease
from enbanc.store.tables.registry import Heard

ROUND_S = 0.25
DEAD_ROUNDS = 4
"""A coordinator whose heartbeat count has stood still for this many rounds is taken for dead."""
MOST_CLAIMS = 64
"""In a round. Opening a session costs its new owner's loop, and every firm, the whole prefix."""
_GRACE_ROUNDS = 12
_STORE_WAITS = 2
_MANY_SESSIONS = 32
"""With so many, a coordinator's sessions stay in its cell only if that has two heirs for each that ails.
Coordinators run close to their limit, and one that gets twice its load stops all of it."""
_LAPSES, _LAPSE_MEMORY_ROUNDS = 3, 80
"""One that has itself passed for dead this often and lately is on an overloaded machine, and would be no
better an owner. It allows the others `_GRACE_ROUNDS` more."""
_SETTLING_ROUNDS = 40
"""For so long after a death nothing moves for mere slowness, so that no session is opened twice running."""
_FORGET_ROUNDS = 240

Reason = Literal["silent", "draining", "slow", "cut_off"]
Holding = tuple[str | None, str]
"""An owner and a roster."""


class Claim(NamedTuple):
    lease: Lease
    reason: Reason


class _Peer(NamedTuple):
    beats: int
    silent: int
    """Rounds since `beats` changed."""
    allowed: int
    """The silent rounds that mean death: none if a gateway finds it gone, more with lag or an outage."""
    draining: bool
    note: Note
    heard: Heard
    timed: bool = False
    """Whether we have seen it beat. One that is new to us may have been dead for long."""

    @property
    def dead(self) -> bool:
        return self.silent >= self.allowed

    @property
    def is_beating(self) -> bool:
        return self.timed and not self.silent

    def trouble(self, roster: str) -> Reason | None:
        """Why its sessions of this roster should move."""
        if self.dead:
            return "silent"
        if self.draining:
            return "draining"
        if roster in self.note.rosters and self.note.rosters[roster].reach == Reach.CUT:
            return "cut_off"
        return "slow" if self.note.slow else None


class Succession:
    def __init__(self, name: str) -> None:
        self._name = name
        self._peers: dict[str, _Peer] = {}
        self._gone: set[str] = set()
        self._since_outrun = DEAD_ROUNDS
        """Our rounds since the others were last seen to have gone on without us."""
        self._lapses: list[int] = []
        """The same for each recent time."""

    def observe(
        self, listed: Sequence[Coordinator], *, after_gap: bool = False, store_s: float = 0.0
    ) -> list[Note]:
        """Take in the registry, and return the notes that the others have written in the last two rounds.

        `after_gap` says that our own heartbeats were held up. If nobody else's went on meanwhile, the
        store was away, and the others may need longer than we did to find it again. A listing that was
        under way may have shown their progress before our late heartbeat was accepted.
        Once most are back, the rest have only the usual time: they may have died with the store's primary.
        `store_s` is how long the store has lately kept our heartbeats waiting. It may do so to anybody's.
        """
        before, gone = self._peers, self._gone
        gained = {peer.name: peer.beats - before[peer.name].beats for peer in listed if peer.name in before}
        rounds = max(gained.pop(self._name, 0), 0)
        theirs = max(gained.values(), default=0)
        self._since_outrun = 0 if theirs - rounds >= DEAD_ROUNDS else self._since_outrun + rounds
        self._lapses = [age + rounds for age in self._lapses if age < _LAPSE_MEMORY_ROUNDS]
        self._lapses += [0] * (theirs - rounds >= DEAD_ROUNDS - 1)
        least = DEAD_ROUNDS + _GRACE_ROUNDS * (len(self._lapses) >= _LAPSES)
        least += min(int(_STORE_WAITS * store_s / ROUND_S), _GRACE_ROUNDS)
        reported = {death for row in listed for death in row.heard.dead}
        outage = after_gap and theirs < DEAD_ROUNDS <= self._since_outrun
        living = [name for name in gained if gained[name] or not before[name].dead]
        back = sum(gained[name] > 0 for name in living)
        most_are_back = 2 * (back + 1) > len(living) + 1
        self._peers, self._gone = {}, set()
        for row in listed:
            note = Note.decode(row.note)
            allowed = least + int(LAGS_ALLOWED * note.lag_s / ROUND_S)
            peer = _Peer(row.beats, 0, allowed, row.draining, note, row.heard, row.name in gained)
            if gained.get(row.name) == 0:
                peer = before[row.name]._replace(silent=before[row.name].silent + rounds)
            if row.name in gone or (not peer.timed and (row.name, row.beats) in reported):
                peer = peer._replace(allowed=0)
            elif outage and not (row.name in before and before[row.name].dead):
                peer = peer._replace(allowed=max(peer.allowed, peer.silent + _GRACE_ROUNDS))
            elif most_are_back:
                peer = peer._replace(allowed=min(peer.allowed, peer.silent + allowed))
            self._peers[row.name] = peer
        others = (peer for name, peer in self._peers.items() if name != self._name)
        return [peer.note for peer in others if peer.silent <= 1 and not peer.dead]

    @property
    def is_amiss(self) -> bool:
        """Whether anybody that we watch is in trouble, or may soon be."""
        peers = self._peers.values()
        return bool(self._gone) or any(x.silent > 1 or x.dead or x.draining or x.heard.ailing for x in peers)

    def heard_by_others(self) -> frozenset[int]:
        """The servers' processes."""
        others = (peer for name, peer in self._peers.items() if name != self._name and not peer.dead)
        return frozenset().union(*{peer.heard.processes for peer in others})

    def gone(self, name: str) -> bool:
        """Take another's word for a death, until that coordinator beats again. True if it is news."""
        peer = self._peers.get(name)
        news = name != self._name and name not in self._gone and not (peer and peer.dead)
        if news:
            self._gone.add(name)
        return news

    def found_dead(self) -> frozenset[tuple[str, int]]:
        """For `Heard.dead`."""
        return frozenset((name, x.beats) for name, x in self._peers.items() if x.dead and x.timed)

    def heirs(self, roster: str, reason: Reason, cell: int | None = None) -> list[str]:
        """Who shares out the sessions that leave for this reason: the fittest, if they are fit enough.

        Of equals, those of the owner's `cell` do, since their servers have read the texts.

        Anybody is better than an owner that has gone. One that still works gives way only to a cure.
        """
        fitness = {}
        for name, peer in self._peers.items():
            trouble, hearing = peer.trouble(roster), peer.note.rosters.get(roster)
            if hearing is None or hearing.unheard is None or trouble in ("silent", "draining"):
                continue
            if reason in ("silent", "draining") or (hearing.reach == Reach.WHOLE and trouble != reason):
                fitness[name] = trouble == "cut_off", trouble == "slow", hearing.reach, peer.note.cell != cell
        best = min(fitness.values(), default=None)
        return [name for name, each in fitness.items() if each == best]

    def sound(self, names: Iterable[str]) -> list[str]:
        """Those of them that get new sessions."""
        peers = ((name, self._peers.get(name)) for name in names)
        return [name for name, peer in peers if not (peer and peer.heard.ailing)]

    def moving(self, holdings: Iterable[Holding]) -> dict[Holding, tuple[Reason, list[str]]]:
        """Those of which we are an heir, with the reason and all heirs. Read them before the registry."""
        moving = {}
        settling = any(peer.dead and peer.silent < _SETTLING_ROUNDS for peer in self._peers.values())
        for owner, roster in holdings:
            reason = self._peers[owner].trouble(roster) if owner in self._peers else "silent"
            if reason == "slow" and settling:
                continue
            cell = self._inheriting_cell(owner, roster)
            if reason and owner != self._name and self._name in (heirs := self.heirs(roster, reason, cell)):
                moving[owner, roster] = reason, heirs
        return moving

    def _inheriting_cell(self, owner: str | None, roster: str) -> int | None:
        if owner not in self._peers:
            return None
        note = self._peers[owner].note
        ailing = [bool(x.trouble(roster)) for x in self._peers.values() if x.note.cell == note.cell]
        return note.cell if note.sessions < _MANY_SESSIONS or 3 * sum(ailing) <= len(ailing) else None

    def claims(self, leases: Sequence[Lease]) -> list[Claim]:
        """Our share of these sessions that should move, oldest first."""
        moving = self.moving({(lease.owner, lease.roster) for lease in leases})
        claims: list[Claim] = []
        for lease in leases if moving else ():
            if len(claims) < MOST_CLAIMS and (case := moving.get((lease.owner, lease.roster))):
                reason, heirs = case
                if max(heirs, key=lambda name: _affinity(name, lease.session)) == self._name:
                    claims.append(Claim(lease, reason))
        return claims

    def members(self, before: Container[str]) -> dict[str, tuple[str, Heard]]:
        """Who belongs in the table of cells, which had those `before`, and where firms reach each.

        Another may have found a death before we do, so only a heartbeat brings a coordinator back.
        """
        return {
            name: (peer.note.address, peer.heard)
            for name, peer in self._peers.items()
            if not (peer.dead or peer.draining) and (name in before or name == self._name or peer.is_beating)
        }

    def forgotten(self) -> list[tuple[str, int]]:
        """The long dead, with their last heartbeat counts."""
        return [(name, peer.beats) for name, peer in self._peers.items() if peer.silent >= _FORGET_ROUNDS]


def _affinity(coordinator: str, session: str) -> bytes:
    return hashlib.blake2s(f"{coordinator}/{session}".encode(), digest_size=8).digest()
