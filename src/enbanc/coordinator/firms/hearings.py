"""Finds which of two servers in dispute is the faulty one, if the rest of their firm can tell.

Every server of the firm scores the disputed position with no cache, and its probes again. If more than half
of them, and at least two, pass the probes and give one row, that row is the model's. A server is acquitted
only if it gives that row and its rival gives another, so that the hearing explains the dispute.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from enbanc.coordinator.firms.links import DisputeCase, Links
from enbanc.forest import varint
from enbanc.store.tables.standing import ServerId, Tenure
from enbanc.wire.hearing import Summons, Testimony

_PATIENCE_S, _TOKEN_S = 120.0, 0.005
"""A hearing waits this long, and this much more for each token, since witnesses read between their passes."""
_UNSOUND = ""
"""In place of the row of a server that fails its probes."""


class Ruling(NamedTuple):
    acquitted: set[ServerId]
    dissenters: set[ServerId]


def rule(parties: Collection[ServerId], rows: Mapping[ServerId, str], servers: int) -> Ruling | None:
    """`servers` counts all that the firm has for this model, present or not. None if more must answer."""
    votes = Counter(row for row in rows.values() if row != _UNSOUND).most_common(1)
    if not (votes and votes[0][1] > max(servers / 2, 1) and rows.keys() >= set(parties)):
        return None
    dissenters = {server for server, row in rows.items() if row != votes[0][0]}
    return Ruling(set(parties) - dissenters if dissenters & set(parties) else set(), dissenters)


class Hearings:
    def __init__(self, links: Links) -> None:
        self._links = links
        self._numbers = itertools.count()
        self._open: dict[int, asyncio.Queue[tuple[ServerId, Testimony]]] = {}
        links.on_testimony = self._hear

    async def hold(self, case: DisputeCase) -> Ruling | None:
        links, firm = self._links, case.parties[0].firm
        present = {
            ServerId(*name): (server, offer.probe)
            for name, server in links.servers.items()
            for offer in (server.hello.offers if server.hello and name[0] == firm else ())
            if offer.model == case.model
            and links.probes.get((*name, offer.model, offer.probe, offer.successor))
        }
        known = {name for name, cap in links.caps.items() if name.firm == firm and case.model in cap.models}
        known -= {name for name in known if links.tenures.get(name, Tenure()).presence in ("leaving", "left")}
        asked = present.keys()
        if len(asked) < 3 or len(case.parties) < 2:
            return None
        number, rows, ruling = next(self._numbers), dict[ServerId, str](), None
        answers = self._open[number] = asyncio.Queue()
        terms, prefix = case.evidence
        for name in asked:
            present[name][0].send(Summons(number, case.model, case.banned, terms, varint.pack(prefix)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PATIENCE_S + _TOKEN_S * len(prefix)):
                while ruling is None and rows.keys() < asked:
                    name, testimony = await answers.get()
                    if name in asked:
                        rows[name] = testimony.row if testimony.probe == present[name][1] else _UNSOUND
                    ruling = rule(case.parties, rows, len(known | present.keys()))
        del self._open[number]
        return ruling

    def _hear(self, server: ServerId, testimony: Testimony) -> None:
        if answers := self._open.get(testimony.number):
            answers.put_nowait((server, testimony))
