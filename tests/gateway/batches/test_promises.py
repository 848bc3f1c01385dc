"""A batch keeps the promises of a session."""

import asyncio
import random
from pathlib import Path
from typing import Any

import openai
import pytest

from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.batches import run, runner
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.reading import retention
from enbanc.store import Store, Unavailable, open_store
from enbanc.store.backup import backups
from enbanc.store.integrity import checking, repair
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.tables import batch_ids
from enbanc.store.tables.accounts import key_id
from enbanc.store.tables.batches import Batches
from enbanc.store.tables.files import Piece
from enbanc.store.tables.sessions import Sessions
from tests.gateway.batches.desk import RESPONSES, Desk, line
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, until
from tests.store.harm import lose

on_both_databases = pytest.mark.parametrize(
    "address", ["sqlite", pytest.param("own", marks=pytest.mark.heavy)], indirect=True
)


@pytest.fixture
def two_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(run, "WAITING", 2)
    monkeypatch.setattr(run, "_LINES_A_WAVE", 1)


async def holders_of(store: Store, word: str) -> set[str]:
    """The tables in which it stands."""
    found = {name: await store.database.read(f"SELECT * FROM {name}") for name in layout(MIGRATIONS)}
    return {name for name, rows in found.items() if any(word in repr(tuple(row)) for row in rows)}


async def erased(store: Store, word: str) -> None:
    async def is_gone() -> bool:
        return not await holders_of(store, word)

    await until(is_gone)


async def test_nobody_but_its_owner_reaches_a_file_or_a_batch(desk: Desk) -> None:
    batch = await desk.run([line("a"), b"bad"])
    files = batch.input_file_id, batch.output_file_id, batch.error_file_id
    order = {"input_file_id": files[0], "endpoint": batch.endpoint, "completion_window": "24h"}
    for other, refusal in (await desk.rig.client("Bob"), 404), (desk.rig.admin, 403):
        for file in files:
            await other.get(f"/v1/files/{file}", 404)
            await other.get(f"/v1/files/{file}/content", 404)
            await other.call("DELETE", f"/v1/files/{file}", 404)
        await other.get(f"/v1/batches/{batch.id}", 404)
        await other.get("/v1/batches", 404, after=batch.id)
        await other.call("POST", f"/v1/batches/{batch.id}/cancel", 404)
        await other.call("POST", "/v1/batches", refusal, json=order)
        assert (await other.get("/v1/files"))["data"] == (await other.get("/v1/batches"))["data"] == []
    assert all([await desk.content(file) for file in files])


async def test_a_hide_holds_for_later_lines_and_the_output_has_the_real_words(desk: Desk) -> None:
    count = len(desk.rig.spell(said := "[Name 1] pays"))
    asked = {"prompt": "The heron", "matter": "Nest", "max_tokens": count}
    slow = asked | {"prompt": "The heron. " * 500, "mask": {"hide": ["heron"]}}
    batch = await desk.submit([line("hides", **slow), *(line(n, **asked, mask=True) for n in range(3))])
    for session in await desk.rig.store.sessions.get_many(sessions := await desk.open_sessions(4)):
        assert "heron" not in desk.rig.puppet.tokenizer.decode(session.prompt)
    await desk.write(sessions, said)
    records = await desk.records((await desk.ended(batch)).output_file_id)
    assert [each["response"]["body"]["choices"][0]["text"].strip() for each in records] == ["heron pays"] * 4


@pytest.mark.usefixtures("two_wait")
async def test_a_rule_to_mask_always_reaches_the_lines_that_have_not_started(desk: Desk) -> None:
    batch = await desk.submit([*(line(n, mask=False) for n in range(3)), line("ids", prompt=[500])])
    await desk.open_sessions(2)
    await desk.rig.admin.call("PUT", "/v1/admin/masking", json={"firm": "firm-00", "always": True})
    batch = await desk.ended(batch)
    ids = [each["response"]["body"]["id"] for each in await desk.records(batch.output_file_id)]
    assert [bool((await desk.rig.store.sessions.get(each)).masking) for each in ids] == [True]
    assert await desk.failures(batch) == [("0", "failed"), ("1", "failed"), ("ids", "invalid_value")]


