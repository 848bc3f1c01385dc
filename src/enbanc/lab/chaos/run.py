"""One run: keep the load on, inject each fault in turn, and wait until the cluster is whole again."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.bench.load import enrol
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents
from enbanc.lab.chaos.clients import Clients, now
from enbanc.lab.chaos.disks import can_lose_writes
from enbanc.lab.chaos.faults import Fault, schedule
from enbanc.lab.chaos.record import Episode, Recording
from enbanc.lab.chaos.site import Site
from enbanc.lab.conditions import Conditions
from enbanc.lab.home import Home
from enbanc.lab.manifest import read_manifest
from enbanc.lab.topology import StoreKind, of_role
from enbanc.models.standins import held_out_documents


@dataclass(frozen=True, kw_only=True)
class Plan:
    seed: int
    sessions: int
    conditions: Conditions
    store: StoreKind
    spares: bool
    """Whether every firm has a second server, and not only those that are hit."""
    faults: list[str]
    hold_s: float
    away_s: float
    calm_s: float
    """Between the cluster being whole again and the next fault."""


async def inject(directory: Path, plan: Plan, say: Callable[[str], None]) -> Recording:
    """Start a cluster in `directory`, and put it through the plan's faults."""
    choose = random.Random(plan.seed)
    faults = schedule(plan.faults, plan.store, choose)
    shims, cells = any(x.needs_shims for x in faults), any(x.needs_cells for x in faults)
    if not can_lose_writes():
        say("Without root and loop devices, a loss of power keeps unflushed writes and does not test fsync.")
    episodes: list[Episode] = []
    with Site(directory, plan.conditions, plan.store, spares=plan.spares, shims=shims, cells=cells) as site:
        await site.started()
        async with _load(directory, plan.seed, plan.sessions) as clients:
            going = await clients.progress()
            for fault in faults:
                await asyncio.sleep(plan.calm_s)
                if not going:
                    break
                target = choose.choice(await site.holders(fault.role))
                say(f"{fault.name}: {target}")
                episodes.append(episode := await _suffer(site, fault, target, plan))
                if missing := await site.whole():
                    episode.missing = missing
                else:
                    episode.rejoined = now()
                going = await clients.progress() and not missing
            await asyncio.sleep(plan.calm_s)
    return _record(directory, clients, episodes)


async def watch(directory: Path, seed: int, sessions: int, stop: asyncio.Event) -> Recording:
    """Load and record the cluster that `directory` describes, while somebody else injects the faults."""
    async with _load(directory, seed, sessions) as clients:
        await stop.wait()
        await clients.progress()
    return _record(directory, clients, [])


async def _suffer(site: Site, fault: Fault, target: str, plan: Plan) -> Episode:
    began = now()
    async with fault.inject(site, target):
        start = now()
        await asyncio.sleep(plan.away_s if fault.role == "firm" else plan.hold_s)
        diagnosis = await site.diagnose() if fault.half else None
        end = now()
    return Episode(
        fault=fault.name,
        target=target,
        began=began,
        start=start,
        end=end,
        outage=fault.outage,
        silenced=of_role("worker", target.split()) if fault.silences else [],
        away=[target] if fault.role == "firm" else [],
        goal_s=fault.goal_s,
        diagnosis=diagnosis,
    )


@contextlib.asynccontextmanager
async def _load(directory: Path, seed: int, sessions: int) -> AsyncIterator[Clients]:
    manifest = read_manifest(directory)
    tokenizer = Tokenizer.from_bytes(Home(directory).tokenizer.read_bytes())
    workload = Generated(SHAPES["peak"], seed, Precedents(held_out_documents(), tokenizer), sessions)
    users = [f"chaos-{now():.0f}-{lane}" for lane in range(sessions)]
    keys = await enrol(manifest.url, manifest.admin_key, users)
    clients = Clients(manifest.urls, {user: keys[user] for user in users}, workload)
    async with clients.playing():
        yield clients


def _record(directory: Path, clients: Clients, episodes: Sequence[Episode]) -> Recording:
    roster = msgspec.json.decode((directory / "rosters" / "current.json").read_bytes(), type=Roster)
    return Recording(
        roster=roster, stories=clients.stories, histories=clients.histories, episodes=list(episodes)
    )
