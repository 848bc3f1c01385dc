"""A node's folder or machine changes under it, and Patroni is left without a leader."""

import asyncio
import base64
import shutil
import signal
import socket
import subprocess

import pytest

from enbanc.replica.config import Port, endpoint
from enbanc.replica.health.status import https
from enbanc.replica.postgres import patroni
from enbanc.store import open_store
from enbanc.store.postgres.servers import dial
from enbanc.wire import address
from tests.replica.load import loaded
from tests.replica.test_rejoining import named, replace_disk, superuser
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy


async def test_a_primary_cannot_take_a_vacant_leader_key(trio: Trio) -> None:
    """The nodes are held, or they would fill it with a recess."""
    primary, *_ = await trio.healthy()
    key = {"key": base64.b64encode(f"{patroni.KEYS}/leader".encode()).decode()}
    etcd, since = f"https://{endpoint(trio.nodes[primary], Port.ETCD)}/v3/kv", len(trio.log(primary))
    for index in range(3):
        trio.tree(index)[0].suspend()
    async with https(trio.identity, 60) as client, asyncio.timeout(120):
        (await client.post(f"{etcd}/deleterange", json=key)).raise_for_status()
        while "shutdown request" not in trio.log(primary)[since:]:
            assert "kvs" not in await (await client.post(f"{etcd}/range", json=key)).json()
            await asyncio.sleep(0.05)
    trio.revive()
    await trio.logged(primary, "event=term", since)
    await trio.healthy()


async def test_a_machine_that_was_replaced_may_not_confirm_commits(trio: Trio) -> None:
    primary, standby, _ = await trio.healthy()
    senders = "SELECT application_name FROM pg_stat_replication"
    async with superuser(trio, primary) as admin:
        [name] = [name for (name,) in await admin.fetch(senders) if name.startswith(f"store-{standby}")]
    await replace_disk(trio, standby)
    primary, *_ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        assert f'"{name}"' not in await admin.fetchval("SHOW synchronous_standby_names")


async def test_a_node_whose_folder_is_swapped_stops(trio: Trio) -> None:
    """As when its disk is mounted late. It would otherwise vote with that one, as if it had caught up."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        _, standby, _ = await trio.healthy()
        trio.snapshot(standby)
        await load.advance()
        trio.signal(standby, signal.SIGSTOP)
        trio.folder(standby).rename(trio.root / "old hidden")
        (trio.root / f"old {standby}").rename(trio.folder(standby))
        programs = trio.tree(standby)[1:]
        trio.signal(standby, signal.SIGCONT)
        await until(lambda: trio.ended(standby))
        assert "was emptied or mounted over" in trio.log(standby)
        await until(lambda: not any(each.is_running() and each.status() != "zombie" for each in programs))
        trio.start(standby)
        await trio.healthy()


async def test_a_node_ends_with_the_process_that_ties_its_programs_to_it(trio: Trio) -> None:
    _, standby, _ = await trio.healthy()
    named(trio, standby, "read line")[0].kill()
    await until(lambda: trio.ended(standby))
    trio.start(standby)
    await trio.healthy()


async def test_a_database_that_only_fails_to_start_is_not_copied_again_and_again(trio: Trio) -> None:
    _, standby, _ = await trio.healthy()
    trio.kill(standby)
    since = len(trio.log(standby))
    with socket.create_server(address.split(trio.nodes[standby])):
        trio.start(standby)
        await until(lambda: trio.log(standby)[since:].count("does not recover") > 3)
    assert trio.log(standby)[since:].count("copying the database") <= 1
    await trio.healthy()


async def test_a_standby_that_needs_the_primarys_log_to_open_gets_it(trio: Trio) -> None:
    primary, standby, _ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        for sql in "SELECT pg_switch_wal()", "CREATE SCHEMA late", "DROP SCHEMA late":
            await admin.execute(sql)
        end, file = await admin.fetchrow("SELECT at, pg_walfile_name(at) FROM pg_current_wal_lsn() AS at")
    async with superuser(trio, standby) as admin, asyncio.timeout(120):
        while await admin.fetchval("SELECT pg_last_wal_replay_lsn()") < end:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        await admin.execute("CHECKPOINT")  # It records how far the log must now reach.
    trio.kill(standby)
    (trio.folder(standby) / "postgres" / "pg_wal" / file).unlink()
    trio.start(standby)
    await trio.healthy()


async def test_a_node_with_no_room_for_two_databases_rejoins(trio: Trio) -> None:
    primary, standby, _ = await trio.healthy()
    await (await open_store(trio.address)).close()
    owner = await dial(trio.nodes[primary], trio.identity)
    await owner.execute("CREATE TABLE ballast AS SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
    owner.terminate()
    trio.kill(standby)
    folder, old = trio.folder(standby), trio.root / "old disk"
    folder.rename(old)
    folder.mkdir()
    try:
        mount = "mount", "-t", "tmpfs", "-o", "size=300m", "small", str(folder)
        if await (await asyncio.create_subprocess_exec(*mount)).wait():
            pytest.skip("it takes root to mount a small disk")
        try:
            (folder / "postgres").mkdir()
            (folder / "postgres" / "ruins").write_bytes(bytes(220 << 20))
            trio.start(standby)
            await trio.healthy()
        finally:
            trio.kill(standby)
            await asyncio.to_thread(subprocess.run, ["umount", "--lazy", folder], check=True)
    finally:
        shutil.rmtree(old)
