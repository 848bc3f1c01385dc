"""The runner, on small suites of its own."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from tests.runner import times


def run(folder: Path, tests: str, *options: str) -> tuple[int, list[str]]:
    (folder / "test_it.py").write_text(f"import os, subprocess, sys, warnings, pytest\n{tests}")
    (folder / "pytest.ini").write_text("[pytest]\nmarkers = heavy\n  timed")
    command = [sys.executable, "-m", "pytest", "-p", "tests.runner.plugin", *options, "."]
    env = os.environ | {"PYTHONPATH": str(times.ROOT), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    (folder / "files").mkdir()
    env["TMPDIR"] = str(folder / "files")
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    return done.returncode, done.stdout.splitlines()


def test_a_failure_and_a_crash_are_shown_and_the_tests_behind_them_still_run(tmp_path: Path) -> None:
    tests = """
LOG = sys.stderr
def test_fails(tmp_path):
    (tmp_path / "node.log").write_text("why")
    print("said before", file=LOG)
    assert [1] == [2]
def test_passes(): warnings.warn("take care")
def test_crashes(): os.kill(os.getpid(), 9)
def test_leaves_quietly(): os._exit(0)
def test_skips(): pytest.skip("not here")
"""
    status, lines = run(tmp_path, tests)
    assert (status, lines[-1]) == (1, "1 passed, 3 failed, 1 skipped")
    for words in "assert [1] == [2]", "Captured stderr", "status 137", "take care", " 1 warning ":
        assert any(words in line for line in lines), words
    kept = next(line for line in lines if "files and logs" in line).partition(": ")[2]
    assert [log.read_text() for log in Path(kept).glob("test_fails0/node.log")] == ["why"]


def test_a_test_that_never_ran_counts_as_failed(tmp_path: Path) -> None:
    status, lines = run(tmp_path, "def test_a(): os._exit(1)\ndef test_b(): pass", "-x")
    assert (status, lines[-1]) == (1, "0 passed, 2 failed, 0 skipped")


def test_ctrl_c_lets_fixtures_tidy_up(tmp_path: Path) -> None:
    tests = """
import signal, time
RUNNER = os.getpid()
signal.signal(2, signal.default_int_handler)
@pytest.fixture(scope="session")
def disk():
    yield
    os.mkdir("unmounted")
def test_it(disk):
    os.kill(RUNNER, 2)
    time.sleep(900)
"""
    status, lines = run(tmp_path, tests)
    assert (status, lines[-1]) == (2, "0 passed, 1 failed, 0 skipped")
    assert (tmp_path / "unmounted").exists()


def test_an_orphan_is_measured_and_does_not_outlive_its_job(tmp_path: Path) -> None:
    tests = """
BUSY = '''
import os, time
while time.process_time() < 0.5: pass
print(os.getpid(), flush=True)
time.sleep(900)
'''
def test_orphans():
    shell = subprocess.Popen(["sh", "-c", '"$0" -c "$1" &', sys.executable, BUSY], stdout=subprocess.PIPE)
    shell.wait()
    open("orphan", "wb").write(shell.stdout.readline())
"""
    status, lines = run(tmp_path, tests)
    assert (status, lines[-1]) == (0, "1 passed, 0 failed, 0 skipped")
    assert not psutil.pid_exists(int((tmp_path / "orphan").read_text()))
    assert msgspec.json.decode((tmp_path / times.LAST_RUN).read_bytes(), type=times.Measured).cost.cpu >= 0.45
    assert not any((tmp_path / "files").iterdir())


def test_timed_tests_run_last_and_share_no_core(tmp_path: Path) -> None:
    tests = """
import fcntl
@pytest.mark.heavy
@pytest.mark.timed
@pytest.mark.parametrize("_", range(3))
def test_timed(_):
    assert os.path.exists("other")
    for core in os.sched_getaffinity(0):
        fcntl.flock(os.open(f"core-{core}", os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
def test_other(): os.mkdir("other")
"""
    assert run(tmp_path, tests)[1][-1] == "4 passed, 0 failed, 0 skipped"
