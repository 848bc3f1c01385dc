"""The `enbanc` command. Each module beside this one that defines `app` is a subcommand."""

import gc
import importlib
import io
import os
import pkgutil
import sys
from importlib import metadata
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

import enbanc.cli
from enbanc.errors import Explained


class _Commands(TyperGroup):
    def invoke(self, ctx: Any) -> Any:
        """Show any command's foreseen failure as one line."""
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # Typer ends quietly when the reader has gone.
        except (Explained, OSError, UnicodeEncodeError) as error:  # The last: bytes in an argument.
            typer.echo(f"error: {error}", err=True)
            raise typer.Exit(getattr(error, "exit_status", 1)) from None


def _show_version(wanted: bool) -> None:
    if wanted:
        print(f"enbanc {metadata.version('enbanc')}")
        raise typer.Exit


def _root(
    _: Annotated[bool, typer.Option("--version", callback=_show_version, help="Show the version.")] = False,
) -> None:
    """Legal text from the weighted blend of models that nobody may pool."""


def build(wanted: str | None = None) -> typer.Typer:
    """The command tree. Naming a subcommand imports only that one, so a node loads only its own role."""
    root = typer.Typer(
        cls=_Commands, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    root.callback()(_root)
    modules = {
        module.name.replace("_", "-"): module.name for module in pkgutil.iter_modules(enbanc.cli.__path__)
    }
    for name in [wanted] if wanted in modules else modules:
        app = getattr(importlib.import_module(f"enbanc.cli.{modules[name]}"), "app", None)
        if app is None:
            continue
        if len(app.registered_commands) == 1 and not (app.registered_groups or app.registered_callback):
            root.command(name)(app.registered_commands[0].callback)
        else:
            root.add_typer(app, name=name)
    return root


def main() -> None:
    # Nothing here uses BLAS, whose idle pool would cost every node a thread for each core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):  # A narrow locale should cost characters, not the output.
        sys.stdout.reconfigure(errors="replace")
    gc.disable()  # What imports make lives for ever, so no collection need visit it, not even the last.
    command = build(sys.argv[1] if len(sys.argv) > 1 else None)
    gc.freeze()
    gc.enable()
    command(prog_name="enbanc")
