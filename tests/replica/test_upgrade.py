"""Nodes of earlier releases are replaced under load."""

from pathlib import Path

import pytest

from enbanc.replica.health.fitness import TOO_OLD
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


async def test_no_node_serves_beside_one_of_0_2_0(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The operator upgrades one node at a time after all, and later starts the old program by mistake."""
    released = unpack("4306bb9")["PYTHONPATH"]

    def restart(index: int, *, old: bool = False) -> None:
        trio.kill(index)
        with monkeypatch.context() as patch:
            if old:
                patch.setenv("PYTHONPATH", released)
            trio.start(index)

    async def waiting(*indexes: int) -> None:
        for index in indexes:
            await trio.logged(index, f"not joining. {TOO_OLD}", since[index])
        roles = await trio.roles()
        assert [roles[index] for index in indexes] == ["waiting"] * len(indexes)

    monkeypatch.setenv("PYTHONPATH", released)
    with Trio(tmp_path) as trio:
        monkeypatch.undo()
        primary, second, first = await trio.healthy()
        async with loaded(trio.address) as load:
            since = [0] * 3
            restart(first)
            await waiting(first)
            await load.advance()
            assert TOO_OLD in " ".join((await trio.command("status", "--store", trio.address)).split())
            restart(second)
            await waiting(first, second)
            restart(primary)
            *others, last = await trio.healthy()
            await load.advance()

            since = [len(trio.log(index)) for index in range(3)]
            restart(last, old=True)
            await waiting(*others)
            restart(last)
            await trio.healthy()
            await load.advance()
