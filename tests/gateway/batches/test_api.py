"""Files and batches as OpenAI's stock client uses them."""

import json

import openai
import pytest
from hypothesis import given
from hypothesis import strategies as st
from openai.types import Completion, FileObject
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

from enbanc.gateway.batches import run, uploads
from enbanc.store.tables import batches
from tests.gateway.batches.desk import ANSWER, CHAT, RESPONSES, Desk, line
from tests.gateway.rig import until


async def test_a_batch_answers_as_its_endpoint_would(desk: Desk) -> None:
    lines = [line("a\u2028"), line("b", prompt=["One", "Two"], n=2, seed=7)]
    batch = await desk.run(lines, metadata={"job": "leases"})
    assert (batch.status, batch.error_file_id, batch.metadata) == ("completed", None, {"job": "leases"})
    assert batch.request_counts.to_dict() == {"total": 2, "completed": 2, "failed": 0}
    records = await desk.records(batch.output_file_id)
    assert [(each["custom_id"], each["error"]) for each in records] == [("a\u2028", None), ("b", None)]
    one, four = (Completion.model_validate(each["response"]["body"]) for each in records)
    assert [(each.text, each.seed) for each in four.choices] == [
        (f" {ANSWER}", seed) for seed in (7, 8, 7, 8)
    ]
    assert batch.usage.output_tokens == 10
    assert batch.usage.input_tokens == one.usage.prompt_tokens + four.usage.prompt_tokens
    output = await desk.api.files.retrieve(batch.output_file_id)
    assert (output.purpose, output.bytes) == ("batch_output", len(await desk.content(output.id)))
    assert (await desk.rig.store.sessions.get(one.id)).bulk

    batch = await desk.run([line("c", CHAT, messages=[{"role": "user", "content": "The Tenant"}])], CHAT)
    [record] = await desk.records(batch.output_file_id)
    assert ANSWER in ChatCompletion.model_validate(record["response"]["body"]).choices[0].message.content

    batch = await desk.run([line("d", RESPONSES, input="Go on", previous_response_id=one.id)], RESPONSES)
    [record] = await desk.records(batch.output_file_id)
    response = Response.model_validate(body := record["response"]["body"])
    assert ANSWER in response.output_text
    assert body == await desk.user.get(f"/v1/responses/{response.id}")


async def test_a_bad_line_fails_alone_by_its_number(desk: Desk) -> None:
    misplaced = json.dumps(json.loads(line("misplaced")) | {"mask": True}).encode() + b"\n"
    bad = [
        (b"{oops\n", None, "invalid_json"),
        (b'{"custom_id": "caf\xe9"}\n', None, "invalid_json"),
        (b"[" * 60_000 + b"\n", None, "invalid_json"),
        (b'{"custom_id": "\\ud800"}\n', None, "invalid_value"),
        (line("first"), "first", "duplicate_custom_id"),
        (line("url", CHAT), "url", "mismatched_url"),
        (line("model", model="gpt"), "model", "model_not_found"),
        (line("stream", stream=True), "stream", "invalid_value"),
        (line("tools", tools=[1]), "tools", "unsupported_parameter"),
        (line("long", prompt=["Short", "word " * 40_000]), "long", "context_length_exceeded"),
        (line("huge", prompt="a" * (5 << 20)), None, "body_too_large"),
        (misplaced, "misplaced", "invalid_value"),
    ]
    lines = [b"\xef\xbb\xbf\r\n", line("first"), b" \r\n", *(each[0] for each in bad), line("last").strip()]
    batch = await desk.run(lines)
    assert batch.request_counts.to_dict() == {"total": len(bad) + 2, "completed": 2, "failed": len(bad)}
    assert [each["custom_id"] for each in await desk.records(batch.output_file_id)] == ["first", "last"]
    assert await desk.failures(batch) == [each[1:] for each in bad]
    for number, record in enumerate(await desk.records(batch.error_file_id), 4):
        assert record["error"]["line"] == number
        assert record["response"]["body"]["error"]["message"].startswith(f"line {number}: ")
    assert len((await desk.user.get("/v1/sessions"))["data"]) == 2
    assert await desk.content(batch.input_file_id) == b"".join(lines)


@given(
    st.lists(
        st.lists(st.sampled_from([b"\n", b"\r\n", b" ", b"{}", b"x" * 20_000])).map(b"".join), max_size=5
    )
)
def test_a_file_is_cut_alike_however_it_arrives(chunks: list[bytes]) -> None:
    cutter, whole = uploads.Cutter(), b"".join(chunks)
    pieces = [*(piece for chunk in chunks for piece in cutter.feed(chunk)), *cutter.flush()]
    assert b"".join(piece.content for piece in sorted(pieces)) == whole
    found: dict[tuple[int, int], bytes] = {}
    for place, _, number, content in pieces:
        found[place, number] = found.get((place, number), b"") + content
    expected = [(number, text.strip()) for number, text in enumerate(whole.split(b"\n"), 1) if text.strip()]
    assert [(number, text.strip()) for (place, number), text in found.items() if place] == expected


