"""Finding the PostgreSQL, Patroni, etcd and pgBackRest that are installed on this machine."""

import importlib.util
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from enbanc.store import StoreError

OLDEST_POSTGRES = 15
_BACKREST = {15: (2, 41), 16: (2, 48), 17: (2, 53, 1), 18: (2, 56)}
"""For each major version of PostgreSQL, a pgBackRest that can archive it."""

_ADVICE = """The replicated store needs Linux, PostgreSQL 15+, etcd 3.4+, pgBackRest 2.41+ and Patroni.
  Debian or Ubuntu:  sudo apt-get install postgresql etcd-server pgbackrest
  conda-forge:       micromamba create -p DIR -c conda-forge postgresql etcd, then put DIR/bin on PATH
                     A newer PostgreSQL needs a newer pgBackRest: 2.56 for version 18.
  Patroni:           .venv/bin/pip install -r requirements/postgres.txt, in the enbanc checkout"""


def require_programs() -> Path:
    """Raises unless all that a store node needs is installed. Returns etcd."""
    etcd = shutil.which("etcd")
    found = {"Linux": sys.platform == "linux", "PostgreSQL": any(_postgres_folders()), "etcd": etcd}
    found["pgBackRest"] = shutil.which("pgbackrest")
    found["Patroni"] = all(map(importlib.util.find_spec, ["patroni", "psycopg", "etcd"]))
    if not (etcd and all(found.values())):
        raise StoreError(f"missing: {', '.join(name for name in found if not found[name])}. {_ADVICE}")
    return Path(etcd)


def postgres_for(data: Path) -> Path:
    """The folder of the programs for a database, which only the major version that made it can open.

    With no database, or one too damaged to name its version, any that can be archived will do.
    """
    marker = data / "PG_VERSION"
    wanted = marker.read_bytes().strip() if marker.exists() else b""
    backrest, too_new = shutil.which("pgbackrest"), []
    for major, folder in _postgres_folders():
        if not wanted.isdigit() or int(wanted) < OLDEST_POSTGRES or major == int(wanted):
            needed = _BACKREST[min(major, max(_BACKREST))]
            if not backrest or version(Path(backrest), "version") >= needed:
                return folder
            too_new.append(f"PostgreSQL {major} needs pgBackRest {'.'.join(map(str, needed))} or later")
    if too_new:
        raise StoreError(f"{too_new[0]}, or the store would have no archive. Upgrade pgBackRest.")
    raise StoreError(
        f"the database in {data} needs PostgreSQL {wanted.decode()}, which is not installed. Install it: "
        "a newer version can stay beside it. To change versions, back up and restore into a new store."
    )


def version(program: Path, question: str = "--version") -> tuple[int, ...]:
    """The numbers that a program gives as its version, or none."""
    answer = subprocess.run([program, question], capture_output=True, text=True, check=False)
    found = re.search(r"\d+(\.\d+)*", answer.stdout)
    return tuple(map(int, found[0].split("."))) if found else ()


def _postgres_folders() -> Iterator[tuple[int, Path]]:
    """Each usable major version and its folder: those on PATH in order, then packaged ones, newest first."""
    on_path = [shutil.which("postgres", path=folder) for folder in os.get_exec_path()]
    packaged = [
        *Path("/usr/lib/postgresql").glob("*/bin/postgres"),
        *Path("/usr").glob("pgsql-*/bin/postgres"),
    ]
    for program in [Path(found).resolve() for found in on_path if found] + sorted(packaged, reverse=True):
        if (numbers := version(program)) >= (OLDEST_POSTGRES,):
            yield numbers[0], program.parent
