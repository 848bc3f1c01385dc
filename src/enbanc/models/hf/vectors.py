"""Writes the LLVM code of matrix products, whose sums stay in registers. Numba's own loops cannot do that."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from llvmlite import ir
from numba import config, types
from numba.core import cgutils, codegen
from numba.extending import intrinsic

from enbanc.models.hf.native import FLOAT, Emit, emit_prefetch

FEATURES: str = codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
LANES = 16
"""A vector is a cache line. LLVM splits it for a processor with narrower registers."""
WORD = ir.IntType(32)
WORDS, FLOATS = ir.VectorType(WORD, LANES), ir.VectorType(ir.FloatType(), LANES)


class Code(NamedTuple):
    """Addresses are integers, and offsets are in bytes."""

    builder: Any

    def load(self, kind: Any, address: Any, offset: int = 0) -> Any:
        return self.builder.load(self._pointer(kind, address, offset), align=FLOAT)

    def store(self, value: Any, address: Any, offset: int = 0) -> None:
        self.builder.store(value, self._pointer(value.type, address, offset), align=FLOAT)

    def prefetch(self, address: Any, offset: int = 0) -> None:
        emit_prefetch(self.builder, self.builder.add(address, address.type(offset)))

    def call(self, name: str, result: Any, *values: Any) -> Any:
        kind = ir.FunctionType(result, [value.type for value in values])
        return self.builder.call(cgutils.get_or_insert_function(self.builder.module, kind, name), values)

    def row(self, table: Any, row: int, count: Any) -> Any:
        """An address from a table of `count`. A tile with too few rows repeats its last."""
        builder, long = self.builder, count.type
        index = self.call("llvm.smin.i64", long, long(row), builder.sub(count, long(1)))
        return self.load(long, builder.add(table, builder.mul(index, long(8))))

    def spread(self, scalar: Any) -> Any:
        first = self.builder.insert_element(ir.VectorType(scalar.type, LANES)(None), scalar, WORD(0))
        return self.builder.shuffle_vector(first, first, WORDS(None))

    def widened(self, pairs: Any) -> list[Any]:
        """As floats, the bfloat16 values in the low halves of the words, and those in the high halves."""
        halves = self.builder.shl(pairs, WORDS(16)), self.builder.and_(pairs, WORDS(-65536))
        return [self.builder.bitcast(each, FLOATS) for each in halves]

    def accumulate(self, total: Any, left: Any, right: Any) -> None:
        """One fused multiply-add into the variable `total`."""
        known = self.builder.load(total)
        self.builder.store(self.call(f"llvm.fma.v{LANES}f32", FLOATS, left, right, known), total)

    def item(self, kind: Any, address: Any, index: Any) -> Any:
        """Of the array at an address. Unlike with `load`, a loop needs one counter for all its arrays."""
        return self.builder.load(self.builder.gep(self._pointer(kind, address, 0), [index]), align=FLOAT)

    @contextlib.contextmanager
    def rolled(self, count: Any) -> Iterator[Any]:
        """The index of a loop that LLVM must not unroll, since it would then run out of registers."""
        builder, module = self.builder, self.builder.module
        with cgutils.for_range(builder, count) as loop:
            yield loop.index
            last = builder.block
        hints = ir.MDValue(
            module, [module.add_metadata(["llvm.loop.unroll.disable"])], str(len(module.metadata))
        )
        hints.operands = (hints, *hints.operands)  # LLVM wants them to begin with themselves.
        last.terminator.set_metadata("llvm.loop", hints)

    def _pointer(self, kind: Any, address: Any, offset: int) -> Any:
        return self.builder.inttoptr(self.builder.add(address, address.type(offset)), kind.as_pointer())


def emitted(body: Callable[[Code, Sequence[Any]], None]) -> Any:
    """What `body` writes, as a function for kernels. It takes one tuple and returns nothing."""

    def unpacked(context: Any, builder: Any, signature: Any, values: Sequence[Any]) -> None:
        body(Code(builder), cgutils.unpack_tuple(builder, values[0]))

    def typed(context: Any, arguments: Any) -> tuple[Any, Emit]:
        return types.void(arguments), unpacked

    return intrinsic(typed)
