"""Running a released version, taken from git's history."""

import subprocess
import tarfile
from io import BytesIO
from pathlib import Path


def unpack(release: str, folder: Path) -> dict[str, str]:
    """The environment in which `python -m enbanc` is that commit."""
    archive = subprocess.check_output(["git", "archive", release, "src"], cwd=Path(__file__).parents[2])
    with tarfile.open(fileobj=BytesIO(archive)) as files:
        files.extractall(folder, filter="data")
    return {"PYTHONPATH": str(folder / "src")}
