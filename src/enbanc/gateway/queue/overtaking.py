"""What goes to new sessions that pass one that waits, because their firms or users have fewer open."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np

from enbanc.decoding.arrays import F64, I64
from enbanc.gateway.queue.line import Line, Turn
from enbanc.store.tables.queue import Open

_MEMORY_S, _LEAST_RATE = 20.0, 1e-3


class Overtaking:
    def __init__(self) -> None:
        self._rates: dict[tuple[str, str], float] = {}
        """By user and firm, the arrivals a second."""
        self._running: Sequence[Open] = ()
        self._table: tuple[I64, F64] | None = None
        """Made when it is first needed after a review."""

    def note(self, arrivals: Iterable[Open], running: Sequence[Open], passed_s: float) -> None:
        fading = math.exp(-passed_s / _MEMORY_S)
        self._rates = {who: rate * fading for who, rate in self._rates.items() if rate > _LEAST_RATE}
        for each in arrivals:
            self._rates[each.user, each.firm] = self._rates.get((each.user, each.firm), 0) + 1 / _MEMORY_S
        self._running, self._table = running, None

    def share(self, line: Line, turn: Turn, place_s: float) -> float:
        """Of the places, if one comes free so often: what they hold now, or what their arrivals will take.

        Those with over half as many open as she has count in part, since she soon has no more than they.
        """
        (users, firms, own, in_firm), amounts = self._table = self._table or self._tabulate(line)
        behind = np.where(firms == turn.firm, (own + 1) / (turn.own + 1), (in_firm + 1) / (turn.in_firm + 1))
        held, rate = amounts @ (np.clip(2 - 2 * behind, 0, 1) * (users != turn.user))
        return float(max(held, rate * place_s))

    def _tabulate(self, line: Line) -> tuple[I64, F64]:
        running = Counter((each.user, each.firm) for each in self._running)
        everybody = list(running.keys() | self._rates.keys())
        users, firms = np.array([[hash(who[at]) for who in everybody] for at in (0, 1)], np.int64)
        held = [running[who] / max(len(self._running), 1) for who in everybody]
        rates = [self._rates.get(who, 0) for who in everybody]
        return np.array([users, firms, *line.open_counts(users, firms)]), np.array([held, rates], np.float64)
