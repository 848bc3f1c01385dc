"""What the cluster can do, learnt from what it has done. No clock, socket or await.

A firm's time goes to reading or to writing. Reading costs what its servers have measured. Writing is known by
its *output*: the tokens that all sessions together would get in a second with no reading. Output grows with
the number of sessions, so taking it for fixed overrates what more of them cost, and never underrates it.

    speed of a session = output * (1 - share of the time that the slowest firm reads) / sessions
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

LEAST_SESSIONS = 4
"""So many may always run."""
_PAST_S, _AHEAD_S = 1.5, 1.0
"""Reading is a share of the time from that long ago until that far ahead."""
_OUTPUT_S, _LENGTH_S = 4.0, 60.0
"""About how long the output, and the lengths of sessions, are remembered."""
_PRESSED, _UNPRESSED = 1.15, 2.0
"""Multiples of the aim. Above the first, output may be low for want of sessions, and can only raise what is
believed. Above the second, whatever held it down is over."""
_DOUBT_S, _PROOF_S = 2.0, 10.0
"""Low speed is taken for a stall until it has lasted the first, and for a limit after the second."""
_FIRST_SESSIONS, _WRITTEN_COST = 750, 5
"""Until then: the most sessions that it is taken to bear, and a written token's cost in tokens read."""
_FIRST_SERVERS = 4
"""Where every firm has more servers, it is taken to bear more in proportion."""
_USUAL_LENGTH, _USUAL_SESSIONS = 400, 10
"""What is assumed of sessions' lengths, and how many measured ones that is worth."""


class Reader(NamedTuple):
    """One server of a firm."""

    firm: str
    server: int
    read: int
    """Tokens of short prompts, since it started."""
    token_s: float
    """0 if it cannot tell, because it is new or its latest passes were all alike."""


class Forecast:
    def __init__(self, aim: float) -> None:
        """`aim` is the mean speed that sessions should keep."""
        self.aim = aim
        self.inherited = 0
        """How many ran beside a queue that was there first. Others had found that to be the limit."""
        self.was_full = False
        """Whether a limit has been shown to buy speed."""
        self._output: float | None = None
        """As measured since the cluster was last unpressed."""
        self._best_output, self._pressed_s, self._proven = 0.0, 0.0, False
        self._tokens = self._writing_s = self._sessions_s = 0.0
        """These sums fade with time, as do the next."""
        self._written = self._ended = self._usual_output = 0.0
        self._read_s: dict[str, float] = {}
        self._token_s: dict[str, float] = {}
        """By firm: the time of all its servers together."""
        self._readers: dict[tuple[str, int], Reader] = {}
        """As last seen, with the last speed that each could tell."""
        self._fewest_servers = 0

    @property
    def speed(self) -> float | None:
        """What a session has lately got."""
        return self._tokens / self._sessions_s if self._tokens else None

    @property
    def token_s(self) -> float:
        """The time in which the slowest firm reads a token."""
        return max(self._token_s.values(), default=0.0)

    @property
    def output(self) -> float:
        if self._output is not None:
            return self._output
        sessions = self.inherited or _FIRST_SESSIONS * max(self._fewest_servers / _FIRST_SERVERS, 1)
        guess = min(self._most_output, sessions * max(self.aim, 1))
        return max(0 if self._proven else guess, self._best_output)

    @property
    def hoped_output(self) -> float:
        """For a wait of minutes, which a few slow seconds say little about. The first guess lingers in it."""
        return max(self.output, self._usual_output)

    @property
    def lasting_output(self) -> float:
        """The same, but no more than has been seen once the cluster has been full."""
        return min(self.hoped_output, max(self.output, self._best_output) if self.was_full else math.inf)

    @property
    def _most_output(self) -> float:
        """The most that is believed without having been seen."""
        return 1 / (_WRITTEN_COST * self.token_s) if self.token_s else math.inf

    @property
    def length(self) -> float:
        """The tokens that a session writes before it ends or is cancelled. Its `max_tokens` says little."""
        return (self._written + _USUAL_SESSIONS * _USUAL_LENGTH) / (self._ended + _USUAL_SESSIONS)

    @property
    def seen_length(self) -> float:
        """The same with nothing assumed, once enough have ended. It can be 0, so it limits nothing."""
        return self._written / self._ended if self._ended >= _USUAL_SESSIONS else self.length

    def reading(self, unread: float) -> float:
        """The share of its time that the slowest firm gives to reading, with so many tokens still to read."""
        spent_s = (self._read_s[firm] + unread * token_s for firm, token_s in self._token_s.items())
        return max(spent_s, default=0.0) / (_PAST_S + _AHEAD_S)

    def tokens_in(self, share: float) -> float:
        """The unread tokens that would add this much to `reading`."""
        return share * (_PAST_S + _AHEAD_S) / self.token_s if self.token_s else math.inf

    def note_readers(self, readers: Iterable[Reader], passed_s: float) -> float:
        """Take in every server that is at work. Returns how long the slowest firm has read meanwhile."""
        before, self._readers = self._readers, {}
        read, times_s = defaultdict[str, int](int), defaultdict[str, list[float]](list)
        for reader in readers:
            then = before.get(at := (reader.firm, reader.server), reader)
            self._readers[at] = reader._replace(token_s=reader.token_s or then.token_s)
            read[reader.firm] += max(reader.read - then.read, 0)
            times_s[reader.firm].append(self._readers[at].token_s)
        self._fewest_servers = min(map(len, times_s.values()), default=0)
        self._token_s = {firm: _together(each) for firm, each in times_s.items() if any(each)}
        fading = math.exp(-passed_s / _PAST_S)
        self._read_s = {
            firm: min(self._read_s.get(firm, 0) * fading + read[firm] * token_s, _PAST_S)
            for firm, token_s in self._token_s.items()
        }
        return max((read[firm] * token_s for firm, token_s in self._token_s.items()), default=0.0)

    def note_writing(self, sessions: int, tokens: int, unread: int, passed_s: float) -> None:
        """So many sessions were under way for `passed_s`."""
        fading = math.exp(-passed_s / _OUTPUT_S)
        self._tokens = self._tokens * fading + tokens
        self._sessions_s = self._sessions_s * fading + sessions * passed_s
        self._writing_s = self._writing_s * fading + max(1 - self.reading(unread), 0.1) * passed_s
        if (speed := self.speed) is None:
            return
        output = self._tokens / self._writing_s
        if speed < _PRESSED * self.aim:
            self._pressed_s += passed_s
            self._output = output if self._pressed_s >= _DOUBT_S else self._output
            self._proven |= self._pressed_s >= _PROOF_S and sessions > LEAST_SESSIONS
        elif speed > _UNPRESSED * self.aim:
            self._output, self._pressed_s = None, 0.0
            self.inherited *= self._writing_s < _DOUBT_S
        elif self._output is not None:
            hoped = min(output * (speed / (_PRESSED * self.aim)) ** 2, self._most_output)
            self._output = max(self._output, output, hoped)
        self._best_output = max(self._best_output, output)

    def forget_limit(self) -> None:
        self._output, self._pressed_s, self._proven, self.inherited = None, 0.0, False, 0

    def note_ends(self, ended: int, tokens: int, passed_s: float) -> None:
        fading = math.exp(-passed_s / _LENGTH_S)
        self._written, self._ended = self._written * fading + tokens, self._ended * fading + ended
        self._usual_output += (1 - fading) * (self.output - self._usual_output)


def _together(times_s: list[float]) -> float:
    """A server that has not been timed counts as the others do."""
    rates = [1 / each for each in times_s if each]
    return len(rates) / sum(rates) / len(times_s)
