"""`enbanc batch` does no more than it was asked to, and claims no more than it got."""

import asyncio
import json
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from enbanc.cli import batch
from enbanc.client import Client
from tests.gateway.batches.desk import Desk
from tests.gateway.rig import Rig


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    (folder := tmp_path / "clauses").mkdir()
    (folder / "lease.txt").write_text("The Tenant")
    return folder


async def command(rig: Rig, folder: Path, *flags: str, inside: bool = False) -> Any:
    output = (folder if inside else folder.parent) / "out.jsonl"
    given = folder, "-o", output, "--max-tokens", 2, "--url", rig.url, "--key", rig.user.key, *flags
    return await asyncio.to_thread(CliRunner().invoke, batch.app, list(map(str, given)))


@pytest.mark.parametrize("step", ["upload", "start_batch"])
async def test_cancelling_starts_nothing(
    rig: Rig, folder: Path, monkeypatch: pytest.MonkeyPatch, step: str
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(Client, step, Mock(side_effect=KeyboardInterrupt))
        await command(rig, folder)
    result = await command(rig, folder, "--cancel")
    assert [(await rig.user.get(f"/v1/{kind}"))["data"] for kind in ("batches", "files")] == [[], []]
    assert (result.exit_code, list(folder.parent.glob("out.*"))) == (0, [])


async def test_a_batch_whose_start_got_no_answer_is_cancelled_from_inside_its_folder(
    rig: Rig, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    start = Client.start_batch

    def interrupted(*arguments: Any, **options: Any) -> None:
        start(*arguments, **options)
        raise KeyboardInterrupt

    monkeypatch.setattr(Client, "start_batch", interrupted)
    await command(rig, folder, inside=True)
    await command(rig, folder, "--cancel", inside=True)
    record = json.loads((folder / "out.jsonl").read_text())
    assert (record["custom_id"], record["error"]["code"]) == ("lease.txt", "batch_cancelled")


async def test_instructions_need_a_chat_template(
    rig: Rig, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Client, "upload", Mock(side_effect=AssertionError("it was sent")))
    assert "no chat template" in str((await command(rig, folder, "--instruct")).exception)


async def test_missing_results_are_not_saved_as_all(
    rig: Rig, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    desk = Desk(rig)
    with monkeypatch.context() as patch:
        patch.setattr(Client, "download", lambda *_: b"")
        running = asyncio.create_task(command(rig, folder))
        await desk.write(await desk.open_sessions(1))
        assert "only 0 of 1 results came" in str((await running).exception)
    assert (await command(rig, folder)).exit_code == 0
    assert json.loads((folder.parent / "out.jsonl").read_text())["custom_id"] == "lease.txt"


async def test_an_answer_that_is_cut_in_its_headers_is_asked_for_again() -> None:
    whole = b"HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 4\r\n\r\ntext"
    answers = iter([whole[: whole.index(b"Content-Length")], whole])

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(next(answers))
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        client = Client(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "key")
        assert await asyncio.to_thread(client.download, "file") == b"text"
