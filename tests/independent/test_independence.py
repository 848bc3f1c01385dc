"""What asks, records and judges shares no code with the product. Only what starts and hits nodes may."""

import subprocess
import sys


def test_the_clients_and_the_judge_import_nothing_of_the_product():
    program = "import sys, tests.independent.judge, tests.independent.watch; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert {"tests.independent.recorder", "tests.independent.checker"} <= set(modules)
    assert [name for name in modules if name.partition(".")[0] == "enbanc"] == []
