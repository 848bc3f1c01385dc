"""Gets sessions' texts to one server, without holding up the heartbeats and drafts on its link.

A text that fits in the link's window goes with its session's opening. Otherwise the session opens there only
once its text has gone ahead: in parts, less whatever the server already has.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from enbanc.forest.work import HOME, Open, Tagged
from enbanc.wire.texts import PART, Found, Part, Sought, digest_of, marks_of
from enbanc.wire.window import Window

_MOST_SOUGHT = 128
"""In one message."""


def link_window() -> Window:
    """In bytes. At its least, 24 connections together queue a tenth of a second on a link of 4 Mbit/s."""
    return Window(least=2048, first=32 << 10, most=4 << 20, target_s=0.05)


@dataclass(slots=True)
class _Text:
    opening: Open
    """As it was first asked for."""
    has_kin: bool
    """Whether the server may have it from an earlier session."""
    at_home: bool = False
    sent: int | None = None
    """None until the server has said what it has."""
    erased: bool = False
    """Its session is deleted, so no more is sent unless the next batch still wants it."""

    @property
    def left(self) -> int:
        return len(self.opening.prefix) - (self.sent or 0)


class Carrier:
    def __init__(self, window: Window, lane: int, tell: Callable[[msgspec.Struct], None]) -> None:
        """`tell` sends a message to the server."""
        self._window, self._lane, self._tell = window, lane, tell
        self._texts: dict[int, _Text] = {}
        """By handle, in order of arrival."""

    @property
    def is_busy(self) -> bool:
        return bool(self._texts)

    def sift(self, opens: Sequence[Open], roles: bytes, tags: Mapping[int, Tagged]) -> list[Open]:
        """Of all the openings that the server lacks, those that go now, less the text that has gone ahead.

        `tags` are those of the long texts, by slot. The server is asked whether it has these already.
        """
        wanted, window = {opening.terms.handle: opening for opening in opens}, self._window
        if dropped := tuple(self._texts.keys() - wanted.keys()):
            self._tell(Sought(self._lane, {}, dropped))
        self._texts = {handle: text for handle, text in self._texts.items() if handle in wanted}
        ready, sought, kin = [], [], {}
        queued = any(text.sent is not None or not text.has_kin for text in self._texts.values())
        for handle, opening in wanted.items():
            has_kin = opening.slot in tags
            if handle in self._texts or queued or has_kin or len(opening.prefix) > window.room:
                if handle not in self._texts:
                    self._texts[handle] = _Text(opening, has_kin)
                    sought.append((handle, len(opening.prefix)))
                    if has_kin:
                        kin[handle] = tags[opening.slot].tags, marks_of(opening.prefix)
                text = self._texts[handle]
                text.at_home, text.erased = roles[opening.slot] == HOME, False
            else:
                window.spend(len(opening.prefix))
                ready.append(opening)
        for start in range(0, len(sought), _MOST_SOUGHT):
            sizes = dict(sought[start : start + _MOST_SOUGHT])
            self._tell(Sought(self._lane, sizes, kin={handle: kin[handle] for handle in sizes.keys() & kin}))
        for text in self._in_turn():
            if not text.left:
                opening, sent = wanted[text.opening.terms.handle], text.sent or 0
                del self._texts[opening.terms.handle]
                window.spend(len(rest := opening.prefix[sent:]))
                ready.append(replace(opening, prefix=rest, new=text.opening.new, carried=sent))
        return ready

    def hear(self, found: Found) -> None:
        for handle, (size, digest) in found.starts.items():
            if (text := self._texts.get(handle)) and text.sent is None:
                text.sent = (
                    size if size <= text.left and digest == digest_of(text.opening.prefix[:size]) else 0
                )

    def erase(self, handles: Iterable[int]) -> None:
        """The server is told to keep nothing of these."""
        for handle in self._texts.keys() & set(handles):
            self._texts[handle].sent, self._texts[handle].erased = 0, True

    def carry(self) -> bool:
        """Send the parts that there is room for. Returns whether a batch is wanted."""
        for text in self._in_turn():
            while text.sent is not None and (size := min(text.left, self._window.room, PART)):
                data = text.opening.prefix[text.sent : text.sent + size]
                self._window.spend(size)
                self._tell(Part(self._lane, text.opening.terms.handle, text.sent, data))
                text.sent += size
        return any(text.erased or not text.left for text in self._texts.values())

    def _in_turn(self) -> list[_Text]:
        """Those that one part ends go first, and then homes before copies."""
        texts = (text for text in self._texts.values() if not text.erased)
        return sorted(texts, key=lambda text: (text.left > PART, not text.at_home))
