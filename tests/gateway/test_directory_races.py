"""The operator's and lawyers' changes to the directory, when another comes between a check and its write."""

import asyncio
import contextlib
import csv
import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest

from enbanc.cli import users
from enbanc.client import Client as Caller
from enbanc.client import ClientError
from enbanc.store import StoreError, Unavailable
from enbanc.store.tables.accounts import key_id
from tests.gateway.rig import Client, Rig, until
from tests.gateway.test_admin import enbanc

Write = Callable[[], Awaitable[Any]]


def intercept(
    rig: Rig, patch: pytest.MonkeyPatch, words: str, instead: Callable[[Write], Awaitable[Any]]
) -> None:
    """Hands the next write that has these words to `instead`."""
    waiting = [instead]
    for name in "write", "transact":
        real = getattr(rig.store.database, name)

        async def write(*arguments: object, real: Any = real, **options: object) -> object:
            if waiting and words in repr(arguments):
                return await waiting.pop()(lambda: real(*arguments, **options))
            return await real(*arguments, **options)

        patch.setattr(rig.store.database, name, write)


def overtaken_by(other: Write) -> Callable[[Write], Awaitable[Any]]:
    async def instead(write: Write) -> object:
        await other()
        return await write()

    return instead


def weighing(weight: float, **more: str) -> dict[str, object]:
    return {"members": [{"firm": "firm-00", "weight": weight}, {"firm": "firm-01", "weight": 1}], **more}


