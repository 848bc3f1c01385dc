"""A gateway's own work that meets damage says so, and goes on with the rest."""

import pytest

from enbanc.gateway.reading import retention
from enbanc.store import Damaged, Store
from enbanc.store.integrity import checking
from tests.gateway.rig import Rig, until


async def test_the_status_names_what_stops_a_chore(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    async def expire(store: Store) -> int:
        raise Damaged("the store has lost an old page")

    async def named() -> bool:
        return "the store has lost an old page" in await checking.recorded(rig.store.database)

    monkeypatch.setattr(retention, "expire", expire)
    monkeypatch.setattr(retention, "_MINUTE_S", 0.05)
    await rig.gateway()
    await until(named)
