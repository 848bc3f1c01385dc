"""`enbanc generate`."""

import math
import re
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import msgspec
import typer
from typer import Argument, Option

from enbanc.cli import guiding, remote
from enbanc.cli.prompt_files import FORMATTED, as_seen
from enbanc.client import (
    ApiError,
    Client,
    ClientError,
    Done,
    Paused,
    Queued,
    Reading,
    Resumed,
    Session,
    prompts,
)
from enbanc.domain.layouts import lay_out
from enbanc.domain.published import as_if_published, with_published_start

app = typer.Typer()

_LAST_WORDS_S = 10.0
_READING_EVERY_S = 2.0
_CONTROL = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f]")
_ENDINGS = {
    "stop": "finished",
    "length": "cut off by --max-tokens",
    "cancelled": "cancelled",
    "roster_retired": "ended because its roster was retired",
    "failed": "failed",
}


class _Published(msgspec.Struct):
    text: str


class _Listed(msgspec.Struct):
    id: str
    preview: str


class _Listing(msgspec.Struct):
    data: list[_Listed]


@app.command()
def generate(
    prompt: Annotated[str | None, Argument(help="The text to continue.", show_default="stdin")] = None,
    file: Annotated[
        Path | None, Option("--file", "-f", help="A text, .md or .docx file with the prompt.")
    ] = None,
    instruct: Annotated[bool, Option("--instruct", help="The prompt says what to draft.")] = False,
    revise: Annotated[bool, Option("--revise", help="The prompt says what to change.")] = False,
    precedent: Annotated[
        Path | None, Option(help="A .txt, .md or .docx file that the models read first.")
    ] = None,
    published: Annotated[str | None, Option(metavar="ID", help="A published precedent, likewise.")] = None,
    resume: Annotated[str | None, Option(metavar="SESSION", help="Print an earlier session instead.")] = None,
    max_tokens: Annotated[int | None, Option(help="About 1.6 tokens make a word.")] = None,
    seed: Annotated[int | None, Option(help="The same seed and prompt give the same text.")] = None,
    temperature: Annotated[float | None, Option(help="0 to 2.")] = None,
    top_p: Annotated[float | None, Option(help="Applied by each firm, before the blend.")] = None,
    frequency_penalty: Annotated[
        float | None, Option(help="-2 to 2. Above 0, each repeat costs more.")
    ] = None,
    presence_penalty: Annotated[
        float | None, Option(help="-2 to 2. Above 0, any repeat costs the same.")
    ] = None,
    k: Annotated[int | None, Option(help="Entries that each firm uploads for a position.")] = None,
    reconstruction: Annotated[str | None, Option(help="exact, renormalize or uniform.")] = None,
    stop: Annotated[list[str] | None, Option(help="End before this text. May be repeated.")] = None,
    stop_at_clause_end: Annotated[
        bool, Option("--stop-at-clause-end", help="End at a blank line after a full sentence.")
    ] = False,
    ignore_eos: Annotated[bool, Option("--ignore-eos", help="Write on past the end of a text.")] = False,
    schema: guiding.Schema = None,
    regex: guiding.Regex = None,
    choices: guiding.Choices = None,
    bad_words: guiding.BadWords = None,
    thinking: Annotated[bool, Option(help="Let models that think first do so.")] = True,
    matter: Annotated[str | None, Option(help="A label for your history.")] = None,
    mask: Annotated[bool, Option("--mask", help="Hide names, addresses and amounts from firms.")] = False,
    service_tier: Annotated[str | None, Option(help="flex uses only what the lawyers leave.")] = None,
    tidy: Annotated[bool, Option(help="Drop the blank lines around the prompt.")] = True,
    as_json: Annotated[bool, Option("--json", help="Print the whole session at its end instead.")] = False,
    docx: Annotated[Path | None, Option(help="Also save a Word file with a provenance note.")] = None,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Continue a prompt or follow an instruction, and print the text as it arrives. Ctrl-C cancels it."""
    if sum(source is not None for source in (prompt, file, resume)) > 1:
        raise typer.BadParameter("give only one of a prompt, --file and --resume")
    if instruct and revise:
        raise typer.BadParameter("give only one of --instruct and --revise")
    sources = sum(source is not None for source in (precedent, published))
    if sources > 1 or (revise and not sources):
        raise typer.BadParameter("give the precedent with one of --precedent and --published")
    if resume is not None and (instruct or sources):
        raise typer.BadParameter("--resume takes no instruction or precedent")
    interrupted = threading.Event()
    client = remote.connect(url, key, ca_file, directory, abandoned=interrupted.is_set)
    canceller = remote.connect(
        url, key, ca_file, directory, patience_s=_LAST_WORDS_S, timeout_s=_LAST_WORDS_S / 2
    )
    if resume is not None:
        session = client.get(resume)
    else:
        text = _read(prompt, file)
        if not text.strip():
            raise ClientError(f"{file or 'the prompt'} is empty; give the models some words to continue")
        text, first = prompts.tidy(text) if tidy else text, _precedent(client, precedent, published)
        layout = "revise" if revise else "instruct" if instruct else None
        lead = f"{first.rstrip()}\n\n" if first and not layout else ""
        start = partial(
            client.start,
            lay_out(layout, first, text) if layout else lead + text,
            clause_start=len(lead),
            max_tokens=max_tokens,
            seed=seed,
            temperature=temperature,
            top_p=top_p,
            frequency_penalty=frequency_penalty,
            presence_penalty=presence_penalty,
            k=k,
            reconstruction=reconstruction,
            stop=stop,
            stop_at_clause_end=stop_at_clause_end or None,
            ignore_eos=ignore_eos,
            structured_outputs=guiding.structured_outputs(schema, regex, choices),
            bad_words=bad_words or None,
            reasoning_effort=None if thinking else "none",
            matter=matter,
            mask=mask or None,
            service_tier=service_tier,
        )
        session = _start(start, interrupted, canceller)
    try:
        remote.note(f"session {session.id}, seed {session.seed}")
        done, only_thought = _follow(client, session, quiet=as_json)
    except (KeyboardInterrupt, OSError):
        if resume is None:
            canceller.cancel(session.id)
        raise
    except ClientError as error:
        raise ClientError(f"{error}. To get its text later, use --resume {session.id}") from None
    if as_json:
        sys.stdout.buffer.write(msgspec.json.encode(client.get(session.id)) + b"\n")
    if docx is not None:
        docx.write_bytes(client.export(session.id, tracked=True))
    if session.masking and (verbs := session.masking.possible_verbs):
        remote.note(f"hidden with a name, so reword it if it is your verb: {', '.join(verbs)}")
    if done.unknown_placeholders:
        remote.note(f"replace before use, since no name was put back: {', '.join(done.unknown_placeholders)}")
    reason = f": {done.error}" if done.error else ""
    remote.note(f"{done.count:,} tokens, {_ENDINGS[done.finish_reason]}{reason}")
    if only_thought:
        remote.note("there is no clause: the models had not finished thinking; --no-thinking skips that")
    raise typer.Exit(0 if done.finish_reason in ("stop", "length") and not only_thought else 1)


def _start(start: Callable[[], Session], interrupted: threading.Event, canceller: Client) -> Session:
    """Ctrl-C cannot take back a request that is under way, so its answer is awaited and then cancelled."""
    answer: Future[Session] = Future()

    def ask() -> None:
        try:
            answer.set_result(start())
        except Exception as error:
            answer.set_exception(error)

    try:
        threading.Thread(target=ask, daemon=True).start()
        return answer.result()
    except KeyboardInterrupt:
        interrupted.set()
        remote.note("waiting for the gateway's answer, to cancel the session")
        try:
            remote.note(f"session {canceller.cancel(answer.result(_LAST_WORDS_S).id).id} is cancelled")
        except (TimeoutError, ClientError) as error:
            if answer.done() and answer.exception() and not getattr(error, "outcome_unknown", True):
                remote.note("no session was started")
            else:
                remote.note("a session may have started and be running; look in your history")
        raise


def _read(prompt: str | None, file: Path | None) -> str:
    if file is not None and file.suffix.lower() in FORMATTED:
        return as_seen(file, remote.note)
    if file is not None:
        return prompts.decode(file.read_bytes(), str(file))
    if prompt not in (None, "-"):
        return str(prompt)
    if sys.stdin.isatty():
        remote.note("type the prompt, then Ctrl-D")
    return prompts.decode(sys.stdin.buffer.read(), "standard input")


def _precedent(client: Client, file: Path | None, published: str | None) -> str:
    if published is not None:
        return _fetch(client, published)
    if file is None:
        return ""
    if not (text := as_seen(file, remote.note)):
        raise ClientError(f"{file} has no text")
    if (joined := as_if_published(text)) == text:
        return text
    listed = client.call("GET", "/v1/precedents", _Listing).data
    alike = (_published(client, each.id) for each in listed if joined.startswith(each.preview))
    return with_published_start(text, alike)


def _fetch(client: Client, precedent: str) -> str:
    return client.call("GET", f"/v1/precedents/{quote(precedent, safe='')}", _Published).text


def _published(client: Client, precedent: str) -> str:
    """Empty if it has been withdrawn since it was listed."""
    try:
        return _fetch(client, precedent)
    except ApiError as error:
        if error.status != 404:
            raise
        return ""


def _follow(client: Client, session: Session, *, quiet: bool) -> tuple[Done, bool]:
    """Also says whether the models wrote nothing but a thought, which is never printed."""
    has_thought = has_text = False
    for event in client.stream(session.id, on_queued=_tell_place, on_reading=_reading_teller()):
        if isinstance(event, Paused):
            remote.note(f"paused: waiting for {', '.join(event.waiting_for)}")
        elif isinstance(event, Resumed):
            remote.note("resumed")
        else:
            if event.thought and not has_thought:
                remote.note("the models are thinking")
            has_thought, has_text = has_thought or bool(event.thought), has_text or bool(event.text)
            if not quiet:
                _write(event.text)
        if isinstance(event, Done):
            break
    assert isinstance(event, Done)
    if not quiet:
        _write("\n")
    return event, event.thought_tokens > 0 and not has_text


def _tell_place(queued: Queued) -> None:
    estimate = "" if queued.wait_s is None else f", about {queued.wait_s:,} s to wait"
    remote.note(f"queued: number {queued.place:,}{estimate}")


def _reading_teller() -> Callable[[Reading], None]:
    told_at = -math.inf

    def tell(reading: Reading) -> None:
        nonlocal told_at
        if time.monotonic() - told_at >= _READING_EVERY_S:
            told_at = time.monotonic()
            estimate = f", about {reading.wait_s:,} s left" if reading.wait_s else ""
            remote.note(f"reading: {reading.read:,} of {reading.total:,} tokens{estimate}")

    return tell


def _write(text: str) -> None:
    """A file gets the exact text. A terminal gets none of the characters that would command it."""
    sys.stdout.buffer.write((_CONTROL.sub("\ufffd", text) if sys.stdout.isatty() else text).encode())
    sys.stdout.buffer.flush()
