"""Compiles each role's kernels once, so that dozens of nodes do not all compile them at the same time."""

import contextlib
import hashlib
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import numba
from llvmlite.binding import get_host_cpu_name

from enbanc.jit import cache_home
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
def warming(*, again: bool = False) -> Iterator[Callable[[Path], None]]:
    """Compile in other processes while the block runs, and wait for them at its end.

    The block is given a function that adds the kernels of the model in a folder.
    What this installation has compiled before is skipped, unless `again`. A node compiles whatever it lacks.
    """
    marks = cache_home() / "kernels" / f"compiled-{_installation()}"
    compilers: dict[tuple[str, ...], subprocess.Popen[bytes]] = {}

    def start(mark: str, *arguments: str) -> None:
        if (mark, *arguments) not in compilers and (again or not os.access(marks / mark, os.F_OK)):
            command = [sys.executable, "-c", *arguments]
            compilers[mark, *arguments] = subprocess.Popen(command, stdin=subprocess.DEVNULL)

    def add_model(folder: Path) -> None:
        if folder.exists():  # a cluster may have no drafter
            backend = backend_of(folder)
            start(backend, *([_NETWORKS] if backend == "transformers" else [_PROBE, str(folder)]))

    try:
        for role in _ROLES:
            start(role, f"from {role} import warm; warm()")
        yield add_model
        if any(compiler.wait() for compiler in compilers.values()):
            raise ClusterError("the kernels did not compile")
        with contextlib.suppress(OSError):
            for mark, *_ in compilers:
                (marks / mark).mkdir(parents=True, exist_ok=True)
    finally:
        for compiler in compilers.values():
            compiler.kill()
            compiler.wait()


def _installation() -> str:
    """Changes with whatever makes Numba compile anew."""
    sources = sorted((str(path), path.stat().st_mtime_ns) for path in Path(__file__).parents[1].rglob("*.py"))
    settings = sorted(each for each in os.environ.items() if each[0].startswith("NUMBA_"))
    facts = sources, settings, sys.version, numba.__version__, get_host_cpu_name()
    return hashlib.sha256(ascii(facts).encode()).hexdigest()[:16]
