"""When a server that is leaving may stop. It has no clock.

Its coordinators give its sessions other homes at once, and it stands in for those until they have read the
texts. That takes as long as the reading does, and it ends, since no new session comes here meanwhile.
"""

_UNMOVED_S = 1.0
_STUCK_S = 5.0


class Drain:
    def __init__(self, now: float, homes: int, sessions: int, scored: int) -> None:
        self._began = self._progressed_at = now
        self._homes, self._fewest, self._scored = homes, sessions, scored

    def is_over(self, now: float, homes: int, sessions: int, scored: int) -> bool:
        """`scored` counts all the positions that it has scored."""
        if sessions < self._fewest or (not homes and scored > self._scored):
            self._progressed_at = now
        self._fewest, self._scored = min(self._fewest, sessions), scored
        alone = now - self._began > _UNMOVED_S and 2 * homes > self._homes  # the firm has no other server
        return not sessions or alone or now - self._progressed_at > _STUCK_S
