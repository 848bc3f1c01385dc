"""Store nodes whose certificates are revoked, and watchers whose certificates are renewed."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import pytest

from enbanc.gateway.status.store import StoreWatch
from enbanc.lab.ports import Ports
from enbanc.replica.config import PORTS, Port, member_name
from enbanc.replica.health.status import Status, publishing
from enbanc.store import open_store
from enbanc.store.postgres.servers import LOST, dial, postgres_address
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import REVOCATIONS, REVOCATIONS_DOCUMENT, Credentials, Role
from tests.replica.trio import HOST, Trio, until


@contextlib.asynccontextmanager
async def watched(authority: Authority, root: Path) -> AsyncIterator[tuple[StoreWatch, Credentials]]:
    """A gateway's watch on one node, which answers whatever becomes of its own certificate."""
    node = Credentials(authority.issue(Role.STORE, "db", root / "db", hosts=[HOST]), Role.STORE)
    with contextlib.closing(Ports()) as ports:
        port, gateway = ports.reserve_run(PORTS), authority.issue(Role.GATEWAY, "front", root / "front")
        watch = StoreWatch(postgres_address([f"{HOST}:{port}"], gateway))
        async with publishing(lambda: Status(name="db", grant=("db", "ff")), HOST, port + Port.STATUS, node):
            watching = asyncio.create_task(watch.run())
            try:
                await until(lambda: watch.grants() == {("db", 255)})
                yield watch, node
            finally:
                watching.cancel()
                await asyncio.wait([watching])


async def test_a_revoked_node_that_does_not_stop_is_no_longer_heard(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "ca")
    async with watched(authority, tmp_path) as (watch, _):
        authority.revoke("db")
        shutil.copy(authority.folder / REVOCATIONS, tmp_path / "front")
        await until(lambda: watch.problems() == ["No store node answers."])


async def test_a_gateway_shows_store_nodes_its_renewed_certificate(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "ca")
    async with watched(authority, tmp_path) as (watch, node):
        authority.revoke("front")
        node.learn(authority.revocations())
        await until(lambda: not watch.grants())
        authority.issue(Role.GATEWAY, "front", tmp_path / "front")
        await until(watch.grants)


@pytest.mark.heavy
async def test_a_revoked_primary_is_replaced_and_returns_only_with_a_new_certificate(trio: Trio) -> None:
    primary, *_ = await trio.healthy()
    async with await open_store(trio.address) as store:
        trio.authority.revoke(member_name(primary))
        with pytest.raises(LOST, match="revoked"):
            await dial(trio.nodes[primary], trio.issue(Role.GATEWAY, "informed"))
        await store.registry.put(REVOCATIONS_DOCUMENT, trio.authority.revocations())
        await until(lambda: trio.ended(primary))
        await trio.wait_for(lambda roles: {"primary", "standby"} < set(roles))
        await store.registry.put("later", b"saved by the other two")
        trio.start(primary)
        await until(lambda: trio.ended(primary))
        assert trio.log(primary).count("is revoked") == 2
        trio.issue(Role.STORE, member_name(primary))
        trio.start(primary)
        await trio.healthy()
        assert await store.registry.get("later")


@pytest.mark.heavy
async def test_a_node_stops_though_its_database_stalls_as_its_certificate_expires(trio: Trio) -> None:
    """It can no longer log in, so it must not wait to learn where its log ends."""
    _, standby, _ = await trio.healthy()
    name, since = member_name(standby), len(trio.log(standby))
    folder = trio.root / "identities" / name
    for seconds in 15, 90:  # it must have followed the primary by then
        trio.kill(standby)
        trio.authority.issue(Role.STORE, name, folder, hosts=[HOST], days=seconds / 86400)
        trio.start(standby)
        await trio.wait_for(lambda roles: roles[standby] == "standby" or trio.ended(standby))
        with contextlib.suppress(LookupError, psutil.NoSuchProcess):  # It may have begun to stop.
            trio.program(standby, "bin/postgres").suspend()
            break
    else:
        pytest.fail("its certificate expired before it had followed the primary")
    await until(lambda: trio.ended(standby))
    assert f"the certificate of {name} has expired" in trio.log(standby)[since:].splitlines()[-1]
    trio.issue(Role.STORE, name)
    trio.start(standby)


@pytest.mark.heavy
async def test_a_node_stops_when_its_certificate_expires(trio: Trio) -> None:
    """It could no longer log in to its own database, to read the list or to throw anybody out."""
    _, standby, _ = await trio.healthy()
    name, since = member_name(standby), len(trio.log(standby))
    folder, started = trio.root / "identities" / name, "waiting for the other store nodes"
    trio.kill(standby)
    for seconds in 6, 24, 96:  # a certificate that expires before the node has started shows nothing
        trio.authority.issue(Role.STORE, name, folder, hosts=[HOST], days=seconds / 86400)
        trio.start(standby)
        await until(lambda: trio.ended(standby))
        if started in trio.log(standby)[since:]:
            break
    assert f"the certificate of {name} has expired" in trio.log(standby)[since:].partition(started)[2]
