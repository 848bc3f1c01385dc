"""Nodes of 0.2.0 are replaced one at a time, under load."""

from pathlib import Path

import pytest

from tests.replica.load import loaded
from tests.replica.test_rejoining import depose
from tests.replica.trio import Trio
from tests.upgrade.releases import unpack

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("order", ["standbys first", "all at once"])
async def test_folders_of_the_last_release_open_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, order: str
) -> None:
    monkeypatch.setenv("PYTHONPATH", unpack("4306bb9")["PYTHONPATH"])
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
        assert "is damaged" not in trio.logs()
