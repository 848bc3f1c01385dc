"""How fast two servers hand over real state, and what that costs their passes.

    python -m enbanc.lab.bench.twins [--gbit-s 10] [--rounds 4] [--copy] [--python]

Each server is a process with a worker's own exchange and connections. State flows in every other phase, so
that passes with and without it see the same load on the machine. A first round, which opens the pipes, is
not counted.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from sys import setswitchinterval
from typing import NamedTuple

import numpy as np
import psutil
import uvloop

from enbanc.config import WorkerConfig
from enbanc.decoding.arrays import F32, I32
from enbanc.forest.work import NO_SOURCE, Terms
from enbanc.lab.ports import Ports
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model, States, Stretches
from enbanc.tuning import Tuning
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.certificates import Root
from enbanc.wire.identity.credentials import FIRMS_ROOT, Credentials, Role
from enbanc.worker.cache import Chore
from enbanc.worker.cache.chores import run_chores
from enbanc.worker.mirror import Mirror
from enbanc.worker.twins import books
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.twins.network import Twins

_PHASE_S, _SETTLE_S = 2.5, 0.75
_SESSIONS, _TOKENS = 64, 1 << 15
_BACKLOG = 4096


class Heavy(Model):
    """It has the state of 8 billion parameters in 16 bits. A pass streams 512 MiB of weights."""

    fingerprint, state_bytes = "heavy", 128 << 10

    def __init__(self, *, copies: bool, in_python: bool) -> None:
        """Without `copies`, states pass by reference, as if an accelerator moved them beside its passes."""
        self._copies, self._in_python = copies, in_python
        self.exported = 0
        self._layers = np.ones((64, 1024, 2048), np.float32)
        self._cache = np.ones((_BACKLOG * 2, self.state_bytes // 2), np.float16)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        vector = np.ones(2048, np.float32)
        for layer in self._layers:
            if self._in_python:
                sum(each * each for each in range(10_000))
            else:
                np.einsum("ij,j->i", layer, vector)
        return vector

    def export(self, stretches: Stretches) -> States:
        states = self._cache[: stretches.size]
        self.exported += len(states)
        return states.copy() if self._copies else states

    def absorb(self, stretches: Stretches, states: States) -> None:
        if states[-1, -1] != 1:
            raise ValueError("these are not the states that were sent")
        if self._copies:
            self._cache[: len(states)] = states


class Sample(NamedTuple):
    """One pass, with its planning."""

    flows: bool
    seconds: float
    cpu_s: float
    """Of every thread but the model's, and of its decrypters."""
    model_s: float
    """The CPU time of the model's thread, which other programs disturb less than `seconds`."""
    tokens: int


class Result(NamedTuple):
    samples: list[Sample]
    longest_stall_s: float
    """Of the event loop, which sends beats and answers."""
    alarms: int
    moved: int
    """All the tokens that it sent, or that it used."""


def mirror_of(model: Model, server: int, sessions: int, tokens: int) -> Mirror:
    """With unread texts, whose states server 1 is to take from server 0."""
    mirror = Mirror(model, 0, 1)
    mirror.forest.widen(sessions, sessions)
    for slot in range(sessions):
        terms = Terms(slot + 1, tokens + 1, 1, 0, 0, 0, 0, 0)
        mirror.forest.open(slot, slot, terms, np.arange(tokens) + slot)
    mirror.books = np.array([books.BLANK] * sessions, books.BOOK)
    mirror.mine, mirror.waits, mirror.evicted = np.zeros((3, sessions), np.bool_)
    mirror.sources = np.full(sessions, 0 if server else NO_SOURCE, np.uint8)
    return mirror


