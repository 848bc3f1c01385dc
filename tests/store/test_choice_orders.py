"""Gateways against a model of her choices, in random histories.

She hides, releases, continues, deletes and erases, and her drafts expire. A Hide may come with a prefill or
with a batch's line that fails. Requests come late, twice, out of order and after a restore.

The model knows no versions, and no deletion changes its Hides. Each Hide is an object, and a release or an
erasure holds the set of those that existed when she chose it.
"""

import contextlib
import copy
import functools
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, patch

import pytest

from enbanc.gateway.reading import retention
from enbanc.store import StoreError, Unavailable
from enbanc.store.backup import backups
from enbanc.store.tables.forgotten import Forgotten
from tests.gateway.batches.desk import line
from tests.gateway.masking.office import Office, office_on
from tests.gateway.rig import Client, Rig
from tests.store.test_terms import is_all_erased

SPELLINGS = {"elk": ["elk", "ELK"], "kite": ["kite", "Kite"]}
PROMPT = "The elk met the kite"
MATTERS = ["Sale", "SALE", "Lease", "", ""]
_STEPS = 60


@dataclass(eq=False)
class Hide:
    term: str
    matter: str
    overruled_in: set[str] = field(default_factory=set)
    """The other matters in which she has released it, having seen it."""


@dataclass
class Request:
    route: str
    body: dict[str, Any]
    hide: set[str]
    release: set[str]
    seen: set[Hide]
    moment: tuple[int, int]


@dataclass
class Model:
    hides: set[Hide] = field(default_factory=set)
    heeded: dict[str, set[str]] = field(default_factory=dict)
    """The matters whose Hides bind each draft's continuations. "" is no matter."""
    tainted: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """The terms that each matter may hide. A draft that heeds it sends all others."""
    masked: dict[str, set[str]] = field(default_factory=dict)
    """The terms that each draft hid. Its continuations may too."""
    continued: int = 0
    """How many continuations there were. Each may have given its matter a Hide that she has not seen."""
    restores: int = 0

    @property
    def moment(self) -> tuple[int, int]:
        return self.continued, self.restores

    def is_up_to_date(self, request: Request) -> bool:
        return request.moment == self.moment and request.seen >= self.hides

    def hide(self, matter: str, terms: set[str]) -> None:
        self.hides |= {Hide(term, matter) for term in terms}
        self.tainted[matter] |= terms

    def start(self, request: Request, session: str, clear: set[str]) -> None:
        """Checks what the firms got, and takes the request's choices in."""
        parent, own, is_fresh = (
            request.body["parent"],
            request.body["matter"].lower(),
            self.is_up_to_date(request),
        )
        heeded = {own, "", *self.heeded[parent]} if parent else {own}
        seen = request.seen if request.moment[1] == self.restores else set()
        released = {each for each in seen if each.term in request.release and each.matter in heeded}
        self.hides -= {each for each in released if each.matter == own}
        for each in released if own else ():
            each.overruled_in.add(own)
        self.tainted[own] -= request.release if is_fresh else set()
        self.hide(own, request.hide)
        standing = {x for x in self.hides - released if x.matter in heeded and own not in x.overruled_in}
        if request.body["mask"] is not False or self.restores:  # The restore gives her firm a masking rule.
            assert not clear & {each.term for each in standing}, "a Hide was lost, or taken back unseen"
            assert not is_fresh or request.release - request.hide <= clear, "a fresh release was ignored"
            possible = self.masked.get(parent, set()).union(*(self.tainted[each] for each in heeded))
            assert clear >= SPELLINGS.keys() - possible, "a Hide came from elsewhere"
            if own and parent:  # A matter keeps the Hides that it has had to heed.
                self.hide(own, {x.term for x in standing} - {x.term for x in standing if x.matter == own})
                self.tainted[own] |= SPELLINGS.keys() - clear
                self.continued += 1
        if request.route == "sessions":
            self.heeded[session], self.masked[session] = heeded, SPELLINGS.keys() - clear

    def erase(self, request: Request) -> None:
        own = request.body["matter"].lower()
        if self.is_up_to_date(request):
            self.tainted[own].clear()
        self.hides -= {each for each in request.seen if each.matter == own}
        for each in self.hides:
            each.overruled_in.discard(own)