@on_both_databases
async def test_what_is_deleted_lives_on_in_no_file(desk: Desk) -> None:
    store, asked = desk.rig.store, {"a": "The heron " * 4000, "b": "The stork"}
    lines = [*(line(name, RESPONSES, input=text) for name, text in asked.items()), line("ibises")]
    batch = await desk.run(lines, RESPONSES)
    first, second = await desk.records(batch.output_file_id)
    assert await holders_of(store, "heron") >= {"file_pieces", "chunks"}
    await desk.api.responses.delete(first["response"]["body"]["id"])
    assert not await holders_of(store, "heron")
    assert not await store.database.read("SELECT 1 FROM chunks"), "their text is compressed"
    assert await desk.content(batch.input_file_id) == b"".join(lines[1:])
    gone, kept = await desk.records(batch.output_file_id)
    assert (gone["custom_id"], gone["error"]["code"], kept) == ("a", "session_deleted", second)

    assert (await desk.api.files.delete(batch.input_file_id)).deleted
    assert "file_pieces" not in await holders_of(store, "stork")
    assert await desk.records(batch.output_file_id) == [gone, kept]
    await desk.api.files.delete(batch.output_file_id)
    assert not await holders_of(store, "stork")
    assert await desk.failures(batch) == [("ibises", "mismatched_url")]
    await desk.api.files.delete(batch.error_file_id)
    assert not await holders_of(store, "ibises") | await holders_of(store, "in.jsonl")
    assert not await checking.losses(store.database)


@on_both_databases
async def test_files_go_when_they_expire_and_everything_goes_by_retention(desk: Desk) -> None:
    store, hour = desk.rig.store, {"anchor": "created_at", "seconds": 3600}
    await desk.upload([line("a", prompt="The heron")], expires_after=hour)
    await store.files.add_pieces("file-" + "0" * 20, [Piece(1, 0, 1, b"a heron whose gateway died")])
    named = await desk.upload([line("heron", prompt="The stork")], expires_after=hour)
    await desk.ended(await desk.create(named, output_expires_after=hour))
    kept = await desk.run([line("stork", prompt="The stork"), b"stork"], metadata={"bird": "stork"})
    await store.uptime.advance(61)
    await erased(store, "heron")
    assert (await desk.records(kept.output_file_id))[0]["error"] is None
    await desk.rig.admin.call("PUT", "/v1/admin/retention", json={"days": 1})
    await store.uptime.advance(24 * 60 + 1)
    await retention.expire(store)
    await erased(store, "stork")
    assert not await checking.losses(store.database)


@pytest.mark.usefixtures("two_wait")
@pytest.mark.parametrize(
    "code", ["batch_cancelled", "batch_expired", "invalid_api_key", "input_file_deleted"]
)
async def test_a_batch_that_is_stopped_keeps_what_has_finished(desk: Desk, code: str) -> None:
    store, maker = desk.rig.store, Desk(desk.rig, await desk.rig.client("Ada"))
    batch = await maker.submit(map(line, range(6)))
    await desk.write((await desk.open_sessions(2))[:1])
    await desk.open_sessions(2)
    await {
        "batch_cancelled": lambda: desk.api.batches.cancel(batch.id),
        "batch_expired": lambda: store.uptime.advance(24 * 60 + 1),
        "invalid_api_key": lambda: store.accounts.revoke(key_id(maker.user.key)),
        "input_file_deleted": lambda: desk.api.files.delete(batch.input_file_id),
    }[code]()
    batch = await desk.ended(batch, writing=False)
    assert batch.status == ("expired" if code == "batch_expired" else "cancelled")
    assert [each["custom_id"] for each in await desk.records(batch.output_file_id)] == ["0"]
    assert await desk.failures(batch) == [(name, code) for name in "12345"]
    states = [each["state"] for each in (await desk.user.get("/v1/sessions"))["data"]]
    assert states == ["cancelled", "cancelled", "finished"]


