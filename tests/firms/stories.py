"""An installation under load. `python -m tests.firms.stories STORY FOLDER` prints the longest waits."""

import asyncio
import contextlib
import json
import re
import sys
import time
from pathlib import Path

from enbanc.lab.chaos.network import isolate
from tests.firms.installation import BALANCER, FRONT, PROXY, Installation
from tests.firms.lawyers import Lawyers
from tests.promises.witness import PATIENCE_S
from tests.upgrade.releases import unpack

LAST_RELEASE = "15a38c7f"
NEW: dict[str, str] = {}


def by_name(machines: str) -> list[str]:
    """How a worker without discovery uses the front."""
    return [f"{machine}.{FRONT}" for machine in machines]


async def takes_sessions(site: Installation, name: str) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not (await sessions(site)).get(name):  # noqa: ASYNC110
            await asyncio.sleep(0.1)


async def sessions(site: Installation) -> dict[str, int]:
    return {
        each["name"]: each["sessions"] for each in (await site.ask("GET", "/v1/admin/status"))["coordinators"]
    }


async def readiness(site: Installation, ready: int) -> str:
    """What the new command says, once the running release has noticed so many firms."""
    async with asyncio.timeout(PATIENCE_S):
        while str((await site.ask("GET", "/v1/admin/status"))["problems"]).count("firm-") < ready:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    said = await site.run("status", "--upgrade", release=NEW, expect=int(ready < len(site.firms)))
    assert said.count(": ready") == ready, said
    return said


async def upgrade(folder: Path, stack: contextlib.ExitStack) -> dict[str, float]:
    """Firms 0 and 1 end behind the proxy and 2 and 3 behind the balancer. 4 and 5 dial only their lists."""
    old, site = unpack(LAST_RELEASE), Installation(folder, 6, stack)
    early, proxied, *balanced, late, listing = site.firms
    await site.compile(old)
    await site.compile(NEW)
    await site.open(old)
    site.wall_in(early)
    await asyncio.gather(
        site.join(early, by_name("ab"), old, "--proxy", PROXY),
        *(site.join(firm, by_name("ab"), old) for firm in (proxied, *balanced, late)),
        site.join(listing, by_name("abcd"), old),
    )
    await site.seat(old)
    ways = {early: [], proxied: ["--coordinators", FRONT, "--proxy", PROXY], listing: ["--no-discover"]}
    ways |= {firm: ["--coordinators", BALANCER] for firm in balanced}
    async with (lawyers := Lawyers(site)).drafting():
        async with lawyers.step("five firms start new servers"):
            await asyncio.gather(*(site.start_successor(firm, NEW, *way) for firm, way in ways.items()))
            said = await readiness(site, ready=len(ways))
            assert f"{late}: no server of this release is waiting" in said, said
        async with lawyers.step("the last firm starts one"):
            await site.start_successor(late, NEW, "--no-discover")
            assert "Every firm is ready" in await readiness(site, ready=len(site.firms))
        async with lawyers.step("the operator restarts", no_coordinator=True):
            await site.stop("gateway", "a", "b")
            for firm in proxied, *balanced:
                site.wall_in(firm)
            for name in "gateway", "a", "b":
                site.start_operator(name, NEW)
            await asyncio.gather(*(site.attached(firm, "ab") for firm in site.firms))
        async with lawyers.step("the old servers stop"):
            await site.stop(*(f"old {firm}" for firm in site.firms))
        async with lawyers.step("a coordinator is added that one firm does not list"):
            site.start_operator("c", NEW)
            await asyncio.gather(*(site.attached(firm, "c") for firm in site.firms if firm != late))
        assert (await sessions(site))["c"] == 0
        async with lawyers.step("the late firm restarts"):
            await site.stop(late)
            site.start_worker(late, NEW)
            await site.attached(late, "abc")
        async with lawyers.step("a coordinator is retired"):
            await takes_sessions(site, "a")
            await site.stop("a")
        async with lawyers.step("a coordinator is added"):
            site.start_operator("d", NEW)
            await site.logged("d", "event=listening")
            added_at = time.monotonic()
            await takes_sessions(site, "d")
            idle_s = round(time.monotonic() - added_at, 2)
        async with lawyers.step("a front is killed"):
            site.nodes["front-a"].kill()
            await asyncio.to_thread(site.nodes["front-a"].wait)
        async with lawyers.step("the path is checked"):
            said = await site.run(
                "worker", "check", "--config", f"{early}/worker.toml", on=early, release=NEW
            )
            assert re.findall(r"ok +(\w): .* through the proxy", said) == ["b", "c", "d"], said
            firms = (await site.ask("GET", "/v1/admin/status"))["firms"]
    assert [firm["state"] for firm in firms] == ["serving"] * len(site.firms), firms
    return lawyers.waits | {"the new coordinator is idle": idle_s}


async def lost_front(folder: Path, stack: contextlib.ExitStack) -> dict[str, float]:
    """Each machine with a front vanishes in turn, and with it its coordinator."""
    site = Installation(folder, 2, stack)
    await site.compile(NEW)
    await site.open(NEW)
    await asyncio.gather(*(site.join(firm, [FRONT], NEW) for firm in site.firms))
    await site.seat(NEW)
    async with (lawyers := Lawyers(site)).drafting():
        for lost, other in "ab", "ba":
            async with lawyers.step(f"{lost} is lost"):
                await takes_sessions(site, other)
                site.network.cut(site.machines[lost][0], "from", "to")
                site.nodes[lost].kill()
            async with lawyers.step(f"{lost} is back"):
                site.network.heal(site.machines[lost][0], "from", "to")
                site.start_operator(lost, NEW)
                await site.logged(lost, "event=listening")
                await takes_sessions(site, lost)
    return lawyers.waits


if __name__ == "__main__":
    isolate()
    with contextlib.ExitStack() as cleanup:
        story = {"upgrade": upgrade, "lost_front": lost_front}[sys.argv[1]]
        print(json.dumps(asyncio.run(story(Path(sys.argv[2]), cleanup))))
