"""Mixtures of experts: choosing each token's experts, and multiplying by the matrices of those chosen."""

import numpy as np

from enbanc.decoding.arrays import F32, I64
from enbanc.jit import lean_kernel
from enbanc.models.hf.graph import EXPERTS_DOWN
from enbanc.models.hf.integer import BLOCK, ROUNDED
from enbanc.models.hf.matmul import PANEL, project
from enbanc.models.hf.native import FLOAT, floats, integers

STRIP = 2
"""The panels of a task. It takes them from every chosen expert, so tasks are equal however tokens choose."""


@lean_kernel
def top(scores: F32, chosen: F32) -> None:
    """The indices of the largest scores, largest first. Of equal scores the earlier comes first."""
    for index in range(len(scores)):
        at = min(index, len(chosen))
        while at > 0 and scores[index] > scores[int(chosen[at - 1])]:
            if at < len(chosen):
                chosen[at] = chosen[at - 1]
            at -= 1
        if at < len(chosen):
            chosen[at] = index


def scratch_floats(experts: int, choices: int) -> int:
    """What `multiply_experts` needs for this many choices, of all rows together."""
    return 2 * (experts + 1 + 2 * choices)


@lean_kernel
def _expert(instruction: np.void, row: int, choice: int) -> int:
    index = floats(instruction["second"][0] + row * instruction["second"][1], choice + 1)[choice]
    return int(min(max(int(index), 0), instruction["matrices"] - 1))


@lean_kernel
def multiply_experts(instruction: np.void, task: int, rows: I64, scratch: int) -> None:
    """The rows' choices are sorted by expert, so that a pass reads each expert's weights once."""
    experts, count, bits = instruction["matrices"], instruction["number"], instruction["bits"]
    panels, depth, apart = -(-instruction["columns"] // PANEL), instruction["size"], 0
    if instruction["operation"] == EXPERTS_DOWN:
        depth //= count
        apart = depth // BLOCK * ROUNDED if bits < 16 else depth * FLOAT
    choices, lefts = len(rows) * count, scratch + 8 * (experts + 1)
    ends, table = integers(scratch, experts + 1), integers(lefts, 2 * choices)
    for expert in range(experts + 1):
        ends[expert] = 0
    for row in rows:
        for choice in range(count):
            ends[_expert(instruction, row, choice) + 1] += 1
    for expert in range(experts):
        ends[expert + 1] += ends[expert]
    for row in rows:
        for choice in range(count):
            expert = _expert(instruction, row, choice)
            at = ends[expert]
            table[at] = instruction["first"][0] + row * instruction["first"][1] + choice * apart
            out = instruction["out"][0] + row * instruction["out"][1]
            table[choices + at], ends[expert] = out + choice * panels * PANEL * FLOAT, at + 1
    for expert in range(experts):
        start = ends[expert - 1] if expert else 0
        size = ends[expert] - start
        if size:
            own, outs, weights = lefts + 8 * start, lefts + 8 * (choices + start), instruction["weights"]
            for panel in range(task * STRIP, min((task + 1) * STRIP, panels)):
                project(weights, bits, depth, expert * panels + panel, own, outs, panel * PANEL * FLOAT, size)