@on_both_databases
async def test_each_line_runs_once_while_gateways_fight_over_it_and_writes_lose_their_answers(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    rng, store = random.Random(1), desk.rig.store

    def unreliable(kind: type, name: str, share: float) -> None:
        real = getattr(kind, name)

        async def call(*arguments: Any, **options: Any) -> Any:
            await asyncio.sleep(rng.random() / 20)
            answer = await real(*arguments, **options)
            if rng.random() < share:
                raise Unavailable("the answer was lost")
            return answer

        monkeypatch.setattr(kind, name, call)

    for kind, name in (Sessions, "create"), (Batches, "record"), (Batches, "finish"):
        unreliable(kind, name, 0.2)
    monkeypatch.setattr(run, "WAITING", 8)
    monkeypatch.setattr(run, "_LINES_A_WAVE", 4)
    monkeypatch.setattr(runner, "_SILENCE_S", -1)
    monkeypatch.setattr(Batches, "beat", lambda self, batch, *_: self.get(batch))  # Each thinks it is alone.
    for _ in range(2):
        await desk.rig.gateway()
    batch = await desk.submit(line(n, n=1 + n % 2) for n in range(40))
    await store.sessions.delete(deleted := (await desk.open_sessions(8))[0])
    batch = await desk.ended(batch)
    assert [code for _, code in await desk.failures(batch)] == ["session_deleted"]
    assert [each["custom_id"] for each in await desk.records(batch.output_file_id)] == [
        *map(str, range(1, 40))
    ]
    sessions = [session for (session,) in await store.database.read("SELECT id FROM sessions")]
    assert len(sessions) == 59 and deleted not in sessions


@pytest.mark.usefixtures("two_wait")
async def test_another_gateway_takes_over_from_one_that_hangs(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    real, gateways = run.Run.run, []

    async def hang_at_first(self: run.Run) -> None:
        gateways.append(self._gateway)
        running = asyncio.create_task(real(self))
        if len(gateways) == 1:
            await desk.open_sessions(2)
            running.cancel()
            await asyncio.Event().wait()
        await running

    monkeypatch.setattr(run.Run, "run", hang_at_first)
    await desk.rig.gateway()
    batch = await desk.submit(map(line, range(5)))
    await until(lambda: len(set(gateways)) == 2)
    assert (await desk.ended(batch)).request_counts.completed == 5


@pytest.mark.usefixtures("two_wait")
@pytest.mark.parametrize("removals_only", [True, False])
async def test_a_restored_batch_goes_on_and_later_removals_are_repeated(
    desk: Desk, address: str, tmp_path: Path, tokenizer: Tokenizer, removals_only: bool
) -> None:
    unused = await desk.upload([line("a", prompt="The heron")])
    later = await desk.upload([line("b", prompt="The heron"), line("c")])
    ended = await desk.run([line("heron", prompt="The heron")])
    going, cancelled = [
        await desk.submit([*map(line, range(5)), line(f"ibises {n}", RESPONSES)]) for n in range(2)
    ]
    await desk.open_sessions(4)
    await backups.back_up(address, tmp_path / "backup")

    await desk.ended(await desk.api.batches.cancel(cancelled.id), writing=False)
    right = [
        each["response"]["body"]["id"]
        for each in await desk.records((await desk.ended(going)).output_file_id)
    ]
    first, _ = await desk.records((await desk.ended(await desk.create(later))).output_file_id)
    await desk.user.call("DELETE", f"/v1/sessions/{first['response']['body']['id']}")
    for file in unused, ended.output_file_id, (await desk.ended(going)).error_file_id:
        await desk.api.files.delete(file)
    await backups.back_up(address, tmp_path / "removals", removals_only=removals_only)

    await backups.restore(tmp_path / "backup", str(tmp_path / "new.db"), removals=str(tmp_path / "removals"))
    async with await open_store(tmp_path / "new.db") as restored:
        assert not await holders_of(restored, "heron")
        assert not await checking.losses(restored.database)
    async with rig_on(tmp_path / "new.db", tokenizer) as rig:
        new = Desk(rig, Client(rig.http, rig.url, desk.user.key))
        assert await new.content(later) == line("c")
        assert (await new.ended(cancelled, writing=False)).status == "cancelled"
        records = await new.records((await new.ended(going)).output_file_id)
        ids = [each["response"]["body"].get("id") for each in records]
        assert ids[:2] == right[:2]  # They had started at the backup.
        assert [x[:40] for x in ids] == [x[:40] for x in right] and not {*ids[2:]} & {*right}
        await new.api.files.delete(going.input_file_id)
        await erased(rig.store, "ibises 0")


@on_both_databases
async def test_no_lost_row_changes_a_file_or_a_batch_and_each_comes_back(
    desk: Desk, address: str, tmp_path: Path
) -> None:
    store, batch = desk.rig.store, await desk.run([line("a"), b"bad\n", line("b")])
    files = batch.input_file_id, batch.output_file_id, batch.error_file_id
    paths = ["/v1/files", "/v1/batches", f"/v1/batches/{batch.id}"]
    paths += [f"/v1/files/{file}{part}" for file in files for part in ("", "/content")]

    async def answer(path: str) -> bytes | None:
        async with desk.user.request("GET", path) as response:
            return None if response.status == 503 else await response.read()

    right = [await answer(path) for path in paths]
    await backups.back_up(address, tmp_path / "backup")
    async with backups.checked(tmp_path / "backup") as backup:
        for table in "files", "file_pieces", "batches", "batch_results", "sessions":
            for (name,) in await store.database.read(f"SELECT id FROM {table}"):
                await lose(store, address, table, "id = $1", name)
                found = [await answer(path) for path in paths]
                assert None in found, name
                assert all(one in (None, other) for one, other in zip(found, right, strict=True)), name
                assert not (await repair.merge_from(store.database, backup.database)).missing
                assert [await answer(path) for path in paths] == right, name


async def test_a_download_that_meets_a_loss_does_not_pass_for_whole(desk: Desk, address: str) -> None:
    file = await desk.upload(map(line, range(3000)))
    await lose(desk.rig.store, address, "file_pieces", "line = 3000")
    with pytest.raises(openai.APIConnectionError):
        await desk.content(file)


async def test_a_line_of_which_a_part_was_written_off_does_not_run(desk: Desk, address: str) -> None:
    file = await desk.upload([line("a", prompt="word " * 20_000), line("b")])
    await lose(desk.rig.store, address, "file_pieces", "id = $1", batch_ids.piece(file, 1, 1))
    await repair.write_off(address)
    batch = await desk.ended(await desk.create(file))
    assert (batch.request_counts.completed, await desk.failures(batch)) == (1, [(None, "invalid_json")])


async def test_a_start_that_a_cancellation_overtakes_saves_nothing(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    real, held, cancelled = Sessions.create, asyncio.Event(), asyncio.Event()

    async def late(*arguments: Any, **options: Any) -> Any:
        held.set()
        await cancelled.wait()
        return await real(*arguments, **options)

    monkeypatch.setattr(Sessions, "create", late)
    batch = await desk.submit([line("a")])
    await until(held.is_set)
    await desk.api.batches.cancel(batch.id)
    cancelled.set()
    assert await desk.failures(await desk.ended(batch, writing=False)) == [("a", "batch_cancelled")]
    assert not (await desk.user.get("/v1/sessions"))["data"]


async def test_a_lines_answer_that_comes_back_with_its_id_is_masked_as_the_line_was(desk: Desk) -> None:
    batch = await desk.run([line("a", RESPONSES, input="The heron", mask={"hide": ["heron"]})], RESPONSES)
    [record] = await desk.records(batch.output_file_id)
    asked = [*record["response"]["body"]["output"], {"role": "user", "content": "And the heron"}]
    made = await desk.api.responses.create(model="enbanc", input=asked, background=True)
    session = await desk.rig.store.sessions.get(made.id)
    assert "heron" not in desk.rig.puppet.tokenizer.decode(session.prompt)


async def test_a_result_file_that_expires_leaves_its_drafts_and_their_hides(desk: Desk) -> None:
    asked, store = {"prompt": "The heron", "matter": "Nest"}, desk.rig.store
    hour = {"anchor": "created_at", "seconds": 3600}
    batch = await desk.run([line("a", **asked, mask={"hide": ["heron"]}), b"bad"], output_expires_after=hour)
    [record] = await desk.records(batch.output_file_id)
    await store.uptime.advance(61)
    await store.erasures.erase_due()
    for file in batch.output_file_id, batch.error_file_id:
        await desk.user.get(f"/v1/files/{file}/content", 404)
    await desk.user.get(f"/v1/sessions/{record['response']['body']['id']}")
    assert "heron" not in (await desk.user.call("POST", "/v1/masks", json=asked))["prompt"]
    assert not await store.database.read("SELECT 1 FROM batch_results")
    assert not await checking.losses(store.database)


async def test_the_search_for_names_in_some_users_lines_holds_up_no_other_user(desk: Desk) -> None:
    searching = set[str]()

    async def terms(user: str, text: str, *_: object) -> dict[str, str]:
        if "contract" in text:
            searching.add(user)
            await asyncio.Event().wait()
        return {}

    Detector.terms.side_effect = terms
    for number in range(8):
        other = Desk(desk.rig, await desk.rig.client(f"Bob {number}"))
        await other.submit([line("a", prompt="A contract", mask=True)])
    await until(lambda: len(searching) == 8)
    batch = await desk.run([line("a", mask=True), line("b")])
    assert batch.request_counts.completed == 2


async def test_a_cancel_does_not_wait_for_the_search_for_a_lines_names(desk: Desk) -> None:
    searching = asyncio.Event()

    async def terms(*_: object) -> None:
        searching.set()
        await asyncio.Event().wait()

    Detector.terms.side_effect = terms
    batch = await desk.submit([line("a"), line("contract", mask=True)])
    await until(searching.is_set)
    [waiting] = await desk.open_sessions()
    await desk.api.batches.cancel(batch.id)

    async def is_cancelled() -> bool:
        return (await desk.rig.store.sessions.get(waiting)).finish_reason == "cancelled"

    await until(is_cancelled)