async def test_a_key_that_is_being_made_does_not_outlive_its_maker(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    intercept(
        rig, monkeypatch, "INSERT INTO keys", overtaken_by(lambda: enbanc(rig, "users", "revoke", "Ada"))
    )
    await rig.user.call("POST", "/v1/keys", 401, json={})
    assert [key.user.name for key in await rig.store.accounts.keys() if key.valid] == ["operator"]


async def test_of_two_admin_keys_revoked_at_once_one_stays(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    second = await rig.client("deputy", admin=True)
    first_path, second_path = (f"/v1/admin/keys/{key_id(each.key)}/revoke" for each in (rig.admin, second))
    intercept(rig, monkeypatch, "SET revoked_at", overtaken_by(lambda: rig.admin.call("POST", second_path)))
    await rig.admin.call("POST", first_path, 409)
    await rig.admin.get("/v1/me")


async def test_a_roster_edit_that_is_overtaken_is_refused(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    removal = overtaken_by(lambda: enbanc(rig, "rosters", "remove", "firm-02"))
    intercept(rig, monkeypatch, "INSERT INTO rosters", removal)
    assert "is now" in await enbanc(rig, "rosters", "weigh", "firm-00=5", status=1)
    assert [seat.firm for seat in (await rig.store.rosters.current()).members] == ["firm-00", "firm-01"]
    await rig.admin.call("POST", "/v1/admin/rosters", 409, json=weighing(1, replaces="none"))


@pytest.mark.parametrize(
    ("method", "path", "words", "abandoned", "kept"),
    [
        ("PUT", "/v1/admin/retention", "'retention'", {"days": 1}, {"days": None}),
        ("POST", "/v1/admin/rosters", "SET adopted", weighing(9), weighing(1)),
    ],
)
async def test_a_change_that_was_given_up_on_cannot_land_over_a_later_one(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, method: str, path: str, words: str, abandoned: dict, kept: dict
) -> None:
    """Not even if the later one only says again what was in force."""
    stuck: list[Write] = []

    async def stick(write: Write) -> None:
        stuck.append(write)
        raise StoreError("given up")

    status = 200 if method == "PUT" else 201
    await rig.admin.call(method, path, status, json=kept)
    intercept(rig, monkeypatch, words, stick)
    await rig.admin.call(method, path, 500, json=abandoned)
    await rig.admin.call(method, path, status, json=kept)
    before = await rig.admin.get(path)
    await stuck[0]()
    assert await rig.admin.get(path) == before


@pytest.mark.parametrize("by_the_store", [False, True])
@pytest.mark.parametrize(
    ("method", "path", "words", "first", "later"),
    [
        ("PUT", "/v1/admin/retention", "'retention'", {"days": 1}, {"days": None}),
        ("POST", "/v1/admin/rosters", "SET adopted", weighing(9), weighing(1)),
    ],
)
async def test_a_change_whose_answer_was_lost_is_not_made_again_over_a_later_one(
    rig: Rig,
    monkeypatch: pytest.MonkeyPatch,
    by_the_store: bool,
    method: str,
    path: str,
    words: str,
    first: dict,
    later: dict,
) -> None:
    """The store sends a write again after a lost connection, and the gateway runs a handler again."""
    status, seen = 200 if method == "PUT" else 201, []

    async def lose_the_answer(write: Write) -> object:
        await write()
        await rig.admin.call(method, path, status, json=later)
        seen.append(await rig.admin.get(path))
        if by_the_store:
            return await write()
        raise Unavailable("the answer was lost")

    intercept(rig, monkeypatch, words, lose_the_answer)
    await rig.admin.call(method, path, status, json=first)
    assert [await rig.admin.get(path)] == seen


async def test_a_repeated_roll_out_does_not_go_back(rig: Rig) -> None:
    rig.puppet.offer({"firm-01": ["model-1", "newer"]})

    async def offered() -> bool:
        return "firm-01" in (await rig.admin.get("/v1/admin/rosters"))["offers"]

    await until(offered)
    first = await enbanc(rig, "rosters", "roll-out", "firm-01")
    assert "name it: model-1" in await enbanc(rig, "rosters", "roll-out", "firm-01", status=1)
    assert (await rig.store.rosters.current()).members[1].model == "newer"
    assert "has model newer" in first
    assert "has model model-1" in await enbanc(rig, "rosters", "roll-out", "firm-01", "model-1")


@pytest.mark.parametrize("arrived", [False, True])
async def test_an_import_that_loses_its_connection_has_shown_every_key(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, arrived: bool
) -> None:
    (sheet := tmp_path / "people.csv").write_text("name,firm\nAnn,a\nBob,a\n")
    real = Caller.call

    def lossy(client: Caller, method: str, *rest: Any) -> object:
        answer = real(client, method, *rest) if method == "GET" or arrived else None
        if method == "POST":
            raise ClientError("the connection was lost")
        return answer

    with monkeypatch.context() as patch:
        patch.setattr(Caller, "call", lossy)
        printed = await enbanc(rig, "users", "import", str(sheet), status=1)
    printed += await enbanc(rig, "users", "import", str(sheet))
    latest = {row[0]: row for row in csv.reader(printed.splitlines()) if row[0] in ("Ann", "Bob")}
    assert len(latest) == 2 and len(await rig.store.accounts.users()) == 4
    for name, _, user, key, _ in latest.values():
        me = await Client(rig.http, rig.url, key).get("/v1/me")
        assert (me["name"], me["id"]) == (name, user)


@pytest.mark.parametrize("lands", ["before the second", "after the second", "after a revocation"])
async def test_an_import_that_lands_after_it_was_run_again_makes_no_second_accounts(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lands: str
) -> None:
    (sheet := tmp_path / "people.csv").write_text("name,firm,email\nAnn,a,1@a.test\nAnn,a,2@a.test\nBob,a,\n")
    stuck: list[Write] = []

    async def stick(write: Write) -> None:
        stuck.append(write)
        raise StoreError("given up")

    intercept(rig, monkeypatch, "INSERT INTO users", stick)
    await enbanc(rig, "users", "import", str(sheet), status=1)
    if lands == "before the second":
        intercept(rig, monkeypatch, "INSERT INTO users", overtaken_by(stuck[0]))
    printed = await enbanc(rig, "users", "import", str(sheet))
    if lands == "after a revocation":
        await enbanc(rig, "users", "revoke", "Bob")
    await stuck[0]()
    rows = [row for row in csv.reader(printed.splitlines()) if row[0] in ("Ann", "Bob")]
    assert len(rows) == 3
    assert {row[2] for row in rows} == {
        each.id for each in await rig.store.accounts.users() if each.firm == "a"
    }
    for _, _, user, key, _ in rows[:2]:
        assert (await Client(rig.http, rig.url, key).get("/v1/me"))["id"] == user
    if lands != "after a revocation":
        await enbanc(rig, "users", "revoke", "Bob")
    assert not [key for key in await rig.store.accounts.keys() if key.valid and key.user.name == "Bob"]


async def test_imported_keys_are_on_the_disk_before_their_users_exist(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (sheet := tmp_path / "people.csv").write_text("name,firm\nAnn,a\n")
    output, synced, when_made = tmp_path / "keys.csv", [""], []

    async def note() -> None:
        when_made.append(synced[-1])

    intercept(rig, monkeypatch, "INSERT INTO users", overtaken_by(note))
    monkeypatch.setattr(os, "fsync", lambda handle: synced.append(Path(f"/dev/fd/{handle}").read_text()))
    with output.open("w") as file, contextlib.redirect_stdout(file):
        await asyncio.to_thread(
            users.import_, url=rig.url, key=rig.admin.key, ca_file=None, directory=None, file=sheet
        )
    assert "Ann,a," in when_made[0]


@pytest.mark.parametrize("other", [{"name": "Bob"}, {"firm": "b"}])
async def test_nobody_gets_a_key_to_the_account_of_another_who_was_that_person(
    rig: Rig, other: dict[str, str]
) -> None:
    ann = {"name": "Ann", "firm": "a", "person": "1"}
    user = (await rig.admin.call("POST", "/v1/admin/users", 201, json=ann))["id"]
    await rig.admin.call("POST", "/v1/admin/users", 400, json=ann | other)
    assert sum(key.user.id == user for key in await rig.store.accounts.keys()) == 1
