"""The two comparisons: of whole servers, and of their passes alone."""

import typer

from enbanc.lab.engines.passes import passes
from enbanc.lab.engines.served import served

if __name__ == "__main__":
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.command()(served)
    app.command()(passes)
    app()
