"""`enbanc status`."""

import functools
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Annotated
from urllib.parse import quote

import msgspec
import typer
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text
from typer import Option

from enbanc.cli import remote
from enbanc.domain.health import Report
from enbanc.wire.versions import waiting_firms

app = typer.Typer()

_SEATING_S, _RESUMING_S = 10.0, 2.0
"""How long the coordinators get to seat a server that is trusted again, and then to resume their work."""
_BARS = "▁▂▃▄▅▆▇█"
_COLOURS = {"serving": "green", "degraded": "yellow", "silent": "red", "paused": "red"}
_FEW = 12
"""Of more coordinators than this, only those that do not serve are listed. Servers are then only counted."""
_FIGURES = {
    "sessions": ("Open sessions", "{:,}"),
    "paused": ("Paused", "{:,}"),
    "queued": ("Queued", "{:,}"),
    "held_back": ("  bulk, or over a share", "{:,}"),
    "wait_s": ("Expected wait", "{:,.0f} s"),
    "queued_tokens": ("Queued prompt tokens", "{:,}"),
    "tokens_per_s": ("Tokens a second", "{:,.0f}"),
    "acceptance": ("Draft acceptance", "{:.1%}"),
    "bytes_per_token": ("Bytes a token", "{:,.0f}"),
    "skew": ("Skew bound", "{:.2%}"),
}


