"""`enbanc store`: run a store node, and look after a store."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Annotated

import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.replica.config import StoreConfig
from enbanc.replica.node import run
from enbanc.replica.status import survey
from enbanc.store import StoreError
from enbanc.store.postgres.servers import parse_address

app = typer.Typer(
    no_args_is_help=True, help="Run a node of the replicated store; back up, restore or move a store."
)

_Address = Annotated[str, typer.Option("--store", envvar="ENBANC_STORE", help="The store's address.")]


@contextlib.contextmanager
def _reporting() -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None


@app.command("node")
@configured(StoreConfig)
def node(config: StoreConfig) -> None:
    """Run one of the three nodes of the replicated store: PostgreSQL, Patroni and etcd."""
    log.configure(config.name)
    with _reporting():
        serve(lambda stop: run(config, stop))


@app.command()
def status(store: _Address) -> None:
    """Show each store node's role. Exits with 1 unless there are a primary and two standbys."""
    with _reporting():
        nodes, identity = parse_address(store)
        statuses = asyncio.run(survey(nodes, identity))
    newest = max((each.position.lsn for each in statuses if each), default=0)
    for address, each in zip(nodes, statuses, strict=True):
        lag = f", {newest - each.position.lsn:,} bytes behind" if each and each.role == "standby" else ""
        typer.echo(f"{address}  {each.role if each else 'no answer'}{lag}")
    if sorted(each.role for each in statuses if each) != ["primary", "standby", "standby"]:
        raise typer.Exit(1)
