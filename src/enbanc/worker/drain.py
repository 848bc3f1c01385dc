"""When a server that is leaving may stop. It has no clock.

Its coordinators give its sessions other homes, and it stands in for those until they have read the texts.
Only a coordinator knows whether there is a twin, and how far that has come, so each says when it is done.
The times here only bound the wait for one that does not.
"""

from collections.abc import Collection

_STUCK_S = 5.0
_UNTOLD_S = 5.0
_LONGEST_S = 120.0


class Drain:
    def __init__(self, now: float, sessions: int, scored: int) -> None:
        self._began = self._progressed_at = now
        self._fewest, self._scored = sessions, scored

    def is_over(
        self, now: float, will_say: Collection[bool], sessions: int, scored: int, *, has_homes: bool = True
    ) -> bool:
        """`scored` counts all the positions that it has scored.

        `will_say` is, for each lane that has sessions and has not let it go, whether it has that capability.
        A server that has sessions but is the home of none is standing in, so it needs no word to stay.
        """
        if sessions < self._fewest or scored > self._scored:
            self._progressed_at = now
        self._fewest, self._scored = min(self._fewest, sessions), scored
        patience_s = _LONGEST_S if any(will_say) or not has_homes else _UNTOLD_S
        return not will_say or now - self._began > patience_s or now - self._progressed_at > _STUCK_S
