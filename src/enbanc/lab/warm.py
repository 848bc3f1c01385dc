"""Compiles each role's kernels once, so that dozens of nodes do not all compile them at the same time."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator

from enbanc.lab.cluster import ClusterError

_MODULES = ["enbanc.coordinator.engine", "enbanc.worker.scorer"]


@contextlib.contextmanager
def warming() -> Iterator[None]:
    """Compile in other processes while the block runs, and wait for them at its end."""
    commands = ([sys.executable, "-c", f"import {module}; {module}.warm()"] for module in _MODULES)
    compilers = [subprocess.Popen(command, stdin=subprocess.DEVNULL) for command in commands]
    try:
        yield
        if any(compiler.wait() for compiler in compilers):
            raise ClusterError("the kernels did not compile")
    finally:
        for compiler in compilers:
            compiler.kill()
            compiler.wait()
