import os
import subprocess
import sys

import numpy as np
import pytest
import scipy.special

from enbanc.models.hf import maths
from enbanc.models.hf.cache import Cache, Shape, page_elements
from enbanc.models.hf.experts import top
from enbanc.models.hf.graph import Layer
from enbanc.models.hf.half import narrowed
from enbanc.models.hf.integer import BLOCK, ROUNDED, round_input
from enbanc.models.hf.matmul import column, project
from enbanc.models.hf.packing import Packer
from enbanc.models.hf.vectors import FEATURES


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


def test_logarithms_are_as_good_as_float32_allows():
    values = np.geomspace(1e-30, 1e30, 10001, dtype=np.float32)
    maths.logarithms(values, out := np.empty_like(values))
    np.testing.assert_allclose(out, np.log(values.astype(np.float64)), rtol=1.2e-7)


def test_state_is_rounded_to_the_nearest_float16_and_never_overflows():
    exact = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float32)
    ties = (exact[1:] + exact[:-1]) / 2
    sizes = np.concatenate(
        [exact, ties, np.nextafter(ties, 0), np.nextafter(ties, 1e9), [65520, 1e38]], dtype=np.float32
    )
    values = np.concatenate([sizes, -sizes])
    expected = values.clip(-65504, 65504).astype(np.float16).view(np.uint16)
    assert [narrowed(value) for value in values] == expected.tolist()
    assert all(np.isnan(np.uint16(narrowed(each)).view(np.float16)) for each in np.float32([np.inf, np.nan]))


def test_of_equal_experts_the_earlier_is_chosen():
    for scores in np.random.default_rng(0).integers(-3, 3, (50, 12)).astype(np.float32):
        top(scores, chosen := np.empty(4, np.float32))
        assert chosen.tolist() == np.argsort(-scores, kind="stable")[:4].tolist()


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


def integer_product(left, packed):
    left, out = np.ascontiguousarray(left), np.empty((len(left), 64), np.float32)
    rounded = np.empty((len(left), left.shape[1] // BLOCK * ROUNDED), np.uint8)
    round_input(left.ctypes.data, rounded.ctypes.data, left.size)
    lefts, outs = (np.array([row.ctypes.data for row in array]) for array in (rounded, out))
    for index in range(len(packed.lines)):
        tables = (lefts.ctypes.data, outs.ctypes.data, index * 128)
        project(packed.lines.ctypes.data, packed.bits, left.shape[1], index, *tables, len(left))
    return out[:, : packed.columns]


@pytest.mark.parametrize("bits", [8, 4])
def test_an_integer_product_is_its_definition_to_the_last_bit(bits):
    random = np.random.default_rng(0)
    codes, left = random.integers(1 << bits, size=(96, 45), dtype=np.uint8), random.normal(size=(15, 96))
    scales = (random.standard_normal((3, 45), np.float32).view(np.uint32) & 0xFFFF0000).view(np.float32)
    codes[:, 0], left[0], left[1] = (1 << bits) - 1, 5, 0  # sums that overflow 16 bits, and no scale at all
    codes[:, 1], left[4] = 0, -5
    packed = Packer().integers(codes.shape, bits, lambda piece: (codes[piece], scales[piece]))
    left, steps = left.astype(np.float32), codes.astype(np.int64) - (1 << bits - 1)
    expected = np.zeros((15, 45), np.float32)
    for inputs, weights, scale in zip(np.hsplit(left, 3), np.vsplit(steps, 3), scales, strict=True):
        largest = np.maximum(np.abs(inputs).max(1, keepdims=True), np.float32(2**-100))
        sums = np.rint(inputs * (127 / largest)).astype(np.int64) @ weights
        expected = (expected + sums * (largest / 127 * scale).astype(np.float64)).astype(np.float32)
    for start in range(15):
        np.testing.assert_array_equal(integer_product(left[start:], packed), expected[start:])
    for index in range(45):
        column(packed.lines.ctypes.data, 96, bits, index, (out := np.empty(96, np.float32)).ctypes.data)
        np.testing.assert_array_equal(out, steps[:, index] * scales[:, index].repeat(BLOCK))
    left[2, 40], left[3, 40] = np.nan, np.inf
    assert not np.isfinite(integer_product(left[2:4], packed)).any()


@pytest.mark.parametrize("sizes", [(8, 8), (64, 64), (24, 80), (12, 8), (8, 5)])
def test_whole_pages_are_copied_as_their_slots_are_one_by_one(sizes):
    first = Layer(3, 3, *sizes, 0, 0)
    shape = Shape.of([first, Layer(2, 1, 16, 40, page_elements([first]), 0)], 2)
    bits = np.random.default_rng(0).integers(0, 1 << 16, (140, shape.state_elements), np.uint16)
    slots, caches = np.delete(np.arange(5, 140), 70), [Cache(shape, long=False) for _ in range(2)]
    for cache, parts in zip(caches, ([slots], slots[:, None]), strict=True):
        cache.reroot(np.zeros(140, np.int32))
        for part in parts:
            cache.write(part, bits[part].view(np.float16))
    singly = np.concatenate([caches[0].states(part) for part in slots[:, None]])
    assert singly.tobytes() == caches[1].states(slots).tobytes() == bits[slots].tobytes()


@pytest.mark.heavy
@pytest.mark.skipif(
    "+avx512f" not in FEATURES, reason="the other tests cover all that this processor can run"
)
def test_the_products_for_avx2_pass_these_tests_too():
    older = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma,+f16c"}
    command = [sys.executable, "-m", "pytest", __file__, "--noconftest", "-k", "product and not avx2"]
    subprocess.run(command, env=os.environ | older, check=True)
