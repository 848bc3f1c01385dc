"""A record of transactions that a node cannot check by itself counts as neither sound nor damaged."""

import shutil
from pathlib import Path

import asyncpg
import pytest
from msgspec.structs import replace

from enbanc.replica.integrity import outcomes
from enbanc.replica.integrity.outcomes import Seal
from enbanc.store import open_store
from tests.replica.test_blank_outcomes import (
    condemned_since,
    flip,
    reports,
    restartpoint,
    seal_on_trust,
    stand_in,
    verified,
)
from tests.replica.test_rejoining import diverge, superuser
from tests.replica.trio import Trio, until

NOW = {outcomes._WRITTEN: 100, outcomes._END: 110, outcomes._OLDEST: 3}
ASK = stand_in(NOW)


def record(folder: Path, *, wrong: bool = False) -> Path:
    (folder / "pg_xact").mkdir(parents=True)
    (folder / "pg_xact/0000").write_bytes(b"\0\4" if wrong else b"\0\5")
    return folder


def lose_seals(data: Path) -> None:
    for name in outcomes._SEALS:
        (data / name).unlink()


async def seal_of(data: Path, *, trusted: bool = False) -> Seal:
    await (seal_on_trust(ASK, data) if trusted else outcomes.compare(ASK, data, []))
    seal = outcomes.latest(data)
    assert seal
    return seal


@pytest.mark.parametrize("lost", ["the seal", "the seal's content", "its spare too", "a file of log"])
async def test_a_record_that_nothing_vouches_for_is_not_trusted(tmp_path: Path, lost: str) -> None:
    now = dict(NOW)

    def commits(start: int, _: int) -> tuple[None, ...]:
        if start < now[outcomes._END] - (1 << 24):
            raise asyncpg.UndefinedFileError("requested WAL segment has already been removed")
        return None, None, None

    ask, ours, theirs = stand_in(now, commits), record(tmp_path / "ours"), record(tmp_path / "theirs")
    await seal_on_trust(ask, ours)
    if lost == "the seal":
        (ours / "enbanc_outcomes").unlink()
    elif lost == "the seal's content":
        (ours / "enbanc_outcomes").write_bytes(bytes(512))
    elif lost == "its spare too":
        lose_seals(ours)
    else:
        now |= {outcomes._WRITTEN: 2 << 24, outcomes._END: 2 << 24}
    flip(ours, 4, 1)
    for _ in "a restart", "launders nothing":
        found = await outcomes.damage(ask, ours) or await outcomes.compare(ask, ours, [])
        assert found if lost.startswith("the seal") else not verified(ours)
    await seal_on_trust(ask, theirs)
    seal = outcomes.latest(theirs)
    assert seal
    assert found or "pg_xact/0000" in await outcomes.compare(ask, ours, [seal])


async def test_two_disks_that_agree_outvote_a_third(tmp_path: Path) -> None:
    first, second, odd = (record(tmp_path / name, wrong=name == "c") for name in "abc")
    doubted = [await seal_of(first), await seal_of(second)]
    assert await outcomes.compare(ASK, odd, doubted) == ""
    assert not verified(odd)
    assert await outcomes.compare(ASK, first, [await seal_of(odd), doubted[1]]) == ""
    assert verified(first)
    outcomes.trust(odd)
    assert "pg_xact/0000" in await outcomes.compare(ASK, odd, [await seal_of(first)])


async def test_a_copy_does_not_verify_its_source(tmp_path: Path) -> None:
    await seal_of(source := record(tmp_path / "source", wrong=True))
    copy = shutil.copytree(source, tmp_path / "copy")
    assert await outcomes.damage_in_copy(ASK, copy, 90) == ""
    assert await outcomes.compare(ASK, source, [await seal_of(copy)]) == ""
    assert not verified(source)
    assert not verified(copy)


@pytest.mark.parametrize(
    ("history", "lsn"), [((8, 1), 100), ((7, 2), 100), ((7, 1), 105), ((7, 1), 500), ((0, 0), 100)]
)
async def test_a_seal_that_may_be_of_another_history_condemns_nobody(
    tmp_path: Path, history: tuple[int, int], lsn: int
) -> None:
    theirs = replace(await seal_of(record(tmp_path / "theirs"), trusted=True), history=history, lsn=lsn)
    assert await outcomes.compare(ASK, ours := record(tmp_path / "ours", wrong=True), [theirs]) == ""
    assert not verified(ours)


async def sealed(trio: Trio) -> None:
    for node in await trio.healthy():
        await reports(trio, node, lambda status: bool(status.seal and not status.unverified))


@pytest.mark.heavy
@pytest.mark.parametrize("unsealed", ["that node", "all three"])
async def test_the_longest_log_does_not_win_with_a_wrong_outcome_and_no_seal(
    trio: Trio, unsealed: str
) -> None:
    await sealed(trio)
    victim, *standbys = await trio.healthy()
    async with superuser(trio, victim) as admin:
        xid = await admin.fetchval("SELECT txid_current()")
    for standby in standbys:
        await restartpoint(trio, victim, standby)
    victim, *_ = await diverge(trio)
    trio.kill()
    for node in [victim] if unsealed == "that node" else range(3):
        lose_seals(trio.folder(node) / "postgres")
    flip(trio.folder(victim) / "postgres", xid, 1)
    since = [len(trio.log(index)) for index in range(3)]
    trio.start()
    assert (await trio.wait_for(lambda roles: "primary" in roles))[victim] != "primary"
    await sealed(trio)
    assert condemned_since(trio, since) == [victim]
    assert all(verified(trio.folder(node) / "postgres") for node in range(3))


@pytest.mark.heavy
async def test_a_lone_survivor_with_no_seal_waits_for_the_operator(trio: Trio) -> None:
    await sealed(trio)
    async with await open_store(trio.address) as store:
        await store.registry.put("note", b"kept")
    survivor, *others = await trio.healthy()
    trio.kill()
    lose_seals(trio.folder(survivor) / "postgres")
    for node in others:
        trio.swap_disk(node, "empty")
    since = len(trio.log(survivor))
    trio.start()
    await until(lambda: "enbanc store trust" in trio.log(survivor)[since:])
    assert "primary" not in await trio.roles()
    assert f"on store-{survivor}, so it cannot take office" in await trio.command(
        "status", "--store", trio.address
    )
    assert "will accept" in await trio.command("trust", "--config", trio.root / f"{survivor}.toml")
    await sealed(trio)
    async with await open_store(trio.address) as store:
        assert (await store.registry.get("note")) == b"kept"
