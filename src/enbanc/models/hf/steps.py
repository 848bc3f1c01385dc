"""The instructions that work on one token."""

import numpy as np

from enbanc.decoding.arrays import F32, I64, Records
from enbanc.jit import lean_kernel
from enbanc.models.hf import graph
from enbanc.models.hf.attention import store
from enbanc.models.hf.experts import top
from enbanc.models.hf.integer import round_input
from enbanc.models.hf.maths import apply, logarithms, softmax, sum_of
from enbanc.models.hf.matmul import column
from enbanc.models.hf.native import copy, floats


@lean_kernel
def _combine(operation: int, first: int, second: int, target: int, size: int) -> None:
    left, right, out = floats(first, size), floats(second, size), floats(target, size)
    if operation == graph.MULTIPLY:
        for at in range(size):
            out[at] = left[at] * right[at]
    elif operation == graph.ADD:
        for at in range(size):
            out[at] = left[at] + right[at]
    elif operation == graph.SUBTRACT:
        for at in range(size):
            out[at] = left[at] - right[at]
    elif operation == graph.DIVIDE:
        for at in range(size):
            out[at] = left[at] / right[at]
    elif operation == graph.LESS:
        for at in range(size):
            out[at] = left[at] < right[at]
    elif operation == graph.EQUAL:
        for at in range(size):
            out[at] = left[at] == right[at]
    elif operation == graph.KEEP:
        for at in range(size):
            out[at] = left[at] if right[at] else np.float32(0)
    elif operation == graph.MAXIMUM:
        for at in range(size):
            out[at] = right[at] if left[at] < right[at] else left[at]
    else:
        for at in range(size):
            out[at] = right[at] if left[at] > right[at] else left[at]


@lean_kernel
def _gather(values: F32, indices: F32, out: F32) -> None:
    for at in range(len(out)):
        out[at] = values[min(max(int(indices[at]), 0), len(values) - 1)]


@lean_kernel
def _output(logits: int, target: int, size: int) -> None:
    """A row that is no distribution begins with NaN."""
    copy(logits, target, size)
    row, faults = floats(target, size), 0
    for at in range(size):
        faults += not abs(row[at]) < np.inf
    if faults:
        row[0] = np.nan
    else:
        softmax(row)


@lean_kernel
def run_token(
    instructions: Records, layers: I64, row: np.void, index: int, thread: int, result: int, scratch: int
) -> None:
    """Take the pass's row number `index` through a stage. Its probabilities go to the address `result`."""
    for instruction in instructions:
        operation, size, number = instruction["operation"], instruction["size"], instruction["number"]
        out = instruction["out"][0] + index * instruction["out"][1] + thread * instruction["out"][2]
        first = instruction["first"][0] + index * instruction["first"][1] + thread * instruction["first"][2]
        second = (
            instruction["second"][0] + index * instruction["second"][1] + thread * instruction["second"][2]
        )
        if graph.ADD <= operation <= graph.MINIMUM or graph.LESS <= operation <= graph.KEEP:
            _combine(operation, first, second, out, size)
        elif operation < graph.ROUND:
            apply(operation, floats(first, size), floats(out, size))
        elif operation == graph.ROUND:
            round_input(first, out, size)
        elif operation == graph.COPY:
            copy(first, out, size)
        elif operation == graph.FILL:
            value, filled = floats(first, 1)[0], floats(out, size)
            for at in range(size):
                filled[at] = value
        elif operation == graph.MEAN:
            floats(out, 1)[0] = sum_of(floats(first, size)) / size
        elif operation == graph.SUM:
            floats(out, 1)[0] = sum_of(floats(first, size))
        elif operation == graph.SOFTMAX:
            copy(first, out, size)
            softmax(floats(out, size))
        elif operation == graph.TOP:
            top(floats(first, size), floats(out, number))
        elif operation == graph.GATHER:
            _gather(floats(first, size), floats(second, number), floats(out, number))
        elif operation == graph.LOGARITHM:
            logarithms(floats(first, size), floats(out, size))
        elif operation == graph.IS_LONG:
            floats(out, 1)[0] = row["long"]
        elif operation == graph.LOOK_UP:
            entry = min(max(int(floats(first, 1)[0]), 0), instruction["columns"] - 1)
            column(instruction["weights"], size, instruction["bits"], entry, out)
        elif operation == graph.STORE:
            store(row, layers[number], first, second, scratch)
        else:
            _output(first, result, size)
