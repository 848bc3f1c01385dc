"""What the commands of `enbanc store` share."""

import asyncio
import contextlib
import signal
from collections.abc import Coroutine, Iterator
from datetime import datetime
from typing import Annotated, Any, TypeVar

import typer
from rich.console import Console
from rich.progress import Progress, SpinnerColumn, TextColumn

from enbanc.store import StoreError
from enbanc.store.backup import copying

_Result = TypeVar("_Result")
Address = Annotated[str, typer.Option("--store", envvar="ENBANC_STORE", help="The store's address.")]


def moment(meaning: str) -> Any:
    def parse(text: str) -> float:
        try:
            return datetime.fromisoformat(text.strip()).timestamp()
        except (ValueError, OverflowError):
            raise typer.BadParameter("write it as '2027-01-31 10:42', in local time or with +01:00") from None

    return typer.Option(parser=parse, metavar="MOMENT", help=meaning)


def tidily(work: Coroutine[Any, Any, _Result]) -> _Result:
    """Runs it so that SIGTERM and a lost terminal let it clear up, as Ctrl-C does."""

    async def stoppable() -> _Result:
        task = asyncio.create_task(work)
        for stop in signal.SIGTERM, signal.SIGHUP:
            if signal.getsignal(stop) != signal.SIG_IGN:  # as under nohup
                asyncio.get_running_loop().add_signal_handler(stop, task.cancel)
        return await task

    try:
        return asyncio.run(stoppable())
    except asyncio.CancelledError:
        raise StoreError("stopped by a signal before the end; run the command again") from None


@contextlib.contextmanager
def counting() -> Iterator[copying.Progress]:
    console = Console(stderr=True)
    columns = SpinnerColumn(), TextColumn("{task.completed:,} sessions copied")
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as display:
        task = display.add_task("", total=None)
        yield lambda sessions: display.advance(task, sessions)
