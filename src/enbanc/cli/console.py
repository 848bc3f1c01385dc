"""What the commands that run a local cluster share."""

import contextlib
import signal
from collections.abc import Iterator
from types import FrameType

import aiohttp
import typer
from rich.console import Console
from rich.progress import Progress, TaskID

from enbanc.lab.cluster import ClusterError

messages = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP


@contextlib.contextmanager
def orderly(*, interrupted: int = 0) -> Iterator[None]:
    """Unwind once on Ctrl-C or SIGTERM, and then exit with `interrupted`."""

    def interrupt(_number: int, _frame: FrameType | None) -> None:
        for number in _STOP_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        raise KeyboardInterrupt

    for number in _STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, interrupt)
    try:
        yield
    except KeyboardInterrupt:
        raise typer.Exit(interrupted) from None
    except aiohttp.ClientError as error:
        raise ClusterError(f"the cluster did not answer: {error}") from None


class Bars:
    """One progress bar for each label, shown from its first report until it is complete."""

    def __init__(self) -> None:
        self._progress = Progress(console=messages)
        self._tasks: dict[str, TaskID] = {}

    def __call__(self, label: str, done: int, total: int) -> None:
        if label not in self._tasks:
            self._tasks[label] = self._progress.add_task(label)
            self._progress.start()
        self._progress.update(self._tasks[label], completed=done, total=total)

    def close(self) -> None:
        if self._tasks:
            self._progress.stop()
            self._tasks.clear()
