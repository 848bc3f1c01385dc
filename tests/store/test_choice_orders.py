"""Gateways against a model of her choices, whose requests come late, twice, out of order and after restores.

The model knows no versions. Each Hide is an object, and a release holds the set of those that existed when
she chose it.
"""

import contextlib
import copy
import functools
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, patch

import pytest

from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.masking.detector import Detector
from enbanc.models.standins import standin_tokenizer
from enbanc.store import StoreError, Unavailable
from enbanc.store.backup import backups
from enbanc.store.tables.families import is_origin
from enbanc.store.tables.forgotten import Forgotten
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, Rig
from tests.store.test_terms import is_all_erased

SPELLINGS = {"elk": ["elk", "ELK"], "kite": ["kite", "Kite"]}
PROMPT = "The elk met the kite"
_STEPS = 60


@dataclass(eq=False)
class Hide:
    term: str
    place: str
    releases_in: set[str] = field(default_factory=set)
    """The places where she has released it, having seen it."""


@dataclass
class Request:
    body: dict[str, Any]
    hide: set[str]
    release: set[str]
    seen: set[Hide]
    adoptions: int
    restores: int


@dataclass
class Model:
    hides: list[Hide] = field(default_factory=list)
    places: dict[str, list[str]] = field(default_factory=dict)
    """Each session's matter or family, and those that it descends from."""
    continuations: set[str] = field(default_factory=set)
    """With the first drafts that hide. All first drafts have the same words, so their families are kin."""
    unfiled: set[str] = field(default_factory=set)
    """The sessions with no matter."""
    adoptions: int = 0
    """How often a matter has inherited a Hide. One in a new spelling is a new Hide there."""
    restores: int = 0

    def land(self, request: Request, session: str, clear: set[str], scopes: int) -> None:
        """Checks what the firms got, and takes the request's choices in.

        A release may found a family, as the number of `scopes` shows. In one that it joins, it frees nothing.
        """
        parent, matter = request.body["parent"], request.body["matter"].lower()
        theirs, family = self.places.get(parent, []), None
        if parent in self.unfiled:
            family = next((each for each in theirs[:1] if each.startswith("family")), f"family of {parent}")
        founds = request.release and (scopes > len(theirs) or family not in theirs)
        own = matter or (family if family and not founds else f"family {session}")
        line = list(dict.fromkeys([own, *theirs]))
        kin = {x for each in self.continuations for x in self.places[each] if x.startswith("family")}
        places = [*line, *sorted(kin.difference(line) if parent else ())]
        for hide in request.seen if request.restores == self.restores else ():
            if hide.term in request.release and hide.place in places and (matter or own not in theirs):
                hide.releases_in.add(own)
        self.hides += [Hide(term, own) for term in request.hide]
        standing = [
            each
            for each in self.hides
            if each.place in places and not each.releases_in & {*line[: places.index(each.place) + 1]}
        ]
        must_hide = {each.term for each in standing}
        assert not clear & must_hide, "a Hide was taken back unseen"
        nothing_since = (request.adoptions, request.restores) == (self.adoptions, self.restores)
        if nothing_since and request.seen >= set(self.hides):
            assert request.release <= clear, "an up-to-date release was ignored"
        if not any(each.place in places for each in self.hides):
            assert clear == set(SPELLINGS), "a Hide came from a place that it does not descend from"
        if matter:  # It keeps what it has had to hide.
            self.adoptions += any(each.place != own for each in standing)
            kept = {each.term for each in standing if each.place == own}
            self.hides += [Hide(term, own) for term in set(SPELLINGS) - clear - kept]
        is_stored = matter or family or request.hide or request.release
        self.places[session] = line if is_stored else theirs
        self.continuations.update([session] * bool(parent or (request.hide and not matter)))
        self.unfiled.update([session] * (not matter))

    def delete(self, session: str) -> None:
        del self.places[session]
        self.continuations.discard(session)
        left = {place for places in self.places.values() for place in places}
        self.hides = [each for each in self.hides if each.place in left]
        for each in self.hides:
            each.releases_in &= left


