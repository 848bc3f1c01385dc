"""`enbanc usage`."""

import csv
import io
import sys
from typing import Annotated
from urllib.parse import urlencode

import typer
from msgspec.structs import astuple
from typer import Option

from enbanc.cli.administration import as_admin, table
from enbanc.cli.sheets import inert
from enbanc.client import Client
from enbanc.domain.usage import FirmUsage, Period, Totals, UsageReport

app = typer.Typer()
_TOKENS = "Sessions", "Prompt tokens", "Cached", "Output tokens"
_SERVICE = "Uptime", "Server hours", "Pauses", "Paused"


@app.command()
@as_admin
def usage(
    client: Client,
    first: Annotated[
        str | None, Option("--from", metavar="DAY", help="The first day, as 2027-01-01.")
    ] = None,
    last: Annotated[str | None, Option("--to", metavar="DAY", help="The last day. Days are in UTC.")] = None,
    by: Annotated[Period, Option(help="The period that a row covers.")] = "month",
    as_csv: Annotated[bool, Option("--csv", help="Print CSV, for a spreadsheet.")] = False,
) -> None:
    """Show each firm's tokens, its servers' uptime and the pauses that it caused."""
    query = {
        name: value for name, value in {"from": first, "to": last, "by": by}.items() if value is not None
    }
    rows = client.call("GET", f"/v1/admin/usage?{urlencode(query)}", UsageReport).data
    if as_csv:
        sys.stdout.buffer.write(_csv(rows))
    elif rows:
        table(("Period", "Firm", *_TOKENS, *_SERVICE), map(_cells, rows))
    else:
        typer.echo("Nothing was recorded on those days.")


def _cells(row: FirmUsage) -> list[str]:
    totals = row.totals
    return [
        row.period,
        row.firm,
        *(f"{count:,}" for count in astuple(totals)[: len(_TOKENS)]),
        f"{totals.up_s / totals.observed_s:.3%}" if totals.observed_s else "-",
        f"{totals.server_s / 3600:,.1f}",
        f"{totals.pauses:,}",
        f"{totals.paused_s:,.0f} s",
    ]


def _csv(rows: list[FirmUsage]) -> bytes:
    """With the mark by which Excel knows UTF-8."""
    writer = csv.writer(text := io.StringIO())
    writer.writerow(("period", "firm", *Totals.__struct_fields__))
    for row in rows:
        writer.writerow((row.period, inert(row.firm), *(round(figure, 1) for figure in astuple(row.totals))))
    return text.getvalue().encode("utf-8-sig")
