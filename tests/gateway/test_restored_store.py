"""What users meet in a store that was restored from a backup and a later state."""

import asyncio
import contextlib
import re
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from enbanc.domain.tokenizer import Tokenizer
from enbanc.store.backup import backups
from enbanc.store.backup.undeleting import Selection
from enbanc.store.tables import forgotten
from tests.gateway.batches.desk import ANSWER, Desk, line
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, Rig, until
from tests.store.harm import lose
from tests.store.test_undelete import undelete

RULES = "/v1/admin/masking"
OLD, BACKUP = "store.db", Path("backup")
ASKED = {"prompt": "The heron pays", "matter": "Nest"}


@pytest.fixture(autouse=True)
def _in_its_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@contextlib.asynccontextmanager
async def restored(tokenizer: Tokenizer, removals: str | None) -> AsyncIterator[Rig]:
    await backups.back_up(OLD, Path("record"), removals_only=True)
    await backups.restore(BACKUP, "new.db", removals=removals)
    async with rig_on(Path("new.db"), tokenizer) as rig:
        yield rig


async def again(user: Client, rig: Rig) -> Client:
    """The same user, with a new key to another store."""
    return Client(rig.http, rig.url, await rig.store.accounts.add_key((await user.get("/v1/me"))["id"]))


@pytest.mark.parametrize("removals", ["record", None])
async def test_nothing_goes_out_on_forgotten_choices_until_she_is_told(
    rig: Rig, tokenizer: Tokenizer, monkeypatch: pytest.MonkeyPatch, removals: str | None
) -> None:
    await (bob := await rig.client("Bob")).create(**ASKED, mask={"hide": ["heron"]})
    await backups.back_up(OLD, BACKUP)
    await rig.user.create(**ASKED, mask={"hide": ["heron"]})
    async with restored(tokenizer, removals) as new:
        ada = await again(rig.user, new)
        monkeypatch.setattr(forgotten, "UNDER_WAY_S", 0)
        for path in "/v1/prefills", "/v1/prefills", "/v1/sessions":
            refusal = await ada.call("POST", path, 400, json=ASKED)
            assert "may be forgotten" in refusal["error"]["message"]
        assert len(await new.store.database.read("SELECT 1 FROM sessions")) == 1
        await ada.create(**ASKED, mask={"hide": ["heron"]})
        await (await again(bob, new)).call("POST", "/v1/sessions", 400, json=ASKED)


@pytest.mark.parametrize("has_hidden", [False, True])
async def test_the_rule_for_everybody_stops_a_plain_request_only_of_one_who_has_hidden_with_no_matter(
    rig: Rig, tokenizer: Tokenizer, has_hidden: bool
) -> None:
    await rig.user.create(mask={"hide": ["stork"] * has_hidden})
    await backups.back_up(OLD, BACKUP)
    async with restored(tokenizer, "record") as new:
        ada = await again(rig.user, new)
        await ada.call("POST", "/v1/sessions", 400 if has_hidden else 201, json={"prompt": "The heron pays"})


async def test_she_is_told_though_her_hide_is_later_than_the_record(rig: Rig, tokenizer: Tokenizer) -> None:
    await backups.back_up(OLD, BACKUP)
    await backups.back_up(OLD, Path("earlier record"), removals_only=True)
    await rig.user.create(**ASKED, mask={"hide": ["heron"]})
    async with restored(tokenizer, "earlier record") as new:
        await (await again(rig.user, new)).call("POST", "/v1/sessions", 400, json=ASKED)


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("matter", ["", "Nest"])
async def test_a_later_hide_comes_from_the_old_store_or_else_she_is_told(
    rig: Rig, tokenizer: Tokenizer, matter: str, is_lost: bool
) -> None:
    asked = {"prompt": "The heron pays", "matter": matter, "mask": True}
    await backups.back_up(OLD, BACKUP)
    await rig.user.create(**asked | {"mask": {"hide": ["heron"]}})
    if is_lost:
        await lose(rig.store, OLD, "scopes")
    async with restored(tokenizer, OLD) as new:
        answer = await (await again(rig.user, new)).call(
            "POST", "/v1/sessions", 400 if is_lost else 201, json=asked
        )
    assert (
        "may be forgotten" in answer["error"]["message"]
        if is_lost
        else "heron" not in answer["masking"]["prompt"]
    )


@pytest.mark.parametrize("removals", ["record", OLD])
async def test_a_restore_repeats_an_erasure_of_choices(rig: Rig, tokenizer: Tokenizer, removals: str) -> None:
    await rig.user.create(**ASKED, mask={"hide": ["heron"], "release": ["pays"]})
    seen = (await rig.user.get("/v1/choices"))["version"]
    for matter in "Nest", "":
        await rig.user.create(matter=matter, mask={"hide": ["stork"]})
    await backups.back_up(OLD, BACKUP)
    await rig.user.call("DELETE", f"/v1/choices?matter=Nest&seen={seen}")
    async with restored(tokenizer, removals) as new:
        ada = await again(rig.user, new)
        for matter in "Nest", "":
            chosen = await ada.get("/v1/choices", matter=matter)
            assert (chosen["hide"], chosen["release"]) == (["stork"], [])
    assert not re.search(rb"heron|stork|Nest", await asyncio.to_thread(Path("record").read_bytes))


