"""What the commands that run a local cluster share."""

import contextlib
from collections.abc import Iterator

import aiohttp
import typer
from rich.console import Console
from rich.progress import Progress, TaskID

from enbanc.lab import interrupts
from enbanc.lab.cluster import ClusterError

messages = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)


@contextlib.contextmanager
def orderly(*, interrupted: int = 0) -> Iterator[None]:
    """Unwind once on Ctrl-C or SIGTERM, and then exit with `interrupted`."""
    interrupts.raise_once()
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
