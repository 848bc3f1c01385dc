"""`enbanc audit`."""

from typing import Annotated
from urllib.parse import quote

import typer

from enbanc.cli.administration import as_admin
from enbanc.client import Client
from enbanc.wire.feed import Finding

app = typer.Typer()


@app.command()
@as_admin
def audit(client: Client, session: Annotated[str, typer.Argument(help="The session's id.")]) -> None:
    """Replay a session through the live firms, with full lists and no drafts.

    Exits with 0 if every token is reproduced, 3 if the record was altered, and 4 if there is no verdict.
    """
    finding = client.call("POST", f"/v1/admin/sessions/{quote(session, safe='')}/audit", Finding)
    typer.echo(f"{finding.verdict}: {finding.detail}")
    raise typer.Exit({"verified": 0, "altered": 3}.get(finding.verdict, 4))
