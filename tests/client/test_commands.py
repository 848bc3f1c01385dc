"""`enbanc generate` and `enbanc status`, as processes."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import docx
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from enbanc.client import Client
from enbanc.domain.layouts import lay_out
from enbanc.lab.cluster import Cluster
from tests.client.line import line_to
from tests.gateway.rig import Rig
from tests.store.samples import request

ENBANC = sys.executable, "-m", "enbanc"
PROMPT = "§ 4.2 “Énergie”\n\nThe Licensee shall"


def run(cluster: Cluster, *arguments: object, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    command = [*ENBANC, *map(str, arguments), "--dir", str(cluster.directory)]
    return subprocess.run(command, input=stdin, capture_output=True, check=False)


def test_an_argument_a_windows_file_and_stdin_give_the_same_text(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    saved = f"{PROMPT} \n".replace("\n", "\r\n").encode("utf-8-sig")
    (tmp_path / "prompt.txt").write_bytes(saved)
    client = Client(shared_cluster.url, shared_cluster.manifest.user_key)
    expected = client.generate(PROMPT, seed=7, max_tokens=30).text
    generate = "generate", "--seed", 7, "--max-tokens", 30
    for source in ([PROMPT, "--docx", tmp_path / "out.docx"], ["--file", tmp_path / "prompt.txt"], []):
        result = run(shared_cluster, *generate, *source, stdin=saved)
        assert (result.returncode, result.stdout.decode()) == (0, f"{expected}\n")
    assert docx.Document(str(tmp_path / "out.docx")).paragraphs[1].text == "§ 4.2 “Énergie”"
    session = result.stderr.split()[1].rstrip(b",").decode()
    assert (
        json.loads(run(shared_cluster, "generate", "--resume", session, "--json").stdout)["text"] == expected
    )


def test_a_word_file_is_read_first_and_is_no_part_of_the_clause(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    word = docx.Document()
    word.add_paragraph("Fees 🙂", "List Number").add_run(" or less").font.hidden = True
    word.save(str(tmp_path / "a.docx"))
    result = run(
        shared_cluster,
        "generate",
        "It shall",
        "--precedent",
        tmp_path / "a.docx",
        "--json",
        "--max-tokens",
        1,
    )
    session = json.loads(result.stdout)
    assert (session["prompt"], session["clause_start"]) == ("1. Fees 🙂\n\nIt shall", 11)
    assert b"a.docx: Hidden text is left out." in result.stderr
    assert b"no chat template" in run(shared_cluster, "generate", "Draft a lease", "--instruct").stderr
    assert b"--precedent" in run(shared_cluster, "generate", "Make it mutual", "--revise").stderr


def test_a_failure_is_one_line(shared_cluster: Cluster, tmp_path: Path) -> None:
    for arguments, cause in [
        (["--file", tmp_path / "gone.txt"], b"gone.txt"),
        (["A", "--top-p", 2], b"top_p"),
    ]:
        result = run(shared_cluster, "generate", *arguments)
        assert (result.returncode, result.stdout, result.stderr.count(b"\n")) == (1, b"", 1)
        assert cause in result.stderr


def test_status_lists_every_firm(shared_cluster: Cluster) -> None:
    result = run(shared_cluster, "status")
    assert result.returncode == 0, result.stdout
    rows = [line.split()[:4] for line in result.stdout.decode().splitlines() if line.startswith("firm-")]
    shares = "13.3%", "26.7%", "60.0%"
    assert rows == [[f"firm-0{seat}", "serving", share, "1/1"] for seat, share in enumerate(shares)]


def test_a_locale_that_lacks_a_character_still_gets_the_rest(
    shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert run(shared_cluster, "users", "add", "Émile", "--firm", "firm-00").returncode == 0
    assert b"?mile" in run(shared_cluster, "users", "list").stdout


def heed_interrupts() -> None:
    """A shell starts its background jobs with SIGINT ignored, which their children inherit."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


async def test_a_pause_is_reported_and_an_interrupt_cancels(rig: Rig) -> None:
    environment = os.environ | {"ENBANC_URL": rig.url, "ENBANC_KEY": rig.user.key}
    process = await asyncio.create_subprocess_exec(
        *(*ENBANC, "generate", "The Licensee"),
        env=environment,
        stderr=subprocess.PIPE,
        preexec_fn=heed_interrupts,
    )
    session = (await process.stderr.readline()).split()[1].rstrip(b",").decode()
    rig.puppet.report(["firm-02"])
    assert await process.stderr.readline() == b"[paused: waiting for firm-02]\n"
    process.send_signal(signal.SIGINT)
    assert await process.wait() != 0
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == "cancelled"


async def generating(rig: Rig, urls: str, *arguments: object) -> asyncio.subprocess.Process:
    command = *ENBANC, "generate", "The Licensee", "--url", urls, "--key", rig.user.key, *map(str, arguments)
    return await asyncio.create_subprocess_exec(
        *command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, preexec_fn=heed_interrupts
    )


async def test_ctrl_c_cancels_although_the_first_gateway_is_down(rig: Rig) -> None:
    async with line_to(rig.url) as first:
        first.down = True
        process = await generating(rig, f"{first.url},{rig.url}")
        session = await rig.puppet.next_session()
        await process.stderr.readuntil(b"seed")
        process.send_signal(signal.SIGINT)
        await process.wait()
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == "cancelled"


async def test_ctrl_c_before_the_answer_cancels_the_session_that_it_names(rig: Rig) -> None:
    answer = asyncio.Event()

    async def slow(request: web.BaseRequest) -> web.Response:
        headers = {"Idempotency-Key": request.headers.get("Idempotency-Key", "none")}
        async with rig.user.request(request.method, request.path, headers, data=await request.read()) as real:
            await answer.wait()
            return web.Response(status=real.status, body=await real.read())

    async with RawTestServer(slow) as relay:
        process = await generating(rig, str(relay.make_url("")))
        session = await rig.puppet.next_session()
        process.send_signal(signal.SIGINT)
        await process.stderr.readline()
        answer.set()
        await process.wait()
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == "cancelled"


async def test_a_revision_is_saved_with_tracked_changes(rig: Rig, tmp_path: Path) -> None:
    user = (await rig.user.get("/v1/me"))["id"]
    messages = lay_out("revise", "The fee is due. It is net. Tax is extra.", "Soften it")
    new = request(user=user, roster=rig.puppet.roster.id, messages=tuple(messages))
    session, _ = await rig.store.sessions.create(new, owner=rig.puppet.name)
    await rig.puppet.commit(session.id, [*rig.spell("The fee may be due."), rig.puppet.roster.vocabulary.eos])
    flags = "--resume", session.id, "--docx", tmp_path / "out.docx", "--url", rig.url, "--key", rig.user.key
    await asyncio.to_thread(subprocess.run, [*ENBANC, "generate", *map(str, flags)], check=False)
    assert "<w:ins " in docx.Document(str(tmp_path / "out.docx")).element.xml
