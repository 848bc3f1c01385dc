"""When to take over another coordinator's sessions. No clock, socket or await.

A mistake here costs time and nothing else, because the store refuses the appends of a former owner.
Time is counted in rounds: a round is one of our own heartbeats that the store has accepted. So a
coordinator that is frozen or cut off accuses nobody, and neither does anyone while the store is down.
"""

import hashlib
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from enbanc.store import Coordinator, Lease

ROUND_S = 0.25
DEAD_ROUNDS = 4
"""A coordinator whose heartbeat count has stood still for this many rounds is taken for dead."""
_MOST_ROUNDS = 64
_ADOPTING_ROUNDS = 8
_GRACE_ROUNDS = 8
_STEADY_ROUNDS = 8
_HEARD_ROUNDS = 4
_WARY_ROUNDS = 40
_FORGET_ROUNDS = 240

Lacking = dict[str, list[str]]
"""For each roster that a coordinator serves, the firms that it cannot get answers from."""


class Reach(NamedTuple):
    """How well a coordinator hears one roster's firms."""

    lacking: list[str]
    late: list[str]
    """Those not heard just now. It includes the lacking."""


class _Peer(NamedTuple):
    beats: int
    silent: int
    draining: bool
    lacking: Lacking


class Ownership:
    def __init__(self, name: str) -> None:
        self._name = name
        self._round = 0
        self._peers: dict[str, _Peer] = {}
        self._reach: Mapping[str, Reach] = {}
        self._lacked_at = 0
        self._late: deque[set[str]] = deque(maxlen=_HEARD_ROUNDS)
        self._shunned: Lacking = {}
        self._lost_at = -2 * _WARY_ROUNDS
        self._adopting_until = 0
        self._patience = DEAD_ROUNDS
        self._gone: set[str] = set()

    @property
    def shunned(self) -> bool:
        return self._wary and bool(self._shunned)

    @property
    def _wary(self) -> bool:
        return self._round - self._lost_at < _WARY_ROUNDS + self._patience

    def note(self, reach: Mapping[str, Reach]) -> bytes:
        """What to tell the others in this round's heartbeat."""
        self._reach = reach
        self._late.append({firm for heard in reach.values() for firm in heard.late})
        if any(heard.lacking for heard in reach.values()):
            self._lacked_at = self._round
        shunned = self._shunned if self.shunned else {}
        return msgspec.msgpack.encode({r: heard.lacking or shunned.get(r, []) for r, heard in reach.items()})

    def observe(self, listed: Sequence[Coordinator]) -> None:
        """End a round with the registry as it stood after our heartbeat."""
        self._round += 1
        if not self._wary:
            self._patience, self._shunned = DEAD_ROUNDS, {}
        before, self._peers = self._peers, {}
        for peer in listed:
            known = before.get(peer.name)
            silent = known.silent + 1 if known and known.beats == peer.beats else 0
            silent = max(silent, _MOST_ROUNDS) if peer.name in self._gone else silent
            lacking = msgspec.msgpack.decode(peer.note, type=Lacking) if peer.note else {}
            self._peers[peer.name] = _Peer(peer.beats, silent, peer.draining, lacking)
        self._gone.clear()

    def gone(self, name: str) -> bool:
        """Take a gateway's word for a death, until that coordinator beats again. True if it is news."""
        news = name != self._name and name in self._willing() and name not in self._gone
        if news:
            self._gone.add(name)
        return news

    def store_returned(self) -> None:
        """The others may need longer than we do to find the store again."""
        self._peers = {
            name: peer if self._dead(peer) else peer._replace(silent=-_GRACE_ROUNDS)
            for name, peer in self._peers.items()
        }

    def lost_sessions(self) -> None:
        """Keep them from bouncing back.

        If we had only just taken sessions, their weight silenced us and will silence the next owner, so we
        give it longer. If we lacked a firm, we go on saying so, or, asking nothing, we would seem well.
        """
        if self._round <= self._adopting_until:
            self._patience, self._adopting_until = min(4 * self._patience, _MOST_ROUNDS), 0
        self._lost_at = self._round
        if lacking := {roster: heard.lacking for roster, heard in self._reach.items() if heard.lacking}:
            self._shunned = lacking

    def heirs(self, roster: str) -> list[str]:
        """The coordinators that could carry a roster's sessions on."""
        return [name for name, peer in self._willing().items() if peer.lacking.get(roster) == []]

    def claims(self, leases: Sequence[Lease]) -> list[Lease]:
        """Our share of the sessions that need a new owner. Read `leases` before the registry."""
        rivals = {case: self._rivals(*case) for case in {(lease.owner, lease.roster) for lease in leases}}
        ours = [
            lease
            for lease in leases
            if (among := rivals[lease.owner, lease.roster])
            and max(among, key=lambda name: _affinity(name, lease.session)) == self._name
        ]
        if ours:
            self._adopting_until = self._round + _ADOPTING_ROUNDS
        return ours

    def standing(self, owner: str | None) -> str:
        """An owner and what is amiss with it, for the log."""
        peer = self._peers.get(owner) if owner else None
        if peer is None:
            return f"{owner or 'nobody'} (unlisted)"
        if self._dead(peer) or peer.draining:
            return f"{owner} ({'draining' if peer.draining else 'silent'})"
        return (
            f"{owner} (lacks {' '.join(sorted({firm for firms in peer.lacking.values() for firm in firms}))})"
        )

    def forgotten(self) -> list[tuple[str, int]]:
        """The long dead, with their last heartbeat counts."""
        return [(name, peer.beats) for name, peer in self._peers.items() if peer.silent >= _FORGET_ROUNDS]

    def _dead(self, peer: _Peer) -> bool:
        """Only a silence that began soon after we lost sessions can be due to their weight."""
        excused = self._round - peer.silent - self._lost_at < _WARY_ROUNDS
        return peer.silent >= (self._patience if excused else DEAD_ROUNDS)

    def _willing(self) -> dict[str, _Peer]:
        return {name: peer for name, peer in self._peers.items() if not (self._dead(peer) or peer.draining)}

    def _rivals(self, owner: str | None, roster: str) -> list[str]:
        """Who shares out this owner's sessions of this roster; nobody, if they should stay."""
        if owner == self._name or roster not in self._reach:
            return []
        peer = self._peers.get(owner) if owner else None
        if peer is None or self._dead(peer) or peer.draining:
            return self.heirs(roster) or list(self._willing())
        if roster not in peer.lacking:  # it cannot load the roster
            return self.heirs(roster)
        # A firm that stalls or returns does so for everyone at nearly, but not quite, the same moment,
        # and the owner's note is older than our own view. So we must have heard it all along.
        lacking = set(peer.lacking[roster])
        steady = self._round - self._lacked_at >= _STEADY_ROUNDS and not self._wary
        return self.heirs(roster) if lacking and steady and all(map(lacking.isdisjoint, self._late)) else []


def _affinity(coordinator: str, session: str) -> bytes:
    return hashlib.blake2s(f"{coordinator}/{session}".encode(), digest_size=8).digest()
