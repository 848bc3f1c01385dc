"""How far the firms have read the long texts, by their servers' own word. None of it decides a token."""

import math
from collections.abc import Mapping

Unread = Mapping[int, tuple[int, float]]
"""As `ServerReport.unread`."""


class Progress:
    def __init__(self) -> None:
        self._told: dict[int, tuple[int, Unread]] = {}
        """By link, with its firm."""

    def hear(self, link: int, firm: int, unread: Unread) -> None:
        if unread:
            self._told[link] = firm, unread
        else:
            self._told.pop(link, None)

    def readers(self, handle: int) -> list[int]:
        """The firms at which a server has yet to read that text."""
        return [firm for firm, unread in self._told.values() if handle in unread]

    def texts(self) -> dict[int, tuple[int, float]]:
        """By handle, the least that a firm has read and the longest wait. A firm is as far as its best."""
        firms: dict[tuple[int, int], tuple[int, float]] = {}
        for firm, unread in self._told.values():
            for handle, (read, wait_s) in unread.items():
                best = firms.get((handle, firm), (0, math.inf))
                firms[handle, firm] = max(best[0], read), min(best[1], wait_s)
        texts: dict[int, tuple[int, float]] = {}
        for (handle, _), (read, wait_s) in firms.items():
            worst = texts.get(handle, (read, 0))
            texts[handle] = min(worst[0], read), max(worst[1], wait_s)
        return texts
