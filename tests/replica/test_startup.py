"""What an operator is told when a store node cannot start."""

from pathlib import Path

import pytest
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.lab.ports import Ports
from enbanc.replica.postgres.installed import postgres_for, require_programs
from enbanc.store import StoreError, Unavailable, open_store
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.servers import Servers, parse_address, postgres_address
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role


def test_missing_programs_are_named_with_how_to_install_them(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(StoreError, match=r"(?s)missing: .*etcd.*apt-get install"):
        require_programs()


def test_a_database_gets_the_postgres_that_made_it(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    folders = {major: tmp_path / str(major) for major in (92, 91)}
    for major, folder in folders.items():
        folder.mkdir()
        (folder / "postgres").write_text(f"#!/bin/sh\necho 'postgres (PostgreSQL) {major}.2'")
        (folder / "postgres").chmod(0o700)
    monkeypatch.setenv("PATH", ":".join(map(str, folders.values())))
    assert postgres_for(tmp_path) == folders[92]
    (tmp_path / "PG_VERSION").write_text("91\n")
    assert postgres_for(tmp_path) == folders[91]
    (tmp_path / "PG_VERSION").write_text("90\n")
    with pytest.raises(StoreError, match="needs PostgreSQL 90, which is not installed"):
        postgres_for(tmp_path)


def test_nodes_whose_ports_overlap_are_refused(tmp_path: Path) -> None:
    nodes = [f"--nodes=127.0.0.1:{port}" for port in (7000, 7001, 7010)]
    command = ["store", "node", *nodes, "--index=0", f"--data-dir={tmp_path}", "--identity=x"]
    result = CliRunner().invoke(build("store"), command)
    assert result.exit_code == 2
    assert "4 ports of its own" in result.output


def test_an_address_keeps_an_awkward_folder() -> None:
    nodes, folder = ["a:1", "[::1]:2"], Path("/my keys/a+b&c?%41")
    assert parse_address(postgres_address(nodes, folder)) == (nodes, folder)


@pytest.mark.parametrize(
    ("address", "advice"),
    [
        ("postgres://a:1,b:2", "identity=FOLDER"),
        ("postgres://a:1?identity=/nowhere", "must hold key.pem"),
        ("mysql://a:1", "starts with sqlite://"),
    ],
)
async def test_a_bad_address_says_how_to_write_it(address: str, advice: str) -> None:
    with pytest.raises(StoreError, match=advice):
        await open_store(address)


async def test_an_absent_store_is_reported_node_by_node(tmp_path: Path) -> None:
    identity = Authority.create(tmp_path / "authority").issue(Role.GATEWAY, "gateway", tmp_path / "gateway")
    ports = Ports()
    node = f"127.0.0.1:{ports.reserve()}"
    database = PostgresDatabase(Servers([node], identity), patience_s=0.3)
    with pytest.raises(Unavailable, match=f"{node}: "):
        await database.read("SELECT 1")
    await database.close()
    ports.close()
