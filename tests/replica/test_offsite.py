"""The archive that outlives every node."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import time
from collections.abc import AsyncIterator, Callable
from datetime import datetime
from pathlib import Path

import pytest

from enbanc.config import ConfigError, load
from enbanc.replica.archive.location import locate
from enbanc.replica.archive.offsite import Holdings
from enbanc.replica.archive.state import OffsiteState
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.timelines import SEGMENT, History, file_name
from enbanc.replica.health.status import survey
from enbanc.store import StoreError, Unavailable, open_store
from enbanc.store.postgres.servers import dial, parse_address
from enbanc.wire.identity.authority import Authority, archive_key
from enbanc.wire.identity.credentials import Role
from tests.replica.bucket import bucket
from tests.replica.test_archive import command, fill_log
from tests.replica.trio import Trio, until
from tests.store.samples import ROSTER, append, create

_UNCONFIRMED = "SET synchronous_commit = local; INSERT INTO documents VALUES ('unconfirmed', 'x')"


class Writer:
    """Adds three tokens to each session, ten times a second, and notes when each commit was confirmed."""

    def __init__(self, sessions: list[str]) -> None:
        self.sessions = sessions
        self.confirmed_at: list[float] = []
        self.took_s: list[float] = []

    async def advance(self, commits: int = 10) -> None:
        goal = len(self.confirmed_at) + commits
        await until(lambda: len(self.confirmed_at) >= goal)

    async def first_lost_at(self, restored: str) -> float:
        """When the first commit was confirmed that this store lacks."""
        async with await open_store(restored) as store:
            found = await store.sessions.read_many(self.sessions)
        count = len(found[0].tokens)
        assert [each.tokens for each in found] == [_tokens(0, count)] * len(self.sessions)
        return [*self.confirmed_at, float("inf"), float("inf")][count // 3]


def _tokens(start: int, stop: int) -> list[int]:
    return [7919 * n % 32000 for n in range(start, stop)]


@contextlib.asynccontextmanager
async def writing(address: str, count: int = 50) -> AsyncIterator[Writer]:
    async def write() -> None:
        while True:
            began, start = time.time(), 3 * len(writer.confirmed_at)
            with contextlib.suppress(Unavailable):
                batch = [append(each, start, _tokens(start, start + 3)) for each in sessions]
                assert not (await store.ledger.append(batch)).refused
                writer.confirmed_at.append(time.time())
                writer.took_s.append(time.time() - began)
            await asyncio.sleep(began + 0.1 - time.time())

    async with await open_store(address, patience_s=120) as store, asyncio.TaskGroup() as tasks:
        await store.rosters.add(ROSTER)
        sessions = await asyncio.gather(*(create(store) for _ in range(count)))
        writer = Writer([each.id for each in sessions])
        task = tasks.create_task(write())
        yield writer
        task.cancel()


async def shipped(
    store: str, condition: Callable[[OffsiteState], bool] | None = None, patience_s: float = 120
) -> None:
    """By default, it waits until all that has been committed can be restored."""
    now = time.time()
    async with asyncio.timeout(patience_s):
        while True:
            for state in [each.offsite for each in await survey(*parse_address(store)) if each]:
                if state and (condition(state) if condition else state.since and state.until > now):
                    return
            await asyncio.sleep(0.1)


def restored_until(output: str) -> float:
    return datetime.fromisoformat(re.search(r"sessions as of (.*)\.", output)[1]).timestamp()


async def restore(trio: Trio, archive: str | Path, store: str | Path, *more: str) -> tuple[int, str]:
    key = str(trio.authority.folder)
    return await command("restore", str(archive), "--key", key, "--store", str(store), *more)


@pytest.mark.heavy
async def test_a_bucket_has_all_but_the_last_seconds_after_an_outage_and_a_failover(tmp_path: Path) -> None:
    with bucket(tmp_path / "bucket") as (address, server), Trio(tmp_path, offsite=address) as trio:
        async with writing(trio.address) as writer:
            await shipped(trio.address)
            server.send_signal(signal.SIGSTOP)
            await shipped(trio.address, lambda state: state.behind_s > 10)
            await writer.advance()
            status, shown = await command("status", "--store", trio.address)
            assert status == 1 and "The off-site archive is over 10 s behind" in shown
            server.send_signal(signal.SIGCONT)

            old = (await trio.healthy())[0]
            trio.signal(old, signal.SIGSTOP)
            await writer.advance()
            await shipped(trio.address)
            trio.signal(old, signal.SIGCONT)
            await writer.advance(30)
            lost_at = time.time()
            trio.kill()
        for index in range(3):
            trio.swap_disk(index, "empty")

        trio.start()  # With the same settings, these must leave the archive alone.
        await shipped(trio.address, lambda state: "another store's history" in state.failure)
        status, shown = await restore(trio, address, trio.address)
        assert status == 1 and "give this one a new place" in shown
        trio.kill()
        for file in tmp_path.glob("?.toml"):  # noqa: ASYNC240
            file.write_text(file.read_text().replace("/history/enbanc", "/history/new"))
        trio.start()
        await trio.healthy()
        other = Authority.create(tmp_path / "other").folder
        status, shown = await command("restore", address, "--key", str(other), "--store", trio.address)
        assert status == 1 and "not encrypted with this authority's key" in shown and "operator:" not in shown
        status, shown = await restore(trio, address, trio.address)
        assert status == 0, shown
        assert lost_at - 10 < restored_until(shown) <= await writer.first_lost_at(trio.address)
        assert await command("check", "--store", trio.address) == (0, "The store is whole.\n")


@pytest.mark.heavy
async def test_a_folder_catches_up_and_a_restore_passes_no_hole_in_silence(tmp_path: Path) -> None:
    folder, away = tmp_path / "off site", tmp_path / "unmounted"
    folder.mkdir()
    with Trio(tmp_path, offsite=str(folder)) as trio:
        async with writing(trio.address) as writer:
            await trio.archived()
            await until(lambda: _last_backup(folder) >= _last_backup(trio.folder(0) / "archive"))
            await shipped(trio.address)
            await fill_log(trio, 1)
            await writer.advance(30)
            await fill_log(trio, 1)
            folder.rename(away)
            await shipped(trio.address, lambda state: "folder is missing" in state.failure)
            primary = (await trio.healthy())[0]
            name = file_name(*(await survey(trio.nodes, trio.identity))[primary].position)
            await fill_log(trio, 1)
            await until(lambda: any(trio.folder(primary).glob(f"archive/**/{name}-*.zst")))
            await fill_log(trio, 1)
            await writer.advance()
            kept = trio.folder(primary) / "postgres" / "pg_wal" / name
            kept.rename(tmp_path / name)  # as a gigabyte more would
            away.rename(folder)
            await shipped(trio.address)
            lost_at = time.time()
            for standby in {0, 1, 2} - {primary}:
                await trio.stop_intake(standby)
            owner = await dial(trio.nodes[primary], trio.identity)
            await owner.execute(_UNCONFIRMED)
            owner.terminate()
            await shipped(trio.address, lambda state: state.behind_s > 5)
            trio.kill()

        assert {file.read_bytes()[:8] for file in folder.rglob("*") if _is_whole(file)} == {b"Salted__"}
        assert (await restore(trio, folder, tmp_path / "whole.db"))[0] == 0
        assert await writer.first_lost_at(str(tmp_path / "whole.db")) > lost_at - 10
        async with await open_store(tmp_path / "whole.db") as store:
            assert await store.registry.get("unconfirmed") is None
        for moment, answer in ("2020-01-01", "goes back only to"), ("2100-01-01", "log does not reach"):
            status, shown = await restore(trio, folder, tmp_path / "none.db", "--at", moment)
            assert status == 1 and answer in shown
        assert "try again" in shown

        for file in max(folder.rglob("*.part")), *folder.rglob(f"{name}-*.zst"):
            os.truncate(file, 40)
            status, shown = await restore(trio, folder, tmp_path / "short.db")
            assert status == 1 and (advice := re.search("cannot be read beyond (.*?),", shown))
        assert (await restore(trio, folder, tmp_path / "short.db", "--at", advice[1]))[0] == 0


@pytest.mark.heavy
@pytest.mark.parametrize("disks", ["a standby's", "all, from while they were stopped", "all, and it rots"])
async def test_old_disks_leave_an_archive_that_has_more_alone(tmp_path: Path, disks: str) -> None:
    """All together begin the archive's own timeline again, at the same place."""

    async def commit(note: bytes) -> None:
        async with await open_store(trio.address, patience_s=120) as store:
            await store.registry.put("note", note)
        await shipped(trio.address)

    (folder := tmp_path / "offsite").mkdir()
    with Trio(tmp_path, offsite=str(folder)) as trio:
        await commit(b"old")
        if disks == "a standby's":
            trio.snapshot((await trio.healthy())[1])
        else:
            trio.kill()
            for index in range(3):
                shutil.copytree(trio.folder(index), tmp_path / f"old {index}")
            trio.start()
        await commit(b"new")
        trio.kill()
        for index in range(3):
            trio.swap_disk(index, "old" if (tmp_path / f"old {index}").exists() else "empty")
        trio.start()
        await shipped(trio.address, lambda state: bool(state.until) or "this store lacks" in state.failure)
        if disks != "a standby's":  # Its log outgrows the archive's, and then it fails over.
            await fill_log(trio, 6)
            sound = (history := max(folder.rglob("0*.history"))).read_bytes()
            if "rots" in disks:
                history.write_bytes(sound[:20] + b"rotten" + sound[26:])
            trio.kill(former := (await trio.healthy())[0])
            trio.start(former)
            await trio.healthy()
            await shipped(trio.address, lambda state: bool(state.until) or "are stopped" in state.failure)
            if "rots" in disks:
                history.write_bytes(sound)
            await shipped(
                trio.address, lambda state: bool(state.until) or "this store lacks" in state.failure
            )
        status, shown = await command("status", "--store", trio.address)
        with pytest.raises(StoreError):
            async with await open_store(trio.address, patience_s=2) as store:
                await store.registry.put("note", b"never shipped")
        trio.kill()
        assert (await restore(trio, folder, tmp_path / "store.db"))[0] == 0
        async with await open_store(tmp_path / "store.db") as store:
            assert await store.registry.get("note") == b"new"
        assert status == 1 and "it has commits that this store lacks" in shown

        shutil.rmtree(folder)
        folder.mkdir()
        trio.start()
        await commit(b"in a new place")


