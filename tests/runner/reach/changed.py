"""`--changed` leaves out the tests that a change cannot affect."""

import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from tests.runner.reach import marking
from tests.runner.reach.imports import Imports


class Doubt(Exception):
    """Why every test must run."""


def selector(root: Path, since: str) -> Callable[[str], bool]:
    """Whether a `group_of` tests is affected by what has changed since HEAD and `since` parted."""
    base = _git(root, "merge-base", "HEAD", since).strip()
    listed = _git(root, "diff", "-z", "--name-only", "--no-renames", base)
    listed += _git(root, "ls-files", "-z", "--others", "--exclude-standard")
    record, imports, affected = marking.read(root), Imports(root), set[str]()
    executed = {file for files in record.values() for file in files}
    for file in filter(None, listed.split("\0")):
        if file.endswith(".md") and not file.startswith("src/"):
            affected |= {name for name, source in imports.sources.items() if '.md"' in source}
            continue
        if not (file.endswith(".py") and file.startswith(("src/", "tests/"))):
            raise Doubt(f"{file} has changed")
        before = _git(root, "show", f"{base}:{file}") if _git(root, "ls-tree", base, file) else ""
        affected |= (found := imports.affected(file, before))
        if file.startswith("tests/"):
            loose = [each for each in found if not (_is_collected(each) or imports.is_imported(each))]
        else:
            loose = [file] if before and found == {file} and file not in executed else []
        if loose:
            raise Doubt(f"the record does not say which tests run {loose[0]}")
    folders = tuple(file.removesuffix("conftest.py") for file in affected if file.endswith("/conftest.py"))

    def is_affected(group: str) -> bool:
        known = group in record and not group.startswith(folders)
        return not (known and affected.isdisjoint([group.split()[0], *record[group]]))

    return is_affected


def _is_collected(file: str) -> bool:
    return Path(file).name.startswith(("test_", "conftest."))


def _git(root: Path, *arguments: str) -> str:
    done = subprocess.run(["git", *arguments], cwd=root, capture_output=True, encoding="utf-8", check=False)
    if done.returncode:
        raise Doubt(f"git {arguments[0]} failed: {done.stderr.strip()}")
    return done.stdout


class Selection:
    """A plugin."""

    def __init__(self) -> None:
        self._said = ""

    @pytest.hookimpl(wrapper=True)
    def pytest_collection_modifyitems(
        self, config: pytest.Config, items: list[pytest.Item]
    ) -> Iterator[None]:
        try:
            is_affected = selector(config.rootpath, config.option.since)
        except (Doubt, SyntaxError) as doubt:
            self._said = f"--changed leaves out nothing: {doubt}."
            return (yield)
        failed = config.cache.get("cache/lastfailed", {})
        wanted = {item for item in items if item.nodeid in failed or is_affected(marking.group_of(item))}
        yield  # -m and -k choose too
        left = [item for item in items if item not in wanted]
        config.hook.pytest_deselected(items=left)
        items[:] = [item for item in items if item in wanted]
        files = {item.path for item in left} - {item.path for item in items}
        self._said = f"--changed leaves out {len(left)} tests that run nothing that has changed"
        self._said += f", among them {len(files)} whole files (-v names them)."
        if config.option.verbose > 0:
            self._said += "".join(f"\n  {path.relative_to(config.rootpath)}" for path in sorted(files))
        if others := len(wanted) - len(items):
            self._said += (
                f"\nAnother {others} tests are affected, and left out by -m or -k. -m '' runs heavy ones."
            )
        return None

    def pytest_report_collectionfinish(self) -> str:
        return self._said

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        if session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
            session.exitstatus = pytest.ExitCode.OK
