"""A firm starts and stops copies of one server while lawyers write, and never speaks to the operator."""

import asyncio
import contextlib
import re
from pathlib import Path

import aiohttp
import pytest

from enbanc.lab.ports import Ports
from tests.coordinator.consortium import COORDINATORS, FIRMS, Consortium, installed
from tests.promises.test_crashes import progress
from tests.promises.witness import PATIENCE_S, Witness, request

pytestmark = pytest.mark.heavy
_, FIRM = FIRMS


async def readiness(port: int) -> int | None:
    with contextlib.suppress(aiohttp.ClientError):
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/ready") as answer:
            return answer.status
    return None


async def status_says(consortium: Consortium, words: str, *, so: bool = True) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while (words in await consortium.run("status", expect=None)) != so:
            pass


async def test_identical_servers_come_and_go(tmp_path: Path) -> None:
    with contextlib.closing(Ports()) as ports:
        twins = [f"--twins=127.0.0.1:{ports.reserve()}" for _ in range(3)]
        probes = {name: ports.reserve() for name in ("b", "c", "d")}
        async with installed(tmp_path) as consortium, Witness(consortium) as ada:

            async def start(name: str) -> int:
                """On an accelerator of its own, which makes it another machine."""
                flags = "--config", f"{FIRM}/worker.toml", f"--metrics=127.0.0.1:{probes[name]}", *twins
                await consortium.start(name, "worker", *flags, "--pass-ms=50", CUDA_VISIBLE_DEVICES=name)
                async with asyncio.timeout(PATIENCE_S):
                    while await readiness(probes[name]) != 200:  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
                return int(re.findall(r"event=numbered server=(\d+)", consortium.log(name))[-1])

            assert sorted(await asyncio.gather(start("b"), start("c"))) == [1, 2]
            for name in "b", "c":
                await consortium.logged(name, "twin linked")
                await consortium.logged(name, "event=attached", len(COORDINATORS))
            await consortium.restart_worker(FIRMS[0], "--pass-ms=200")
            sessions = await ada.begin([request(seed, max_tokens=3000) for seed in range(6)])
            await progress(sessions, 3)
            asked = await consortium.run("worker", "status", "--config", f"{FIRM}/worker.toml", expect=3)
            assert "give --server one of 0, 1, 2" in asked

            await consortium.stop(FIRM)
            assert f"{FIRM}/0" not in await consortium.run("status")
            await progress(sessions, 3)

            [number] = re.findall(r"event=numbered server=(\d+)", consortium.log("b"))
            for successor in "b", "d":
                consortium.nodes["b"].kill()
                await status_says(consortium, f"{FIRM}/{number} is silent")
                await progress(sessions, 3)
                assert (await start(successor) == int(number)) == (successor == "b")
                await status_says(consortium, " is silent", so=False)
                await consortium.logged(successor, "twin linked", 1 + (successor == "b"))
            await consortium.run("status")

            for session in sessions:
                await ada.call("POST", f"/v1/sessions/{session.id}/cancel")
            await ada.finish()
            for session in sessions:
                session.body["max_tokens"] = len(session.tokens)
                consortium.assert_right(session)