def _last_backup(repository: Path) -> str:
    return max((file.parent.name for file in repository.glob("backup/*/*F/backup.manifest")), default="")


def _is_whole(file: Path) -> bool:
    return file.is_file() and file.suffix != ".tmp"


@pytest.mark.heavy
async def test_history_leaves_the_archive_after_its_days(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := tmp_path / "offsite").mkdir()
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'node' in sys.orig_argv:\n"
        "    from enbanc.replica.archive import archiver\n"
        "    archiver._DAY_S, archiver._SURVEY_S = 1, 1\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with Trio(tmp_path, offsite=str(folder), archive_days=9) as trio:
        async with writing(trio.address):
            await shipped(trio.address)
            old = [file for kind in ("*.zst", "*.part", "*F") for file in folder.rglob(kind)]
            assert {file.suffix for file in old} == {".zst", ".part", ""}
            await until(lambda: not any(file.exists() for file in old))
            await shipped(trio.address)
            trio.kill()
        status, shown = await restore(trio, folder, tmp_path / "store.db")
        assert status == 0 and "Restored 50 sessions" in shown


def test_any_copy_of_the_authority_has_the_key_and_only_store_nodes_get_it(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "ca")
    early = shutil.copytree(authority.folder, tmp_path / "safe")
    node = authority.issue(Role.STORE, "db-1", tmp_path / "db-1", hosts=["db-1"])
    (node / "archive.key").unlink()  # as an earlier release issued it
    authority.ensure(Role.STORE, "db-1", node, hosts=["db-1"])
    assert archive_key(node) == archive_key(early) != archive_key(Authority.create(tmp_path / "other").folder)
    assert archive_key(authority.issue(Role.COORDINATOR, "c", tmp_path / "c")) is None


