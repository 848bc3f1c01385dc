"""What a running store node will not do."""

import asyncio
import contextlib
import signal
from pathlib import Path

import aiohttp
import asyncpg
import psutil
import pytest
from cryptography import x509

from enbanc.replica.config import Port, endpoint
from enbanc.replica.health.status import https, survey
from enbanc.store import Store, Unavailable, open_store
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.servers import LOST, Primary, Servers, dial, glance
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import REVOCATIONS_DOCUMENT, Role
from tests.replica.trio import HOST, Trio, until
from tests.store.samples import ROSTER, accepts, append, create, tokens

pytestmark = pytest.mark.heavy

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'enbanc'"


async def test_a_visible_row_is_neither_acknowledged_nor_shown_until_it_is_on_two_disks(trio: Trio) -> None:
    primary, *standbys = await trio.healthy()
    admin = await dial(trio.nodes[primary], trio.issue(Role.STORE, "admin"), "postgres")
    peek = await dial(trio.nodes[primary], trio.identity)
    impatient = Store(PostgresDatabase(Servers(trio.nodes, trio.identity), patience_s=1))
    async with await open_store(trio.address) as store, impatient:
        await store.rosters.add(ROSTER)
        session = await create(store)
        for standby in standbys:
            await trio.stop_intake(standby)
        appending = asyncio.create_task(accepts(store, append(session, 0, [7])))
        async with asyncio.timeout(60):
            while not await peek.fetchval("SELECT count FROM live WHERE id = $1", session.id):
                await admin.execute(f"SELECT pg_cancel_backend(pid) {WAITING}")
        with pytest.raises(Unavailable):
            await impatient.sessions.read(session.id)
        assert not appending.done()
        for standby in standbys:
            trio.signal(standby, signal.SIGCONT)
        assert await appending
        assert await tokens(store, session) == [7]
    admin.terminate()
    peek.terminate()


async def test_a_caller_that_gives_up_does_not_cancel_its_commit(trio: Trio) -> None:
    primary, *standbys = await trio.healthy()
    peek = await dial(trio.nodes[primary], trio.identity)
    async with await open_store(trio.address) as store:
        for standby in standbys:
            await trio.stop_intake(standby)
        writing = asyncio.create_task(store.registry.put("note", b"1"))
        async with asyncio.timeout(60):
            while not await peek.fetchval(f"SELECT count(*) {WAITING}"):  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        writing.cancel()
        await asyncio.sleep(1)
        assert await peek.fetchval("SELECT count(*) FROM documents WHERE name = 'note'") == 0
        for standby in standbys:
            trio.signal(standby, signal.SIGCONT)
    peek.terminate()


@pytest.mark.parametrize("verb", ["read", "write"])
async def test_statements_that_share_a_wait_for_a_standby_are_neither_early_nor_mixed_up(
    trio: Trio, verb: str
) -> None:
    primary, *standbys = await trio.healthy()
    peek = await dial(trio.nodes[primary], trio.identity)
    database = PostgresDatabase(Servers(trio.nodes, trio.identity), patience_s=120)
    sql = {"read": "SELECT 100 / (40 - $1::int)"}
    sql["write"] = f"{sql['read']}, pg_logical_emit_message(true, 'test', '')"

    async def held_up(verb: str, count: int) -> list[object]:
        for standby in standbys:
            await trio.stop_intake(standby)
        answered = database.answers
        calls = [asyncio.create_task(getattr(database, verb)(sql[verb], n)) for n in range(count)]
        async with asyncio.timeout(60):
            while not await peek.fetchval(f"SELECT count(*) {WAITING}"):  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        if verb == "read":  # All have their rows, and share the six barriers that may be under way.
            await until(lambda: database.answers >= answered + min(count, 40))
            assert await peek.fetchval(f"SELECT count(*) {WAITING}") <= 6
        assert not (await asyncio.wait(calls, timeout=0.2))[0]
        for standby in standbys:
            trio.signal(standby, signal.SIGCONT)
        return await asyncio.gather(*calls, return_exceptions=True)

    await held_up("read", 1)
    before = database.answers
    *answers, refusal = await held_up(verb, 41)
    assert [rows[0][0] for rows in answers] == [100 // (40 - n) for n in range(40)]
    assert "division by zero" in str(refusal)
    if verb == "write":
        assert database.answers - before == 40 + 1  # one barrier for all
    await asyncio.gather(*(database.read("SELECT 1") for _ in range(2)))  # prompt again, so each goes alone
    await held_up("write", 1)  # the connection that the crowd used waits for a standby as before
    await database.close()
    peek.terminate()


async def test_an_idle_reader_leaves_a_primary_that_has_become_a_standby(trio: Trio) -> None:
    standby = (await trio.healthy())[1]
    async with Store(database := PostgresDatabase(Servers(trio.nodes, trio.identity))):
        database._pool.primary = Primary(trio.nodes[standby], 1)
        assert [tuple(row) for row in await database.read("SELECT 7")] == [(7,)]


async def test_a_former_primary_confirms_nothing_until_it_is_rewound(trio: Trio) -> None:
    """Its log reaches further than the new primary's, so the position that it reports means nothing."""
    old, *standbys = await trio.healthy()
    admin = await dial(trio.nodes[old], trio.issue(Role.STORE, "admin"), "postgres")
    async with await open_store(trio.address) as store:
        receivers = [trio.program(standby, "walreceiver") for standby in standbys]
        for receiver in receivers:
            receiver.suspend()
        await admin.execute("SET synchronous_commit = local")
        await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 30000000))")
        admin.terminate()
        trio.signal(old, signal.SIGSTOP)
        for standby in standbys:
            trio.drop_intake(standby)
        roles = await trio.wait_for(lambda roles: {"primary", "standby"} <= set(roles))
        await store.registry.put("confirmed", b"0")
        await trio.stop_intake(roles.index("standby"))
        writing = asyncio.create_task(patient_write(trio))
        trio.signal(old, signal.SIGCONT)
        await writing
        statuses = await survey(trio.nodes, trio.identity)
        trio.signal(roles.index("standby"), signal.SIGCONT)
        assert statuses[old].position.timeline == statuses[roles.index("primary")].position.timeline
        assert await store.registry.get("confirmed") == b"1"


