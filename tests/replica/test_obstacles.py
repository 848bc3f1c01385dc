"""Things beside the log that could keep the store from electing, or its clients from finding it."""

import contextlib
import os
import signal
import socket
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from enbanc.lab import processes
from enbanc.lab.ports import Ports
from enbanc.replica import node
from enbanc.replica.config import PORTS, Port
from enbanc.replica.election import changes, membership
from enbanc.replica.election.members import Members
from enbanc.replica.health import fitness
from enbanc.replica.health.status import Status, discover
from enbanc.store import StoreError, open_store
from enbanc.store.postgres import moves
from enbanc.store.postgres.servers import postgres_address
from enbanc.wire.address import split
from enbanc.wire.identity.credentials import Role
from tests.replica.load import loaded
from tests.replica.test_members import change, wanted
from tests.replica.test_membership import Machines, machines
from tests.replica.trio import HOST, Trio, until

__all__ = ["machines"]

FIREWALL = """
import os, aiohttp, enbanc.sockets
def refuse(port):
    if os.path.exists(os.path.join(os.path.dirname(__file__), str(port))):
        raise ConnectionRefusedError
connect, request = enbanc.sockets.open_socket, aiohttp.ClientSession._request
enbanc.sockets.open_socket = lambda host, port, *a: refuse(port) or connect(host, port, *a)
aiohttp.ClientSession._request = lambda self, verb, url, **k: (
    refuse(url.split(":")[2].partition("/")[0]) or request(self, verb, url, **k))
"""
"""A file beside this, named after a port, keeps the node's own process from reaching that port."""
DEAF = """
import asyncio, contextlib, enbanc.replica.postgres.buffers as buffers
async def swallow_a_cancellation(*_):
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.Event().wait()
    await asyncio.Event().wait()
buffers.keep_ready = swallow_a_cancellation
"""
BLOCKED = """
import asyncio, time, enbanc.replica.postgres.buffers as buffers, enbanc.replica.node as node
async def block_the_loop(*_):
    try:
        await asyncio.Event().wait()
    finally:
        time.sleep(3600)
buffers.keep_ready = block_the_loop
node.stopping._LAST_S = 1
"""


def restart_with(trio: Trio, index: int, folder: Path, code: str) -> None:
    """The code runs first, in the node's own process and in no program of its."""
    guarded = f"import os\nif os.getppid() == {os.getpid()}:\n    exec({code!r})"
    (folder / "sitecustomize.py").write_text(guarded)
    trio.kill(index)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        trio.start(index)


async def reported(trio: Trio, words: str, *, present: bool = True) -> None:
    def found(statuses: list[Status | None]) -> bool:
        said = fitness.problems({index: each for index, each in enumerate(statuses) if each})
        return all(statuses) and any(words in each for each in said) == present

    await trio.shows(found)


async def test_a_disk_whose_record_is_unreadable_founds_no_store_and_rejoins_its_own(
    machines: Machines, tmp_path: Path
) -> None:
    (tmp_path / "a").write_bytes(bytes(200))
    assert "a" not in await machines.start(a="Xyz", new="xYz", other="xyZ")
    assert await machines.start(a="Abc", b="aBc") == dict.fromkeys("ab", "abc")
    assert await machines.start(a="Abc") == {"a": "abc"}


async def test_a_record_with_a_flipped_bit_is_never_believed(machines: Machines, tmp_path: Path) -> None:
    record = tmp_path / "a"
    sound, members = record.read_bytes(), membership._read(record)
    for bit in range(8 * len(sound)):
        record.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert membership._read(record) in (None, members)
    record.write_bytes(sound.replace(b'"b"', b'"f"'))
    assert await machines.start(a="Abc", b="aBc") == dict.fromkeys("ab", "abc")


