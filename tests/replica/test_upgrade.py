"""Nodes of earlier releases are replaced under load."""

from pathlib import Path

import pytest

from tests.replica.load import loaded
from tests.replica.test_rejoining import depose
from tests.replica.test_unverified import sealed
from tests.replica.trio import Trio
from tests.upgrade.releases import unpack

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize(
    ("release", "order"),
    [
        ("4306bb9", "all at once"),
        ("e57d2b1", "all at once"),
        ("e57d2b1", "standbys first"),
        ("988ffa1c", "standbys first"),
    ],
)
async def test_folders_of_earlier_releases_open_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, order: str, release: str
) -> None:
    monkeypatch.setenv("PYTHONPATH", unpack(release)["PYTHONPATH"])
    with Trio(tmp_path) as trio:
        monkeypatch.undo()
        roles = await trio.healthy()
        async with loaded(trio.address) as load:
            if order == "all at once":
                await depose(trio)
                await load.advance()
            for indexes in [roles] if order == "all at once" else [[index] for index in reversed(roles)]:
                trio.kill(*indexes)
                trio.start(*indexes)
                await trio.healthy()
                await load.advance()
        await sealed(trio)
        assert "is damaged" not in trio.logs()