async def patient_write(trio: Trio) -> None:
    async with Store(PostgresDatabase(Servers(trio.nodes, trio.identity), patience_s=120)) as store:
        await store.registry.put("confirmed", b"1")


async def test_only_the_consortiums_own_nodes_get_in(trio: Trio, tmp_path: Path) -> None:
    node = trio.nodes[(await trio.healthy())[0]]
    stranger = Authority.create(tmp_path / "authority").issue(Role.STORE, "x", tmp_path / "x", hosts=[HOST])
    (stranger / "ca.pem").write_bytes((trio.identity / "ca.pem").read_bytes())
    for identity, user in [
        (trio.issue(Role.FIRM, "firm-00"), "enbanc"),
        (stranger, "enbanc"),
        (trio.issue(Role.GATEWAY, "x,O=store"), "postgres"),
        (trio.identity, "postgres"),
    ]:
        with pytest.raises(LOST):
            await dial(node, identity, user)
    with pytest.raises(asyncpg.InvalidAuthorizationSpecificationError):
        await asyncpg.connect(host=HOST, port=int(node.split(":")[1]), user="enbanc", ssl=False)


async def test_a_revoked_gateway_is_thrown_out(trio: Trio) -> None:
    primary, *_ = await trio.healthy()
    node, gateway = trio.nodes[primary], trio.issue(Role.GATEWAY, "gateway-9")
    ports = [endpoint(node, port) for port in (Port.STATUS, Port.ETCD, Port.ETCD_PEERS)]
    assert [await _lets_in(port, gateway) for port in ports] == [True] * 3
    connection = await dial(node, gateway)
    trio.authority.revoke("gateway-9")
    async with await open_store(trio.address) as store:
        await store.registry.put(REVOCATIONS_DOCUMENT, trio.authority.revocations())
        async with asyncio.timeout(60):
            with contextlib.suppress(*LOST):
                while await glance(connection, "SELECT 1", 60):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
        with pytest.raises(LOST):
            await dial(node, gateway)
        assert await store.registry.get(REVOCATIONS_DOCUMENT)
    assert [await _lets_in(port, gateway) for port in ports] == [False] * 3
    [flag] = [word for word in trio.program(primary, "bin/etcd").cmdline() if "client-crl-file" in word]
    assert len(x509.load_der_x509_crl(await asyncio.to_thread(Path(flag.partition("=")[2]).read_bytes))) == 1


async def test_no_certificate_reaches_patronis_control_port(trio: Trio) -> None:
    primary, *_ = await trio.healthy()
    sockets = trio.program(primary, "patroni.yaml").net_connections()
    [(host, port)] = [each.laddr for each in sockets if each.status == psutil.CONN_LISTEN]
    assert host == "127.0.0.1"
    for identity in trio.identity, trio.issue(Role.STORE, "admin"):
        assert not await _lets_in(f"{host}:{port}", identity)


async def _lets_in(port: str, identity: Path) -> bool:
    try:
        async with https(identity, 60) as client, client.get(f"https://{port}/version") as reply:
            return reply.ok
    except aiohttp.ClientError:
        return False


async def test_a_refused_statement_leaves_no_prompt_in_the_log(trio: Trio) -> None:
    await trio.healthy()
    async with await open_store(trio.address) as store:
        with pytest.raises(Exception, match="null") as refusal:
            await store.database.write("INSERT INTO sessions (matter) VALUES ($1)", "privileged")
    assert "null" in trio.logs()
    assert "privileged" not in trio.logs() + str(refusal.value)
