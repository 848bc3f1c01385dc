"""How users share the processes that search for names, and what happens when those die."""

import asyncio
import contextlib
import signal
import threading
from collections.abc import AsyncIterator

import psutil
import pytest

from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking import detector, searchers
from enbanc.gateway.masking.searchers import Asker, Searchers
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from tests.gateway.masking.office import in_threads
from tests.gateway.rig import until

ADA, GRACE = Asker("Ada", is_long=False), Asker("Grace", is_long=False)


class Jobs(list[str]):
    """Those that have begun. Each lasts until it is ended."""

    def __init__(self) -> None:
        self.pool, self.ends = Searchers(), dict[str, threading.Event]()

    def ask(self, asker: Asker, *names: str) -> list[asyncio.Task[None]]:
        self.ends |= {name: threading.Event() for name in names}
        return [asyncio.create_task(self.pool.run(asker, self._work, name)) for name in names]

    async def next_after(self, name: str) -> str:
        begun = len(self)
        self.ends[name].set()
        await until(lambda: len(self) > begun)
        return self[-1]

    def _work(self, name: str, _: object) -> None:
        self.append(name)
        self.ends[name].wait()


@pytest.fixture
async def jobs(monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Jobs]:
    in_threads(monkeypatch, None, most=3)
    yield (jobs := Jobs())
    for end in jobs.ends.values():
        end.set()


async def test_a_free_searcher_goes_to_the_user_who_has_fewest(jobs: Jobs) -> None:
    jobs.ask(Asker("Ida", is_long=False), "i")
    jobs.ask(ADA, "a", "b", "c", "d")
    await until(lambda: len(jobs) == 3)
    jobs.ask(GRACE, "g", "h")
    await asyncio.sleep(0)
    assert [await jobs.next_after(name) for name in "abg"] == ["g", "c", "h"]


async def test_long_texts_leave_a_searcher_for_short_ones(jobs: Jobs) -> None:
    jobs.ask(Asker("Ada", is_long=True), "a")
    jobs.ask(Asker("Grace", is_long=True), "g", "h")
    jobs.ask(ADA, "short")
    await until(lambda: len(jobs) == 3)
    assert sorted(jobs) == ["a", "g", "short"]


async def test_abandoned_searches_hold_up_no_other_user(jobs: Jobs) -> None:
    abandoned = jobs.ask(ADA, "a", "b", "c")
    await until(lambda: len(jobs) == 2)
    for each in abandoned:
        each.cancel()
    await asyncio.wait(abandoned)
    jobs.ask(ADA, "d")
    jobs.ask(GRACE, "g", "h", "i")
    await until(lambda: len(jobs) == 3)
    assert [jobs[-1], *[await jobs.next_after(name) for name in "gha"]] == ["g", "h", "i", "d"]


def searching() -> list[psutil.Process]:
    """The one that forks comes first."""
    parent = psutil.Process(searchers._parent._running[0].pid)
    return [parent, *parent.children()]


@pytest.mark.heavy
@pytest.mark.parametrize("spared", [1, 0], ids=["searchers", "also their parent"])
async def test_killed_processes_cost_no_answer(spared: int) -> None:
    text = "".join(
        f"{n}. Zentara{n} Ltd shall pay Mr John Roe for the herons. {'and so on ' * 9}end.\n\n"
        for n in range(200)
    )
    await asyncio.to_thread(recogniser.load)
    with contextlib.closing(detector.Detector()) as finder:
        expected = await finder.terms("Ada", text)
        assert len(expected) > 200

        def kill(_: int) -> None:
            while victims:
                with contextlib.suppress(psutil.NoSuchProcess):
                    victims.pop().send_signal(signal.SIGKILL)

        victims = searching()[spared:]
        assert victims
        assert await finder.terms("Grace", text, 0, kill) == expected
        assert await finder.terms("Ida", text) == expected


@pytest.mark.heavy
async def test_searchers_pass_on_errors_and_end_when_idle(monkeypatch: pytest.MonkeyPatch) -> None:
    await asyncio.to_thread(recogniser.load)
    monkeypatch.setattr(searchers, "_IDLE_S", 0)
    with pytest.raises(TypeError):
        await Searchers().run(ADA, find, [(7, ())])
    await until(lambda: len(searching()) == 1)


async def test_a_request_is_refused_if_no_searcher_starts(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(searchers, "_parent", searchers.Parent(searchers.process.__name__))
    monkeypatch.setattr("sys.executable", "false")
    with pytest.raises(ApiError, match="cannot search"):
        await Searchers().run(ADA, find, [])
