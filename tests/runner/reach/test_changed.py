"""`--record-reach` and `--changed`, on a small project of their own."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.runner import times

PROJECT = {
    "pytest.ini": "[pytest]",
    ".gitignore": "build\n__pycache__\n.pytest_cache",
    "src/limits.py": "MOST = 1\nLEAST = 0",
    "src/derived.py": "from limits import MOST\nTWICE = 2 * MOST",
    "src/here.py": "from derived import TWICE\ndef run(): return TWICE",
    "src/away.py": "from compiled import outer\ndef run(): return outer() + 1",
    "src/compiled.py": """
kernel = lambda function: function
@kernel
def inner(): return 1
@kernel
def outer(): return inner()
""",
    "src/unused.py": "def run(): return 1",
    "tests/helper.py": "def run(): return 1",
    "tests/test_here.py": "import here\nfrom away import run\ndef test_it(): here.run()",
    "tests/test_helped.py": "from tests.helper import run\ndef test_it(): run()",
    "tests/test_killed_child.py": """
import subprocess, sys
CHILD = "import away, os; away.run(); os.kill(os.getpid(), 9)"
def test_it(): assert subprocess.call([sys.executable, "-c", CHILD]) == -9
""",
}
EVERY = {"here", "helped", "killed_child"}


def pytest_in(root: Path, *options: str) -> str:
    env = os.environ | {"PYTHONPATH": f"{times.ROOT}:{root / 'src'}", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    env = {name: value for name, value in env.items() if not name.startswith("ENBANC_TEST_")}
    command = [sys.executable, "-B", "-m", "pytest", "-p", "tests.runner.plugin", *options, "tests"]
    return subprocess.run(command, cwd=root, env=env, stdout=subprocess.PIPE, text=True, check=False).stdout


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("project")
    for name, source in PROJECT.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(source)
    assert "3 passed, 0 failed" in pytest_in(folder, "--record-reach")
    for command in "init -b main", "add .", "-c user.name=a -c user.email=a@example.org commit -m a":
        subprocess.run(["git", *command.split()], cwd=folder, check=True)
    return folder


@pytest.mark.parametrize(
    ("file", "old", "new", "wanted"),
    [
        ("src/away.py", "+ 1", "+ 2", {"killed_child"}),
        ("src/compiled.py", "return 1", "return 2", {"killed_child"}),
        ("src/limits.py", "MOST = 1", "MOST = 2", {"here"}),
        ("tests/helper.py", "1", "2", {"helped"}),
        ("tests/test_here.py", ".run()", ".run(); pass", {"here"}),
        ("src/unused.py", "1", "2", EVERY),
        ("pytest.ini", "]", "]\n", EVERY),
    ],
)
def test_a_change_selects_the_tests_that_it_can_affect(
    root: Path, file: str, old: str, new: str, wanted: set[str]
) -> None:
    (root / file).write_text(PROJECT[file].replace(old, new))
    said = pytest_in(root, "--changed", "--collect-only", "-q")
    (root / file).write_text(PROJECT[file])
    assert set(re.findall(r"test_(\w+).py::", said)) == wanted, said
    assert f"leaves out {len(EVERY - wanted) or 'nothing'}" in said
