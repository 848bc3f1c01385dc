"""What kernels need and Numba lacks: arrays at raw addresses, and counters that threads share."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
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


def _load(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
    return builder.load_atomic(builder.inttoptr(arguments[0], arguments[0].type.as_pointer()), "acquire", 8)


def _add(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
    address, amount = arguments
    return builder.atomic_rmw("add", builder.inttoptr(address, amount.type.as_pointer()), amount, "acq_rel")


def _reset(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
    address, count = arguments
    pointer = builder.inttoptr(address, count.type.as_pointer())
    return builder.extract_value(builder.cmpxchg(pointer, count, count.type(0), "acq_rel", "acquire"), 1)


def emit_prefetch(builder: Any, address: Any) -> None:
    values = [
        builder.inttoptr(address, cgutils.voidptr_t),
        *map(ir.IntType(32), (0, 3, 1)),
    ]  # read, keep, data
    kind = ir.FunctionType(ir.VoidType(), [value.type for value in values])
    builder.call(cgutils.get_or_insert_function(builder.module, kind, "llvm.prefetch.p0"), values)


def _prefetch(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> None:
    emit_prefetch(builder, arguments[0])


floats, halves, words, integers = map(_array_at, (types.float32, types.uint16, types.uint32, types.int64))
"""`floats(address, size)` is the array at that address. It does not keep the memory alive."""
count_of = intrinsic(lambda context, address: (types.int64(types.int64), _load))
"""Read the counter at an address. Whatever a thread wrote before it counted is then visible."""
count_up = intrinsic(lambda context, address, amount: (types.int64(types.int64, types.int64), _add))
"""Add to a counter, and return what it was."""
reset = intrinsic(lambda context, address, count: (types.boolean(types.int64, types.int64), _reset))
"""Set a counter to 0 if it has this count, and return whether it had."""
prefetch = intrinsic(lambda context, address: (types.void(types.int64), _prefetch))
sched_yield = types.ExternalFunction("sched_yield", types.int32())


@lean_kernel
def copy(source: int, target: int, size: int) -> None:
    old, new = floats(source, size), floats(target, size)
    for at in range(size):
        new[at] = old[at]
