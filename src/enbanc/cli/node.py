"""What the commands that run one node share."""

import asyncio
import contextlib
import functools
import inspect
import os
import signal
import threading
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
import structlog
import typer
import uvloop

from enbanc import config
from enbanc.wire.identity.credentials import TRUST

_Config = TypeVar("_Config", bound=config.Config)
_LOOK_S = 1.0
_LAST_S = 5.0
"""How long a process that has wound down waits for its threads."""


def configured(kind: type[_Config]) -> Callable[[Callable[[_Config], None]], Callable[..., None]]:
    """Turn a function of a node's settings into a command with `--config` and a flag for each key."""

    def decorate(run: Callable[[_Config], None]) -> Callable[..., None]:
        return reconfigurable(kind)(functools.wraps(run)(lambda read: run(read())))

    return decorate


def reconfigurable(
    kind: type[_Config],
) -> Callable[[Callable[[Callable[[], _Config]], None]], Callable[..., None]]:
    """The same for a node that follows its file. It gets a function that reads the settings anew."""

    def decorate(run: Callable[[Callable[[], _Config]], None]) -> Callable[..., None]:
        def command(context: typer.Context, file: Path | None, **flags: Any) -> None:
            if context.invoked_subcommand:
                return
            run(lambda: config.load(kind, file, flags))

        options = {"file": (Path, typer.Option("--config", help="A TOML file. Flags override it."))}
        defaults = {field.name: field.default for field in msgspec.structs.fields(kind)}
        for key, (plain, meta) in config.describe(kind).items():
            shown = False if defaults[key] in (None, msgspec.NODEFAULT) else str(defaults[key])
            options[key] = plain, typer.Option(help=meta.description, show_default=shown)
        keyword = inspect.Parameter.KEYWORD_ONLY
        parameters = [inspect.Parameter("context", keyword, annotation=typer.Context)]
        for key, (plain, option) in options.items():
            annotation = Annotated[plain | None, option]  # type: ignore[valid-type]
            parameters.append(inspect.Parameter(key, keyword, default=None, annotation=annotation))
        command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
        command.__doc__ = run.__doc__
        return command

    return decorate


def serve(node: Callable[[asyncio.Event], Coroutine[Any, Any, None]], identity: str = "") -> None:
    """Run a node. SIGTERM or Ctrl-C sets the event that it is given, and it then winds down."""

    async def main() -> None:
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        status = 1
        watching = asyncio.create_task(_heed_new_authority(Path(identity, TRUST), stop)) if identity else None
        try:
            await node(stop)
            status = 0
        finally:
            if watching:
                watching.cancel()
            if stop.is_set():
                deadline = threading.Timer(_LAST_S, _abandon_threads, [status])
                deadline.daemon = True
                deadline.start()

    uvloop.run(main())


async def _heed_new_authority(root: Path, stop: asyncio.Event) -> None:
    """Every connection and TLS context trusts the root that the node started with, so it must start again."""
    seen = set[bytes]()
    while len(seen - {b""}) < 2:
        with contextlib.suppress(OSError):
            seen.add(root.read_bytes())  # noqa: ASYNC240
        await asyncio.sleep(_LOOK_S)
    structlog.get_logger().warning("stopping, since its identity is now another authority's: start it again")
    stop.set()


def _abandon_threads(status: int) -> None:
    """Python would wait for ever for one that hangs, and nothing restarts a process that is still there."""
    try:
        structlog.get_logger().warning("exiting without the work that is still running")
    finally:
        os._exit(status)
