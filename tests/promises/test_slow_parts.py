"""Each part of a running cluster is made slow in turn. The status and the sessions' accounts must name it."""
# ruff: noqa: ASYNC110

import asyncio
import contextlib
import itertools
import json
import re
import sqlite3
import ssl
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple, NoReturn
from urllib.parse import urlsplit

import psutil
import pytest

from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Drafter, Firm
from enbanc.lab.home import Home
from enbanc.wire import address
from tests.promises.test_drafter_faults import drafters
from tests.promises.test_twin_links import SESSIONS, interposed
from tests.promises.witness import PATIENCE_S, Json, Witness, frozen_node, request, until

pytestmark = pytest.mark.heavy

FIRMS = Firm(pass_ms=30, servers=2), Firm(pass_ms=25, position_us=50), Firm(pass_ms=10, link_mbit_s=2)
LOOKS, LOOK_S = 40, 0.25
"""Ten seconds, counted in looks at the status, so that they stretch when the whole machine stalls."""
Fault = Callable[[], Coroutine[Any, Any, object]]


class Switch(NamedTuple):
    off: Callable[[], object]
    on: Callable[[], object]

    async def cycle(self, off_s: float, on_s: float) -> NoReturn:
        while True:
            self.off()
            try:
                await asyncio.sleep(off_s)
            finally:
                self.on()
            await asyncio.sleep(on_s)


@contextlib.asynccontextmanager
async def meanwhile(job: Fault) -> AsyncIterator[None]:
    task = asyncio.create_task(job())
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def ask(cluster: Cluster, path: str) -> Json:
    return json.loads(
        await asyncio.to_thread(fetch, f"{cluster.url}/v1/admin/{path}", cluster.manifest.admin_key)
    )


def named(report: Json) -> set[str]:
    found = {f"{each['part']} {each['name']}" for each in report["slow"]}
    found |= {f"firm {report['pace']['firm']}"} if report["pace"] else set()
    patterns = {
        "firm": r"No answer from (\S+)\.",
        "server": r"(\S+) is silent",
        "coordinator": r"(\S+) is not heard",
    }
    for (part, pattern), problem in itertools.product(patterns.items(), report["problems"]):
        found |= {f"{part} {name}" for name in re.findall(pattern, problem)}
    return found


async def assert_named(cluster: Cluster, culprit: str, how: str, fault: Fault) -> None:
    """Neither it nor any firm is named before the fault. Then it is, and no other firm is blamed with it."""

    def suspects(report: Json) -> set[str]:
        return {each for each in named(report) if each == culprit or each.startswith("firm ")}

    async with asyncio.timeout(PATIENCE_S):
        while suspects(report := await ask(cluster, "status")) or report["problems"]:
            await asyncio.sleep(LOOK_S)
    began = time.monotonic()
    async with meanwhile(fault):
        for _ in range(LOOKS):
            await asyncio.sleep(LOOK_S)
            if suspects(report := await ask(cluster, "status")) == {culprit}:
                print(f"{how} {culprit}: {time.monotonic() - began:.1f} s", report["pace"], report["slow"])
                return
    pytest.fail(f"{how} {culprit}: {[report[key] for key in ('problems', 'pace', 'slow')]}")


async def keep_writing(cluster: Cluster, lawyers: int, body: Callable[[int], Json]) -> None:
    numbers = itertools.count()

    async def write(user: Witness) -> NoReturn:
        while True:
            status, session = await user.call("POST", "/v1/sessions", json=body(next(numbers)))
            assert status in (201, 503, 504), session
            if status == 201:
                await follow(user, f"/v1/sessions/{session['id']}")

    async def follow(user: Witness, path: str) -> None:
        try:
            while not (await user.get(f"{path}?prompt=0"))["finish_reason"]:
                await asyncio.sleep(LOOK_S)
        finally:
            await user.call("POST", f"{path}/cancel")

    async with Witness(cluster) as user, asyncio.TaskGroup() as group:
        for _ in range(lawyers):
            group.create_task(write(user))


async def flood(url: str) -> None:
    """Requests that cost us much less than the gateway."""

    async def send() -> NoReturn:
        reader, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
        with contextlib.closing(writer):
            while True:
                writer.write(b"GET /health HTTP/1.1\r\nHost: x\r\n\r\n" * (owed := 30))
                while owed > 0:
                    owed -= (await reader.read(1 << 20)).count(b"HTTP/1.1 ")

    await asyncio.gather(*(send() for _ in range(50)))


