"""The consortium's own PostgreSQL."""

import asyncio
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import quote

import pytest

from enbanc.client import Client
from enbanc.lab.cluster import Cluster, ClusterError
from enbanc.store import Store, StoreError, Unavailable, open_store
from enbanc.store.address import is_replicated, shown
from enbanc.store.backup import backups
from enbanc.store.database import Trigger
from enbanc.store.opening import snapshot
from enbanc.store.postgres import libpq
from enbanc.wire.identity.certificates import Root, key_pem, new_key
from tests.gateway.rig import issue_certificate, until
from tests.store.samples import ROSTER, append, create, tokens
from tests.store.server import PASSWORD, Server

heavy = pytest.mark.heavy


@pytest.fixture
def server() -> Iterator[Server]:
    with Server() as started:
        yield started


async def refusal(address: str) -> str:
    with pytest.raises(StoreError) as caught:
        await open_store(address)
    assert not isinstance(caught.value, Unavailable)
    return str(caught.value)


async def write_through(store: Store, fault: Callable[[], None]) -> None:
    """Sessions commit before, during and after the fault. No append is refused, and all of them are kept."""
    await store.rosters.add(ROSTER)
    sessions, count = [await create(store) for _ in range(20)], 0

    async def commit() -> None:
        nonlocal count
        receipt = await store.ledger.append([append(each, count, [count]) for each in sessions])
        assert not receipt.refused
        count += 1

    for _ in range(50):
        await commit()
    striking = asyncio.create_task(asyncio.to_thread(fault))
    while not striking.done():
        await commit()
    await striking
    await commit()
    assert [await tokens(store, each) for each in sessions] == [list(range(count))] * len(sessions)


def test_addresses_are_told_apart_and_shown_without_passwords() -> None:
    assert is_replicated("postgres://a:1,b:2?identity=/keys/a@b")
    assert not any(map(is_replicated, ["postgres://u@a:1", "postgres://a/db", "postgresql://a:1", "a.db"]))
    assert shown("postgresql://u:p@ss@a:1/db?sslpassword=x&sslmode=require") == (
        "postgresql://u:***@a:1/db?sslpassword=***&sslmode=require"
    )


