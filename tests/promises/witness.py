"""A client that knows only the HTTP interface, and keeps everything that it is told."""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import aiohttp

from enbanc.lab.cluster import Cluster

PATIENCE_S = 120
PROMPTS = (
    "The Licensee shall indemnify",
    "This Agreement is governed by",
    "Permission is hereby granted, free of charge,",
    "IN NO EVENT SHALL THE",
    "Either party may terminate this Agreement",
)

Json = dict[str, Any]


def request(number: int, **settings: Any) -> Json:
    """One of an endless series of different, reproducible session bodies."""
    body = {"prompt": PROMPTS[number % len(PROMPTS)], "seed": number, "max_tokens": 60, "ignore_eos": True}
    return body | settings


async def until(reached: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not reached():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


@contextlib.contextmanager
def frozen_node(cluster: Cluster, name: str) -> Iterator[None]:
    cluster.signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(name, signal.SIGCONT)


@dataclass
class Transcript:
    """What one client has been told about one session."""

    body: Json
    id: str
    after: int = 0
    tokens: list[int] = field(default_factory=list)
    text: str = ""
    events: list[tuple[str, Json]] = field(default_factory=list)
    done: Json | None = None

    def hear(self, name: str, event_id: str | None, data: Json) -> None:
        assert self.done is None, f"{name} after done"
        self.events.append((name, data))
        if name == "commit":
            assert data["start"] == self.after + len(self.tokens), "a gap or a repeat in the stream"
            assert data["tokens"], "an empty commit"
            self.tokens += data["tokens"]
            self.text += data["text"]
            assert event_id == str(self.after + len(self.tokens))
        elif name == "done":
            assert data["count"] == self.after + len(self.tokens)
            self.text += data["text"]
            self.done = data
        else:
            assert name in ("paused", "resumed")

    @property
    def output(self) -> Json:
        return {"tokens": self.tokens, "text": self.text}

    @property
    def waiting_for(self) -> list[str]:
        """The firms named by the pause that the stream is in, if it is in one."""
        notices = [data for name, data in self.events if name in ("paused", "resumed")]
        return notices[-1].get("waiting_for", []) if notices else []


class Witness:
    """One user of a cluster."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._url = cluster.url
        self._http = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {cluster.manifest.user_key}"},
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=None, sock_read=PATIENCE_S),
            read_bufsize=1 << 20,
        )
        self._streams: list[asyncio.Task[Transcript]] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.hang_up()
        await self._http.close()

    async def call(self, method: str, path: str, **options: Any) -> tuple[int, Json]:
        async with self._http.request(method, self._url + path, **options) as response:
            return response.status, await response.json()

    async def reachable(self) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    await self.call("GET", "/health")
                    return
                await asyncio.sleep(0.05)

    async def get(self, path: str) -> Json:
        status, answer = await self.call("GET", path)
        assert status == 200, answer
        return answer

    async def session(self, transcript: Transcript) -> Json:
        return await self.get(f"/v1/sessions/{transcript.id}")

    async def create(self, body: Json) -> Transcript:
        status, session = await self.call("POST", "/v1/sessions", json=body)
        assert status == 201, session
        return Transcript(body, session["id"])

    async def follow(self, transcript: Transcript, *, header: bool = False) -> Transcript:
        """Read on from where the transcript ends, over one connection, until the session is done."""
        after = str(transcript.after + len(transcript.tokens))
        options = {"headers": {"Last-Event-ID": after}} if header else {"params": {"after": after}}
        async with self._http.get(f"{self._url}/v1/sessions/{transcript.id}/stream", **options) as response:
            assert response.status == 200, await response.text()
            async for event in _events(response.content):
                transcript.hear(event["event"], event.get("id"), json.loads(event["data"]))
        assert transcript.done is not None, "the stream ended without done"
        return transcript

    async def write(self, bodies: Sequence[Json]) -> list[Transcript]:
        """Run these sessions at once, to their ends."""
        transcripts = await self.begin(bodies)
        await self.finish()
        return transcripts

    async def begin(self, bodies: Sequence[Json]) -> list[Transcript]:
        """Start these sessions. Their transcripts fill in the background."""
        transcripts = await asyncio.gather(*map(self.create, bodies))
        self.listen(transcripts)
        return transcripts

    def listen(self, transcripts: Sequence[Transcript]) -> None:
        unfinished = [transcript for transcript in transcripts if transcript.done is None]
        self._streams += [asyncio.create_task(self.follow(transcript)) for transcript in unfinished]

    async def finish(self) -> None:
        async with asyncio.timeout(PATIENCE_S * 2):
            await asyncio.gather(*self._streams)
        self._streams = []

    async def hang_up(self) -> None:
        """Close every stream. One that the server cut short is no fault; one that lied is."""
        streams, self._streams = self._streams, []
        for stream in streams:
            stream.cancel()
        for outcome in await asyncio.gather(*streams, return_exceptions=True):
            if isinstance(outcome, AssertionError):
                raise outcome

    async def assert_right(self, transcripts: Sequence[Transcript]) -> None:
        """Each stream, and what the cluster has saved of it, is exactly the reference's output."""
        bodies = [transcript.body for transcript in transcripts]
        expected = await asyncio.to_thread(reference, self.cluster.directory, bodies)
        for transcript, output in zip(transcripts, expected, strict=True):
            assert transcript.output == output, transcript.body
            saved = await self.session(transcript)
            assert saved["state"] == "finished"
            assert {"tokens": saved["tokens"], "text": saved["text"]} == output
            await self.assert_provenance(transcript)

    async def assert_provenance(self, transcript: Transcript) -> list[Json]:
        """The spans tile the output, and each names every firm of the roster once."""
        roster = json.loads((self.cluster.directory / "rosters" / "current.json").read_bytes())
        seats = sorted((member["firm"], member["model"]) for member in roster["members"])
        spans = (await self.get(f"/v1/sessions/{transcript.id}/provenance"))["spans"]
        covered = 0
        for span in spans:
            assert span["start"] == covered
            assert sorted((worker["firm"], worker["model"]) for worker in span["workers"]) == seats
            covered += span["count"]
        assert covered == len(transcript.tokens)
        return spans


def reference(directory: Path, bodies: Sequence[Json]) -> list[Json]:
    """What `enbanc reference` prints for these bodies."""
    with tempfile.TemporaryDirectory() as folder:
        requests = Path(folder) / "requests.jsonl"
        requests.write_text("".join(json.dumps(body) + "\n" for body in bodies), encoding="utf-8")
        command = [sys.executable, "-m", "enbanc", "reference", "--dir", directory, "--requests", requests]
        result = subprocess.run(command, capture_output=True, check=False)
    assert result.returncode == 0, result.stderr.decode()
    lines = map(json.loads, result.stdout.splitlines())
    return [{"tokens": line["tokens"], "text": line["text"]} for line in lines]


async def _events(content: aiohttp.StreamReader) -> AsyncIterator[dict[str, str]]:
    fields: dict[str, str] = {}
    async for raw in content:
        name, _, value = raw.decode().rstrip("\r\n").partition(":")
        if name:
            fields[name] = value.removeprefix(" ")
        elif not raw.strip():
            if "data" in fields:
                yield fields
            fields = {}
