"""What the operator's commands share."""

import functools
import inspect
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.table import Table

from enbanc.cli import remote

_TIMEOUT_S = 3600
"""An audit says nothing until it is done, and takes a round trip for each token."""
_CONNECTION = {"url": remote.Url, "key": remote.Key, "ca_file": remote.CaFile, "directory": remote.Directory}


def as_admin(command: Callable[..., None]) -> Callable[..., None]:
    """Replace a command's first parameter, a `Client`, with the options that say where to connect."""

    @functools.wraps(command)
    def connected(
        url: str | None, key: str | None, ca_file: Path | None, directory: Path | None, **rest: Any
    ) -> None:
        command(
            remote.connect(url, key, ca_file, directory, admin=True, patience_s=5, timeout_s=_TIMEOUT_S),
            **rest,
        )

    parameters = list(inspect.signature(command).parameters.values())[1:]
    for name, annotation in _CONNECTION.items():
        parameters.append(
            inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)
        )
    connected.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    connected.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return connected


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """Print columns. Nothing is cut or wrapped, since ids are there to be copied."""
    columns = Table(*header, box=None, pad_edge=False)
    for row in rows:
        columns.add_row(*row)
    Console(markup=False, highlight=False, emoji=False, width=1000).print(columns)


def day(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d", time.localtime(unix_time))
