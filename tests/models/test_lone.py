import numpy as np

from enbanc.models.hf.graph import LINEAR
from enbanc.models.hf.lone import claim_of, multiply_row, new_desks, settle
from enbanc.models.hf.packing import Packer
from enbanc.models.hf.program import INSTRUCTION


def test_a_stage_ends_without_a_stalled_thread_whose_late_result_is_dropped():
    random, stage, panels = np.random.default_rng(0), 3, 6
    row, matrices = (random.integers(-9, 9, shape).astype(np.float32) for shape in [40, (2, 40, 96)])
    packed = [Packer().floats(each.shape, each.__getitem__) for each in matrices]
    products, out, right = np.zeros(2, INSTRUCTION), np.zeros((2, 96), np.float32), row @ matrices
    products[["operation", "size", "columns", "bits"]] = LINEAR, 40, 96, packed[0].bits
    products["weights"] = [each.lines.ctypes.data for each in packed]
    products["first"][:, 0], products["out"][:, 0] = row.ctypes.data, [each.ctypes.data for each in out]
    desks, counts = new_desks(2), np.array([4, 0])
    claimed, done = counts.ctypes.data, counts[1:].ctypes.data
    desks[1, 0] = stalled = claim_of(stage, 0, 4)

    multiply_row(products, 0, stage, panels, (claimed, done), 2, desks, 0)
    np.testing.assert_array_equal(out, right)

    row += 1  # A later stage has taken this memory by the time that the thread wakes.
    settle(products, 0, stalled, desks[1], desks[1], done)
    np.testing.assert_array_equal(out, right)
    assert counts[1] == panels
