"""A node comes back from a power cut with files that PostgreSQL cannot use."""

import asyncio
import multiprocessing
import os
import shutil
import socket
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from enbanc.replica.config import StoreConfig
from enbanc.replica.health import fitness
from enbanc.replica.health.status import survey
from enbanc.replica.integrity import damage
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.settings import Settings
from enbanc.wire import address
from tests.replica.load import loaded
from tests.replica.test_disks import leave_behind
from tests.replica.trio import HOST, Trio

pytestmark = pytest.mark.heavy


def each(pattern: str, change: Callable[[Path], object]) -> Callable[[Path], object]:
    return lambda data: [change(path) for path in list(data.glob(pattern))]


def emptied(path: Path) -> None:
    path.write_bytes(b"")


def scrambled(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(16)
        file.write(os.urandom(64))


def zeroed(path: Path) -> None:
    path.write_bytes(bytes(path.stat().st_size))


HARMS = {
    "empty control file": each("global/pg_control", emptied),
    "scrambled control file": each("global/pg_control", scrambled),
    "no control file": each("global/pg_control", Path.unlink),
    "empty version": each("PG_VERSION", emptied),
    "scrambled settings": each("postgresql.auto.conf", lambda path: path.write_bytes(b"\xff='\n")),
    "no log": each("pg_wal/0*", Path.unlink),
    "zeroed log": each("pg_wal/" + "?" * 24, zeroed),
    "no folder for the log": each("pg_wal", shutil.rmtree),
    "no folder for slots": each("pg_replslot", shutil.rmtree),
    "scrambled map of files": each("global/pg_filenode.map", scrambled),
    "no list of roles": each("global/1260", Path.unlink),
    "empty list of databases": each("global/1262", emptied),
}


async def _verdicts(config: StoreConfig, whole: Path, harms: list[str]) -> dict[str, bool]:
    """Whether each harm to a copy of the database is found, and two things that are none."""
    folder, found = Path(config.data_dir), {}
    disk = Disk(folder, folder / "scratch")
    for name in "nothing", "port in use", *harms:
        shutil.rmtree(disk.data, ignore_errors=True)
        shutil.copytree(whole, disk.data)
        (disk.data / "postmaster.pid").unlink(missing_ok=True)
        (disk.data / "standby.signal").touch()
        HARMS.get(name, Path)(disk.data)
        disk.prepare(Path(config.identity))
        Settings(config, HOST, disk).reset()
        with socket.create_server(address.split(config.node) if name == "port in use" else (HOST, 0)):
            found[name] = await damage.examine(disk, config.node) is not None
        await disk.shut_down()
    return found


def verdicts(config: StoreConfig, whole: Path, harms: list[str]) -> dict[str, bool]:
    return asyncio.run(_verdicts(config, whole, harms))


async def test_damage_is_told_from_the_machines_troubles(trio: Trio, tmp_path: Path) -> None:
    """A disk takes over its process's children, so it gets a process of its own.

    This comes first, while the database is small enough to copy quickly.
    """
    primary, standby, _ = await trio.healthy()
    trio.kill()
    for index, harms in (primary, ["no log"]), (standby, list(HARMS)):
        config = StoreConfig(
            nodes=trio.nodes,
            index=index,
            data_dir=str(tmp_path),
            identity=str(trio.root / "identities" / f"store-{index}"),
        )
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            found = pool.submit(verdicts, config, trio.folder(index) / "postgres", harms).result()
        assert found == {"nothing": False, "port in use": False} | dict.fromkeys(harms, True)


@pytest.mark.parametrize(("harm", "victim"), [("empty control file", 0), ("no log", 1)])
async def test_one_damaged_disk_is_set_aside_after_a_power_cut(trio: Trio, harm: str, victim: int) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        roles = await trio.healthy()
        await leave_behind(trio, load, roles[2])
        trio.kill()
        HARMS[harm](trio.folder(roles[victim]) / "postgres")
        trio.start()
        assert (await trio.healthy())[0] == roles[1 - victim]
    assert (trio.folder(roles[victim]) / "postgres.damaged" / "base").exists()


async def test_two_damaged_disks_wait_for_the_operator(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, witness, laggard = await trio.healthy()
        await leave_behind(trio, load, laggard)
        trio.kill()
        control = trio.folder(witness) / "postgres/global/pg_control"
        repaired = control.read_bytes()
        HARMS["no control file"](trio.folder(primary) / "postgres")
        emptied(control)
        trio.start()
        await trio.votes(primary, witness, laggard)
        await asyncio.sleep(2)
        statuses = dict(enumerate(await survey(trio.nodes, trio.identity)))
        assert [status.role for status in statuses.values()] == ["voting"] * 3
        assert f"The disk of store-{witness} is damaged." in fitness.problems(statuses)
        trio.kill(witness)
        control.write_bytes(repaired)
        trio.start(witness)
        assert (await trio.healthy())[0] == witness
