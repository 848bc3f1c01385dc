"""`python -m tests.prepare` compiles and builds, all at once, what many tests would otherwise wait for."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from enbanc.lab.warm import warming
from enbanc.models import standins
from tests.simulation.test_fuzz import BOUNDS_CHECKED
from tests.upgrade.releases import unpack
from tests.upgrade.test_stores import RELEASES

if __name__ == "__main__":
    with ThreadPoolExecutor(len(RELEASES) + 1) as pool, warming() as add_model:
        command = [sys.executable, "-m", "enbanc", "compile"]
        jobs = [pool.submit(unpack, release) for release in RELEASES]
        jobs.append(pool.submit(subprocess.check_call, command, env=os.environ | BOUNDS_CHECKED))
        add_model(standins.build_standins(24).firms[0])
        add_model(standins.distilled_drafter())
        for job in jobs:
            job.result()
