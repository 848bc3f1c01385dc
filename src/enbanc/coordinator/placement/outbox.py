"""The work that is due to one server, and the bytes in which it goes.

A server that only keeps copies' states need not hear of each batch. Its work waits, and goes as one.
"""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.placement.mirrors import Update
from enbanc.forest.changes import pack_changes, pack_edits
from enbanc.forest.work import HOME, NO_SOURCE, own_urgencies

Payloads = dict[tuple[object, ...], tuple[bytes, list[Update]]]
"""Those of one sending, so that servers with the same work share them. Each keeps its parts' ids in use."""


class Outbox:
    def __init__(self) -> None:
        self.waiting: list[Update] = []
        self._serial, self._roles, self._sources = 0, b"", b""
        """Of the last work that has gone."""

    def empty(
        self, payloads: Payloads, *, mirror: int | None = None, asks: bool = False, urgencies: bytes = b""
    ) -> Iterator[bytes]:
        """With `mirror` it holds only a snapshot. The rest applies to the last payload."""
        groups: list[list[Update]] = []
        for update in self.waiting:  # In a work, opens come before all edits and follow-ups after them.
            if update.work.opens or update.work.tags or not groups or groups[-1][-1].work.follow_ups:
                groups.append([])
            groups[-1].append(update)
        self.waiting = []
        for group in groups:
            first, last, order, ends = group[0].work, group[-1].work, group[-1].order, group is groups[-1]
            skipped = last.serial - self._serial - 1 if mirror is None else 0
            before = self._roles, self._sources
            key = *(id(x.work) for x in group), order.sources, *before, mirror, skipped, asks and ends, ends
            if key not in payloads:
                whole = replace(
                    last,
                    mirror=mirror,
                    opens=first.opens,
                    edits=pack_edits(
                        np.concatenate([x.edits for x in group]) if group[1:] else group[0].edits
                    ),
                    roles=pack_changes(self._roles, order.roles, HOME),
                    awaited=asks and ends,
                    urgencies=own_urgencies(urgencies * ends, order.roles, order.sources),
                    tags=first.tags,
                    guides=first.guides,
                    skipped=skipped,
                    sources=pack_changes(self._sources, order.sources, NO_SOURCE),
                )
                payloads[key] = whole.encode(), group
            self._serial, self._roles, self._sources = last.serial, order.roles, order.sources
            yield payloads[key][0]
