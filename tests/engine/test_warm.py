"""Compiling a kernel takes seconds, so none may wait for the first session that needs it."""

import gc
import subprocess
import sys

from msgspec.structs import replace
from numba.core.dispatcher import Dispatcher

from enbanc.coordinator.engine.warm import warm as warm_coordinator
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.models.firms import load_model
from enbanc.models.probe import probe
from enbanc.models.standins import build_standins
from enbanc.worker.scorer import warm as warm_worker
from tests.engine.rig import Rig
from tests.engine.test_guided import LISTS


def loaded():
    kernels = [each for each in gc.get_objects() if isinstance(each, Dispatcher)]
    return {f"{kernel.__name__}{signature}" for kernel in kernels for signature in kernel.signatures}


def serve():
    standins = build_standins(3)
    models, drafter = [load_model(path) for path in standins.firms], load_model(standins.drafter)
    warm_worker()
    warm_coordinator()
    for model in (*models, drafter):
        probe(model)
    before = loaded()
    rig = Rig(models=models, servers=2, drafter=drafter, max_entries=32000, pieces=drafter.pieces)
    for seed, reconstruction in enumerate([*Reconstruction] * 7):
        request = Settings(
            seed=seed, max_tokens=30, k=1 + seed, top_p=0.9 ** (seed % 2), reconstruction=reconstruction
        )
        rig.engine.open(str(seed), [1, 500, 600], 0, request, 0)
        rig.engine.open(f"guided {seed}", [1, 500, 600], 0, replace(request, constraint=LISTS), 0)
    rig.run(steps=20)
    rig.connect(0)
    rig.engine.owed_since(0)
    rig.run()
    assert rig.engine.counters["follow_ups"] > 0
    assert not rig.engine.sessions
    assert loaded() == before, loaded() - before


def test_serving_needs_no_kernel_that_starting_has_not_loaded():
    subprocess.run([sys.executable, "-c", f"from {__name__} import serve; serve()"], check=True)
