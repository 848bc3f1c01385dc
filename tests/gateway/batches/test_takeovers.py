"""Whichever gateway runs a batch, and whenever it begins to, each line has its one right result."""

import asyncio
import itertools
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.domain.session import Session
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.batches import run
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.detector import Detector
from enbanc.store.backup import backups
from enbanc.store.integrity import checking, repair
from enbanc.store.tables import accounts, batch_ids
from enbanc.store.tables.batches import Batches
from enbanc.store.tables.sessions import Sessions
from enbanc.wire.feeds import Feeds
from tests.gateway.batches.desk import Desk, line
from tests.gateway.batches.test_promises import on_both_databases, two_wait  # noqa: F401
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, until
from tests.gateway.test_admission import replace_roster
from tests.store.harm import lose


async def obstacles(desk: Desk, batch: Any, code: str) -> Any:
    """Waits until the batch names this one."""
    found = []

    async def is_named() -> bool:
        errors = (await desk.api.batches.retrieve(batch.id)).errors
        found[:] = [each for each in (errors.data if errors else ()) if each.code == code]
        return bool(found)

    await until(is_named)
    return found[0]


@pytest.mark.usefixtures("two_wait")
@pytest.mark.parametrize("landed", [False, True])
@pytest.mark.parametrize("step", range(7))
async def test_a_gateway_may_stop_at_any_write_though_the_roster_changes_and_the_input_goes(
    desk: Desk, monkeypatch: pytest.MonkeyPatch, step: int, landed: bool
) -> None:
    writes, stopped, resumed, store = itertools.count(), asyncio.Event(), asyncio.Event(), desk.rig.store

    def stopping(real: Any) -> Any:
        async def write(*arguments: Any, **options: Any) -> Any:
            if next(writes) != step:
                return await real(*arguments, **options)
            if landed:
                await real(*arguments, **options)
            stopped.set()
            await resumed.wait()
            raise asyncio.CancelledError

        return write

    for kind, name in (Sessions, "create"), (Batches, "record"), (Batches, "conclude"), (Batches, "finish"):
        monkeypatch.setattr(kind, name, stopping(getattr(kind, name)))
    monkeypatch.setattr("enbanc.gateway.starting.intake._LAST_WRITES_S", 0)
    await desk.rig.only_gateway(drain_s=0)
    desk = Desk(desk.rig)
    batch = await desk.submit([line("a", n=2), b"bad\n", line("b", n=2), line("c", n=2)])

    async def has_stopped() -> bool:
        await desk.write(await desk.open_sessions())
        return stopped.is_set()

    await until(has_stopped)
    begun = {batch_ids.place_of(name) for (name,) in await store.database.read("SELECT id FROM sessions")}
    await desk.rig._gateways[-1].aclose()
    resumed.set()
    await replace_roster(desk.rig)
    desk.rig.puppet.report([])
    for place in 1, 3:  # as the deletion of another batch's sessions does
        other = f"{batch.id[6:26]}{'0' * 12}{place:05}000"
        await store.database.write("INSERT INTO tombstones (id, number, deleted_at) VALUES ($1, 0, 1)", other)
    await desk.rig.only_gateway()
    desk = Desk(desk.rig)
    batch = await desk.ended(batch)
    records = await desk.records(batch.output_file_id)
    written = [name for place, name in ((1, "a"), (3, "b")) if place in begun] + ["c"]
    assert [each["custom_id"] for each in records] == written
    codes = sorted(code for _, code in await desk.failures(batch))
    assert codes == ["invalid_json"] + ["session_deleted"] * (3 - len(written))
    for body in (each["response"]["body"] for each in records):
        sessions = await store.sessions.get_many([choice["session"] for choice in body["choices"]])
        assert [each.roster for each in sessions] == [body["system_fingerprint"]] * 2
    assert len(await store.database.read("SELECT 1 FROM sessions")) == 2 * len(written)


@on_both_databases
async def test_lines_that_finish_between_two_gateways_outlast_their_input(desk: Desk) -> None:
    batch = await desk.submit([line("a"), line("b", n=2, matter="Loft")])
    sessions = await desk.open_sessions(3)
    await desk.rig._gateways[-1].aclose()
    await desk.write(sessions)
    await desk.rig.store.erasures.erase(batch.input_file_id)
    await desk.rig.only_gateway()
    desk = Desk(desk.rig)
    records = await desk.records((await desk.ended(batch)).output_file_id)
    assert [each["custom_id"] for each in records] == ["a", "b"]


