"""Three sites in network namespaces, of which the primary's goes dark: no reset tells anybody."""

import asyncio
import contextlib
import itertools
import json
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from enbanc.lab import processes
from enbanc.lab.bench import verify
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.workloads import Request
from enbanc.lab.chaos.machine import Machine
from enbanc.lab.chaos.network import Network, isolate
from enbanc.lab.cluster import fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.lab.home import Home
from enbanc.lab.spread import prepare, read_spread
from enbanc.lab.topology import Host, Hosts
from enbanc.replica.health.status import survey
from tests.sites.lawyers import Lawyers

_SITES = range(3)
_LANES = range(6)
_PATIENCE_S = 240
_NEVER_S = 3600


class _Drafts:
    """Three lanes are sure to have a stream open, and three keep starting anew."""

    def requests(self, lane: int) -> Iterator[Request]:
        body = {"prompt": "The Tenant", "max_tokens": 4000 if lane < 3 else 20, "ignore_eos": True}
        return (Request(0, "lawyer", body | {"seed": seed}) for seed in itertools.count(lane, len(_LANES)))


def _serves(url: str, key: str) -> bool:
    with contextlib.suppress(OSError):
        return bool(fetch(f"{url}/ready") and fetch(f"{url}/v1/sessions", key))
    return False


async def _until(condition, playing: asyncio.Task[None] | None = None) -> None:
    async with asyncio.timeout(_PATIENCE_S):
        while not (await condition() or (playing and playing.done())):  # noqa: ASYNC110
            await asyncio.sleep(0.2)


async def lose_the_primarys_site(folder: Path, stack: contextlib.ExitStack) -> list[Attempt]:
    network = stack.enter_context(contextlib.closing(Network()))
    layout = {f"site-{n}": [f"store-{n}", f"coordinator-{n}", f"gateway-{n}"] for n in _SITES}
    layout["firms"] = ["firm-00/0", "firm-01/0", "firm-02/0"]
    machines = [Machine(folder, name, *network.add()) for name in layout]
    hosts = Hosts([Host(each.name, each.address, layout[each.name]) for each in machines])
    manifest = prepare(folder, hosts, Conditions((Firm(pass_ms=100),) * 3))
    stores = [str(read_spread(Home(folder)).addresses[f"store-{n}"]) for n in _SITES]
    stack.callback(lambda: processes.kill(each.supervisor for each in machines if each.running))
    for machine in machines:
        machine.power_on()

    async def roles() -> list[str]:
        return [each.role if each else "" for each in await survey(stores, folder / "identities/store-0")]

    async def whole() -> bool:
        served = all(_serves(url, manifest.user_key) for url in manifest.urls)
        return served and sorted(await roles()) == ["primary", "standby", "standby"]

    async def everybody_has_text() -> bool:
        """A second on, so that no text which was under way passes for it."""
        fresh = [each for each in lawyers.records if (each.last or 0) > since + 1]
        return {each.lane for each in fresh if each.lane < 3 or each.submitted > since} == set(_LANES)

    await _until(whole)
    # No timeout of the client's can rescue it, so the test needs no limit that a slow machine would miss.
    lawyers = Lawyers(manifest.urls, {"lawyer": manifest.user_key}, timeout_s=_NEVER_S, silence_s=_NEVER_S)
    over, since = threading.Event(), time.time()
    playing = asyncio.create_task(asyncio.to_thread(lawyers.play, _Drafts(), _LANES, over.is_set))
    with contextlib.ExitStack() as outage:
        outage.callback(over.set)
        await _until(everybody_has_text, playing)
        await _until(whole)
        lost = machines[(await roles()).index("primary")]
        network.cut(lost.address, "from", "to")
        outage.callback(network.heal, lost.address, "from", "to")
        processes.kill([lost.supervisor])
        since = time.time()
        await _until(everybody_has_text, playing)
    await playing
    assert not verify.compare(folder, lawyers.records)
    return lawyers.records


if __name__ == "__main__":
    isolate()
    with contextlib.ExitStack() as cleanup:
        drafts = asyncio.run(lose_the_primarys_site(Path(sys.argv[1]), cleanup))
    waits = max(each.longest_pause for each in drafts), max(each.first_token_s for each in drafts)
    print(json.dumps(dict(zip(("pause", "first token"), waits, strict=True))))
