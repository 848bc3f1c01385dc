"""Runs a program for the tokens of one forward pass, on several threads.

A stage is cut into tasks, which threads claim by counting. Any thread can claim any task, so one that
is late or has lost its core holds up at most the tasks that it has claimed.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I64, Records
from enbanc.jit import lean_kernel
from enbanc.models.errors import ModelError
from enbanc.models.hf.attention import QUERIES, attend
from enbanc.models.hf.experts import STRIP, multiply_experts, scratch_floats
from enbanc.models.hf.graph import ATTEND, EXPERTS_UP, LINEAR, Graph
from enbanc.models.hf.integer import BLOCK, ROUNDED
from enbanc.models.hf.lone import SPINS, multiply_row, new_desks, only_products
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
_OWN_ROWS = 32
"""With this many rows for each thread, each starts on rows of its own, which stay in its core's cache."""
_CLAIM_ROWS = 192
"""A claim takes up to 0.5 µs between distant cores, so it is for about this many rows of panels."""


class Float16Overflow(ModelError):
    """A pass could not keep a key or value, so its scores are not the model's."""


class _Selection(NamedTuple):
    """The rows of the pass that a stage works on."""

    rows: I64
    blocks: I64
    """Where each run of `rows` that attends together starts, and then where the last one ends."""
    parts: int
    """How many runs of rows a matrix product is cut into."""
    shares: int
    """How many runs of tasks a stage is cut into. Each has a counter."""


