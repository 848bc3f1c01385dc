import json
import os
import subprocess
import sys

from enbanc.lab.home import Home


def test_several_processes_print_what_one_does_in_order_and_up_to_a_bad_line(tmp_path):
    home = Home(tmp_path)
    home.install(3, [], None)
    home.write_roster(home.roster([1, 2, 3]), current=True)
    lengths = [300, 1, 40, 2, 7]
    bodies = [{"prompt": "The", "seed": size, "max_tokens": size, "ignore_eos": True} for size in lengths]
    lines = "".join(f"{json.dumps(body)}\n" for body in [*bodies, {"prompt": "No seed"}, bodies[0]])

    def run(cores):
        command = [sys.executable, "-m", "enbanc", "reference", "--dir", tmp_path, "--requests", "-"]
        environment = os.environ | {"NUMBA_NUM_THREADS": cores}
        done = subprocess.run(command, input=lines, env=environment, capture_output=True, text=True)
        return done.returncode, done.stdout, done.stderr

    status, printed, complaint = run("3")
    assert [len(json.loads(line)["tokens"]) for line in printed.splitlines()] == lengths
    assert status != 0 and "line 6: seed is required" in complaint
    assert run("1") == (status, printed, complaint)
