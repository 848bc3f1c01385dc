"""`enbanc sessions`."""

from typing import Annotated
from urllib.parse import quote

import typer
from typer import Argument, Option

from enbanc.cli.administration import as_admin
from enbanc.client import Client, ClientError
from enbanc.gateway.reading.retention import Retention
from enbanc.gateway.routes.views import Deleted

app = typer.Typer(help="Delete sessions, and set how long they are kept.", no_args_is_help=True)

_Yes = Annotated[bool, Option("--yes", help="Do not ask for confirmation.")]


@app.command()
@as_admin
def delete(
    client: Client, sessions: Annotated[list[str], Argument(help="Session ids.")], yes: _Yes = False
) -> None:
    """Erase whole sessions for good. Each leaves a tombstone with its id and the time."""
    if not yes:
        typer.confirm(f"Erase {', '.join(sessions)} for good?", abort=True)
    for session in sessions:
        client.call("DELETE", f"/v1/admin/sessions/{quote(session, safe='')}", Deleted)
        typer.echo(f"Deleted {session}.")


@app.command()
@as_admin
def retention(
    client: Client,
    days: Annotated[str | None, Argument(help="A number of days, or `forever`.")] = None,
    yes: _Yes = False,
) -> None:
    """Show or set how long ended sessions are kept."""
    if days is None:
        period = client.call("GET", "/v1/admin/retention", Retention)
    else:
        if days != "forever" and not days.isdecimal():
            raise ClientError(f'"{days}" is neither a whole number of days nor "forever"')
        if days != "forever" and not yes:
            typer.confirm(
                f"Erase every ended session older than {days} days, now and from now on?", abort=True
            )
        wanted = Retention(None if days == "forever" else int(days))
        period = client.call("PUT", "/v1/admin/retention", Retention, wanted)
    typer.echo(f"Sessions are kept for {'ever' if period.days is None else f'{period.days:,} days'}.")
