"""The work that is due to one server, and the bytes in which it goes.

A server that only keeps copies' states need not hear of each batch. Its work waits, and goes as one.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from enbanc.forest.work import Work

Payloads = dict[tuple[object, ...], tuple[bytes, list[Work]]]
"""Those of one sending, so that servers with the same work share them. Each keeps its parts' ids in use."""


class Outbox:
    def __init__(self) -> None:
        self.waiting: list[Work] = []
        self._serial = 0
        """Of the last work that has gone."""

    def empty(
        self, payloads: Payloads, *, mirror: int | None = None, asks: bool = False, urgencies: bytes = b""
    ) -> Iterator[bytes]:
        """With `mirror` it holds only a snapshot. The rest applies to the last payload."""
        groups: list[list[Work]] = []
        for work in self.waiting:  # In a work, opens come before all edits and follow-ups after them.
            if work.opens or work.tags or not groups or groups[-1][-1].follow_ups:
                groups.append([])
            groups[-1].append(work)
        self.waiting = []
        for group in groups:
            first, last, ends = group[0], group[-1], group is groups[-1]
            skipped, self._serial = (last.serial - self._serial - 1 if mirror is None else 0), last.serial
            if (key := (*map(id, group), mirror, skipped, asks and ends, ends)) not in payloads:
                edits = b"".join(work.edits for work in group)
                whole = replace(last, opens=first.opens, tags=first.tags, edits=edits, skipped=skipped)
                whole = replace(whole, mirror=mirror, awaited=asks and ends, urgencies=urgencies * ends)
                payloads[key] = whole.encode(), group
            yield payloads[key][0]