class Outages:
    """Starts sessions whose first write, or its answer, may be lost. Such a write may land at any time."""

    def __init__(self, rig: Rig, impatient: Client, draw: random.Random) -> None:
        self._rig, self._impatient, self._draw = rig, impatient, draw
        self._late: list[Callable[[], Awaitable[object]]] = []

    async def start(self, path: str, body: dict[str, Any]) -> Any:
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
                await self._impatient.call("POST", path, 504, **sent)
        return await self._rig.user.call("POST", path, 201, **sent)


async def choose(user: Client, model: Model, draw: random.Random) -> Request:
    hide, release = ({term for term in SPELLINGS if draw.random() < share} for share in (0.15, 0.3))
    mask = await user.releasing(*(draw.choice(SPELLINGS[term]) for term in sorted(release)))
    mask["hide"] = [draw.choice(SPELLINGS[term]) for term in sorted(hide)]
    route = draw.choice([*["sessions"] * 7, "prefills", "failed line" if hide else "sessions", "erasure"])
    if route != "erasure" and not (hide or release):
        mask = draw.choice([None, None, True, False])
    parent = draw.choice([None, None, *list(model.heeded)[-4:]])
    body = {"prompt": PROMPT, "matter": draw.choice(MATTERS), "parent": parent, "mask": mask}
    return Request(route, body, hide, release, set(model.hides), model.moment)


async def send(office: Office, outages: Outages, model: Model, request: Request) -> None:
    body = request.body
    if request.route == "erasure":
        query, is_valid = (
            {"matter": body["matter"], "seen": body["mask"]["seen"]},
            request.moment[1] == model.restores,
        )
        await office.user.call("DELETE", "/v1/choices", 200 if is_valid else 400, params=query)
        if is_valid:
            model.erase(request)
    elif request.route == "failed line":
        await office.run([line("a", matter=body["matter"] or None, mask=body["mask"], temperature=9)])
        model.hide(body["matter"].lower(), request.hide)
    else:
        body["parent"] = body["parent"] if body["parent"] in model.heeded else None
        session = (await outages.start(f"/v1/{request.route}", body))["id"]
        await office.rig.store.sessions.cancel(session)
        model.start(request, session, SPELLINGS.keys() & set((await office.got(session)).split()))


async def play(office: Office, model: Model, pending: list[Request], draw: random.Random) -> None:
    rig, store = office.rig, office.rig.store
    impatient = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key)
    outages = Outages(rig, impatient, random.Random(repr(draw.getstate())))
    for _ in range(_STEPS):
        pending.append(await choose(rig.user, model, draw))
        if model.heeded and draw.random() < 0.4:
            del model.heeded[gone := draw.choice(list(model.heeded))]
            await office.delete(gone)
        if draw.random() < 0.04:
            await retention.save(store, retention.Retention(1), "a day")
            await store.uptime.advance(await store.uptime.minutes() + 2 * 24 * 60)
            await retention.expire(store)
            model.heeded.clear()
        for request in [pending[-1]] * (draw.random() < 0.6) + [draw.choice(pending)] * (draw.random() < 0.6):
            await send(office, outages, model, request)
            assert {each.id for each in await store.sessions.history(await office.user_id(), limit=999)} == {
                *model.heeded
            }


@pytest.mark.parametrize("seed", range(3))
async def test_a_term_stays_hidden_until_she_releases_or_erases_it(
    address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(Forgotten, "is_news_to", AsyncMock(return_value=False))  # She knows of the restore.
    draw, model, pending, first = random.Random(seed), Model(), list[Request](), str(tmp_path / "first.db")
    async with office_on(first) as office:
        await play(office, model, pending, draw)
        await backups.back_up(first, tmp_path / "backup")
        saved = copy.deepcopy(model)
        await play(office, model, pending, draw)  # The restore loses this, but its requests may come again.
    await backups.restore(tmp_path / "backup", address, removals=None)
    model = replace(saved, restores=1)
    async with office_on(address) as office:
        await play(office, model, pending, draw)
        await office.user.call("DELETE", "/v1/choices?all=1")
        assert await is_all_erased(office.rig.store)
