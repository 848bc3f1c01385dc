"""`enbanc bench heavy`: what 100 lawyers get while one other user leans on the service."""

import asyncio
import contextlib
import multiprocessing
import random
import resource
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import msgspec
import numpy as np
import psutil
import uvloop

from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.bench import builtin
from enbanc.lab.bench.heavy_cases import CASES, LONG_TOKENS, HeavyUser, cache_survives, furnish, press
from enbanc.lab.bench.load import Load, Timing, enrol, play, prepare
from enbanc.lab.bench.workloads import RAMP_S, Precedents, WorkloadError
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.home import Home
from enbanc.models.standins import held_out_documents

LAWYERS = 100
HISTORY = 20_000
TIMING = Timing(warm_up_s=RAMP_S, window_s=20, limit_s=10)
CAP_MB = 1000
"""For the first gateway and its helper processes together."""
_HELPER_MB, _CODE_MB = 40, 120
"""A limit on data leaves out the programs and libraries mapped from files, so `_CODE_MB` is kept back."""
_PROBE_S = 0.2
_NOBODY = "nobody"


class Outcome(msgspec.Struct, frozen=True):
    case: str
    tokens_per_s: float
    """For each of the other lawyers, over the window, their waits included."""
    first_token_s: tuple[float, float]
    """Their median and 99th percentile. A session with no token counts as an endless wait."""
    longest_key_check_s: float
    gateway_mb: int
    """The most that the first gateway and its helper processes held together."""
    her_statuses: dict[int, int]
    cache_survived: bool | None
    """Whether a lawyer's cached prompt outlasted her flood, in the cases that have one."""

    def __str__(self) -> str:
        p50, p99 = self.first_token_s
        answers = ", ".join(f"{count:,} x {status}" for status, count in sorted(self.her_statuses.items()))
        return (
            f"{self.case:18}{self.tokens_per_s:6.1f} tokens/s; first token p50 {p50:.2f} s, "
            f"p99 {p99:.2f} s; key check {self.longest_key_check_s:.2f} s; "
            f"gateway {self.gateway_mb:,} MB; she got {answers or 'nothing'}"
            + {None: "", True: "; the cache survived", False: "; THE CACHE WAS EMPTIED"}[self.cache_survived]
        )


def chosen(names: str) -> list[str]:
    """The cases in a comma-separated list, or all for an empty one."""
    cases = names.split(",") if names else list(CASES)
    if unknown := [name for name in cases if name not in CASES]:
        raise WorkloadError(f"{unknown[0]} is not one of the heavy cases: {', '.join(CASES)}")
    return cases


def measure(
    cluster: Cluster, cases: Sequence[str], seed: int, timing: Timing, say: Callable[[str], None]
) -> Iterator[Outcome]:
    """Each case in turn, between two runs with no heavy user. The lawyers' requests are the same in all."""
    manifest = cluster.manifest
    tokenizer = Tokenizer.from_bytes(Home(cluster.directory).tokenizer.read_bytes())
    precedents = Precedents(held_out_documents(), tokenizer)
    workload = builtin.generate("peak", seed, precedents, LAWYERS)
    keys = asyncio.run(enrol(manifest.url, manifest.admin_key, [*workload.users, "heavy"]))
    starts = random.Random(seed).choices(precedents.starts(LONG_TOKENS), k=1000)
    long, short = precedents.prompt(starts[0], LONG_TOKENS), [precedents.prompt(at, 300) for at in starts]
    user = HeavyUser(manifest.url, keys["heavy"], long, short)
    say("Writing the heavy user's history")
    asyncio.run(furnish(user, HISTORY if any(CASES[name].needs_history for name in cases) else 0))
    load = Load(workload, timing, [manifest.url], keys, {})
    with _capped(psutil.Process(manifest.process("gateway-0").pid), say):
        for name in _NOBODY, *cases, _NOBODY:
            yield _measure_one(cluster, load, user, name)


@contextlib.contextmanager
def _capped(gateway: psutil.Process, say: Callable[[str], None]) -> Iterator[None]:
    """Splits `CAP_MB` between the gateway and its helpers. The kernel refuses any of them more."""
    if not hasattr(gateway, "rlimit"):
        say("This system cannot cap the gateway's memory")
        yield
        return
    caps = dict.fromkeys(gateway.children(), _HELPER_MB)
    caps[gateway] = CAP_MB - _CODE_MB - sum(caps.values())
    say(f"Capping the gateway's data at {caps[gateway]} MB, and any helper's at {_HELPER_MB}")
    with contextlib.ExitStack() as stack:
        for process, mb in caps.items():
            before = process.rlimit(resource.RLIMIT_DATA)
            process.rlimit(resource.RLIMIT_DATA, (mb * 10**6, before[1]))
            stack.callback(process.rlimit, resource.RLIMIT_DATA, before)
        yield


def _measure_one(cluster: Cluster, load: Load, user: HeavyUser, name: str) -> Outcome:
    manifest, timing = cluster.manifest, load.timing
    floods = name in CASES and CASES[name].flood
    survived = asyncio.run(cache_survives(user, name, manifest.user_key)) if floods else None
    played, (key_check_s, memory, statuses) = play(load, partial(_watch, cluster, user, name, timing))
    waits = [
        np.inf if record.first is None else record.first - record.submitted
        for record in played.records
        if record.submitted >= timing.warm_up_s
    ]
    p50, p99 = np.percentile(waits or [np.inf], [50, 99], method="higher")
    speed = sum(record.in_window for record in played.records) / LAWYERS / timing.window_s
    first_token_s = float(p50), float(p99)
    return Outcome(name, speed, first_token_s, key_check_s, memory >> 20, dict(statuses), survived)


def _watch(
    cluster: Cluster, user: HeavyUser, name: str, timing: Timing, _: Callable[[], bool]
) -> tuple[float, int, Counter[int]]:
    """Plays the case through the window, in another process, and probes the gateway until she is done."""
    manifest, opens = cluster.manifest, time.monotonic() + timing.warm_up_s
    gateway = psutil.Process(manifest.process("gateway-0").pid)
    key_check_s, memory = 0.0, 0
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), prepare) as pool:
        pressing = pool.submit(_press, user, name, opens, timing.window_s)
        time.sleep(timing.warm_up_s)
        while (began := time.monotonic()) < opens + timing.window_s or not pressing.done():
            with contextlib.suppress(OSError):  # its time-out then counts as the wait
                fetch(f"{manifest.url}/v1/me", manifest.user_key)
            key_check_s = max(key_check_s, time.monotonic() - began)
            memory = max(memory, sum(each.memory_info().rss for each in (gateway, *gateway.children())))
            time.sleep(_PROBE_S)
        return key_check_s, memory, pressing.result()


def _press(user: HeavyUser, name: str, opens: float, seconds: float) -> Counter[int]:
    if name == _NOBODY:
        return Counter()
    time.sleep(max(opens - time.monotonic(), 0))
    return uvloop.run(press(user, name, seconds))