@pytest.mark.parametrize("removals", [None, "earlier record", "earlier backup", OLD])
async def test_a_later_masking_rule_holds_after_a_restore(
    rig: Rig, tokenizer: Tokenizer, removals: str | None
) -> None:
    async def masked(*users: Client) -> list[bool]:
        return [(await each.get("/v1/me"))["always_masked"] for each in users]

    bob = await rig.client("Bob")
    await backups.back_up(OLD, BACKUP)
    await backups.back_up(OLD, Path("earlier record"), removals_only=True)
    await backups.back_up(OLD, Path("earlier backup"))
    rule = {"always": True, "user": (await rig.user.get("/v1/me"))["id"]}
    await rig.admin.call("PUT", RULES, json=rule)
    async with restored(tokenizer, removals) as new:
        ada, bob, admin = [await again(each, new) for each in (rig.user, bob, rig.admin)]
        issued = await admin.call("POST", "/v1/admin/users", 201, json={"name": "Cy", "firm": "a new one"})
        users, in_doubt = (ada, bob, Client(new.http, new.url, issued["key"])), removals != OLD
        assert await masked(*users) == [True, in_doubt, in_doubt]
        assert ("users mask --repeated" in str(await admin.get("/v1/admin/status"))) == in_doubt
        assert ("everybody" in await admin.call("PUT", RULES, json=rule)) == in_doubt
        await admin.call("PUT", RULES, 400, json={"always": True, "everybody": True})
        await admin.call("PUT", RULES, json={"always": False, "everybody": True})
        assert await masked(*users) == [True, False, False]
        assert "users mask --repeated" not in str(await admin.get("/v1/admin/status"))


async def test_a_second_restore_does_not_lift_the_rule_of_the_first(rig: Rig) -> None:
    await backups.back_up(OLD, BACKUP)
    await backups.restore(BACKUP, "first.db", removals=None)
    assert (await backups.restore(BACKUP, "second.db", removals="first.db")).is_everybody_masked


@pytest.mark.parametrize(("removals", "ending"), [(None, "failed"), ("record", None)])
async def test_a_waiting_session_is_not_sent_if_nothing_knows_whether_it_was_withdrawn(
    rig: Rig, tokenizer: Tokenizer, removals: str | None, ending: str | None
) -> None:
    running, clear, masked = [
        await rig.user.create(prompt="The heron pays", mask=mask, matter="Nest" * bool(mask))
        for mask in (False, False, {"hide": ["pays"]})
    ]
    await rig.puppet.commit(running, rig.spell("rent"))
    await backups.back_up(OLD, BACKUP)
    async with restored(tokenizer, removals) as new:
        found = await new.store.sessions.progress([running, clear, masked])
        assert [found[name].finish_reason for name in (running, clear, masked)] == [None, ending, ending]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-23: open sessions carry on")
async def test_a_waiting_session_that_a_lost_rule_had_failed_is_not_sent(
    rig: Rig, tokenizer: Tokenizer
) -> None:
    waiting = await rig.user.create(prompt="The heron pays")
    await backups.back_up(OLD, BACKUP)
    await backups.back_up(OLD, Path("earlier record"), removals_only=True)
    await rig.admin.call("PUT", RULES, json={"always": True, "user": (await rig.user.get("/v1/me"))["id"]})
    async with restored(tokenizer, "earlier record") as new:
        ends = [(await each.store.sessions.get(waiting)).finish_reason for each in (rig, new)]
    assert ends == ["failed", "failed"]


@pytest.mark.heavy
async def test_a_restore_says_how_many_sessions_it_failed(rig: Rig) -> None:
    running, *_ = [await rig.user.create() for _ in range(3)]
    await rig.puppet.commit(running, rig.spell("rent"))
    await backups.back_up(OLD, BACKUP)
    command = [sys.executable, "-m", "enbanc", "store", "restore", BACKUP, "--store", "new.db"]
    said = await asyncio.to_thread(subprocess.check_output, [*command, "--revive-deleted"], text=True)
    assert "\n2 sessions that had no token yet have failed" in said
    assert "every request is masked" in said


@pytest.mark.parametrize(("matter", "hidden_in"), [("", ""), ("Nest", ""), ("Nest", "Nest")])
async def test_an_undeleted_draft_heeds_a_hide_that_its_copy_lacks(
    rig: Rig, matter: str, hidden_in: str
) -> None:
    first, alternative = [await rig.user.create("The heron", mask=True, matter=matter) for _ in range(2)]
    await backups.back_up(OLD, BACKUP)
    hiding = await rig.user.create(
        "The heron pays", parent=alternative, matter=hidden_in, mask={"hide": ["heron"]}
    )
    for name in hiding, alternative, first:
        await rig.user.call("DELETE", f"/v1/sessions/{name}")
    assert await undelete(OLD, BACKUP, Selection([first])) == {first: True}
    asked = {"prompt": "The heron pays", "parent": first, "matter": matter}
    assert (await rig.user.call("POST", "/v1/masks", json=asked))["prompt"] == "The [Name 1] pays"


async def test_a_batch_that_had_completed_finishes_its_started_lines(rig: Rig, tokenizer: Tokenizer) -> None:
    batch = await (desk := Desk(rig)).submit([line("a")])
    [session] = await desk.open_sessions(1)
    await backups.back_up(OLD, BACKUP)
    await desk.api.files.delete((await desk.ended(batch)).input_file_id)
    async with restored(tokenizer, "record") as new:
        desk, first = Desk(new, await again(rig.user, new)), (await new.store.batches.get(batch.id)).beats

        async def has_run() -> bool:
            record = await new.store.batches.get(batch.id)
            return record.beats > first + 2 or bool(record.finish_reason)

        await until(has_run)
        assert await desk.open_sessions() == [session]
        [result] = await desk.records((await desk.ended(batch)).output_file_id)
        assert result["response"]["body"]["choices"][0]["text"].strip() == ANSWER
