"""Which plain `k` a gateway refuses."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.domain.request import RequestError
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.store import open_store
from enbanc.store.tables.standing import Cap, ServerId, Standings
from tests.coordinator.court import until
from tests.engine.rig import Rig


@pytest.mark.parametrize(("model", "most"), [("style-0", 128), ("another", 32)])
async def test_a_server_that_is_away_counts_if_it_holds_the_model(tmp_path: Path, model: str, most: int):
    roster, catalog = Rig((1,)).roster, AsyncMock()
    async with await open_store(str(tmp_path / "store.db")) as store:
        await Standings(store).note_cap(ServerId("firm-0", 0), Cap(128, True, frozenset([model])))
        coordinators = Coordinators(store, catalog, Mock(), Mock(identity=None))
        twin = SimpleNamespace(firm="firm-0", state="serving", max_entries=32)
        coordinators.feeds.servers["firm-0", 1] = twin
        discovering = asyncio.create_task(coordinators.discover())
        await until(lambda: catalog.current.await_count > 1)
        discovering.cancel()
        await asyncio.wait([discovering])
    plain = Reconstruction.RENORMALIZE
    coordinators.require_disclosure(roster, Settings(seed=1, k=most, reconstruction=plain))
    with pytest.raises(RequestError, match=f"at most {most} "):
        coordinators.require_disclosure(roster, Settings(seed=1, k=most + 1, reconstruction=plain))
