"""Runs a program for the tokens of one forward pass, on several threads.

A stage is cut into tasks, which threads claim by counting. No thread has a share of its own, so one that
is late or has lost its core holds up at most the tasks that it has claimed.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I64, Records
from enbanc.jit import lean_kernel
from enbanc.models.hf.attention import QUERIES, attend
from enbanc.models.hf.experts import STRIP, multiply_experts, scratch_floats
from enbanc.models.hf.graph import ATTEND, EXPERTS_UP, LINEAR, Graph
from enbanc.models.hf.matmul import PANEL, project
from enbanc.models.hf.native import (
    CACHE_LINE,
    FLOAT,
    aligned,
    count_of,
    count_up,
    floats,
    integers,
    prefetch,
    sched_yield,
)
from enbanc.models.hf.program import Program, lay_out
from enbanc.models.hf.steps import run_token

ROWS = 256
"""The most tokens of one forward pass."""
_TASK_ROWS = 96  # of a matrix product
_CLAIM_ROWS = 192
"""A claim takes up to 0.5 µs between distant cores, so it is for about this many rows of panels."""
_SPINS = 2000  # before a waiting thread offers its core to others
_COUNTERS = 16  # words for each stage: tasks claimed and tasks done, a cache line apart


class _Selection(NamedTuple):
    """The rows of the pass that a stage works on."""

    rows: I64
    blocks: I64
    """Where each run of `rows` that attends together starts, and then where the last one ends."""


@lean_kernel
def _tasks_of(instruction: np.void, layers: I64, chosen: _Selection) -> int:
    if instruction["operation"] == LINEAR:
        return int(-(-instruction["columns"] // PANEL) * -(-len(chosen.rows) // _TASK_ROWS))
    if instruction["operation"] == ATTEND:
        return int(layers[instruction["number"], 1] * (len(chosen.blocks) - 1))
    return int(-(-instruction["columns"] // (PANEL * STRIP))) if len(chosen.rows) else 0


@lean_kernel
def _linear(instruction: np.void, task: int, rows: I64, scratch: int) -> None:
    parts = -(-len(rows) // _TASK_ROWS)
    panel, part = divmod(task, parts)
    own = rows[part * _TASK_ROWS :][:_TASK_ROWS]
    table = integers(scratch, 2 * len(own))
    for at, row in enumerate(own):
        table[at] = instruction["first"][0] + row * instruction["first"][1]
        table[len(own) + at] = instruction["out"][0] + row * instruction["out"][1]
    weights, bits, depth = instruction["weights"], instruction["bits"], instruction["size"]
    project(weights, bits, depth, panel, scratch, scratch + 8 * len(own), panel * PANEL * FLOAT, len(own))


@lean_kernel
def _attend(
    instruction: np.void, task: int, layers: I64, rows: Records, chosen: _Selection, scratch: int
) -> None:
    head, block = divmod(task, len(chosen.blocks) - 1)
    own = chosen.rows[chosen.blocks[block] : chosen.blocks[block + 1]]
    layer, extras = layers[instruction["number"]], instruction["second"][0] if instruction["size"] else 0
    attend(rows, own, layer, head, instruction["first"], instruction["out"], extras, scratch)


@lean_kernel
def _fetch_inputs(instruction: np.void, rows: I64) -> None:
    """Other cores wrote most of them. Asked for all at once, they come far sooner than line by line."""
    for row in rows:
        for at in range(0, instruction["size"] * FLOAT, CACHE_LINE):
            prefetch(instruction["first"][0] + row * instruction["first"][1] + at)


@lean_kernel
def _work(
    program: Program,
    rows: Records,
    every: _Selection,
    wanted: _Selection,
    out: F32,
    counters: I64,
    threads: int,
    thread: int,
    scratch: int,
) -> None:
    """Each thread runs this. It returns when the whole pass is done."""
    for stage in range(len(program.stages) - 1):
        instructions = program.instructions[program.stages[stage] : program.stages[stage + 1]]
        chosen = every if stage < program.storing else wanted
        tasks = len(chosen.rows) if len(instructions) and stage % 2 == 0 else 0
        for instruction in instructions[: len(instructions) * (stage % 2)]:
            tasks += _tasks_of(instruction, program.layers, chosen)
        if tasks == 0:
            continue
        claim = min(-(-tasks // threads), -(-_CLAIM_ROWS // len(chosen.rows)) if stage % 2 else tasks)
        claimed = counters.ctypes.data + stage * _COUNTERS * 8
        done = claimed + _COUNTERS * 4
        at = first = 0  # the instruction that this thread has reached, and the number of its first task
        finished = fetched = 0  # tasks, and the address of the last input that was prefetched
        start = count_up(claimed, claim)
        while start < tasks:
            for task in range(start, min(start + claim, tasks)):
                finished += 1
                if stage % 2 == 0:
                    index, result = chosen.rows[task], out.ctypes.data + task * out.shape[1] * FLOAT
                    run_token(instructions, program.layers, rows[index], index, thread, result, scratch)
                    continue
                while task >= first + _tasks_of(instructions[at], program.layers, chosen):
                    first += _tasks_of(instructions[at], program.layers, chosen)
                    at += 1
                if instructions[at]["operation"] == ATTEND:
                    _attend(instructions[at], task - first, program.layers, rows, chosen, scratch)
                    continue
                if instructions[at]["operation"] != LINEAR:
                    multiply_experts(instructions[at], task - first, chosen.rows, scratch)
                    continue
                if threads > 1 and fetched != instructions[at]["first"][0]:
                    fetched = instructions[at]["first"][0]
                    _fetch_inputs(instructions[at], chosen.rows)
                _linear(instructions[at], task - first, chosen.rows, scratch)
            start = count_up(claimed, claim) if start + claim < tasks else tasks
        if count_up(done, finished) + finished < tasks:
            _wait(done, tasks)


@lean_kernel
def _wait(counter: int, count: int) -> None:
    spins = 0
    while count_of(counter) < count:
        spins += 1
        if spins > _SPINS:
            sched_yield()


@lean_kernel
def _fill_in(program: Program, rows: Records) -> None:
    tokens, positions = program.inputs[0], program.inputs[1]
    for index, row in enumerate(rows):
        floats(tokens[0] + index * tokens[1], 1)[0] = row["token"]
        floats(positions[0] + index * positions[1], 1)[0] = row["position"]


class Machine:
    def __init__(self, graph: Graph, size: int, threads: int) -> None:
        self._program, self._memory = lay_out(graph, ROWS, threads)
        self._size = size
        self._group = max(layer.heads // layer.shared_heads for layer in graph.layers)
        self._value_size = max(layer.value_size for layer in graph.layers)
        instructions = self._program.instructions
        mixtures = instructions[instructions["operation"] == EXPERTS_UP]
        needs = [scratch_floats(each["matrices"], ROWS * each["number"]) for each in mixtures]
        needs += [layer.shared_heads * (layer.key_size + layer.value_size) for layer in graph.layers]
        self._scratch = [aligned(max(needs)) for _ in range(threads)]
        self.helpers = ThreadPoolExecutor(max(threads - 1, 1), "model")
        """All threads but the caller's. They are free between passes."""

    def run(self, rows: Records, wanted: I64) -> F32:
        """Store the keys and values of all `rows`, and return the probabilities after those `wanted`.

        The rows of one cache are adjacent and in order of slot, and `wanted` is in order too.
        """
        scratch = max(QUERIES, self._group) * (int(rows["slot"].max()) + self._value_size + 4 * PANEL)
        if scratch > len(self._scratch[0]):
            self._scratch = [aligned(2 * scratch) for _ in self._scratch]
        out = np.empty((len(wanted), self._size), np.float32)
        selections = self._select(rows, np.arange(len(rows))), self._select(rows, wanted)
        # Each pass has its own counters, so a helper that starts after its end finds nothing to claim.
        counters = aligned(len(self._program.stages) * _COUNTERS, np.int64)
        shared = (self._program, rows, *selections, out, counters, len(self._scratch))
        _fill_in(self._program, rows)
        for thread in range(1, len(self._scratch)):
            self.helpers.submit(_work, *shared, thread, self._scratch[thread].ctypes.data)
        _work(*shared, 0, self._scratch[0].ctypes.data)
        return out

    def _select(self, rows: Records, chosen: I64) -> _Selection:
        caches, most = rows["pages"][chosen].tolist(), max(QUERIES // self._group, 1)
        starts: list[int] = []
        for at, cache in enumerate(caches):
            if not starts or cache != caches[at - 1] or at - starts[-1] == most:
                starts.append(at)
        return _Selection(chosen, np.array([*starts, len(caches)], np.int64))
