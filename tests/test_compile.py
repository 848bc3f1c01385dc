"""`enbanc compile` leaves a node nothing to compile when it starts."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.home import Home


@pytest.mark.heavy
def test_the_nodes_need_no_further_kernel(shared_cluster: Cluster, tmp_path: Path) -> None:
    def kernels_after(*arguments: object) -> set[Path]:
        command = [sys.executable, *map(str, arguments)]
        subprocess.run(command, env=os.environ | {"ENBANC_CACHE": str(tmp_path)}, check=True)
        return set(tmp_path.rglob("*.nbc"))

    model = Home(shared_cluster.directory).model(0)
    compiled = kernels_after("-m", "enbanc", "compile", model)
    start = f"""
import pathlib
from enbanc.coordinator import engine
from enbanc.models import firms, probe
from enbanc.worker import scorer
engine.warm(), scorer.warm(), probe.probe(firms.load_model(pathlib.Path({str(model)!r})))
"""
    assert compiled and kernels_after("-c", start) == compiled
