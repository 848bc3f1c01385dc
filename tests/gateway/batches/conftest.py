from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.batches import run, runner
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.masking.detector import Detector
from enbanc.wire.feeds import Feeds
from tests.gateway.batches.desk import Desk
from tests.gateway.conftest import rig_on
from tests.store.harm import unrepaired


@pytest.fixture(autouse=True)
def _brisk(monkeypatch: pytest.MonkeyPatch) -> None:
    for module, name in (run, "BEAT_S"), (run, "_REST_S"), (runner, "_POLL_S"), (runner, "_SWEEP_S"):
        monkeypatch.setattr(module, name, 0.05)
    monkeypatch.setattr(runner, "_SILENCE_S", 0.5)
    monkeypatch.setattr(
        Detector, "terms", AsyncMock(side_effect=lambda *_: {})
    )  # Its model is a large download.


@pytest.fixture(autouse=True)
def _sessions_wait_until_a_test_takes_them(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Coordinators, "choose", AsyncMock(return_value=None))
    monkeypatch.setattr(Feeds, "choose", lambda *_: None)


@pytest.fixture
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    yield from unrepaired(getattr(request, "param", "sqlite"), tmp_path)


@pytest.fixture
async def desk(address: str, tokenizer: Tokenizer) -> AsyncIterator[Desk]:
    async with rig_on(address, tokenizer) as rig:
        yield Desk(rig)
