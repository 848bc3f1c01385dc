"""Compiles each role's kernels once, so that dozens of nodes do not all compile them at the same time."""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from enbanc.lab.cluster import ClusterError
from enbanc.models.card import backend_of

_ROLES = ["enbanc.coordinator.engine", "enbanc.worker.scorer", "enbanc.drafter.warm"]
_PROBE = """
import pathlib, sys
from enbanc.models.drafters import load_drafter
from enbanc.models.probe import probe
probe(load_drafter(pathlib.Path(sys.argv[1])))
"""
_NETWORKS = """
try:
    from enbanc.models.hf.warm import warm
except ModuleNotFoundError as error:
    raise SystemExit(f"{error.name} is missing: install enbanc with its `transformers` extra")
warm()
"""


@contextlib.contextmanager
def warming() -> Iterator[Callable[[Path], None]]:
    """Compile in other processes while the block runs, and wait for them at its end.

    The block is given a function that adds the kernels of the model in a folder.
    """
    compilers: dict[tuple[str, ...], subprocess.Popen[bytes]] = {}

    def start(*arguments: str) -> None:
        if arguments not in compilers:
            command = [sys.executable, "-c", *arguments]
            compilers[arguments] = subprocess.Popen(command, stdin=subprocess.DEVNULL)

    def add_model(folder: Path) -> None:
        if folder.exists():  # a cluster may have no drafter
            start(*([_NETWORKS] if backend_of(folder) == "transformers" else [_PROBE, str(folder)]))

    try:
        for role in _ROLES:
            start(f"from {role} import warm; warm()")
        yield add_model
        if any(compiler.wait() for compiler in compilers.values()):
            raise ClusterError("the kernels did not compile")
    finally:
        for compiler in compilers.values():
            compiler.kill()
            compiler.wait()
