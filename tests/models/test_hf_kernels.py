import numpy as np
import pytest
import scipy.special

from enbanc.models.hf import maths
from enbanc.models.hf.matmul import multiply, panels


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


def test_a_row_of_a_product_does_not_depend_on_the_other_rows():
    random = np.random.default_rng(0)
    left, right = (random.standard_normal(shape, np.float32) for shape in [(11, 77), (77, 45)])

    def product(rows):
        out = np.empty((len(rows), 64), np.float32)
        multiply(rows, panels(right), out, 77, 0, 2)
        return out[:, :45]

    np.testing.assert_allclose(product(left), left @ right, atol=1e-4)
    for row in range(11):
        np.testing.assert_array_equal(product(left[row : row + 1])[0], product(left)[row])
