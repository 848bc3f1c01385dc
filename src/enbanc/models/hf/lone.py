"""A stage of matrix products for a single row, which goes on when a thread loses its core.

Threads multiply into buffers of their own. One that has waited long repeats another's claim, and the first to
end copies the result out. The other may by then be reading a later stage's inputs, but its result is dropped.
"""

import numpy as np

from enbanc.decoding.arrays import I64, Records
from enbanc.jit import lean_kernel
from enbanc.models.hf.graph import LINEAR
from enbanc.models.hf.matmul import PANEL, panel_bytes, project
from enbanc.models.hf.native import FLOAT, aligned, copy, count_of, count_up, reset, sched_yield

_CLAIM_BYTES = 1 << 18
"""Of weights. A core reads them in about 25 µs."""
_CLAIM_PANELS = 63
SPINS = 2000  # before a waiting thread offers its core to others
_OFFERS = 150  # before it repeats a claim
_INPUT, _OUTPUT, _BUFFER = 8, 9, 16
"""Places in a thread's desk. It begins with the thread's unfinished claim, or 0."""


def new_desks(threads: int) -> I64:
    """Each pass needs its own, since a late thread may still be using the last one's."""
    return aligned(threads * (_BUFFER + _CLAIM_PANELS * PANEL * FLOAT // 8), np.int64).reshape(threads, -1)


@lean_kernel
def only_products(instructions: Records) -> bool:
    products = 0
    for instruction in instructions:
        products += instruction["operation"] == LINEAR
    return products == len(instructions)


@lean_kernel
def claim_of(stage: int, start: int, count: int) -> int:
    return stage << 40 | start << 8 | count


@lean_kernel
def _sweep(instructions: Records, row: int, start: int, count: int, desk: I64, copying: bool) -> None:
    """Multiply these panels of the stage into the desk's buffer, or copy them out of it."""
    for each in instructions:
        panels, table = -(-each["columns"] // PANEL), desk.ctypes.data + 8 * _INPUT
        desk[_INPUT] = each["first"][0] + row * each["first"][1]
        for panel in range(max(start, 0), min(start + count, panels)):
            desk[_OUTPUT] = desk.ctypes.data + 8 * _BUFFER + (panel - start) * PANEL * FLOAT
            if copying:
                copy(desk[_OUTPUT], each["out"][0] + row * each["out"][1] + panel * PANEL * FLOAT, PANEL)
            else:
                project(each["weights"], each["bits"], each["size"], panel, table, table + 8, 0, 1)
        start -= panels


@lean_kernel
def settle(instructions: Records, row: int, claim: int, owner: I64, desk: I64, done: int) -> None:
    """Work out the claim on the desk `owner`. The result counts only if the claim is still there."""
    start, count = claim >> 8 & 0xFFFFFFFF, claim & 0xFF
    for copying in range(2):
        _sweep(instructions, row, start, count, desk, copying > 0)
        if not (copying or reset(owner.ctypes.data, claim)):
            return
    count_up(done, count)


@lean_kernel
def multiply_row(
    instructions: Records,
    row: int,
    stage: int,
    panels: int,
    counters: tuple[int, int],
    present: int,
    desks: I64,
    thread: int,
) -> None:
    """It returns when the stage is done. `counters` are the addresses of its panels claimed and done."""
    (claimed, done), desk, size, spins = counters, desks[thread], 0, 0
    for each in instructions:
        size += -(-each["columns"] // PANEL) * panel_bytes(each["size"], each["bits"])
    step = min(-(-panels // (present * -(-size // (present * _CLAIM_BYTES)))), _CLAIM_PANELS)
    start = count_up(claimed, step)
    while start < panels:
        claim = claim_of(stage, start, min(step, panels - start))
        count_up(desk.ctypes.data, claim)
        settle(instructions, row, claim, desk, desk, done)
        start = count_up(claimed, step) if start + step < panels else panels
    while count_of(done) < panels:
        spins += 1
        if spins > SPINS + _OFFERS:
            owner = desks[(thread + spins) % len(desks)]
            claim = count_of(owner.ctypes.data)
            if claim >> 40 == stage:
                settle(instructions, row, claim, owner, desk, done)
                continue
        if spins > SPINS:
            sched_yield()
