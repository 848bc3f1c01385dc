"""The pytest plugin of `./run test`, which runs the tests on every core. tests/README.md describes it."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import PurePosixPath

import msgspec
import pytest

from tests.runner import summary, times
from tests.runner.plan import Case, plan
from tests.runner.queue import Queue, usable_cores
from tests.runner.reach.changed import Selection
from tests.runner.reach.marking import Recorder

_QUEUE = pytest.StashKey[Queue]()
_PREPARING = pytest.StashKey[subprocess.Popen[bytes]]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--changed", action="store_true", help="run only the tests that your change can affect")
    parser.addoption("--since", default="main", help="what --changed compares with (default: main)")
    parser.addoption("--record-reach", action="store_true", help="refresh the record that --changed goes by")


@pytest.hookimpl(tryfirst=True)
def pytest_load_initial_conftests(early_config: pytest.Config) -> None:
    if early_config.known_args_namespace.changed:
        early_config.pluginmanager.register(Selection())
    if early_config.known_args_namespace.record_reach:
        early_config.pluginmanager.register(Recorder(early_config))


def pytest_sessionstart(session: pytest.Session) -> None:
    """Before a run of everything, or each process would compile the same kernels."""
    config = session.config
    whole = config.args_source == config.ArgsSource.TESTPATHS
    if whole and not (config.option.keyword or config.option.collectonly):
        config.stash[_PREPARING] = subprocess.Popen([sys.executable, "-m", "tests.prepare"], cwd=times.ROOT)


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop(session: pytest.Session) -> bool | None:
    config, option = session.config, session.config.option
    if (preparing := config.stash.get(_PREPARING, None)) and preparing.wait():
        raise session.Interrupted("tests.prepare failed")
    if session.testsfailed or option.collectonly or option.usepdb or option.capture != "fd":
        return None  # pytest's own loop reports errors of collection, and has the terminal.
    config.pluginmanager.get_plugin("terminalreporter").showfspath = False
    cores = usable_cores()
    queue = config.stash[_QUEUE] = Queue(session, plan([*_cases(session)], len(cores)), cores)
    try:
        queue.run()
    finally:
        (last_run := config.rootpath / times.LAST_RUN).parent.mkdir(exist_ok=True)
        last_run.write_bytes(msgspec.json.Encoder().encode_lines(queue.measured))
    if session.shouldfail:
        raise session.Failed(session.shouldfail)
    return True


def _cases(session: pytest.Session) -> Iterator[Case]:
    record = times.read()
    for index, item in enumerate(session.items):
        file = item.nodeid.partition("::")[0]
        fixtures = item._fixtureinfo.name2fixturedefs
        bound = any(each[-1].scope in ("module", "class") for each in fixtures.values())
        heavy, timed = (bool(item.get_closest_marker(name)) for name in ("heavy", "timed"))
        family = "shared_cluster" if "shared_cluster" in fixtures else str(PurePosixPath(file).parent)
        cost = times.cost_of(record, item.nodeid, heavy)
        yield Case(index, file, family, heavy, timed and heavy, cost, bound)


@pytest.hookimpl(trylast=True)
def pytest_unconfigure(config: pytest.Config) -> None:
    if queue := config.stash.get(_QUEUE, None):
        terminal = config.pluginmanager.get_plugin("terminalreporter")
        for line in summary.lines(queue, terminal.stats):
            terminal.write_line(line)
