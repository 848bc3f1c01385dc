"""`python -m tests.prepare` compiles and builds, all at once, what many tests would otherwise each build.

With `--releases` it prepares instead what only a few heavy tests need. Those wait for it by themselves.
"""

import fcntl
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

from enbanc.files import locked
from enbanc.lab.warm import warming
from enbanc.models import standins


def prepare_kernels() -> None:
    with ThreadPoolExecutor() as pool:
        trace = [sys.executable, "-c", "from enbanc.models.hf.warm import warm; warm()"]
        networks = pool.submit(subprocess.check_call, trace) if find_spec("peft") else None
        with locked(Path(__file__).parent, fcntl.LOCK_EX), warming() as add_model:
            add_model(standins.build_standins(24).firms[0])
            add_model(standins.distilled_drafter())
        if networks:
            networks.result()


def prepare_releases() -> None:
    from tests.firms.stories import LAST_RELEASE
    from tests.simulation.test_fuzz import BOUNDS_CHECKED
    from tests.upgrade.releases import unpack
    from tests.upgrade.test_stores import RELEASES

    with ThreadPoolExecutor(len(RELEASES) + 1) as pool:
        releases = pool.map(unpack, {*RELEASES, LAST_RELEASE})
        subprocess.check_call([sys.executable, "-m", "enbanc", "compile"], env=os.environ | BOUNDS_CHECKED)
        list(releases)


if __name__ == "__main__":
    prepare_releases() if sys.argv[1:] == ["--releases"] else prepare_kernels()
