import numpy as np
import pytest
import scipy.special

from enbanc.models.hf import maths
from enbanc.models.hf.matmul import project
from enbanc.models.hf.packing import Packer


@pytest.mark.parametrize(
    ("function", "exact", "reach"),
    [
        (maths.SIGMOID, scipy.special.expit, 1000),
        (maths.TANH, np.tanh, 1000),
        (maths.NORMAL, scipy.special.ndtr, 1000),
        (maths.SINE, np.sin, 131072),
        (maths.COSINE, np.cos, 131072),
    ],
)
def test_functions_are_as_good_as_float32_allows(function, exact, reach):
    values = np.concatenate([np.linspace(-end, end, 10001, dtype=np.float32) for end in (9, reach)])
    out = np.empty_like(values)
    maths.apply(function, values, out)
    np.testing.assert_allclose(out, exact(values.astype(np.float64)), rtol=0, atol=1.2e-7)


def panels(matrix):
    return Packer().floats(matrix.shape, matrix.__getitem__)


def product(left, right):
    packed, left = panels(right), np.ascontiguousarray(left)
    out = np.empty((len(left), 64), np.float32)
    lefts, outs = (np.array([row.ctypes.data for row in array]) for array in (left, out))
    for index in range(len(packed.lines)):
        tables = (lefts.ctypes.data, outs.ctypes.data, index * 128)
        project(packed.lines.ctypes.data, packed.bits, len(right), index, *tables, len(left))
    return out[:, : packed.columns]


@pytest.mark.parametrize("narrow", [False, True])
def test_a_row_of_a_product_does_not_depend_on_the_other_rows(narrow):
    random = np.random.default_rng(0)
    left, right = (random.standard_normal(shape, np.float32) for shape in [(30, 77), (77, 45)])
    if narrow:
        right = (right.view(np.uint32) & 0xFFFF0000).view(np.float32)
    assert panels(right).lines.nbytes == 77 * 64 * (2 if narrow else 4)
    whole = product(left, right)
    np.testing.assert_allclose(whole, left @ right, atol=1e-4)
    for start in range(30):
        np.testing.assert_array_equal(product(left[start:], right), whole[start:])