@on_both_databases
async def test_one_write_keeps_each_prompts_names_and_stores_a_long_prompt_once(desk: Desk) -> None:
    Detector.terms.side_effect = lambda _, text, *__: {x: "Party" for x in ("Quill", "Reed") if x in text}
    store, prompts = desk.rig.store, ["Quill shall", "".join(f"{n}. Reed pays. " for n in range(800)).strip()]
    await desk.submit([line("a", prompt=prompts, n=2, matter="Loft", mask=True)])
    ids = await desk.open_sessions(4)
    assert [each["id"] for each in (await desk.user.get("/v1/sessions"))["data"]] == ids[::-1]
    assert len(await store.database.read("SELECT DISTINCT pack FROM chunks")) == 1
    for name in ids[:3]:
        await store.sessions.delete(name)
    assert (await store.sessions.get(ids[3])).prompt_text == prompts[1]
    Detector.terms.side_effect = lambda *_: {}
    preview = await desk.user.call("POST", "/v1/masks", json={"prompt": "Quill and Reed", "matter": "Loft"})
    assert preview["prompt"] == "[Party 1] and [Party 2]"
    assert not await checking.losses(store.database)


async def test_lines_that_an_earlier_version_started_go_on(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as earlier:
        earlier.setattr(batch_ids, "new_attempt", str)
        batch, database = await desk.submit([line("a"), line("b", n=3)]), desk.rig.store.database
        sessions = await desk.open_sessions(4)
    settings = (await desk.rig.store.sessions.get(sessions[-1])).settings
    await desk.rig._gateways[-1].aclose()
    await database.write("DELETE FROM batch_results")
    await database.write("DELETE FROM inventory WHERE kind = 'batch_results'")
    for table in "live", "sessions", "inventory":
        await database.write(f"DELETE FROM {table} WHERE id = $1", sessions[-1])
    await desk.rig.only_gateway()
    desk = Desk(desk.rig)
    *kept, last = await desk.open_sessions(4)
    assert [*kept, last[:40]] == sessions and last not in sessions
    assert (await desk.rig.store.sessions.get(last)).settings == settings
    assert (await desk.ended(batch)).request_counts.completed == 2


@pytest.mark.usefixtures("two_wait")
async def test_a_new_gateway_that_finds_a_long_queue_goes_on(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as before:
        before.setattr(run, "WAITING", 6)
        batch = await desk.submit(map(line, range(8)))
        sessions = await desk.open_sessions(6)
    await desk.rig._gateways[-1].aclose()
    await desk.write(sessions[:2])
    await desk.rig.only_gateway()
    desk = Desk(desk.rig)

    async def has_counted_them() -> bool:
        return (await desk.api.batches.retrieve(batch.id)).request_counts.completed == 2

    await until(has_counted_them)
    assert (await desk.ended(batch)).request_counts.completed == 8


@pytest.mark.usefixtures("two_wait")
async def test_lines_that_wait_for_a_removed_firm_keep_out_no_others(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    batch, old = await desk.submit(map(line, range(4))), desk.rig.puppet.roster.id
    await desk.open_sessions(2)
    monkeypatch.setattr(Feeds, "absent", lambda _, roster: ["firm-01"] * (roster == old))
    await replace_roster(desk.rig)
    later = await desk.rig.store.sessions.get_many((await desk.open_sessions(4))[2:])
    assert [each.roster for each in later] == [desk.rig.puppet.roster.id] * 2
    assert (await obstacles(desk, batch, "firm_unavailable")).message.endswith(f"{old} wait for firm-01")


async def test_a_line_that_cannot_be_masked_holds_up_only_those_that_rely_on_it(desk: Desk) -> None:
    Detector.terms.side_effect = ApiError(503, "masking_unavailable", "no model")
    lines = line("masked", mask=True, matter="Loft"), line("plain"), line("after", matter="Loft")
    batch = await desk.submit(lines)
    assert [batch_ids.place_of(name) for name in await desk.open_sessions(1)] == [2]
    assert (await obstacles(desk, batch, "masking_unavailable")).line == 1
    Detector.terms.side_effect = lambda *_: {"Tenant": "Party"}
    records = await desk.records((await desk.ended(batch)).output_file_id)
    sessions = [await desk.rig.store.sessions.get(each["response"]["body"]["id"]) for each in records]
    assert [bool(each.masking) for each in sessions] == [True, False, True]


@pytest.mark.usefixtures("two_wait")
async def test_a_damaged_session_holds_up_its_own_line_alone(desk: Desk, address: str) -> None:
    batch = await desk.submit(map(line, range(5)))
    await lose(desk.rig.store, address, "live", "id = $1", first := (await desk.open_sessions(2))[0])

    async def others_are_written() -> bool:
        await desk.write(name for name in await desk.open_sessions() if name != first)
        return (await desk.api.batches.retrieve(batch.id)).request_counts.completed == 4

    await until(others_are_written)
    assert (await obstacles(desk, batch, "store_damaged")).line == 1


@pytest.mark.usefixtures("two_wait")
async def test_a_line_that_a_restore_runs_again_gets_new_ids_which_still_erase_it(
    desk: Desk, address: str, tmp_path: Path, tokenizer: Tokenizer
) -> None:
    batch = await desk.submit([line("a"), line("b"), line("c", n=2)])
    await desk.open_sessions(2)
    await backups.back_up(address, tmp_path / "backup")

    async def last_ids(desk: Desk) -> list[str]:
        *_, last = await desk.records((await desk.ended(batch)).output_file_id)
        return [choice["session"] for choice in last["response"]["body"]["choices"]]

    given = await last_ids(desk)
    for name in "second.db", "third.db":
        await backups.restore(tmp_path / "backup", str(tmp_path / name), removals=address)
        async with rig_on(tmp_path / name, tokenizer) as rig:
            await replace_roster(rig)
            given += await last_ids(new := Desk(rig, Client(rig.http, rig.url, desk.user.key)))
            assert len(set(given)) == len(given)
            await new.user.call("DELETE", f"/v1/sessions/{given[-1]}")
            assert await new.content(batch.input_file_id) == line("a") + line("b")
            await new.api.files.delete((await new.ended(batch)).output_file_id)
            assert (await new.user.get("/v1/sessions"))["data"] == []


async def test_a_wrong_date_does_not_stop_a_batch_but_its_keys_end_does(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, maker = desk.rig.store, Desk(desk.rig, await desk.rig.client("Ada"))
    batch = await maker.submit([line("a")])
    key, ends_at = accounts.key_id(maker.user.key), batch.created_at + 12 * 3600
    await store.database.write("UPDATE keys SET expires_at = $2 WHERE id = $1", key, ends_at)
    monkeypatch.setattr(accounts, "time", Mock(time=lambda: ends_at + 12 * 3600))
    monkeypatch.setattr(store.batches, "beat", beat := AsyncMock(wraps=store.batches.beat))

    async def has_looked() -> bool:
        return beat.call_count > 3 or bool((await store.batches.get(batch.id)).stop_reason)

    await until(has_looked)
    assert (await desk.api.batches.retrieve(batch.id)).status == "in_progress"
    await store.uptime.advance(12 * 60)
    assert await desk.failures(await desk.ended(batch, writing=False)) == [("a", "invalid_api_key")]


@pytest.mark.usefixtures("two_wait")
async def test_a_store_that_has_silently_gone_back_gives_no_id_again(
    desk: Desk, address: str, tmp_path: Path, tokenizer: Tokenizer
) -> None:
    """As one does that the database's own tools have restored, or that goes on from old disks."""
    batch = await desk.submit([line("a"), line("b"), line("c")])
    await desk.open_sessions(2)
    with closing(sqlite3.connect(address)) as now, closing(sqlite3.connect(tmp_path / "earlier.db")) as copy:
        now.backup(copy)

    async def last_session(desk: Desk) -> Session:
        *_, last = await desk.records((await desk.ended(batch)).output_file_id)
        return await desk.rig.store.sessions.get(last["response"]["body"]["id"])

    lost = await last_session(desk)
    async with rig_on(tmp_path / "earlier.db", tokenizer) as rig:
        await replace_roster(rig)
        again = await last_session(new := Desk(rig, Client(rig.http, rig.url, desk.user.key)))
        assert again.roster != lost.roster and again.settings == lost.settings
        await new.user.get(f"/v1/sessions/{lost.id}", 404)


@on_both_databases
async def test_a_line_whose_row_was_given_up_keeps_its_sessions(desk: Desk, address: str) -> None:
    batch = await desk.submit([line("a", n=2), line("b", n=2)])
    sessions = await desk.open_sessions(4)
    await desk.rig._gateways[-1].aclose()
    await lose(desk.rig.store, address, "batch_results")
    await repair.write_off(address)
    await desk.rig.only_gateway()
    desk = Desk(desk.rig)
    records = await desk.records((await desk.ended(batch)).output_file_id)
    assert [x["session"] for each in records for x in each["response"]["body"]["choices"]] == sessions


@pytest.mark.usefixtures("two_wait")
async def test_a_failed_line_keeps_its_hides_again_though_its_error_file_was_deleted(
    desk: Desk, address: str, tmp_path: Path, tokenizer: Tokenizer
) -> None:
    batch = await desk.submit([line("a"), line("b"), line("c", n=0, matter="Nest", mask={"hide": ["heron"]})])
    await desk.open_sessions(2)
    await backups.back_up(address, tmp_path / "backup")
    await desk.api.files.delete((await desk.ended(batch)).error_file_id)
    await backups.restore(tmp_path / "backup", str(tmp_path / "new.db"), removals=address)
    async with rig_on(tmp_path / "new.db", tokenizer) as rig:
        counts = (await Desk(rig, Client(rig.http, rig.url, desk.user.key)).ended(batch)).request_counts
        assert (counts.completed, counts.failed) == (2, 1)
