"""Whether this coordinator's sessions would be better off elsewhere. No clock, socket or await.

Trouble counts only against the others' notes. A firm that stalls is late for everybody, and a machine
that all of them share starves everybody, and then no move would help.

But a machine that is short of time still serves an idle process promptly. So whenever a verdict depends on a
coordinator that has no sessions, that one goes on trial: it keeps half a core busy, as a stand-in for them.
"""

import math
import statistics
from collections.abc import Collection

from enbanc.coordinator.ownership.notes import LAGS_ALLOWED, Hearing, Note, Reach
from enbanc.coordinator.ownership.restraint import Restraint
from enbanc.coordinator.ownership.vitals import Vitals

_FRESH_S = 0.4
"""An echo so recent vouches for its firm. A link that carries no answers is asked for one every 0.25 s."""
_LATE_S = 0.6
"""An echo so old is overdue. It exceeds `_FRESH_S` so that a stall ends the vouching first."""
VAGUE_S = (_FRESH_S + _LATE_S) / 2
"""An echo so old neither vouches nor is overdue."""
_STARVED = 1 / 3
"""How much more of its time than the median of the others a slow coordinator loses."""
_SLOWER, _LAGGARD, _SLIGHT_LAG_S = 1.25, 2.0, 0.02
"""Or else its pace and its lag are these multiples of the others' medians, and its lag is not slight."""
CUT_ROUNDS = 4
_FAR_WITNESS = 0.375
"""What another cell's word counts for, either way. The table lends us servers before the verdict,
and one firm's reading costs less than a move, for which every firm reads."""
SLOW_ROUNDS = 6
OUTPACED_ROUNDS = 20
"""Being outpaced costs less than starving, and a burst of work can look like it for a few seconds."""
_CONFIRMING_ROUNDS = 2
"""Evidence from idle coordinators alone leaves a tally so far short of its verdict."""
_TRIAL_ROUNDS = 40
"""How long a trial outlasts more than a moment's evidence. Each new one is a chance to err."""
_MEMORY_ROUNDS = 8
"""The most that a tally holds, for or against, and so the longest that the past can delay a verdict."""