async def test_files_and_batches_are_listed_in_pages(desk: Desk) -> None:
    files = [
        await desk.upload([line(n)], expires_after={"anchor": "created_at", "seconds": 3600}) for n in "abc"
    ]
    made = [(await desk.create(file)).id for file in files]
    assert [each.id async for each in desk.api.files.list(limit=2)] == files[::-1]
    assert [each.id async for each in desk.api.files.list(limit=2, order="asc", purpose="batch")] == files
    assert [each.id async for each in desk.api.batches.list(limit=2)] == made[::-1]
    file = FileObject.model_validate((await desk.api.files.wait_for_processing(files[0])).to_dict())
    assert (file.filename, file.bytes, file.expires_at) == (
        "in.jsonl",
        len(line("a")),
        file.created_at + 3600,
    )


async def test_a_refused_upload_names_its_cause_and_leaves_nothing(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(uploads, "MOST_BYTES", 1 << 20)
    monkeypatch.setattr(uploads, "MOST_REQUESTS", 2000)
    for content, purpose, cause in [
        (line("a"), "fine-tune", "purpose"),
        (b"\n \n", "batch", "empty"),
        (b"", "batch", "empty"),
        (line("a").decode().encode("utf-16"), "batch", "UTF-16"),
        (line("a") * 2001, "batch", "2,000 lines"),
        (b"a" * ((1 << 20) + 1), "batch", "1 MB"),
    ]:
        with pytest.raises(openai.APIStatusError, match=cause):
            await desk.api.files.create(file=("in.jsonl", content), purpose=purpose)
    head = b'--b\r\nContent-Disposition: form-data; name="%b"\r\n\r\n'
    torn = head % b"purpose" + b"batch\r\n" + head % b"file" + line("a") * 999
    for form in b"", b"junk", b"--b\r\n\r\n\r\n--b--", b"--b\r\nbad\r\n\r\n", torn:
        headers = {"Content-Type": "multipart/form-data; boundary=b"}
        await desk.user.call("POST", "/v1/files", 400, data=form, headers=headers)
    await desk.user.call("POST", "/v1/files", 400, json={})
    assert not (await desk.api.files.list()).data

    async def swept() -> bool:
        return not await desk.rig.store.database.read(
            "SELECT id FROM file_pieces UNION SELECT id FROM erasures"
        )

    await until(swept)


async def test_a_user_has_only_so_many_files_and_open_batches(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(uploads, "MOST_FILES_PER_USER", 1)
    monkeypatch.setattr(batches, "MOST_OPEN", 1)
    batch = await desk.submit([line("a")])
    with pytest.raises(openai.BadRequestError, match="delete some"):
        await desk.upload([line("a")])
    with pytest.raises(openai.RateLimitError, match="have not ended"):
        await desk.create(batch.input_file_id)
    await desk.create((await desk.ended(batch)).input_file_id)


async def test_an_idempotency_key_makes_one_batch(desk: Desk) -> None:
    file, once = await desk.upload([line("a")]), {"extra_headers": {"Idempotency-Key": "k"}}
    assert (
        (await desk.create(file, **once)).id
        == (await desk.create(file, **once)).id
        != (await desk.create(file)).id
    )
    with pytest.raises(openai.UnprocessableEntityError):
        await desk.create(file, CHAT, **once)


async def test_only_the_sessions_that_wait_are_capped(desk: Desk, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(run, "WAITING", 4)
    monkeypatch.setattr(run, "_LINES_A_WAVE", 1)
    batch = await desk.submit(map(line, range(30)))

    async def beats() -> int:
        return (await desk.rig.store.batches.get(batch.id)).beats

    for expected in 4, 8, 12:
        await desk.open_sessions(expected)

        async def a_while_has_passed(since: int = await beats()) -> bool:
            return await beats() > since + 3

        await until(a_while_has_passed)
        sessions = await desk.open_sessions()
        assert len(sessions) == expected
        await desk.own(sessions)


async def test_a_result_file_that_has_lost_lines_with_their_entries_is_not_served(desk: Desk) -> None:
    batch, database = await desk.run([line("a"), line("b")]), desk.rig.store.database
    for table in "batch_results", "inventory":
        await database.write(f"DELETE FROM {table} WHERE id = $1", f"{batch.id}00002")
    await desk.user.call("GET", f"/v1/files/{batch.output_file_id}/content", 410)


@pytest.mark.parametrize(
    ("address", "url"),
    [("sqlite", CHAT), ("sqlite", RESPONSES), pytest.param("own", RESPONSES, marks=pytest.mark.heavy)],
    indirect=["address"],
)
async def test_a_file_has_its_size_after_a_session_is_deleted(desk: Desk, url: str) -> None:
    said = [{"role": "user", "content": "Caf\xe9"}]
    body = {"messages": said, "n": 2} if url == CHAT else {"input": said}
    batch = await desk.run([b"\n", *(line(name, url, **body) for name in "abc"), b"bad"], url)
    for record in (await desk.records(batch.output_file_id))[::2]:
        await desk.user.call("DELETE", f"/v1/sessions/{record['response']['body']['id']}")
    listed = {file.id: file.bytes async for file in desk.api.files.list()}
    for file in batch.input_file_id, batch.output_file_id, batch.error_file_id:
        assert (await desk.api.files.retrieve(file)).bytes == listed[file] == len(await desk.content(file))
