"""`enbanc audit`."""

from typing import Annotated
from urllib.parse import quote

import typer

from enbanc.cli.administration import as_admin
from enbanc.client import Client
from enbanc.wire.feed import AuditResult

app = typer.Typer()


@app.command()
@as_admin
def audit(client: Client, session: Annotated[str, typer.Argument(help="The session's id.")]) -> None:
    """Check all that is shown of a session, and replay it through the live firms.

    Exits with 0 if the record holds, 3 if it was altered, and 4 if there is no verdict.
    """
    finding = client.call("POST", f"/v1/admin/sessions/{quote(session, safe='')}/audit", AuditResult)
    typer.echo(f"{finding.verdict}: {finding.detail}")
    for matter in finding.unknown:
        typer.echo(f"No audit can tell {matter}.")
    raise typer.Exit({"verified": 0, "altered": 3}.get(finding.verdict, 4))
