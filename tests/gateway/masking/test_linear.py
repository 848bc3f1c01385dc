"""The name model's products, which need no download."""

import os
import platform
import subprocess
import sys

import numpy as np
import pytest

from enbanc.masking.detect.linear import linear, quantized

pytestmark = pytest.mark.heavy


def test_a_product_that_needs_no_rounding_is_exact() -> None:
    rng = np.random.default_rng(0)
    weights, inputs = (rng.integers(-127, 128, (rows, 256)).astype(np.float32) for rows in (128, 7))
    weights[:, :4], inputs[:, :4], inputs[:, -1] = 127, -127, 127  # They fix the scales, and might saturate.
    panels, scales = quantized(weights * 2)
    bias = np.arange(128, dtype=np.float32)
    product = linear(inputs, panels, np.stack([scales, bias]))
    assert np.array_equal(product, 2 * inputs @ weights.T + bias)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it runs code for AVX2")
def test_so_it_is_without_vnni() -> None:
    older = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma,+f16c"}
    check = f"import runpy; runpy.run_path({__file__!r})['test_a_product_that_needs_no_rounding_is_exact']()"
    subprocess.run([sys.executable, "-c", check], env=os.environ | older, check=True)
