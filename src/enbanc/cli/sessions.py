"""`enbanc sessions`."""

import time
from typing import Annotated
from urllib.parse import quote, urlencode

import msgspec
import typer
from typer import Argument, Option

from enbanc.cli.administration import as_admin, table
from enbanc.cli.store_options import moment
from enbanc.cli.users import accounts, find_user
from enbanc.client import Client, ClientError
from enbanc.domain.timing import Explanation, Explanations
from enbanc.gateway.reading.retention import Retention
from enbanc.gateway.routes.views import Deleted

app = typer.Typer(
    help="Explain slow sessions, delete sessions, and set how long they are kept.", no_args_is_help=True
)

_Yes = Annotated[bool, Option("--yes", help="Do not ask for confirmation.")]
_Json = Annotated[bool, Option("--json", help="Print JSON.")]


@app.command()
@as_admin
def explain(
    client: Client, session: Annotated[str, Argument(help="Its id.")], as_json: _Json = False
) -> None:
    """Show where a session's time went, the worst cause first."""
    found = client.call("GET", f"/v1/admin/sessions/{quote(session, safe='')}/timing", Explanation)
    if as_json:
        typer.echo(msgspec.json.encode(found))
        return
    outcome = f"Ended: {found.finish_reason}" if found.finish_reason else "Still open"
    typer.echo(
        f"Began {_clock(found.created_at)}. {found.count:,} tokens in {found.seconds:,.1f} s. {outcome}."
    )
    typer.echo(f"{found.slow_reason or 'It was not slow.'}\n")
    whole_s = sum(item.seconds for item in found.causes)
    rows = [(f"{item.seconds:7,.2f}", f"{item.seconds / whole_s:5.0%}", item.detail) for item in found.causes]
    table(("Seconds", "Share", "Went on"), rows)


@app.command()
@as_admin
def slow(
    client: Client,
    since: Annotated[float | None, moment("Begun from then on. By default, an hour before --until.")] = None,
    until: Annotated[float | None, moment("Begun up to then. By default, now.")] = None,
    user: Annotated[str | None, Option(help="A user's name, email address or id.")] = None,
    limit: Annotated[int, Option(min=1, max=1000, help="The most to list.")] = 50,
    as_json: _Json = False,
) -> None:
    """List slow sessions, the most delayed first."""
    account = find_user(client, user) if user else None
    if user and not account:
        raise ClientError(f"no user is called {user}")
    asked = {"since": since and int(since), "until": until and int(until), "user": account and account.id}
    query = urlencode({name: value for name, value in asked.items() if value} | {"limit": limit})
    found = client.call("GET", f"/v1/admin/slow-sessions?{query}", Explanations)
    if as_json or not found.data:
        typer.echo(msgspec.json.encode(found) if as_json else "No session of that period was slow.")
        return
    names = {each.id: each.name for each in accounts(client)}
    rows = [
        (x.id, _clock(x.created_at), names.get(x.user, x.user), f"{x.count:,}", x.slow_reason or "")
        for x in found.data
    ]
    table(("Session", "Began", "User", "Tokens", "Reason"), rows)


@app.command()
@as_admin
def delete(
    client: Client, sessions: Annotated[list[str], Argument(help="Session ids.")], yes: _Yes = False
) -> None:
    """Erase whole sessions from the store. Each leaves a tombstone with its id and the time."""
    if not yes:
        typer.confirm(f"Erase {', '.join(sessions)}?", abort=True)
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


def _clock(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))
