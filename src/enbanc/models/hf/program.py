"""Lays a graph out for the machine: in stages, and with an address for every value.

Even stages work token by token, so one thread takes a token through all of a stage's steps. Odd stages
hold matrix products and attention. A stage begins when the one before has ended.
"""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64, Records
from enbanc.models.hf.graph import POSITION, PRODUCTS, ROUND, STORE, TOKEN, Graph, Place, Step
from enbanc.models.hf.integer import BLOCK, ROUNDED
from enbanc.models.hf.matmul import PANEL
from enbanc.models.hf.native import CACHE_LINE, FLOAT, aligned

OPERAND = (np.int64, 3)
"""An address, and the bytes that it moves with each row of the pass and with each thread."""
INSTRUCTION = np.dtype(
    [
        ("operation", np.int64),
        ("size", np.int64),
        ("out", OPERAND),
        ("first", OPERAND),
        ("second", OPERAND),
        ("weights", np.int64),  # an address
        ("columns", np.int64),
        ("bits", np.int64),
        ("matrices", np.int64),
        ("number", np.int64),
    ]
)


class Program(NamedTuple):
    instructions: Records
    stages: I64
    """Where each stage's instructions start, and then where the last one's end."""
    storing: int
    """How many stages every token needs. The rest only lead to its probabilities."""
    layers: I64
    inputs: I64
    """The operands for a row's token and position."""


def lay_out(graph: Graph, rows: int, threads: int) -> tuple[Program, list[object]]:
    """The program for passes of up to `rows` tokens, and the memory that must live as long as it does."""
    graph = _with_rounding(graph)
    stages = _stages(graph)
    operands, memory = _allocate(graph, stages, rows, threads)

    def operand(place: Place) -> tuple[int, int, int]:
        address, by_row, by_thread = operands[place.value]
        return address + place.offset * FLOAT, by_row, by_thread

    instructions, order = np.zeros(len(stages), INSTRUCTION), np.argsort(stages, kind="stable")
    for instruction, index in zip(instructions, order, strict=True):
        step = graph.steps[index]
        instruction["operation"], instruction["size"] = step.operation, step.size
        instruction["number"] = step.number
        for name, place in zip(("out", "first", "second"), (step.out, *step.inputs), strict=False):
            instruction[name] = operand(place)
        if step.weights:
            instruction["weights"] = step.weights.lines.ctypes.data
            memory.append(step.weights)
            instruction["matrices"] = len(step.weights.lines) // -(-step.weights.columns // PANEL)
            instruction["columns"], instruction["bits"] = step.weights.columns, step.weights.bits
    program = Program(
        instructions,
        np.searchsorted(np.sort(stages), np.arange(max(stages) + 2)),
        1 + max(stage for stage, step in zip(stages, graph.steps, strict=True) if step.operation == STORE),
        np.array(graph.layers, np.int64),
        np.array([operands[TOKEN], operands[POSITION]], np.int64),
    )
    return program, memory


def _with_rounding(traced: Graph) -> Graph:
    """Products with integer weights read their input in 8 bits. Those with one input share its rounding."""
    graph = replace(traced, sizes=list(traced.sizes), steps=[])
    rounded: dict[tuple[Place, int], Place] = {}
    for step in traced.steps:
        if step.operation in PRODUCTS and step.weights and step.weights.integer:
            if (vector := (step.inputs[0], step.size)) not in rounded:
                rounded[vector] = Place(graph.value(step.size // BLOCK * ROUNDED // FLOAT))
                graph.steps.append(Step(ROUND, step.size, rounded[vector], step.inputs[:1]))
            step = step._replace(inputs=(rounded[vector], *step.inputs[1:]))
        graph.steps.append(step)
    return graph


def _stages(graph: Graph) -> list[int]:
    """The earliest stage of the right kind for each step."""
    written: dict[int, int] = defaultdict(int)
    stages = []
    for step in graph.steps:
        latest = max(written[place.value] for place in step.inputs)
        stages.append((latest + 1) | 1 if step.operation in PRODUCTS else latest + latest % 2)
        written[step.out.value] = max(written[step.out.value], stages[-1])
    return stages


def _allocate(
    graph: Graph, stages: list[int], rows: int, threads: int
) -> tuple[dict[int, tuple[int, int, int]], list[object]]:
    """A value that never leaves a token's stage needs one copy for each thread, which stays in its cache.

    Any other has a row for each token, and takes over the memory of a value that is no longer needed.
    """
    uses: dict[int, list[int]] = defaultdict(list, {TOKEN: [-1], POSITION: [-1]})
    for stage, step in zip(stages, graph.steps, strict=True):
        for place in (step.out, *step.inputs):
            uses[place.value].append(stage)
    operands = {value: (constant.ctypes.data, 0, 0) for value, constant in graph.constants.items()}
    blocks: dict[tuple[int, bool], list[tuple[int, int]]] = defaultdict(list)  # last use, address
    memory: list[object] = list(graph.constants.values())
    for value in sorted(uses.keys() - operands.keys(), key=lambda value: min(uses[value])):
        first, last = min(uses[value]), max(uses[value])
        private = first == last and first % 2 == 0
        # An odd number of cache lines, so that rows do not compete for one set of the cache.
        stride = (-(-graph.sizes[value] // PANEL) * PANEL * FLOAT) | CACHE_LINE
        alike = blocks[stride, private]
        if spare := next((block for block in alike if block[0] < first), None):
            alike.remove(spare)
            address = spare[1]
        else:
            memory.append(block := aligned(stride // FLOAT * (threads if private else rows)))
            address = block.ctypes.data
        alike.append((last, address))
        operands[value] = (address, 0, stride) if private else (address, stride, 0)
    return operands, memory
