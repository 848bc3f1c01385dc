"""A usual submit does not read the roster, and loses nothing by that."""

import pytest

from enbanc.gateway.cluster.catalog import Catalog
from tests.gateway.rig import Rig
from tests.gateway.test_admission import replace_roster


async def test_a_repeated_key_is_found(rig: Rig) -> None:
    async def submit(prompt: str) -> tuple[int, str | None]:
        once = {"Idempotency-Key": "once"}
        async with rig.user.request("POST", "/v1/sessions", json={"prompt": prompt}, headers=once) as answer:
            return answer.status, (await answer.json()).get("id")

    await rig.user.create()
    first = await submit("The")
    assert (first[0], await submit("The"), await submit("A")) == (201, first, (422, None))


async def test_a_gateway_that_remembers_an_older_roster_starts_no_session_on_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await rig.user.create()
    old = await Catalog(rig.store).current()
    monkeypatch.setattr(Catalog, "latest", property(lambda _: old, lambda *_: None), raising=False)
    starting = rig.puppet.roster
    new = await replace_roster(rig)
    rig.puppet.report([])
    monkeypatch.setattr("enbanc.wire.feeds.Feeds.absent", lambda *_: [])
    monkeypatch.setattr("enbanc.gateway.cluster.coordinators.Coordinators.choose", anybody)
    assert (await rig.user.get(f"/v1/sessions/{await rig.user.create()}"))["roster"] == new != starting.id


async def anybody(*_: object) -> str:
    return "coordinator"
