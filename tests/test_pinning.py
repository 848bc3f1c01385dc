import copy
import gc
from typing import Any, NamedTuple

import numpy as np
import pytest
from numba.core.errors import TypingError

from enbanc.jit import kernel, lean_kernel
from enbanc.pinning import pinned


class Inner(NamedTuple):
    rows: Any
    scale: float


class Outer(NamedTuple):
    flag: bool
    column: Any
    inner: Inner


def example(dtype=np.int64):
    rows = np.array([(1, 2.0), (3, 4.0)], [("a", np.int32), ("b", np.float64)])
    return Outer(True, np.arange(10, dtype=dtype)[::3], Inner(rows, 0.5))


def bump(value):
    value.column[1] += value.flag
    total = value.inner.rows[1]["b"] * value.inner.scale
    for number in value.column:
        total += number
    return total


@pytest.mark.parametrize("compiled", [kernel, lean_kernel])
@pytest.mark.parametrize("dtype", [np.int64, np.uint16])
def test_a_kernel_reads_and_writes_the_arrays_that_only_the_pin_holds(compiled, dtype):
    pin, function = pinned(example(dtype)), compiled(bump)
    gc.collect()
    assert [function(pin), function(pin), function(example(dtype))] == [21, 22, 21]
    assert pin.column.tolist() == [0, 5, 6, 9]


def test_a_read_only_array_stays_so():
    pinned(value := example())
    value.column.flags.writeable = False
    with pytest.raises(TypingError, match="readonly"):
        kernel(bump)(pinned(value))


def test_a_copy_has_its_own_arrays():
    pin = pinned(example())
    twin = copy.deepcopy(pin)
    kernel(bump)(twin)
    assert (pin.column[1], twin.column[1]) == (3, 4)


def test_a_field_cannot_be_replaced_behind_the_kernels_back():
    with pytest.raises(AttributeError, match="pinned"):
        pinned(example()).column = np.zeros(4)