class Outages:
    """Starts sessions whose first write, or its answer, may be lost. Such a write may land at any time."""

    def __init__(self, rig: Rig, impatient: Client, draw: random.Random) -> None:
        self._rig, self._impatient, self._draw = rig, impatient, draw
        self._late: list[Callable[[], Awaitable[object]]] = []

    async def start(self, body: dict[str, Any]) -> Any:
        sessions, draw = self._rig.store.sessions, self._draw
        create, fault = sessions.create, draw.choice(["", "", "lost write", "lost answer"])

        async def faulty(*arguments: Any, **options: Any) -> None:
            self._late.append(write := functools.partial(create, *arguments, **options))
            if fault == "lost answer":
                await write()
            raise Unavailable(fault)

        if self._late and draw.random() < 0.5:
            with contextlib.suppress(StoreError):
                await draw.choice(self._late)()
        sent = {"json": body, "headers": {"Idempotency-Key": draw.randbytes(8).hex()}}
        if fault:
            with patch.object(sessions, "create", faulty):
                await self._impatient.call("POST", "/v1/sessions", 504, **sent)
        return await self._rig.user.call("POST", "/v1/sessions", 201, **sent)


async def play(rig: Rig, model: Model, pending: list[Request], draw: random.Random) -> None:
    impatient = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key)
    outages = Outages(rig, impatient, random.Random(repr(draw.getstate())))
    for _ in range(_STEPS):
        hide, release = ({term for term in SPELLINGS if draw.random() < share} for share in (0.15, 0.3))
        mask = await rig.user.releasing(*(draw.choice(SPELLINGS[term]) for term in sorted(release)))
        mask["hide"] = [draw.choice(SPELLINGS[term]) for term in sorted(hide)]
        matter, parent = (
            draw.choice(["Sale", "SALE", "Lease", "", ""]),
            draw.choice([None, *model.places][-5:]),
        )
        body = {"prompt": PROMPT, "matter": matter, "parent": parent, "mask": mask}
        pending.append(Request(body, hide, release, set(model.hides), model.adoptions, model.restores))
        if model.places and draw.random() < 0.3:
            model.delete(gone := draw.choice(list(model.places)))
            await rig.user.call("DELETE", f"/v1/sessions/{gone}")
        for request in [pending[-1]] * (draw.random() < 0.6) + [draw.choice(pending)] * (draw.random() < 0.6):
            if request.body["parent"] not in (None, *model.places):
                request.body["parent"] = None
            session = await outages.start(request.body)
            await rig.store.sessions.cancel(session["id"])
            [scopes] = (await rig.store.scopes.of([session["id"]])).values()
            clear = set(SPELLINGS) & set(session["masking"]["prompt"].split())
            model.land(request, session["id"], clear, sum(not is_origin(each) for each in scopes))
            stored = await rig.store.database.read("SELECT id FROM sessions")
            assert {each for (each,) in stored} == model.places.keys()


@pytest.mark.parametrize("seed", range(3))
async def test_a_term_stays_hidden_until_she_releases_it(
    address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    monkeypatch.setattr(Forgotten, "is_news_to", AsyncMock(return_value=False))  # She knows of the restore.
    draw, model, pending, first = random.Random(seed), Model(), list[Request](), str(tmp_path / "first.db")
    async with rig_on(first, standin_tokenizer()) as rig:
        await play(rig, model, pending, draw)
        await backups.back_up(first, tmp_path / "backup")
        saved = copy.deepcopy(model)
        await play(rig, model, pending, draw)  # The restore loses this, but its requests may come again.
    await backups.restore(tmp_path / "backup", address, removals=None)
    model = replace(saved, restores=1)
    async with rig_on(address, standin_tokenizer()) as rig:
        await play(rig, model, pending, draw)
        for session in model.places:
            await rig.user.call("DELETE", f"/v1/sessions/{session}")
        assert await is_all_erased(rig.store)