async def storm(host: str, port: int, question: bytes) -> None:
    """Connections that each ask one thing."""

    async def call() -> NoReturn:
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(host, port)
                with contextlib.closing(writer):
                    writer.write(question)
                    await reader.read(1)

    await asyncio.gather(*(call() for _ in range(90)))


def client_hello() -> bytes:
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent := ssl.MemoryBIO()).do_handshake()
    return sent.read()


async def keep_sorting(store: sqlite3.Connection) -> NoReturn:
    """Another program's heavy transactions."""
    heavy = """BEGIN IMMEDIATE; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500000)
               SELECT count(DISTINCT random()) FROM n; ROLLBACK"""
    with ThreadPoolExecutor(1) as thread:
        while True:
            await asyncio.get_running_loop().run_in_executor(thread, store.executescript, heavy)
            await asyncio.sleep(0.02)


async def test_the_status_names_each_part_that_is_frozen_throttled_slowed_or_overloaded(
    start_cluster: Callable[..., Cluster],
) -> None:
    conditions = Conditions(FIRMS, drafter=Drafter("trigram", 6, 3), second_drafter=Drafter("trigram", 20))
    cluster = start_cluster(conditions, "--gateways", "2", "--max-entries", "1024", queue=False)

    def process(pid: int) -> Switch:
        return Switch(psutil.Process(pid).suspend, psutil.Process(pid).resume)

    def node(name: str) -> Switch:
        return process(cluster.manifest.process(name).pid)

    def long_prompt(number: int) -> Json:
        return request(number, prompt=[1000 + number, *range(1000, 3500)], max_tokens=1)

    async def keep_killing() -> NoReturn:
        while True:
            with contextlib.suppress(psutil.NoSuchProcess):
                for each in drafters(cluster, "second_drafter"):
                    each.kill()
            await asyncio.sleep(LOOK_S)

    with contextlib.closing(
        sqlite3.connect(
            Home(cluster.directory).node("store") / "store.db",
            PATIENCE_S,
            isolation_level=None,
            check_same_thread=False,
        )
    ) as store:
        switches = {
            "firm firm-01": node("firm-01/0"),
            "gateway gateway-1": node("gateway-1"),
            "drafter coordinator-0": process(drafters(cluster)[0].pid),
            "second_drafter coordinator-0": process(drafters(cluster, "second_drafter")[0].pid),
            "firm firm-02": Switch(partial(cluster.cut, 2), partial(cluster.heal, 2)),
            "store store": Switch(partial(store.execute, "BEGIN IMMEDIATE"), store.rollback),
            "server firm-00/0": node("firm-00/0"),
            "coordinator coordinator-0": node("coordinator-0"),
        }
        cycles = {"frozen": (3600, 0), "throttled": (0.87, 0.13), "slowed": (0.4, 0.02)}
        [(feed,)] = store.execute("SELECT address FROM coordinators")
        overloads = {
            "store store": partial(keep_sorting, store),
            "coordinator coordinator-0": partial(storm, *address.split(feed), client_hello()),
            "firm firm-01": partial(keep_writing, cluster, 12, long_prompt),
            "gateway gateway-1": partial(flood, cluster.manifest.urls[1]),
            "firm firm-02": partial(
                keep_writing, cluster, 12, partial(request, reconstruction="renormalize", k=1024)
            ),
        }
        async with meanwhile(partial(keep_writing, cluster, 4, partial(request, max_tokens=2000))):
            for (how, times), (culprit, switch) in itertools.product(cycles.items(), switches.items()):
                await assert_named(cluster, culprit, how, partial(switch.cycle, *times))
            for culprit, overload in overloads.items():
                await assert_named(cluster, culprit, "overloaded", overload)
            await assert_named(cluster, "second_drafter coordinator-0", "dead", keep_killing)


def short_draft(prompt: int, number: int) -> Json:
    return request(number, prompt=[1000 + number, *range(1000, 1000 + prompt)], max_tokens=20)