async def test_a_copy_of_a_disk_does_not_help_to_move_the_store(machines: Machines, tmp_path: Path) -> None:
    (tmp_path / "copy").write_bytes((tmp_path / "b").read_bytes())
    seated = await machines.start(a="Xyz", copy="xYz", new="xyZ", b="aBc", c="abC")
    assert seated.get("a", "abc") == seated["b"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-28: it looks just like a move")
async def test_a_copy_of_a_silent_disk_does_not_help_to_move_the_store(
    machines: Machines, tmp_path: Path
) -> None:
    (tmp_path / "copy").write_bytes((tmp_path / "b").read_bytes())
    moved = await machines.start(a="Xyz", copy="xYz", new="xyZ")
    assert moved.get("a", "abc") == (await machines.start(b="aBc", c="abC"))["b"]


def test_a_joint_change_can_be_called_off() -> None:
    learning = Members.of("abc").towards("abd", 1)
    joint = learning.advanced(1, dict.fromkeys(range(4), learning.version))
    assert joint.joint
    assert joint.towards("abe", 1) == joint
    back = joint.towards("abc", 1)
    assert set(back.groups) == set(joint.groups)
    settled = back.advanced(1, dict.fromkeys(range(3), back.version))
    assert (list(settled.nodes.values()), settled.changing) == (["a", "b", "c"], False)


@pytest.mark.parametrize(
    ("own", "others", "bind"),
    [
        ("127.0.1.1", "10.0.0.2", "0.0.0.0"),
        ("127.0.0.1", "10.0.0.2", "0.0.0.0"),
        ("127.0.0.1", "127.0.0.1", "127.0.0.1"),
        ("10.0.0.1", "10.0.0.2", "10.0.0.1"),
    ],
)
def test_a_node_listens_where_the_others_can_reach_it(
    monkeypatch: pytest.MonkeyPatch, own: str, others: str, bind: str
) -> None:
    hosts = {"a": own, "b": others, "c": others}
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, *_, **__: [(0, 0, 0, "", (hosts[host], 0))])
    assert node.listening_address("a", ["a:8500", "b:8500", "c:8500"]) == bind


@pytest.mark.heavy
async def test_no_program_of_a_node_is_told_of_a_proxy(trio: Trio, monkeypatch: pytest.MonkeyPatch) -> None:
    """etcd would use it for every address but loopback."""
    _, standby, _ = await trio.healthy()
    trio.kill(standby)
    for name in "HTTPS_PROXY", "all_proxy":
        monkeypatch.setenv(name, f"http://{trio.nodes[standby]}")
    trio.start(standby)
    await trio.healthy()
    assert not {"HTTPS_PROXY", "all_proxy"} & trio.program(standby, "etcd --name").environ().keys()


@pytest.mark.heavy
async def test_an_address_is_used_when_the_members_remembered_for_it_are_gone(trio: Trio) -> None:
    await trio.healthy()
    address = postgres_address(trio.nodes, identity := trio.issue(Role.GATEWAY, "forgetful"))
    with contextlib.closing(Ports()) as ports:
        moves.remember(trio.nodes, identity, [f"{HOST}:{ports.reserve_run(PORTS)}" for _ in range(3)])
        assert len((await discover(address))[1]) == 3
        async with await open_store(address) as store:
            await store.registry.put("note", b"found")
    async with await open_store(trio.address) as store:
        assert await store.registry.get("note") == b"found"


@pytest.mark.heavy
@pytest.mark.parametrize("fault", ["garbled settings", "frozen Patroni"])
async def test_a_standby_that_cannot_join_an_election_mends_itself(trio: Trio, fault: str) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, standby, _ = await trio.healthy()
        if fault == "garbled settings":
            (trio.folder(standby) / "postgres/postgresql.auto.conf").write_bytes(b"\xff='\n")
        else:
            trio.program(standby, "patroni").suspend()
        trio.kill(primary)
        trio.start(primary)
        await load.advance()
        await trio.healthy()


@pytest.mark.heavy
async def test_the_status_names_a_cut_between_the_standbys(trio: Trio, tmp_path: Path) -> None:
    _, one, other = await trio.healthy()
    restart_with(trio, one, tmp_path, FIREWALL)
    await trio.healthy()
    for port in Port.STATUS, Port.ETCD_PEERS:
        (rule := tmp_path / str(split(trio.nodes[other])[1] + port)).touch()
        await reported(trio, f"The link between store-{one} and store-{other} is down")
        rule.unlink()
        await reported(trio, "The link", present=False)