def test_only_a_store_that_went_on_from_the_archive_may_add_to_it() -> None:
    held = Holdings([], History(4, {2: 3 * SEGMENT + 9}), file_name(4, 7 * SEGMENT))
    heir = History(6, {2: 3 * SEGMENT + 9, 4: 8 * SEGMENT + 9})
    assert held.leads_to(heir) and held.whole_until(heir) == 8 * SEGMENT
    survivor = History(6, {2: 3 * SEGMENT + 9, 4: 6 * SEGMENT + 9})  # The two disks that had more are lost.
    assert held.leads_to(survivor) and held.whole_until(survivor) == 6 * SEGMENT
    for old_disks in History(2, {}), History(4, {2: 2 * SEGMENT}), History(9, {2: 3 * SEGMENT + 9}):
        assert not held.leads_to(old_disks)


@pytest.mark.parametrize(
    "address",
    ["", "s3://k:hunter2@host", "gs://k:hunter2@host/b", "s3://k:hunter2@host:x/b", "s3://host/b", "/a\nb=c"],
)
def test_a_bad_address_is_refused_without_its_secret(address: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY", raising=False)
    with pytest.raises(ConfigError) as refusal:
        locate(address)
    assert "hunter2" not in str(refusal.value)


def test_a_folder_is_relative_to_the_file_that_names_it(tmp_path: Path) -> None:
    settings = Path(__file__).parents[2] / "deploy" / "settings" / "store.toml"
    (tmp_path / "store.toml").write_text(f'{settings.read_text()}offsite = "far"\n')
    assert load(StoreConfig, tmp_path / "store.toml").offsite == str(tmp_path / "far")