@heavy
async def test_passwords_and_tls_follow_libpq(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PGPASSFILE", str(passwords := tmp_path / "pgpass"))
    verified = f"sslmode=verify-full&sslrootcert={server.root}/ca.pem&connect_timeout=5&keepalives=1"
    await (await open_store(server.address(query=verified))).close()
    assert "password authentication failed" in await refusal(server.address(password="wrong"))
    assert "no encryption" in await refusal(server.address(query="sslmode=disable"))
    assert "sslmodee" in await refusal(server.address(query="sslmodee=require"))
    issue_certificate(tmp_path)
    assert "verify failed" in await refusal(
        server.address(query=f"sslmode=verify-ca&sslrootcert={tmp_path}/cert.pem")
    )
    passwords.write_text(f"127.0.0.1:{server.port}:*:drafting:{PASSWORD}\n")
    passwords.chmod(0o600)
    await (await open_store(server.address(password=None))).close()
    passwords.unlink()
    for name, value in {"PGPASSWORD": PASSWORD, "PGHOST": "127.0.0.1", "PGPORT": str(server.port)}.items():
        monkeypatch.setenv(name, value)
    await (await open_store("postgresql://drafting@/postgres")).close()


@heavy
async def test_a_demand_is_met_or_refused_wherever_it_is_written(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PGSERVICEFILE", str(services := tmp_path / "services"))
    for name, variable, value, cause in [
        ("sslrootcert", "PGSSLROOTCERT", "system", "verify failed"),
        ("channel_binding", "PGCHANNELBINDING", "require", "channel_binding"),
        ("require_auth", "PGREQUIREAUTH", "gss", "require_auth"),
        ("gssencmode", "PGGSSENCMODE", "require", "gssencmode"),
        ("sslcertmode", "PGSSLCERTMODE", "require", "sslcertmode"),
        ("sslcrldir", "PGSSLCRLDIR", "lists", "sslcrldir"),
        ("requirepeer", "PGREQUIREPEER", "postgres", "requirepeer"),
        ("target_session_attrs", "PGTARGETSESSIONATTRS", "standby", "target_session_attrs"),
        ("options", "PGOPTIONS", "-crole=stranger", "stranger"),
    ]:
        services.write_text(f"[db]\n{name}={value}\n")
        assert cause in await refusal(server.address(query=f"{name}={value}"))
        assert cause in await refusal(server.address(query="service=db"))
        for setting in (variable, value), ("PGSERVICE", "db"):
            with monkeypatch.context() as patch:
                patch.setenv(*setting)
                assert cause in await refusal(server.address())
    assert "service other" in await refusal(server.address(query="service=other"))
    monkeypatch.setenv("PGSSLROOTCERT", "system")
    monkeypatch.setenv("SSL_CERT_FILE", str(server.root / "ca.pem"))
    monkeypatch.setenv("PGCHANNELBINDING", "require")
    await (await open_store(server.address(query="channel_binding=prefer"))).close()


@heavy
async def test_a_server_that_may_be_elsewhere_must_prove_who_it_is(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def afar(query: str = "") -> str:
        """The system takes 127.1 for 127.0.0.1, but to enbanc it is a name like any other."""
        return server.address(query=query).replace("127.0.0.1", "127.1")

    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("SSL_CERT_FILE", str(server.root / "ca.pem"))
    assert "Hostname mismatch" in await refusal(afar())
    root, key = Root.create("database"), new_key()
    (server.root / "key.pem").write_bytes(key_pem(key))
    (server.root / "cert.pem").write_bytes(
        root.sign(key.public_key(), "db", role="gateway", days=1, hosts=["127.1"])
    )
    server.crash()
    server.start()
    for asking_for_tls in "", "ssl=true", "requiressl=1":
        assert "sslrootcert=" in await refusal(afar(asking_for_tls))
    (authority := tmp_path / "ca.pem").write_bytes(root.pem())
    await (await open_store(afar(f"sslrootcert={authority}"))).close()
    with monkeypatch.context() as patch:
        patch.setenv("SSL_CERT_FILE", str(authority))
        await (await open_store(afar())).close()
    (tmp_path / ".postgresql").mkdir()
    authority.rename(tmp_path / ".postgresql/root.crt")
    await (await open_store(afar())).close()

    (server.root / "hba").write_text("host all all 127.0.0.1/32 scram-sha-256\n")
    server.crash()
    server.start(ssl="off")
    assert "sslmode=disable" in await refusal(afar())
    assert "SSL" in await refusal(server.address(query="ssl=true"))
    (services := tmp_path / "services").write_text("[db]\nsslmode=disable\n")
    monkeypatch.setenv("PGSERVICEFILE", str(services))
    for address in server.address(), afar("sslmode=disable"), afar("service=db"):
        await (await open_store(address)).close()
    monkeypatch.setenv("PGSSLMODE", "prefer")
    await (await open_store(afar())).close()


def test_hosts_and_ports_are_read_as_libpq_reads_them(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PGPORT", "7")
    for rest, hosts in {
        "a,b/db?port=6": [("a", 6), ("b", 6)],
        "a:1,[::1]/db": [("a", 1), ("::1", 5432)],
        "a/db?host=%2Frun": [("/run", 7)],
        "/db": [(None, 7)],
    }.items():
        assert libpq.read(f"postgresql://{rest}").hosts == hosts
    for broken in "u:sec?ret@a/db", "u:12?secret@a/db?sslmode=require":
        with pytest.raises(StoreError, match=r"percent-encode the password$"):
            libpq.read(f"postgresql://{broken}")


@heavy
async def test_a_server_that_can_lose_a_commit_is_refused(server: Server) -> None:
    for setting in "fsync", "full_page_writes":
        server.crash()
        server.start(**{setting: "off"})
        assert f"{setting} = off" in await refusal(server.address())


@heavy
async def test_a_server_without_checksums_of_its_pages_is_refused(server: Server) -> None:
    server.checksums(on=False)
    assert "data_checksums = off" in await refusal(server.address())
    assert server.sql("SELECT to_regnamespace('enbanc')").strip() == ""


@heavy
async def test_a_crash_loses_no_commit_whatever_the_servers_defaults(server: Server) -> None:
    def crash() -> None:
        server.crash()
        server.start()

    server.sql(
        "REVOKE CREATE ON DATABASE postgres FROM drafting",
        "CREATE SCHEMA enbanc AUTHORIZATION drafting",
        "ALTER ROLE drafting SET synchronous_commit = off",
        "ALTER ROLE drafting SET statement_timeout = 1",
    )
    async with await open_store(server.address()) as store:
        await write_through(store, crash)


@heavy
async def test_a_promoted_standby_takes_over_with_every_commit(server: Server) -> None:
    def fail_over() -> None:
        server.crash()
        standby.promote()

    with Server(server) as standby:
        server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
        await until(lambda: server.sql("SELECT sync_state FROM pg_stat_replication") == "sync\n")
        async with await open_store(standby.address(server)) as store:
            await write_through(store, fail_over)


@heavy
async def test_it_takes_a_move_and_gives_a_backup(server: Server, tmp_path: Path) -> None:
    async with await open_store(tmp_path / "old.db") as old:
        await old.rosters.add(ROSTER)
        session = await create(old)
        await old.ledger.append([append(session, 0, [7, 8])])
    await backups.move(f"{tmp_path}/old.db", server.address())
    await backups.back_up(server.address(), tmp_path / "backup")
    with pytest.raises(StoreError, match=r"drafting:\*\*\*@.* is not empty"):
        await backups.restore(tmp_path / "backup", server.address(), removals=None)
    server.sql("DROP SCHEMA enbanc CASCADE")
    await backups.restore(tmp_path / "backup", server.address(), removals=None)
    async with await open_store(server.address()) as restored:
        assert await tokens(restored, session) == [7, 8]


@heavy
def test_a_cluster_moves_onto_it_and_writes_through_its_crash(
    start_cluster: Callable[..., Cluster], server: Server
) -> None:
    cluster = start_cluster()
    settings = {"seed": 1, "max_tokens": 1500, "ignore_eos": True}
    before = Client(cluster.url, cluster.manifest.user_key).generate("The Licensee", **settings)
    cluster.stop()
    cluster.options = ["--store", server.address()]
    with pytest.raises(ClusterError, match="lacks the data"):
        cluster.start()
    asyncio.run(backups.move(f"{cluster.directory}/nodes/store/store.db", server.address()))
    client = Client(cluster.start().url, cluster.manifest.user_key)
    session = client.start("The Licensee", **settings)
    next(events := client.stream(session.id))
    server.crash()
    server.start()
    list(events)
    assert client.get(session.id).tokens == client.get(before.id).tokens == before.tokens
    logs = [*cluster.directory.glob("logs/*"), cluster.directory / "up.log"]
    assert not any(quote(PASSWORD, safe="") in log.read_text() for log in logs)


@heavy
async def test_a_server_that_keeps_its_log_to_itself_and_gives_harmless_warnings_is_used(
    server: Server,
) -> None:
    server.sql("REVOKE EXECUTE ON FUNCTION pg_current_wal_lsn FROM PUBLIC")
    async with await open_store(server.address()) as store:
        await store.rosters.add(ROSTER)
        await store.database.define([Trigger("warn", "INSERT ON sessions", "TRUE", "RAISE WARNING 'noted';")])
        assert (await store.sessions.get((await create(store)).id)).open


@heavy
async def test_an_owners_limit_on_transactions_does_not_end_a_backup(server: Server) -> None:
    if int(server.sql("SHOW server_version_num")) < 170000:
        pytest.skip("transaction_timeout needs PostgreSQL 17")
    server.sql("ALTER ROLE drafting SET transaction_timeout = '1h'")
    async with snapshot(server.address()) as moment:
        assert (await moment.read("SELECT current_setting('transaction_timeout')"))[0][0] == "0"
