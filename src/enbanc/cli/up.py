"""`enbanc up`."""

import contextlib
import enum
from typing import Annotated

import typer
from typer import Option

from enbanc.cli import cluster_flags as flags
from enbanc.cli.console import Bars, messages, orderly
from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.lab.conditions import load_conditions
from enbanc.lab.drafting import Drafting
from enbanc.lab.home import Home
from enbanc.lab.manifest import Hollow
from enbanc.lab.spread import running_host
from enbanc.lab.up import Options, running
from enbanc.replica.config import SIZES
from enbanc.store.address import is_postgres

app = typer.Typer()


class Store(enum.Enum):
    SQLITE = "sqlite"
    POSTGRES = "postgres"


def _store(given: str | None) -> str | None:
    if given is None or given in [kind.value for kind in Store] or is_postgres(given):
        return given
    raise typer.BadParameter("expected sqlite, postgres or a postgresql:// address")


@app.command()
def up(
    directory: flags.Directory,
    port: Annotated[int, Option(min=0, max=65535, help="The gateway's port. 0 picks a free one.")] = 8400,
    conditions: flags.Conditions = None,
    coordinators: Annotated[
        int | None, Option(min=1, max=64, show_default="1 to 6, by cores and servers")
    ] = None,
    gateways: Annotated[int, Option(min=1, max=64)] = 1,
    servers_per_firm: Annotated[int, Option(min=1, max=256)] = 1,
    store: Annotated[
        str | None,
        Option(
            metavar="sqlite|postgres|URL",
            callback=_store,
            help="URL is a postgresql:// address. A directory keeps its first choice.",
            show_default="sqlite",
        ),
    ] = None,
    restore: Annotated[
        str | None, Option(metavar="ARCHIVE", help="First fill the empty store from this off-site archive.")
    ] = None,
    store_nodes: Annotated[
        int | None, Option(metavar="3|5", help="It implies --store postgres.", show_default="3")
    ] = None,
    models: flags.Models = None,
    draft_tokens: flags.DraftTokens = None,
    drafter: flags.Drafter = None,
    second_drafter: flags.SecondDrafter = None,
    max_entries: Annotated[
        int, Option(min=1, max=2**31 - 1, help="Every firm's cap. Raise it only to compare a larger plain k.")
    ] = DEFAULT_MAX_ENTRIES,
    hollow_servers: Annotated[
        int, Option(min=0, max=256, metavar="N", help="Run N servers in each process, to fit many more.")
    ] = 0,
    hollow_coordinators: Annotated[
        float,
        Option(min=0, max=1e4, metavar="SPEED", help="Invent so many tokens/s a session, and ask no firm."),
    ] = 0,
    host: Annotated[str | None, Option(help="Run only this host's share of `enbanc prepare`.")] = None,
    parent: Annotated[int | None, Option(hidden=True, help="Stop when this parent process ends.")] = None,
) -> None:
    """Run a whole cluster on this machine, restarting any node that dies, until Ctrl-C."""
    if store_nodes is not None and (store_nodes not in SIZES or store not in (None, Store.POSTGRES.value)):
        raise typer.BadParameter("expected 3 or 5, with --store postgres", param_hint="--store-nodes")
    home = Home(directory.resolve())
    options = Options(
        port=port,
        coordinators=coordinators,
        gateways=gateways,
        servers_per_firm=servers_per_firm,
        store=Store.POSTGRES.value if store_nodes else store,
        store_nodes=store_nodes,
        models=models or (),
        drafting=Drafting(draft_tokens, drafter, second_drafter),
        max_entries=max_entries,
        restore=restore,
        hollow=Hollow(hollow_servers, hollow_coordinators),
    )
    if host is not None and (conditions or options != Options()):
        raise typer.BadParameter("`enbanc prepare` has fixed the rest; give only --dir", param_hint="--host")
    with orderly(), contextlib.closing(Bars()) as bars:
        if host is None:
            chosen = None if conditions is None else load_conditions(conditions)
            nodes = running(home, chosen, options, bars, parent)
        else:
            nodes = running_host(home, host, bars, parent)
        with nodes as cluster:
            bars.close()
            messages.print(f"The cluster is at {cluster.manifest.url}. Its keys are in {cluster.path}")
            for node in cluster.restarts():
                messages.print(f"Restarted {node.name}. Its log is {node.log}")
