"""Rewrites the lock files from what is installed: `.venv/bin/python requirements/lock.py`."""

import tomllib
from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

HERE = Path(__file__).parent


def pins(requirements: list[str], *, follow: bool = True) -> set[str]:
    """`name==version` for each requirement and, if `follow`, for all that it needs."""
    found: set[str] = set()
    waiting = [Requirement(line) for line in requirements]
    while waiting:
        requirement = waiting.pop()
        package = metadata.distribution(requirement.name)
        pin = f"{canonicalize_name(package.name)}=={package.version}"
        if follow and (pin not in found or requirement.extras):
            extras = [{"extra": extra} for extra in ["", *requirement.extras]]
            needs = map(Requirement, package.requires or [])
            waiting += [need for need in needs if not need.marker or any(map(need.marker.evaluate, extras))]
        found.add(pin)
    return found


project = tomllib.loads((HERE.parent / "pyproject.toml").read_text(encoding="utf-8"))["project"]
optional = project["optional-dependencies"]
# Only data files are read from the stand-ins' packages, so what their code needs is left out.
run = pins(project["dependencies"]) | pins(optional["standins"], follow=False)
extras = {name: pins(optional[name]) - run for name in ("masking", "postgres", "test")}
for name, locked in {"run": run, **extras}.items():
    (HERE / f"{name}.txt").write_text("".join(f"{pin}\n" for pin in sorted(locked)), encoding="utf-8")
