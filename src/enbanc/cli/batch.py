"""`enbanc batch`."""

import csv
import hashlib
import io
import secrets
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, TimeRemainingColumn
from typer import Argument, Option

from enbanc.cli import guiding, remote
from enbanc.cli.prompt_files import NamedPrompt, Split, read_prompts
from enbanc.cli.sheets import inert
from enbanc.client import ApiError, Client, ClientError, Unreachable
from enbanc.client.shapes import Batch
from enbanc.domain.tools import Call
from enbanc.files import write_private

app = typer.Typer()

Json = dict[str, Any]
_ENDPOINTS = "/v1/completions", "/v1/chat/completions", "/v1/responses"
_POLL_S, _NOTE_S = 1.0, 10.0
_FAILURES_SHOWN = 10


class _Job(NamedTuple):
    content: bytes
    endpoint: str
    prompts: list[NamedPrompt]
    """Unless the file was JSON Lines already."""


class _Bookmark(msgspec.Struct):
    """Saved beside the output before each step, so that the same command goes on from there."""

    digest: str
    idempotency_key: str
    file: str | None = None
    batch: str | None = None


class _Batches(msgspec.Struct):
    data: list[Batch]
    has_more: bool


@app.command()
def batch(
    file: Annotated[Path, Argument(help="A .jsonl, .csv, .tsv, .txt, .md or .docx file, or a folder.")],
    output: Annotated[Path, Option("--output", "-o", help="The .csv or .jsonl file for the results.")],
    split: Annotated[Split | None, Option(help="What one prompt of a document is, if in doubt.")] = None,
    instruct: Annotated[bool, Option("--instruct", help="Each prompt says what to draft.")] = False,
    max_tokens: Annotated[int | None, Option(min=1, help="About 1.6 tokens make a word.")] = None,
    seed: Annotated[int | None, Option(min=0, help="The same seed and prompt give the same text.")] = None,
    temperature: Annotated[float | None, Option(min=0, max=2)] = None,
    stop_at_clause_end: Annotated[
        bool, Option("--stop-at-clause-end", help="End at a blank line after a full sentence.")
    ] = False,
    schema: guiding.Schema = None,
    regex: guiding.Regex = None,
    choices: guiding.Choices = None,
    bad_words: guiding.BadWords = None,
    thinking: Annotated[bool, Option(help="Let models that think first do so.")] = True,
    matter: Annotated[str | None, Option(help="A label for the prompts that have none.")] = None,
    mask: Annotated[bool, Option("--mask", help="Hide names, addresses and amounts from firms.")] = False,
    dry_run: Annotated[bool, Option("--dry-run", help="Only print the requests.")] = False,
    cancel: Annotated[bool, Option("--cancel", help="Stop the batch, and save what has finished.")] = False,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Run a file of prompts as bulk work, and save the results. After Ctrl-C the same command resumes."""
    if output.suffix.lower() not in (".csv", ".jsonl"):
        raise typer.BadParameter("--output must end in .csv or .jsonl")
    settings: dict[str, object] = {
        "max_tokens": max_tokens,
        "seed": seed,
        "temperature": temperature,
        "matter": matter,
    }
    settings |= {"stop_at_clause_end": stop_at_clause_end or None, "mask": mask or None}
    settings |= {"reasoning_effort": None if thinking else "none"}
    outputs = guiding.structured_outputs(schema, regex, choices)
    settings |= {"structured_outputs": outputs, "bad_words": bad_words or None}
    given = {name: value for name, value in settings.items() if value is not None}
    bookmark = output.with_name(f"{output.name}.batch")
    if file.suffix.lower() != ".jsonl":
        job = _of_prompts(
            read_prompts(file, split, remote.note, but=(output, bookmark)), given, instruct=instruct
        )
    elif given or instruct or split:
        raise typer.BadParameter("a .jsonl file is sent as it is; put the settings in each line's body")
    else:
        job = _of_lines(file)
    if dry_run:
        typer.echo(job.content, nl=False)
        return
    client = remote.connect(url, key, ca_file, directory)
    if not bookmark.exists() and (cancel or output.exists()):
        raise ClientError(
            f"no batch is under way for {output}" if cancel else f"{output} exists; name another"
        )
    try:
        mark = _read_bookmark(bookmark, job)
        if instruct and not (cancel or mark.batch):
            _require_chat_template(client)
        begun = _cancel(client, mark, bookmark) if cancel else _begin(client, job, file.name, mark, bookmark)
        ended = _follow(client, begun)
        records = _records(client, ended)
    except KeyboardInterrupt:
        remote.note(
            "a batch that has begun goes on; repeat the command to resume, or add --cancel to stop it"
        )
        raise
    except ApiError as error:
        if error.code in ("file_not_found", "batch_not_found"):
            raise ClientError(f"{error}; to begin again, delete {bookmark}") from None
        raise
    except Unreachable as error:
        raise ClientError(f"{error}; repeat the command to resume") from None
    as_lines = output.suffix.lower() == ".jsonl"
    fields = guiding.fields(outputs)
    write_private(
        output, msgspec.json.Encoder().encode_lines(records) if as_lines else _sheet(records, job, fields)
    )
    bookmark.unlink(missing_ok=True)
    failures = [record for record in records if record["error"]]
    for record in failures[:_FAILURES_SHOWN]:
        line, _, why = record["error"]["message"].partition(": ")
        remote.note(f"prompt {_name(record, job)!r}: {why}" if job.prompts else f"{line}: {why}")
    remote.note(
        f"{ended.status}: {len(records) - len(failures):,} written, {len(failures):,} failed, in {output}"
    )
    raise typer.Exit(1 if failures else 0)


def _of_prompts(prompts: list[NamedPrompt], settings: Json, *, instruct: bool) -> _Job:
    endpoint = _ENDPOINTS[instruct]

    def request(prompt: NamedPrompt) -> Json:
        asked = (
            {"messages": [{"role": "user", "content": prompt.text}]} if instruct else {"prompt": prompt.text}
        )
        body = {"model": "enbanc", **asked, **settings} | ({"matter": prompt.matter} if prompt.matter else {})
        return {"custom_id": prompt.id, "method": "POST", "url": endpoint, "body": body}

    return _Job(msgspec.json.Encoder().encode_lines(map(request, prompts)), endpoint, prompts)


def _of_lines(file: Path) -> _Job:
    """The first line that names an endpoint names the batch's. The gateway judges each line."""
    content = file.read_bytes()
    for line in io.BytesIO(content):
        try:
            if (
                endpoint := msgspec.json.decode(line.decode("utf-8-sig"), type=Json).get("url")
            ) in _ENDPOINTS:
                return _Job(content, endpoint, [])
        except (ValueError, RecursionError):
            continue
    urls = " or ".join(_ENDPOINTS)
    raise ClientError(f"{file} must be UTF-8 with one JSON object a line (LF or CRLF), whose url is {urls}")


def _require_chat_template(client: Client) -> None:
    """Without one, the route for chat would only continue each instruction's own sentence."""
    if (roster := client.call("GET", "/v1/me", Json)["roster"]) and not roster["chat"]:
        raise ClientError("--instruct needs models that follow instructions, and these have no chat template")


def _read_bookmark(path: Path, job: _Job) -> _Bookmark:
    mark = _Bookmark(hashlib.sha256(job.content).hexdigest(), secrets.token_hex(16))
    if path.exists():
        try:
            saved = msgspec.json.decode(path.read_bytes(), type=_Bookmark)
        except msgspec.DecodeError:
            raise ClientError(f"{path} was not written by this command; name another output") from None
        if saved.file and saved.digest != mark.digest:
            raise ClientError(f"{path} is of other prompts or settings; give those, or name another output")
        mark = saved if saved.file else mark
    return mark


def _cancel(client: Client, mark: _Bookmark, path: Path) -> Batch:
    """It starts nothing. If the start got no answer, deleting its file keeps it from landing late."""
    if mark.file and not (mark.batch or _batch_of(client, mark.file)):
        try:
            client.call("DELETE", f"/v1/files/{mark.file}", Json)
        except ApiError as error:
            if error.code != "file_not_found":
                raise
    if name := mark.batch or (mark.file and _batch_of(client, mark.file)):
        return client.cancel_batch(name)
    path.unlink()
    remote.note("the batch had not begun, and nothing was sent to the firms")
    raise typer.Exit


def _batch_of(client: Client, file: str) -> str | None:
    after = ""
    while True:
        page = client.call("GET", f"/v1/batches?limit=100&after={after}", _Batches)
        if (found := [each.id for each in page.data if each.input_file_id == file]) or not page.has_more:
            return next(iter(found), None)
        after = page.data[-1].id


def _begin(client: Client, job: _Job, name: str, mark: _Bookmark, path: Path) -> Batch:
    write_private(path, msgspec.json.encode(mark))  # It shows that the results can be saved.
    if mark.batch:
        remote.note(f"resuming {mark.batch}")
        return client.get_batch(mark.batch)
    mark.file = mark.file or client.upload(name, job.content)
    write_private(path, msgspec.json.encode(mark))
    begun = client.start_batch(mark.file, job.endpoint, idempotency_key=mark.idempotency_key)
    mark.batch = begun.id
    write_private(path, msgspec.json.encode(mark))
    remote.note(f"{begun.id}, {begun.request_counts.total:,} requests")
    return begun


def _follow(client: Client, batch: Batch) -> Batch:
    """Until it has ended. A terminal gets a bar, and a log a line now and then."""
    console, noted_at, told = Console(stderr=True), time.monotonic(), set[str]()
    columns = BarColumn(), "{task.description}", TimeRemainingColumn()
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as bar:
        task = bar.add_task("", total=batch.request_counts.total)
        while True:
            for error in batch.errors.data if batch.errors else ():
                if error.code not in told:
                    told.add(error.code)
                    remote.note(f"request {error.line}: {error.message}" if error.line else error.message)
            if batch.status not in ("in_progress", "cancelling"):
                return batch
            counts = batch.request_counts
            said = f"{counts.completed:,} of {counts.total:,} written, {counts.failed:,} failed"
            bar.update(task, completed=counts.completed + counts.failed, description=said)
            if not console.is_terminal and time.monotonic() - noted_at > _NOTE_S:
                noted_at = time.monotonic()
                remote.note(said)
            time.sleep(_POLL_S)
            batch = client.get_batch(batch.id)


def _records(client: Client, batch: Batch) -> list[Json]:
    """Those of both result files, in the order of the requests."""
    files = filter(None, (batch.output_file_id, batch.error_file_id))
    decode = msgspec.json.Decoder(Json).decode_lines
    records = sorted((record for file in files for record in decode(client.download(file))), key=_place)
    if len(records) != batch.request_counts.total:
        raise Unreachable(f"only {len(records):,} of {batch.request_counts.total:,} results came")
    return records


def _place(record: Json) -> int:
    return int(record["id"][-5:]) - 1


def _name(record: Json, job: _Job) -> str:
    return job.prompts[_place(record)].id if job.prompts else record["custom_id"] or ""


def _sheet(records: list[Json], job: _Job, fields: Sequence[str] = ()) -> bytes:
    """Each of a schema's `fields` has a column."""

    def rows() -> Iterator[list[str]]:
        first, last = ["id", *["prompt"] * bool(job.prompts)], ["text", "remark", "session"]
        yield [
            *first,
            *(inert(f"{each} (field)" if each in first + last else each) for each in fields),
            *last,
        ]
        for record in records:
            prompt = [job.prompts[_place(record)].text] if job.prompts else []
            for text, *rest in _outcomes(record):
                cells = _name(record, job), *prompt, *guiding.cells(text, fields), *rest
                yield [inert(cell.strip()) for cell in cells]

    sheet = io.StringIO()
    csv.writer(sheet).writerows(rows())
    return sheet.getvalue().encode("utf-8-sig")


def _said(message: Json) -> str:
    calls = (Call(**call["function"]).written() for call in message.get("tool_calls", ()))
    return (message["content"] or "") + "\n".join(calls)


def _outcomes(record: Json) -> Iterator[tuple[str, str, str]]:
    """Each choice's text, what its reader must know of it, and its session."""
    body = record["response"]["body"]
    if record["error"]:
        yield "", f"failed: {record['error']['message'].partition(': ')[2]}", ""
        return
    for choice in body.get("choices") or [body]:
        if "output" in choice:
            text = choice["output"][-1]["content"][0]["text"]
        else:
            text = _said(choice["message"]) if "message" in choice else choice["text"]
        remarks = ["cut off"] * (
            choice.get("finish_reason") == "length" or choice.get("status") == "incomplete"
        )
        if not text and (
            len(choice.get("output", ())) > 1 or choice.get("message", {}).get("reasoning_content")
        ):
            remarks.append("no clause: the models had not finished thinking")
        if unknown := choice.get("unknown_placeholders"):
            remarks.append(f"replace before use: {', '.join(unknown)}")
        if verbs := choice.get("possible_verbs"):
            remarks.append(f"hidden with a name, so reword it if it is your verb: {', '.join(verbs)}")
        yield text, "; ".join(remarks), choice.get("session", body["id"])
