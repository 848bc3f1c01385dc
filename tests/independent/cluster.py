"""An `enbanc up` cluster as an outsider sees it: the command, its directory and its processes."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path
from typing import Any

ENBANC = [sys.executable, "-m", "enbanc"]
PATIENCE_S = 240


class Stuck(Exception):
    """Something that the manual says will happen by itself did not."""


async def until(what: str, condition: Callable[[], object], every_s: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {PATIENCE_S} s for {what}")
        await asyncio.sleep(every_s)


async def enbanc(*args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [*ENBANC, *map(str, args)]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    if check and done.returncode:
        raise Stuck(f"enbanc {args[0]} exited with {done.returncode}: {done.stderr}")
    return done


def _proc(pid: int, name: str) -> str:
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except OSError:
        return ""


def _stat(pid: int) -> tuple[str, int]:
    """A process's state and parent. One that is gone counts as a zombie."""
    fields = _proc(pid, "stat").rpartition(")")[2].split()
    return (fields[0], int(fields[1])) if fields else ("Z", 0)


def _children(parents: set[int]) -> set[int]:
    return {pid for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if _stat(pid)[1] in parents}


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


async def freeze(roots: Iterable[int]) -> set[int]:
    """Stop these processes and all their descendants, as if their machines had stopped."""
    frozen: set[int] = set()
    found = set(roots)
    while found:
        send(found, signal.SIGSTOP)
        frozen |= found
        found = _children(frozen) - frozen
    await until("processes to stop", lambda: all(_stat(pid)[0] in "TZD" for pid in frozen))
    return frozen


async def kill(roots: Iterable[int]) -> None:
    """Freeze first, so that no process gets to react to the death of another."""
    doomed = await freeze(roots)
    send(doomed, signal.SIGKILL)
    await until("processes to die", lambda: all(_stat(pid)[0] == "Z" for pid in doomed))


class Cluster:
    def __init__(self, folder: Path, flags: list[str]) -> None:
        self.folder, self.flags = folder, flags
        self.up: subprocess.Popen[bytes]
        self.info: dict[str, Any] = {}

    def launch(self) -> None:
        with self.folder.with_suffix(".log").open("ab") as log:
            command = [*ENBANC, "up", "--dir", str(self.folder), "--port", "0", *self.flags]
            self.up = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def _is_whole(self) -> bool:
        if self.up.poll() is not None:
            raise Stuck(f"enbanc up exited with {self.up.returncode}")
        with contextlib.suppress(FileNotFoundError):
            self.info = json.loads((self.folder / "cluster.json").read_text())
        stats = [_stat(node["pid"]) for node in self.info.get("processes", [])]
        return bool(stats) and all(state != "Z" and parent == self.up.pid for state, parent in stats)

    async def whole(self) -> None:
        """Wait until every listed process is a live child of ours, and every store node is in service."""
        await until("every node to run", self._is_whole)
        deadline = time.monotonic() + PATIENCE_S
        while self.nodes("store") and (status := await self._store_status()).returncode:
            if time.monotonic() > deadline:
                raise Stuck(f"the store did not recover: {status.stdout}{status.stderr}")

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.info["processes"] if node["role"] == role]

    def servers(self, firm: int) -> list[int]:
        return [node["pid"] for node in self.nodes("worker") if node["firm"] == firm]

    async def _store_status(self) -> subprocess.CompletedProcess[str]:
        url = tomllib.loads((self.folder / "config/gateway-0.toml").read_text())["store"]
        return await enbanc("store", "status", "--store", url, check=False)

    async def stores(self) -> list[dict[str, Any]]:
        """The three store nodes, the primary first."""
        while (status := await self._store_status()).returncode:
            await self.whole()
        pairs = zip(self.nodes("store"), status.stdout.splitlines(), strict=True)
        return [node for node, _ in sorted(pairs, key=lambda pair: "primary" not in pair[1])]

    @contextlib.asynccontextmanager
    async def no_restarts(self) -> AsyncIterator[None]:
        self.up.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.up.send_signal(signal.SIGCONT)

    def commands(self, pids: Iterable[int]) -> set[str]:
        return {_proc(pid, "cmdline") for pid in pids}

    async def catch(self, commands: set[str]) -> set[int]:
        """Freeze the nodes with these command lines as they start, long before they can connect."""
        caught: set[int] = set()

        def all_caught() -> bool:
            caught.update(pid for pid in _children({self.up.pid}) if _proc(pid, "cmdline") in commands)
            send(caught, signal.SIGSTOP)
            return len(caught) == len(commands)

        await until("the workers to start", all_caught)
        return caught

    async def destroy(self) -> None:
        if self.up.poll() is None:
            await kill([self.up.pid])
        self.up.wait()

    async def stop(self) -> None:
        if self.up.poll() is None:
            send(await freeze([self.up.pid]), signal.SIGCONT)
            self.up.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(self.up.wait, 60)
        await self.destroy()
