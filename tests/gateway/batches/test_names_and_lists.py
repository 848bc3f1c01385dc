"""The names and lists of files."""

import pytest

from tests.gateway.batches.desk import Desk, line
from tests.gateway.batches.test_promises import on_both_databases


@on_both_databases
@pytest.mark.parametrize("order", ["asc", "desc"])
async def test_a_list_goes_on_from_a_file_that_was_deleted(desk: Desk, order: str) -> None:
    files, seen = [await desk.upload([line(n)]) for n in range(5)], []
    async for file in desk.api.files.list(limit=2, order=order):
        seen.append(file.id)
        if len(seen) % 2 == 0:
            await desk.api.files.delete(file.id)
    assert seen == (files if order == "asc" else files[::-1])


@pytest.mark.filterwarnings("ignore::aiohttp.BadContentDispositionHeader")
async def test_a_files_name_may_have_semicolons(desk: Desk) -> None:
    name = "Müller; leases; round 2.jsonl"
    assert (await desk.api.files.create(file=(name, line("a")), purpose="batch")).filename == name


async def test_each_session_of_a_batch_is_exported_under_its_own_name(desk: Desk) -> None:
    await desk.run([line("a", n=2), line("b")])
    names = set()
    for session in (await desk.user.get("/v1/sessions"))["data"]:
        async with desk.user.request("GET", f"/v1/sessions/{session['id']}/export.docx") as answer:
            names.add(answer.content_disposition.filename)
    assert len(names) == 3
