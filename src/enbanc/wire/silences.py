"""Which firms sessions wait for, in each cell and in all of them. No socket or await."""

import itertools
from collections.abc import Collection, Iterable, Sequence

from enbanc.wire.feed import SILENCE_S, Status, View, by_cell


class Silences:
    """A firm stays silent until a coordinator has it: one that has just started has waited for nobody yet."""

    def __init__(self) -> None:
        self.everywhere: dict[str, list[str]] = {}
        """For each roster whose sessions all wait, the firms that they wait for."""
        self.in_cells: dict[tuple[int, str], list[str]] = {}
        """The same for each cell and roster. A cell that lacks nothing is left out."""
        self.pausing: set[str] = set()
        """The firms for which some session waits."""
        self._spells: dict[str, tuple[float, float]] = {}
        """When each firm last began to pause sessions, and when that ended."""

    def at(self, status: Status, roster: str) -> list[str]:
        """The firms for which this coordinator's sessions wait."""
        return self.in_cells.get((status.cell, roster)) or self.everywhere.get(roster, [])

    def review(self, views: Sequence[View], now: float) -> None:
        self.everywhere, self.in_cells = dict(self.everywhere), dict(self.in_cells)
        for roster in {roster for view in views for roster in view.status.silent}:
            self._judge(roster, [view for view in views if roster in view.status.silent])
        held = [(x.status, roster) for x in views for roster, count in x.status.rosters.items() if count]
        before, self.pausing = self.pausing, {firm for each in held for firm in self.at(*each)}
        for firm in before ^ self.pausing:
            began = self._spells[firm][0] if firm in before else now - SILENCE_S
            self._spells[firm] = began, now

    def within(self, seconds: float, now: float) -> dict[str, float]:
        """How much of the last so many seconds each firm's latest silence has covered."""
        covered = {
            firm: min((now if firm in self.pausing else ended) - max(began, now - seconds), seconds)
            for firm, (began, ended) in self._spells.items()
        }
        return {firm: silent_s for firm, silent_s in covered.items() if silent_s > 0}

    def _judge(self, roster: str, known: list[View]) -> None:
        """An idle cell may have sound servers of a firm that has hung in all the busy ones."""
        witnesses, lacks = _witnesses(known, roster), list[list[str]]()
        speaking = {view.status.coordinator for view in witnesses}
        for cell, members in by_cell(known).items():
            missed = {*self.everywhere.get(roster, ()), *self.in_cells.pop((cell, roster), ())}
            missed.update(*(view.status.silent[roster] for view in members))
            own = _witnesses(members, roster)
            elsewhere = [x for x in witnesses if x.status.cell != cell and roster in x.status.rosters]
            lacked = [_lacked(view, roster, missed, elsewhere) for view in own]
            if least := _least(lacked):
                self.in_cells[cell, roster] = least
            lacks += (
                firms
                for view, firms in zip(own, lacked, strict=True)
                if view.status.fit or view.status.coordinator in speaking
            )
        self.everywhere[roster] = _least(lacks)


def _witnesses(views: list[View], roster: str) -> list[View]:
    """Those whose word counts.

    Sessions leave a coordinator that alone lacks a firm, and one with none of a roster asks it nothing.
    An unfit one may report sessions that it has lost, so it never outweighs an idle one that is fit.
    """
    busy = [view for view in views if roster in view.status.rosters] or views
    if any(view.status.fit for view in busy):
        return busy
    return [view for view in views if view.status.fit or roster in view.status.rosters] or views


def _lacked(view: View, roster: str, missed: Collection[str], busy: Iterable[View]) -> list[str]:
    """A server that only heartbeats seems well to an idle coordinator, which believes the `busy` ones."""
    status = view.status
    lacked = [firm for firm in (*status.absent.get(roster, ()), *status.silent[roster]) if firm in missed]
    for other in busy if roster not in status.rosters else ():
        for firm in other.status.silent[roster]:
            if _servers(view, firm, "serving") <= _servers(other, firm, "silent"):
                lacked.append(firm)
    return lacked


def _servers(view: View, firm: str, state: str) -> set[int]:
    return {each.server for each in view.servers if each.firm == firm and each.state == state}


def _least(lacks: list[list[str]]) -> list[str]:
    """The firms whose return is among the least that some coordinator needs."""
    sets = set(map(frozenset, lacks))
    least = {firm for each in sets if not any(other < each for other in sets) for firm in each}
    return [firm for firm in dict.fromkeys(itertools.chain(*lacks)) if firm in least]
