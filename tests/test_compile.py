"""`enbanc compile` leaves a node nothing to compile when it starts."""

import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.home import Home
from tests.models.tiny import save_tiny

pytestmark = pytest.mark.heavy

START = """
import pathlib, sys
import numpy as np
from enbanc.coordinator import engine
from enbanc.models import firms, probe
from enbanc.worker import scorer
engine.warm(), scorer.warm()
for folder in sys.argv[1:]:
    probe.probe(model := firms.load_model(pathlib.Path(folder)))
    probe.score_one_token(model)
    prefix = np.arange(3, 200, dtype=np.int32)
    model.restore(1, prefix, [model.save(0, prefix, 0)])
"""


def test_the_nodes_need_no_further_kernel(shared_cluster: Cluster, tmp_path: Path) -> None:
    def kernels_after(*arguments: object) -> set[Path]:
        command = [sys.executable, *map(str, arguments)]
        subprocess.run(command, env=os.environ | {"ENBANC_CACHE": str(tmp_path)}, check=True)
        return set(tmp_path.rglob("*.nbc"))

    models = [Home(shared_cluster.directory).model(0)]
    if find_spec("torch"):
        save_tiny(tmp_path / "network", "gpt_neox")
        models.append(tmp_path / "network")
    compiled = kernels_after("-m", "enbanc", "compile", *models)
    assert compiled and kernels_after("-c", START, *models) == compiled
