"""What kernels need and Numba lacks: arrays at raw addresses, and counters that threads share."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import DTypeLike, NDArray

from enbanc.jit import lean_kernel

FLOAT = 4
"""Bytes."""
CACHE_LINE = 64

Emit = Callable[[Any, Any, Any, Sequence[Any]], Any]


def aligned(size: int, kind: DTypeLike = np.float32) -> NDArray[Any]:
    """Zeros that begin on a cache line."""
    memory = np.zeros(size + CACHE_LINE, kind)
    return memory[-memory.ctypes.data % CACHE_LINE // memory.itemsize :][:size]


def _array_at(element: Any) -> Any:
    kind = types.Array(element, 1, "C")

    def code(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
        address, size = arguments
        array, item = context.make_array(kind)(context, builder), size.type(element.bitwidth // 8)
        data = builder.inttoptr(address, array.data.type)
        context.populate_array(array, data=data, shape=[size], strides=[item], itemsize=item, meminfo=None)
        return array._getvalue()

    return intrinsic(lambda context, address, size: (kind(types.int64, types.int64), code))


def _on_counter(emit: Callable[[Any, Any], Any]) -> Any:
    def code(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
        return emit(builder, builder.inttoptr(arguments[0], ir.IntType(64).as_pointer()))

    return intrinsic(lambda context, address: (types.int64(types.int64), code))


floats, words, integers = map(_array_at, (types.float32, types.uint32, types.int64))
"""`floats(address, size)` is the array at that address. It does not keep the memory alive."""
count_of = _on_counter(lambda builder, counter: builder.load_atomic(counter, "acquire", 8))
"""Read the counter at an address. Whatever a thread wrote before it counted is then visible."""
count_up = _on_counter(
    lambda builder, counter: builder.atomic_rmw("add", counter, ir.IntType(64)(1), "acq_rel")
)
"""Add 1 to a counter, and return what it was."""
sched_yield = types.ExternalFunction("sched_yield", types.int32())


@lean_kernel
def copy(source: int, target: int, size: int) -> None:
    old, new = floats(source, size), floats(target, size)
    for at in range(size):
        new[at] = old[at]