@pytest.mark.parametrize("part", ["drafter", "second_drafter"])
async def test_the_status_names_a_drafter_that_answers_promptly_but_has_too_much_to_read(
    start_cluster: Callable[..., Cluster], part: str
) -> None:
    first, second = (Drafter("trigram", 6, 300 * (part == each)) for each in ("drafter", "second_drafter"))
    conditions = Conditions((Firm(pass_ms=60),) * 3, drafter=first, second_drafter=second)
    cluster = start_cluster(conditions, queue=False)
    async with meanwhile(partial(keep_writing, cluster, 2, partial(request, max_tokens=200))):
        overload = partial(keep_writing, cluster, 12, partial(short_draft, 1000))
        await assert_named(cluster, f"{part} coordinator-0", "overloaded", overload)


async def test_the_status_names_a_link_between_twins_that_is_overloaded_throttled_or_cut(
    start_cluster: Callable[..., Cluster],
) -> None:
    """Without drafts, the sessions' own tokens fill at most a third of that link."""
    twins, other = Firm(pass_ms=60, servers=2, state_kib=128, lan_gbit_s=2), Firm(pass_ms=60)
    cluster = start_cluster(Conditions((twins, other, other)), "--draft-tokens", "0", queue=False)
    async with (
        interposed(cluster, 0) as lan,
        meanwhile(partial(keep_writing, cluster, SESSIONS, partial(request, max_tokens=2000))),
    ):
        link = Switch(partial(lan.suffer, "cut"), partial(lan.suffer, ""))
        faults: dict[str, Fault] = {
            "overloaded": partial(keep_writing, cluster, 12, partial(short_draft, 4000)),
            "throttled": partial(link.cycle, 0.87, 0.13),
            "cut": partial(link.cycle, 3600, 0),
        }
        for how, fault in faults.items():
            await assert_named(cluster, "twins firm-00", how, fault)
        link.off()
        config = cluster.directory / "config" / "firm-00-0.toml"
        command = [sys.executable, "-m", "enbanc", "worker", "status", "--config", str(config)]
        look = partial(subprocess.run, command, capture_output=True)
        async with asyncio.timeout(PATIENCE_S):
            while b"It has no link to firm-00/1." not in (await asyncio.to_thread(look)).stdout:
                await asyncio.sleep(LOOK_S)


async def test_a_long_reading_blames_nobody_and_a_draft_cancelled_in_a_freeze_blames_its_firm(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(Conditions((Firm(), Firm(), Firm(pass_ms=50, position_us=60))))
    log = cluster.directory / "logs" / "coordinator-0.log"

    async def command(*words: str) -> str:
        line = [sys.executable, "-m", "enbanc", "sessions", *words, "--dir", str(cluster.directory)]
        return await asyncio.to_thread(subprocess.check_output, line, text=True)

    async def waited() -> tuple[float, float]:
        found = await ask(cluster, f"sessions/{draft.id}/timing")
        return sum(each["seconds"] for each in found["causes"] if each["firm"] == "firm-01"), found["seconds"]

    async with Witness(cluster) as user, asyncio.timeout(3 * PATIENCE_S):
        [long] = await user.write([request(0, prompt=[*range(1000, 26_400)] * 5, max_tokens=2)])
        await until(lambda: long.id in log.read_text())
        while not (reason := (await user.session(long))["slow_reason"]):
            await asyncio.sleep(LOOK_S)
        assert reason.endswith("went on the firms' reading of the prompt.")
        assert "paused" not in dict(long.events)
        await user.call("DELETE", f"/v1/sessions/{long.id}")
        [draft] = await user.begin([request(1, max_tokens=2000)])
        await until(lambda: draft.tokens)
        with frozen_node(cluster, "firm-01/0"):
            while (before := await waited())[0] < max(5, 0.6 * before[1]):
                await asyncio.sleep(LOOK_S)
            await user.call("POST", f"/v1/sessions/{draft.id}/cancel")
            await user.finish()
            await until(lambda: draft.id in log.read_text())
        reason = (await user.session(draft))["slow_reason"]
        assert re.fullmatch(r"This draft took \d+ s\. Of that, \d+ s went on waiting for firm-01\.", reason)
        shown = await command("explain", draft.id)
        assert shown.splitlines()[4].strip().endswith("waiting for firm-01")
        assert draft.id in await command("slow", "--user", (await user.get("/v1/me"))["name"])
        assert draft.id not in await command("slow", "--until", "2020-01-01 10:42")
        await user.call("DELETE", f"/v1/sessions/{draft.id}")
        assert await ask(cluster, "slow-sessions") == {"data": []}