@app.command()
def status(
    as_json: Annotated[bool, Option("--json", help="Print the whole report as JSON.")] = False,
    forget: Annotated[
        str | None, Option(metavar="NAME", help="First stop missing this FIRM/N or coordinator for good.")
    ] = None,
    trust: Annotated[
        str | None, Option(metavar="FIRM/N", help="First trust this disputed server, which was found sound.")
    ] = None,
    upgrade: Annotated[
        bool, Option("--upgrade", help="Ask an earlier release which firms have this one's servers waiting.")
    ] = False,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Show each firm's health and the load. It needs the admin key, and exits with 1 on any problem."""
    client = remote.connect(url, key, ca_file, directory, admin=True, patience_s=2)
    if forget:
        server = forget if "/" in forget else f"{forget}/0"
        client.call("DELETE", f"/v1/admin/servers/{_path(server, '--forget')}", dict)
    if trust:
        client.call("DELETE", f"/v1/admin/disputes/{_path(trust, '--trust')}", dict)
    read = functools.partial(client.call, "GET", "/v1/admin/status", Report)
    report = _once_seated(trust, read) if trust else read()
    if upgrade:
        raise typer.Exit(0 if _show_readiness(report) else 1)
    if as_json:
        sys.stdout.buffer.write(msgspec.json.encode(report) + b"\n")
    else:
        _show(report)
    raise typer.Exit(1 if report.problems else 0)


def _once_seated(trusted: str, read: Callable[[], Report]) -> Report:
    deadline = time.monotonic() + _SEATING_S
    while (report := read()).problems and time.monotonic() < deadline:
        states = {f"{firm.name}/{each.number}": each.state for firm in report.firms for each in firm.servers}
        if states.get(trusted) == "serving":
            deadline = min(deadline, time.monotonic() + _RESUMING_S)
        time.sleep(0.25)
    return report


def _path(server: str, option: str) -> str:
    firm, _, number = server.rpartition("/")
    if not (firm and number.isdecimal()):
        raise typer.BadParameter("name a server, such as firm-07/1", param_hint=option)
    return f"{quote(firm, safe='')}/{quote(number)}"


def _show_readiness(report: Report) -> bool:
    firms = [firm.name for firm in report.firms if firm.state != "unseated"]
    waiting = waiting_firms(report.problems, [firm.name for firm in report.firms])
    for firm in firms:
        typer.echo(f"{firm}: {'ready' if firm in waiting else 'no server of this release is waiting'}")
    if ready := bool(firms) and waiting.issuperset(firms):
        typer.echo("Every firm is ready. Switch over.")
    return ready


def _show(report: Report) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
    for problem in report.problems:
        console.print(problem, style="bold red", soft_wrap=True)
    if not report.problems:
        console.print(
            f"All {sum(firm.share is not None for firm in report.firms)} firms answer.", style="green"
        )
    console.print(f"Roster {report.roster or 'not set'}. Figures cover the last {report.window_s:.0f} s.")
    if pace := report.pace:
        sentence = f"{pace.firm} sets the pace, limited by {pace.limit}. {pace.detail}"
        console.print(sentence, style="yellow", soft_wrap=True)
    else:
        console.print("No one firm sets the pace.")
    for slow in report.slow:
        console.print(slow.detail, style="yellow", soft_wrap=True)
    for table in (_figures(report), _firms(report), _cells(report), _releases(report), _coordinators(report)):
        if table.rows:
            console.print()
            console.print(table)


def _figures(report: Report) -> Table:
    table = Table("", Column(justify="right"), "", box=None, show_header=False, pad_edge=False)
    for name, (label, form) in _FIGURES.items():
        past = [getattr(point, name) for point in report.history[-48:]]
        table.add_row(label, _figure(getattr(report.recent, name), form), _sparkline(past))
    return table


def _firms(report: Report) -> Table:
    numbers = (Column(name, justify="right") for name in ("Weight", "Servers", "Latency", "Stalls", "kB/s"))
    table = Table("Firm", "State", *numbers, "Latency chart", box=None, pad_edge=False)
    for firm in report.firms:
        table.add_row(
            firm.name,
            Text(firm.state, _COLOURS.get(firm.state, "dim")),
            _figure(firm.share, "{:.1%}"),
            f"{sum(server.state == 'serving' for server in firm.servers)}/{len(firm.servers)}",
            _figure(firm.latency_ms, "{:,.0f} ms"),
            str(firm.stalls),
            f"{firm.bytes_per_s / 1000:,.1f}",
            _sparkline(firm.latency_history[-16:]),
        )
    return table


def _cells(report: Report) -> Table:
    numbers = (Column(name, justify="right") for name in ("Coordinators", "Servers", "Sessions"))
    table = Table("Cell", "State", *numbers, "Waits for", box=None, pad_edge=False)
    for cell in report.cells if len(report.cells) > 1 else ():
        counts = (f"{count:,}" for count in (cell.coordinators, cell.servers, cell.sessions))
        table.add_row(
            str(cell.number), Text(cell.state, _COLOURS[cell.state]), *counts, " ".join(cell.waits_for)
        )
    return table


def _releases(report: Report) -> Table:
    alike: dict[str, list[str]] = {}
    for firm in report.firms:
        for server in filter(lambda server: server.release, firm.servers):
            alike.setdefault(server.release, []).append(f"{firm.name}/{server.number}")
    table = Table("Release", "Servers", box=None, pad_edge=False)
    for release, names in sorted(alike.items()):
        if len(names) > _FEW:
            counts = Counter(name.rpartition("/")[0] for name in names)
            names = [f"{firm} ({count})" for firm, count in counts.items()]
        table.add_row(release, " ".join(names) if len(alike) > 1 else "all")
    return table


def _coordinators(report: Report) -> Table:
    numbers = (Column(name, justify="right") for name in ("Sessions", "Cell"))
    table = Table("Coordinator", "State", *numbers, box=None, pad_edge=False)
    are_many = len(report.coordinators) > _FEW and len(report.cells) > 1
    for each in report.coordinators:
        if each.state != "serving" or not are_many:
            table.add_row(each.name, each.state, f"{each.sessions:,}", _figure(each.cell, "{}"))
    return table


def _figure(value: float | None, form: str) -> str:
    return "-" if value is None else form.format(value)


def _sparkline(values: Sequence[float | None]) -> str:
    top = max(filter(None, values), default=1)
    return "".join(" " if value is None else _BARS[round(value / top * (len(_BARS) - 1))] for value in values)
