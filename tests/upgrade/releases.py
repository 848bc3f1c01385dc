"""Running a released version, taken from git's history."""

import fcntl
import os
import subprocess
import sys
import tarfile
from io import BytesIO
from pathlib import Path

from enbanc.files import build_once
from enbanc.jit import cache_home

_COMPILE = "from enbanc.lab.warm import warming\nwith warming(): pass"


def unpack(release: str) -> dict[str, str]:
    """The environment in which `python -m enbanc` is that commit.

    Numba keeps compiled kernels by their source's path. So all tests share one copy, and the first compiles.
    """

    def extract(folder: Path) -> None:
        archive = subprocess.check_output(["git", "archive", release, "src"], cwd=Path(__file__).parents[2])
        with tarfile.open(fileobj=BytesIO(archive)) as files:
            files.extractall(folder, filter="data")

    folder = build_once(cache_home() / "releases" / release, extract)
    released = {"PYTHONPATH": str(folder / "src")}
    with (folder / "compiled").open("a") as mark:
        fcntl.flock(mark, fcntl.LOCK_EX)
        if not os.fstat(mark.fileno()).st_size:
            subprocess.run([sys.executable, "-c", _COMPILE], env=os.environ | released, check=True)
            mark.write("yes")
    return released
