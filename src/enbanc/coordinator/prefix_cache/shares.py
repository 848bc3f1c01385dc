"""Shares the room in the firms' prefix caches between users, whom the servers cannot tell apart.

Each user has a token bucket. Text that it pays for is cached as usual. The rest is *expendable*, and a full
cache drops it first, so nobody pushes out more than she has paid for. No clock, socket or await.
"""

_BURST = 32_768
"""Tokens. A bucket holds this many, or two of the longest texts if that is more."""
_SHARE = 0.25
"""Every bucket gains this share of what anybody pays."""
_TOKENS_A_SECOND = 250
"""It also gains this, which is more than a lawyer drafts."""


class CacheShares:
    def __init__(self) -> None:
        self._gained = 0.0
        """What a bucket with no limit would have gained by now."""
        self._full_at: dict[str, float] = {}
        """For each user, the value of `_gained` at which her bucket is full again."""
        self._ticked_at: float | None = None

    def pay(self, user: str, tokens: int, context: int) -> bool:
        """Whether her bucket had that many tokens. If not, nothing is taken."""
        full_at = max(self._full_at.get(user, 0), self._gained) + tokens
        if full_at - self._gained > max(_BURST, 2 * context):
            return False
        self._full_at[user] = full_at
        self._gained += _SHARE * tokens
        return True

    def tick(self, now: float) -> None:
        if self._ticked_at is not None:
            self._gained += _TOKENS_A_SECOND * (now - self._ticked_at)
        self._ticked_at = now
        self._full_at = {user: at for user, at in self._full_at.items() if at > self._gained}
