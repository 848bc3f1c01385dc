"""What a start says of its earlier attempts, so that its releases take back no Hide that was made since."""

import itertools
import time
from collections.abc import Callable


class Attempts:
    """Those with one idempotency key."""

    def __init__(self) -> None:
        self._counts = itertools.count()
        self._began = time.monotonic(), time.time()

    def headers(self, store_time: Callable[[], float | None]) -> dict[str, str]:
        """For the next attempt. A repeat dates the first by the store's clock, if `store_time` reads that.

        The age is taken after the reading has arrived, so any delay can only make the date earlier.
        """
        count = next(self._counts)
        headers = {"Retry-Count": str(count)}
        if count and (now := store_time()) is not None:
            headers["First-Attempt"] = f"{now - self._age():.6f}"
        return headers

    def _age(self) -> float:
        """One clock stands while the machine sleeps, and the other can be set back."""
        return max(time.monotonic() - self._began[0], time.time() - self._began[1])