@pytest.mark.heavy
@pytest.mark.parametrize(("code", "clean"), [(DEAF, True), (BLOCKED, False)], ids=["deaf", "blocked"])
async def test_a_node_ends_after_sigterm_whatever_holds_it(
    trio: Trio, tmp_path: Path, code: str, clean: bool
) -> None:
    _, standby, _ = await trio.healthy()
    restart_with(trio, standby, tmp_path, code)
    await trio.healthy()
    family, since = trio.tree(standby), len(trio.log(standby))
    family[0].terminate()
    await until(lambda: trio.ended(standby))
    processes.wait_until_dead(family)
    assert ("has not stopped cleanly" not in trio.log(standby)[since:]) == clean
    trio.start(standby)


@pytest.mark.heavy
async def test_a_node_ends_after_a_fault_of_its_own_whatever_holds_it(trio: Trio, tmp_path: Path) -> None:
    _, standby, _ = await trio.healthy()
    restart_with(trio, standby, tmp_path, DEAF + "import enbanc.replica.stopping as s; s._LAST_S = 1")
    await trio.healthy()
    since, family = len(trio.log(standby)), trio.tree(standby)
    trio.program(standby, "read line").kill()
    await until(lambda: trio.ended(standby))
    assert "has not stopped cleanly" in trio.log(standby)[since:]
    try:
        await until(lambda: not any(map(processes.is_alive, family)))
    finally:
        processes.send(family, signal.SIGKILL)
    trio.start(standby)


@pytest.mark.heavy
async def test_a_newcomer_with_a_closed_port_gets_no_vote_and_the_command_says_why(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Trio(tmp_path) as trio:
        primary, staying, _ = former = await trio.healthy()
        restart_with(trio, staying, tmp_path, FIREWALL)
        await trio.healthy()
        [new] = trio.recruit([primary, staying])
        (tmp_path / str(split(trio.nodes[new])[1] + Port.ETCD_PEERS)).touch()
        await trio.wait_for(all)
        with monkeypatch.context() as patch:
            patch.setattr(changes, "_PATIENCE_S", 4)
            with pytest.raises(StoreError, match=f"between store-{staying} and store-{new} is down"):
                await change(trio)
        assert "step=joint" not in trio.logs()
        trio.members = list(former)
        await change(trio)
        assert set((await discover(trio.address))[0].nodes.values()) == set(wanted(trio))


async def test_a_first_change_begins_though_the_address_already_lists_the_new_nodes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    present, new = ["a:1", "b:1", "c:1"], ["a:1", "b:1", "d:1"]
    roles = {"a:1": "standby", "b:1": "standby", "c:1": "primary", "d:1": "waiting"}

    async def survey(nodes: list[str], _: Path) -> list[Status]:
        lists = {at: Members.of(present if at in present else new) for at in nodes}
        return [Status(name=at, address=at, role=roles[at], members=lists[at]) for at in nodes]

    for module in "election.changes", "health.status":
        monkeypatch.setattr(f"enbanc.replica.{module}.survey", survey)
    monkeypatch.setattr(changes, "_tell_all", told := AsyncMock(side_effect=EOFError))
    with pytest.raises(EOFError):
        await changes.change(postgres_address(new, tmp_path), new, pytest.fail, force=False)
    told.assert_called_once_with(["c:1"], tmp_path, changes.CHANGE, new)


async def test_a_first_change_is_forced_though_the_address_already_lists_the_new_nodes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    present, new = Members.of(["a:1", "b:1", "c:1"]), ["a:1", "b:1", "d:1"]
    heard = {at: Status(name=at, address=at, role="waiting", members=present, recorded=True) for at in new}
    heard["d:1"] = Status(name="d:1", address="d:1", role="waiting", members=Members.of(new))
    survey = AsyncMock(side_effect=lambda nodes, _: [*map(heard.get, nodes)])
    for module in "election.changes", "health.status":
        monkeypatch.setattr(f"enbanc.replica.{module}.survey", survey)
    monkeypatch.setattr(changes, "_PATIENCE_S", -1)
    monkeypatch.setattr(changes, "_tell_all", told := AsyncMock(side_effect=EOFError))
    with pytest.raises(EOFError):
        await changes.change(postgres_address(new, tmp_path), new, pytest.fail, force=True)
    told.assert_called_once_with(new, tmp_path, changes.FORCE, present.forced(new, heard["a:1"].promised))
