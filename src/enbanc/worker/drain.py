"""When a server that is leaving stops waiting to be let go. It has no clock.

Its coordinators give its sessions other homes, and it stands in for those until they have read the texts.
Only a coordinator knows whether there is a twin, and how far that has come, so each says when it is done.
The times here only bound the wait for one that does not.
"""

_STUCK_S = 5.0
_LONGEST_S = 120.0


class Drain:
    def __init__(self, now: float, sessions: int, scored: int) -> None:
        self._began = self._progressed_at = now
        self._fewest, self._scored = sessions, scored

    def is_stuck(self, now: float, sessions: int, scored: int) -> bool:
        """`scored` counts all the positions that it has scored."""
        if sessions < self._fewest or scored > self._scored:
            self._progressed_at = now
        self._fewest, self._scored = min(self._fewest, sessions), scored
        return now - self._began > _LONGEST_S or now - self._progressed_at > _STUCK_S
