"""`--record-reach` notes which source files each file of tests executes, in any of its processes.

Each function of enbanc first sets its file's byte. A tracer would slow the nodes several times over.
"""

import ast
import builtins
import json
import lzma
import marshal
import os
import re
import sysconfig
import tempfile
from collections import defaultdict
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest

from tests.runner.reach import hook

RECORD = Path("tests/runner/reach/record.json.xz")
_START = "import os; {code!r} in os.environ and exec(open({hook!r}).read(), {{'__name__': '__main__'}})\n"


def read(root: Path) -> dict[str, list[str]]:
    """The source files that each `group_of` tests has executed."""
    return json.loads(lzma.decompress((root / RECORD).read_bytes())) if (root / RECORD).exists() else {}


def group_of(item: pytest.Item) -> str:
    return f"{item.nodeid.partition('::')[0]} {'heavy' if item.get_closest_marker('heavy') else 'quick'}"


def can_mark(source: str) -> bool:
    """Not if it hands functions to Numba by itself."""
    return not re.search(r"^\s*(import|from) numba", source, re.MULTILINE)


def functions(node: ast.AST) -> Iterator[ast.FunctionDef | ast.AsyncFunctionDef]:
    """Those that the interpreter runs. Kernels cannot set a mark."""
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
        if any(ast.unparse(each).endswith("kernel") for each in node.decorator_list):
            return
        yield node
    for child in ast.iter_child_nodes(node):
        yield from functions(child)


def _marked(path: Path, index: int) -> bytes:
    module = ast.parse(source := path.read_text(encoding="utf-8"))
    for function in [*functions(module)] * can_mark(source):
        (mark,) = ast.parse(f"if not __reached__[{index}]: __reached__[{index}] = 1").body
        for node in ast.walk(mark):
            ast.copy_location(node, function.body[0])
        function.body.insert(ast.get_docstring(function) is not None, mark)
    return marshal.dumps(compile(module, str(path), "exec"))


class Recorder:
    """A plugin, to be made before enbanc is imported."""

    def __init__(self, config: pytest.Config) -> None:
        self._root, self._sources = config.rootpath, sorted(config.rootpath.glob("src/**/*.py"))
        folder = tempfile.TemporaryDirectory(prefix="enbanc-reach-")
        config.add_cleanup(folder.cleanup)
        self._folder = Path(folder.name)
        code = {str(path): _marked(path, index) for index, path in enumerate(self._sources)}
        (self._folder / "code").write_bytes(marshal.dumps(code))
        os.environ[hook.CODE] = str(self._folder / "code")
        hook.install()
        # Tests set PYTHONPATH and have a sitecustomize of their own, so only a .pth reaches every child.
        start = Path(sysconfig.get_path("purelib"), f"{self._folder.name}.pth")
        start.write_text(_START.format(code=hook.CODE, hook=hook.__file__), encoding="utf-8")
        config.add_cleanup(start.unlink)
        self._reached = defaultdict[str, set[int]](set)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_setup(self) -> Iterator[None]:
        if isinstance(builtins.__reached__, bytearray):  # the job's first test
            with tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as marks:
                marks.write(bytes(len(self._sources)))
            os.environ[hook.MARKS] = marks.name
            hook.attach()
        return (yield)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self, item: pytest.Item) -> Generator[None, pytest.TestReport, object]:
        report = yield
        if report.when == "teardown":
            marks, builtins.__reached__[:] = builtins.__reached__[:], bytes(len(self._sources))
            report.reached = group_of(item), [index for index, mark in enumerate(marks) if mark]
        return report

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if reached := getattr(report, "reached", None):
            self._reached[reached[0]].update(reached[1])

    def pytest_sessionfinish(self) -> None:
        names = [path.relative_to(self._root).as_posix() for path in self._sources]
        fresh = {group: [names[index] for index in sorted(marks)] for group, marks in self._reached.items()}
        record = (read(self._root) | fresh).items()
        kept = {group: files for group, files in record if (self._root / group.split()[0]).exists()}
        (self._root / RECORD).parent.mkdir(parents=True, exist_ok=True)
        (self._root / RECORD).write_bytes(lzma.compress(json.dumps(kept, sort_keys=True).encode()))