async def _serve(config: WorkerConfig, root: bytes, options: argparse.Namespace) -> Result:
    model = Heavy(copies=options.copy, in_python=options.python)
    mirror = mirror_of(model, number := config.server or 0, _SESSIONS, _TOKENS)
    spare = mirror_of(model, 0, 1, 2).forest
    books.warm(spare.slots, spare.tokens)
    exchange = Exchange({0: mirror}, Tuning())
    twins = Twins(config, exchange, lambda _: None, lambda: None, lambda: True)
    twins.trust(root, number)
    loop, thread, stalls = asyncio.get_running_loop(), ThreadPoolExecutor(1), [0.0]

    def run_pass(before: list[Chore], after: list[Chore]) -> float:
        began = time.thread_time()
        run_chores(before)
        model.probabilities(0, np.zeros(1, np.int32))
        run_chores(after)
        return time.thread_time() - began

    running = asyncio.create_task(twins.run(Credentials(config.identity, Role.FIRM)))
    while not exchange.linked:  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    watching = asyncio.create_task(_watch(stalls.append))
    samples, lasted_s, slots, turn = [], 0.05, mirror.forest.slots, 0
    helpers: list[psutil.Process] = []
    first = int(time.monotonic() / _PHASE_S / 2 + 2) * 2  # Both processes have the one clock.
    while (phase := (began := time.monotonic()) / _PHASE_S - first) < 2 * options.rounds:
        flows, cpu_s, taken = phase // 1 % 2 == 1, _cpu_s(helpers), exchange.taken
        if flows and not config.server and (slots["read"] - mirror.books["sent"]).sum() < _BACKLOG:
            turn = (turn + 1) % _SESSIONS
            slots["read"][turn] += min(round(options.gbit_s / 8e-9 * lasted_s / model.state_bytes), _BACKLOG)
        twins.deliver()
        chores = exchange.take(began, 1.0), exchange.give(began)
        twins.begin_pass(lasted_s)
        model_s = await loop.run_in_executor(thread, run_pass, *chores)
        twins.end_pass()
        lasted_s = time.monotonic() - began
        if phase < 0:
            helpers = await loop.run_in_executor(thread, psutil.Process().children)
        elif phase % 1 * _PHASE_S > _SETTLE_S:
            cpu_s = _cpu_s(helpers) - cpu_s - model_s
            samples.append(Sample(flows, lasted_s, cpu_s, model_s, exchange.taken - taken))
    await asyncio.sleep(1)  # for the other's last pass
    running.cancel()
    watching.cancel()
    return Result(samples, max(stalls), twins.alarms, model.exported + exchange.taken)


def _cpu_s(helpers: list[psutil.Process]) -> float:
    """Raises psutil.Error if the link has been lost, which spoils the run."""
    return time.process_time() + sum(sum(each.cpu_times()[:2]) for each in helpers)


async def _watch(note: Callable[[float], None]) -> None:
    while True:
        due = time.monotonic() + 0.01
        await asyncio.sleep(0.01)
        note(time.monotonic() - due)


def _server(config: WorkerConfig, root: bytes, options: argparse.Namespace) -> Result:
    setswitchinterval(0.0005)  # This and the next are as in a worker.
    keep_freed_memory()
    return uvloop.run(_serve(config, root, options))


def _report(sender: Result, receiver: Result) -> None:
    flowing = [each for each in receiver.samples if each.flows]
    gb_s = sum(x.tokens for x in flowing) * Heavy.state_bytes / 1e9 / sum(x.seconds for x in flowing)
    print(
        f"carried {8 * gb_s:.1f} Gbit/s; {receiver.moved / sender.moved:.0%} of all sent was used by the end"
    )
    for name, result in (("sender", sender), ("receiver", receiver)):
        quiet, busy = ([x for x in result.samples if x.flows == flows] for flows in (False, True))
        before, after = (statistics.mean(x.seconds for x in part) for part in (quiet, busy))
        in_cpu = statistics.mean(x.model_s for x in busy) / statistics.mean(x.model_s for x in quiet) - 1
        cores = sum(x.cpu_s for x in busy) / sum(x.seconds for x in busy)
        print(
            f"{name}: a pass {1e3 * before:.1f} ms, then {1e3 * after:.1f} "
            f"({after / before - 1:+.1%}, and {in_cpu:+.1%} in CPU time); "
            f"{cores / max(gb_s, 1e-3):.2f} CPU s/GB beside the model; "
            f"loop held {1e3 * result.longest_stall_s:.0f} ms at most; {result.alarms} alarms"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gbit-s", type=float, default=10, help="how much state is offered")
    parser.add_argument("--rounds", type=int, default=4, choices=range(1, 17), help="of 5 s each")
    parser.add_argument("--copy", action="store_true", help="the model copies each state within its pass")
    parser.add_argument("--python", action="store_true", help="passes hold the interpreter lock")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(Ports()) as ports,
        ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool,
    ):
        authority = Authority.create(Path(folder))
        identity = str(authority.issue(Role.FIRM, "firm", Path(folder, "firm")))
        root = Root.load(Path(folder, FIRMS_ROOT).read_bytes()).pem()
        addresses = [f"127.0.0.1:{ports.reserve()}" for _ in range(2)]
        configs = [
            WorkerConfig(
                firm="firm", identity=identity, models=["-"], coordinators=["-:1"], server=at, twins=addresses
            )
            for at in range(2)
        ]
        _report(*pool.map(_server, configs, [root] * 2, [options] * 2))


if __name__ == "__main__":
    main()