@lean_kernel
def _tasks_of(instruction: np.void, layers: I64, chosen: _Selection) -> int:
    if instruction["operation"] == LINEAR:
        return int(-(-instruction["columns"] // PANEL) * chosen.parts)
    if instruction["operation"] == ATTEND:
        return int(layers[instruction["number"], 1] * (len(chosen.blocks) - 1))
    return int(-(-instruction["columns"] // (PANEL * STRIP))) if len(chosen.rows) else 0


@lean_kernel
def _linear(instruction: np.void, task: int, chosen: _Selection, fetched: int, scratch: int) -> int:
    """`fetched` and the result are the address of the last input that this thread has prefetched."""
    part, panel = divmod(task, -(-instruction["columns"] // PANEL))
    count = len(chosen.rows)
    own = chosen.rows[count * part // chosen.parts : count * (part + 1) // chosen.parts]
    table = integers(scratch, 2 * len(own))
    for at, row in enumerate(own):
        table[at] = instruction["first"][0] + row * instruction["first"][1]
        table[len(own) + at] = instruction["out"][0] + row * instruction["out"][1]
    weights, bits, depth = instruction["weights"], instruction["bits"], instruction["size"]
    if table[0] != fetched:  # Other cores wrote them. Asked for all at once, they come far sooner.
        for left in table[: len(own)]:
            for at in range(0, depth // BLOCK * ROUNDED if bits < 16 else depth * FLOAT, CACHE_LINE):
                prefetch(left + at)
    project(weights, bits, depth, panel, scratch, scratch + 8 * len(own), panel * PANEL * FLOAT, len(own))
    return int(table[0])


@lean_kernel
def _attend(
    instruction: np.void, task: int, layers: I64, rows: Records, chosen: _Selection, scratch: int
) -> None:
    head, block = divmod(task, len(chosen.blocks) - 1)
    own = chosen.rows[chosen.blocks[block] : chosen.blocks[block + 1]]
    layer, extras = layers[instruction["number"]], instruction["second"][0] if instruction["size"] else 0
    attend(rows, own, layer, head, instruction["first"], instruction["out"], extras, scratch)


@lean_kernel
def _wait(counter: int, count: int) -> None:
    spins = 0
    while count_of(counter) < count:
        spins += 1
        if spins > SPINS:
            sched_yield()


@lean_kernel
def _work(
    program: Program,
    rows: Records,
    every: _Selection,
    wanted: _Selection,
    out: F32,
    counters: I64,
    desks: I64,
    thread: int,
    scratch: int,
) -> None:
    """Each thread runs this. It returns when the whole pass is done, or abandoned."""
    abandoned, present = counters.ctypes.data, counters.ctypes.data + 8
    count_up(present, 1)
    for stage in range(len(program.stages) - 1):
        if count_of(abandoned):
            return
        instructions = program.instructions[program.stages[stage] : program.stages[stage + 1]]
        chosen = every if stage < program.storing else wanted
        tasks = len(chosen.rows) if len(instructions) and stage % 2 == 0 else 0
        for instruction in instructions[: len(instructions) * (stage % 2)]:
            tasks += _tasks_of(instruction, program.layers, chosen)
        if tasks == 0 or len(chosen.rows) == 0:
            continue
        done = counters.ctypes.data + (1 + stage * (1 + every.shares)) * CACHE_LINE
        if len(chosen.rows) == 1 and only_products(instructions):
            own = done + CACHE_LINE, done
            multiply_row(instructions, chosen.rows[0], stage, tasks, own, count_of(present), desks, thread)
            continue
        claim = -(-tasks // (len(desks) if chosen.shares > 1 else count_of(present)))
        if stage % 2 or chosen.shares > 1:
            claim = min(claim, -(-_CLAIM_ROWS * chosen.parts // len(chosen.rows)))
        finished = fetched = turn = 0
        while turn < chosen.shares:
            share = (thread + turn) % chosen.shares
            start = tasks * share // chosen.shares + count_up(done + (1 + share) * CACHE_LINE, claim)
            end = tasks * (share + 1) // chosen.shares
            turn += start + claim >= end
            at = first = 0  # the instruction that this thread has reached, and the number of its first task
            for task in range(start, min(start + claim, end)):
                finished += 1
                if stage % 2 == 0:
                    index, result = chosen.rows[task], out.ctypes.data + task * out.shape[1] * FLOAT
                    run_token(instructions, program.layers, rows[index], index, thread, result, scratch)
                    continue
                while task >= first + _tasks_of(instructions[at], program.layers, chosen):
                    first += _tasks_of(instructions[at], program.layers, chosen)
                    at += 1
                if instructions[at]["operation"] == LINEAR:
                    fetched = _linear(instructions[at], task - first, chosen, fetched, scratch)
                elif instructions[at]["operation"] == ATTEND:
                    _attend(instructions[at], task - first, program.layers, rows, chosen, scratch)
                else:
                    multiply_experts(instructions[at], task - first, chosen.rows, scratch)
        if count_up(done, finished) + finished < tasks:
            _wait(done, tasks)


@lean_kernel
def _fill_in(program: Program, rows: Records) -> None:
    tokens, positions = program.inputs[0], program.inputs[1]
    for index, row in enumerate(rows):
        floats(tokens[0] + index * tokens[1], 1)[0] = row["token"]
        floats(positions[0] + index * positions[1], 1)[0] = row["position"]


class Run(NamedTuple):
    """A pass that the helpers have begun. Finish or abandon it before using its machine or caches."""

    work: Callable[[int], None]
    helpers: list[Future[None]]
    counters: I64
    out: F32

    def finish(self) -> F32:
        self.work(0)
        return self.out

    def abandon(self) -> None:
        self.counters[0] = 1
        for helper in self.helpers:
            helper.result()


class Machine:
    def __init__(self, graph: Graph, size: int, threads: int) -> None:
        self._program, self._memory = lay_out(graph, ROWS, threads)
        self._size = size
        self._group = max(layer.heads // layer.shared_heads for layer in graph.layers)
        self._value_size = max(layer.value_size for layer in graph.layers)
        self.instructions = instructions = self._program.instructions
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
        return self.begin(rows, wanted).finish()

    def begin(self, rows: Records, wanted: I64) -> Run:
        """As `run`, but it returns at once."""
        scratch = max(QUERIES, self._group) * (int(rows["slot"].max()) + self._value_size + 4 * PANEL)
        if scratch > len(self._scratch[0]):
            self._scratch = [aligned(2 * scratch) for _ in self._scratch]
        out = np.empty((len(wanted), self._size), np.float32)
        selections = self._select(rows, np.arange(len(rows))), self._select(rows, wanted)
        # Each pass has its own counters, so a helper that starts after its end finds nothing to claim.
        # Two say whether it is abandoned, and how many threads are present.
        # Then each stage has its tasks done, and each share's tasks claimed.
        desks = new_desks(threads := len(spaces := self._scratch))
        counters = aligned(len(self._program.stages) * (1 + selections[0].shares) * CACHE_LINE // 8, np.int64)

        def work(thread: int) -> None:
            _work(self._program, rows, *selections, out, counters, desks, thread, spaces[thread].ctypes.data)
            if thread == 0 and rows["clipped"].any():
                raise Float16Overflow("the keys or values of this text do not fit float16")

        _fill_in(self._program, rows)
        return Run(work, [self.helpers.submit(work, thread) for thread in range(1, threads)], counters, out)

    def _select(self, rows: Records, chosen: I64) -> _Selection:
        caches, most = rows["pages"][chosen].tolist(), max(QUERIES // self._group, 1)
        starts: list[int] = []
        for at, cache in enumerate(caches):
            if not starts or cache != caches[at - 1] or at - starts[-1] == most:
                starts.append(at)
        shares = len(self._scratch) if len(chosen) >= len(self._scratch) * _OWN_ROWS else 1
        parts = max(-(-len(chosen) // _TASK_ROWS), shares)
        return _Selection(chosen, np.array([*starts, len(caches)], np.int64), parts, shares)