class Diagnosis:
    """A tally gains one in a round with evidence, and loses one in a round without."""

    def __init__(self, vitals: Vitals) -> None:
        self.restraint = Restraint()
        self.on_trial = False
        self._vitals = vitals
        self._missed: dict[tuple[str, str], float] = {}
        """A tally for each roster and firm that is overdue here. The evidence is a witness. It goes
        below zero while nobody hears the firm, so one that returns has time to reach everybody."""
        self._witnesses: dict[tuple[str, str], dict[str | None, float]] = {}
        """Those tallies are the highest of these, which are by witness, and under None for any other.
        A server that is short of time serves its links in turn, so one of many always has just heard it."""
        self._unloaded: set[str] = set()
        self._starved = 0.0
        self._starving = self._outpaced = self._trial_rounds = 0
        self._slow = self._idle = False
        self._lag_s = 0.0
        """Under its own sessions. So it stands still once they are being handed over."""

    @property
    def complaints(self) -> list[str]:
        """Why we want sessions taken, in words."""
        cut = {f"no link to {firm}" for roster, firm in self._missed if self._is_cut(roster, firm)}
        unloaded = {f"roster {roster} is not loaded" for roster in self._unloaded}
        return sorted(cut | unloaded) + ["this machine is slow or short of processor time"] * self._is_slow

    @property
    def _is_slow(self) -> bool:
        return self._slow and not self.restraint.holds

    def _is_cut(self, roster: str, firm: str) -> bool:
        """Waiting cannot help while the firm has no seat here."""
        seated = self._vitals.echoes.get(roster, {}).get(firm) != -math.inf
        return self._missed.get((roster, firm), 0) >= CUT_ROUNDS and not (seated and self.restraint.holds)

    def review(self, vitals: Vitals, others: Collection[Note], owned: set[str], cell: int = 0) -> None:
        """One round. `others` are fresh, and we own sessions of the `owned` rosters."""
        last = self._vitals
        if vitals.at <= last.at:  # the loop has seen nothing new
            return
        self._vitals, self._unloaded = vitals, owned - vitals.echoes.keys()
        self._tally_links(vitals, others, cell)
        self._starved = (vitals.starved_s - last.starved_s) / (vitals.at - last.at)
        self._lag_s = self._lag_s if self._slow else vitals.lag_s
        comparable = [note for note in others if not (owned and note.idle)]
        self._tally_speed(vitals.pace_s, comparable or others)
        if not (comparable or self._slow):
            self._starving = min(self._starving, SLOW_ROUNDS - _CONFIRMING_ROUNDS)
            self._outpaced = min(self._outpaced, OUTPACED_ROUNDS - _CONFIRMING_ROUNDS)
        lately = self._slow and bool(self._starving or self._outpaced)
        self._slow = lately or self._starving >= SLOW_ROUNDS or self._outpaced >= OUTPACED_ROUNDS
        self._arrange_trials(others, owns=bool(owned))
        self.restraint.count_round(complaining=bool(self.complaints))

    def note(self, vitals: Vitals, now: float) -> Note:
        rosters = dict.fromkeys(self._unloaded, Hearing(Reach.CUT, None))
        for roster, echoes in vitals.echoes.items():
            unheard = frozenset(firm for firm, echoed_at in echoes.items() if now - echoed_at > _FRESH_S)
            missed = [firm for firm in unheard if self._missed.get((roster, firm), 0) > 0]
            cut = any(self._is_cut(roster, firm) for firm in missed)
            doubtful = missed or -math.inf in echoes.values()
            reach = Reach.CUT if cut else Reach.DOUBTFUL if doubtful else Reach.WHOLE
            rosters[roster] = Hearing(reach, unheard)
        speed = self._starved, self._is_slow, vitals.lag_s, vitals.pace_s
        return Note(rosters, *speed, seems_slow=self._trial_rounds > 0, idle=self._idle)

    def _tally_speed(self, pace_s: float, others: Collection[Note]) -> None:
        """Paces are not compared where the others starve too, since they then vary widely by chance."""
        usual = statistics.median_low([note.starved for note in others] or [self._starved])
        self._starving = _tally(self._starving, self._starved - usual >= _STARVED)
        outpaced = usual < _STARVED and self._is_outpaced(pace_s, others)
        self._outpaced = _tally(self._outpaced, outpaced, most=OUTPACED_ROUNDS)

    def _arrange_trials(self, others: Collection[Note], *, owns: bool) -> None:
        evidence = max(self._starving, self._outpaced)
        wanted = _TRIAL_ROUNDS if evidence >= SLOW_ROUNDS - _CONFIRMING_ROUNDS else evidence
        self._trial_rounds = max(self._trial_rounds - 1, wanted) if owns else 0
        self._idle = not (owns or self.on_trial)
        self.on_trial = not owns and (self._is_slow or any(note.seems_slow for note in others))

    def _is_outpaced(self, pace_s: float, others: Collection[Note]) -> bool:
        """Lag alone may come from a heavy session, which would tour the cluster. And a slower machine is of
        use for as long as it keeps up, or the others do no better."""
        if not (well := [note for note in others if note.pace_s and not note.slow]):
            return False
        slower = pace_s >= _SLOWER * statistics.median(note.pace_s for note in well)
        usual_lag_s = statistics.median(note.lag_s for note in well)
        return slower and self._lag_s >= max(_LAGGARD * usual_lag_s, _SLIGHT_LAG_S)

    def _tally_links(self, vitals: Vitals, others: Collection[Note], cell: int) -> None:
        lag_s = max(vitals.lag_s, statistics.median_low([note.lag_s for note in others] or [0]))
        before, self._witnesses = self._witnesses, {}
        for roster, echoes in vitals.echoes.items():
            for firm, echoed_at in echoes.items():
                if vitals.polled_at - echoed_at >= _LATE_S + LAGS_ALLOWED * lag_s:
                    far = 0 if "/" in firm else _FAR_WITNESS  # Other cells have other servers.
                    gains: dict[str | None, float] = {
                        note.address: weight if _vouches(note.rosters[roster], firm, echoed_at) else -weight
                        for note in others
                        if roster in note.rosters and (weight := 1 if note.cell == cell else far)
                    }
                    tallies = before.get((roster, firm), {None: 0})
                    self._witnesses[roster, firm] = {
                        name: _counted(tallies.get(name, tallies[None]), gains.get(name, -1))
                        for name in tallies.keys() | {name for name, gain in gains.items() if gain > 0}
                    }
        self._missed = {key: max(tallies.values()) for key, tallies in self._witnesses.items()}


def _vouches(witness: Hearing, firm: str, echoed_at: float) -> bool:
    """On a crowded machine its echoes are late. But if we have no link at all, any link is better."""
    return witness.hears(firm) or (echoed_at == -math.inf and witness.reach == Reach.WHOLE)


def _counted(tally: float, gain: float) -> float:
    """Below zero another cell's word counts in full, so that only the verdict itself takes longer."""
    tally += 1 if gain > 0 and tally <= -1 else gain
    return min(max(tally, -_MEMORY_ROUNDS), _MEMORY_ROUNDS)


def _tally(count: int, evidence: bool, most: int = _MEMORY_ROUNDS) -> int:
    return min(count + 1, most) if evidence else max(count - 1, 0)
