"""What one machine's nodes have used so far. Each host of a spread cluster serves that to the benchmark."""

import asyncio
import contextlib
import hmac
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from enbanc.config import WorkerConfig, load
from enbanc.errors import Explained
from enbanc.lab.cluster import Traffic, fetch
from enbanc.lab.manifest import Manifest, settings_path
from enbanc.worker.status.local import ask_locally

_ASKED_AT_ONCE = 200
_STATES = {"user": "busy", "nice": "busy", "system": "busy", "irq": "busy", "softirq": "busy", "idle": "idle"}
_STATES |= {"iowait": "awaiting_disk", "steal": "taken_by_host"}
_HELPERS = {
    "enbanc.drafter": "drafter",
    "enbanc.masking.detect.process": "masking",
    "enbanc.constraints.process": "compiler",
}
"""The roles of the modules that nodes run in processes of their own."""

Kind = Literal["usage", "activities"]
_PATHS: dict[str, Kind] = {"/usage": "usage", "/activities": "activities"}
Count = tuple[str, str, float]
"""A name such as `cpu_worker`, the process or part that it is of, and its value since that started."""


class Reading(msgspec.Struct):
    counts: list[Count]
    resident_mb: dict[str, int]
    """By role."""


def read(what: Kind, directory: Path, manifest: Manifest) -> Reading:
    return _usage(manifest) if what == "usage" else _activities(directory, manifest)


def _usage(manifest: Manifest) -> Reading:
    reading = _processes(manifest)
    for state, seconds in psutil.cpu_times()._asdict().items():
        if state in _STATES:
            reading.counts.append((f"machine_{_STATES[state]}", state, seconds))
    if manifest.links:
        with contextlib.suppress(OSError):
            traffic = msgspec.json.decode(
                fetch(f"{manifest.links}/traffic", manifest.admin_key), type=Traffic
            )
            reading.counts += [("link_up", "", sum(traffic.up)), ("link_down", "", sum(traffic.down))]
    return reading


def _activities(directory: Path, manifest: Manifest) -> Reading:
    """Where the servers' time has gone. One that does not answer is left out."""
    counts = list[Count]()

    async def ask(turns: asyncio.Semaphore, name: str, pid: int) -> None:
        async with turns:
            with contextlib.suppress(Explained):
                snapshot = await ask_locally(load(WorkerConfig, settings_path(directory, name)))
                counts.extend(
                    (f"activity_{each}", f"{name} {pid}", s) for each, s in snapshot.total_s.items()
                )

    async def ask_all() -> None:
        turns = asyncio.Semaphore(_ASKED_AT_ONCE)
        await asyncio.gather(*(ask(turns, each.name, each.pid) for each in manifest.role("worker")))

    asyncio.run(ask_all())
    return Reading(counts, {})


@contextlib.contextmanager
def serving(where: tuple[str, int], directory: Path, current: Callable[[], Manifest]) -> Iterator[None]:
    """Answer `GET /usage` and `GET /activities` to the admin key."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            manifest, given = current(), self.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(given, f"Bearer {manifest.admin_key}".encode()):
                self.send_error(401)
            elif what := _PATHS.get(self.path):
                reading = msgspec.json.encode(read(what, directory, manifest))
                self.send_response(200)
                self.end_headers()
                self.wfile.write(reading)
            else:
                self.send_error(404)

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(where, Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def _processes(manifest: Manifest) -> Reading:
    roles = {node.pid: node.role for node in manifest.processes}
    # The link emulator forks. All else that nodes start is in _HELPERS, or the store's.
    parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
    while children := [pid for pid, parent in parents.items() if parent in roles and pid not in roles]:
        roles |= {pid: "link" if roles[parents[pid]] == "link" else "store" for pid in children}
    counts, resident = list[Count](), Counter[str]()
    for pid, role in roles.items():
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            role = next((_HELPERS[word] for word in process.cmdline() if word in _HELPERS), role)
            counts.append((f"cpu_{role}", str(pid), sum(process.cpu_times()[:2])))
            resident[role] += process.memory_info().rss
    return Reading(counts, {role: size >> 20 for role, size in resident.items()})
