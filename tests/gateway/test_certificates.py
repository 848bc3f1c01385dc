"""The status warns of every certificate that is about to expire, and of no other."""

import time
from types import SimpleNamespace

import pytest

from enbanc.gateway.status.certificates import of_gateways
from enbanc.gateway.status.store import StoreWatch
from tests.gateway.rig import Rig

DAY_S = 86_400


async def test_a_store_nodes_certificate_is_warned_of(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    nodes = {"store-0": None, "store-1": SimpleNamespace(expires_at=time.time() + 2 * DAY_S)}
    monkeypatch.setattr(StoreWatch, "nodes", lambda _: nodes)
    problems = (await rig.admin.get("/v1/admin/status"))["problems"]
    assert "The certificate of store-1 expires in 2.0 days." in problems


async def test_a_gateway_that_was_renewed_takes_back_its_warning(rig: Rig) -> None:
    await of_gateways(rig.store, {"east": 3 * DAY_S}, 1000)
    assert await of_gateways(rig.store, {}, 1001) == {"east": 3 * DAY_S}
    await of_gateways(rig.store, {"east": 90 * DAY_S}, 1002)
    assert await of_gateways(rig.store, {}, 1003) == {}
