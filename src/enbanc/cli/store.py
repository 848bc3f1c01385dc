"""`enbanc store`: run a store node, and look after a store."""

import asyncio
import time
from pathlib import Path
from typing import Annotated

import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.cli.store_options import Address, counting, moment, tidily
from enbanc.cli.undelete import undelete
from enbanc.replica.archive import restoring
from enbanc.replica.archive.requests import repair_from_archive, require_own_place
from enbanc.replica.config import StoreConfig, member_name
from enbanc.replica.election import changes
from enbanc.replica.health.fitness import problems
from enbanc.replica.health.status import Status, discover
from enbanc.replica.integrity import outcomes
from enbanc.replica.node import run
from enbanc.store import Damaged, StoreError
from enbanc.store.address import is_replicated
from enbanc.store.backup import backups
from enbanc.store.backup.stamps import when
from enbanc.store.integrity import repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.tables.accounts import RULES_IN_DOUBT

app = typer.Typer(
    no_args_is_help=True, help="Run a node of the replicated store; back up, repair, restore or move a store."
)

_RENEW_DAYS = 14


@app.command("node")
@configured(StoreConfig)
def node(config: StoreConfig) -> None:
    """Run one of the nodes of the replicated store: PostgreSQL, Patroni and etcd."""
    log.configure(config.name)
    serve(lambda stop: run(config, stop))


@app.command("trust")
@configured(StoreConfig)
def trust(config: StoreConfig) -> None:
    """Accept this node's record of transactions, which nothing could verify, so that it can take office."""
    data = Path(config.data_dir) / "postgres"
    try:
        if (seal := outcomes.latest(data)) and not seal.doubt:
            typer.echo(f"The record of {config.name} is verified already.")
            return
        outcomes.trust(data)
    except OSError as error:
        raise StoreError(f"cannot use the database in {data}: {error.strerror or error}") from None
    typer.echo(f"{config.name} will accept its record, unless a verified one shows it to be wrong.")


@app.command()
def status(store: Address) -> None:
    """Show each store node. Exits with 1 unless all are in service and their certificates will last."""
    if not is_replicated(store):
        raise StoreError("only the replicated store has nodes to show; for any store, see `enbanc status`")
    members, heard = asyncio.run(discover(store))
    newest = max((each.position.lsn for each in heard.values()), default=0)
    for index, address in members.nodes.items():
        if (each := heard.get(index)) is None:
            typer.echo(f"{address}  no answer; {member_name(index)}")
            continue
        lag = f", {newest - each.position.lsn:,} bytes behind" if each.role == "standby" else ""
        archive = "no archive yet"
        if each.archive and each.archive.since:
            archive = f"archive of {each.archive.size / 1e6:,.0f} MB since {when(each.archive.since)}"
        certificate = f"certificate good for {_days_left(each):.0f} days"
        typer.echo(f"{address}  {each.role}{lag}; {certificate}; {archive}; {member_name(index)}")
    for offsite in (each.offsite for each in heard.values() if each.offsite and each.offsite.since):
        typer.echo(f"Off site: from {when(offsite.since)} to {when(offsite.until)}.")
    for problem in (found := problems(heard)):
        typer.echo(problem)
    if found or min(map(_days_left, heard.values())) < _RENEW_DAYS:
        raise typer.Exit(1)


@app.command("members")
def members_(
    nodes: Annotated[list[str], typer.Argument(help="The host:port of all three or five that are wanted.")],
    store: Address,
    force: Annotated[
        bool, typer.Option("--force", help="If no primary can be chosen, count the silent nodes as lost.")
    ] = False,
) -> None:
    """Replace, add or remove store nodes while the store serves. Start the new ones first."""
    if not is_replicated(store):
        raise StoreError("only the replicated store has members")
    wanted = " ".join(nodes).replace(",", " ").split()
    tidily(changes.change(store, wanted, typer.echo, force=force))
    typer.echo(f"The members are {', '.join(wanted)}. Stop any other node, and empty its data_dir.")
    typer.echo("Put this list in each node's `nodes` and in the store's address. Nothing needs a restart.")


@app.command()
def backup(
    file: Annotated[Path, typer.Argument(help="The file to write. It holds every prompt and text.")],
    store: Address,
    removals_only: Annotated[
        bool, typer.Option("--removals-only", help="Leave sessions out: a small file, to take often.")
    ] = False,
) -> None:
    """Back up a store of either kind into one file, while it serves."""
    with counting() as progress:
        tidily(backups.back_up(store, file, removals_only=removals_only, progress=progress))
    typer.echo(f"Wrote {file} ({file.stat().st_size / 1e6:,.1f} MB).")


@app.command()
def restore(
    source: Annotated[
        str, typer.Argument(help="A backup, the address of an off-site archive, or a store node's data_dir.")
    ],
    store: Annotated[str, typer.Option(help="The address of an empty store of either kind.")],
    key: Annotated[
        Path | None,
        typer.Option(help="The authority's folder or a store node's identity, to decrypt."),
    ] = None,
    at: Annotated[float | None, moment("The moment of the archive to restore, if not its last.")] = None,
    removals: Annotated[
        str | None, typer.Option(help="The old store, or its newest backup of either kind.")
    ] = None,
    revive_deleted: Annotated[
        bool,
        typer.Option("--revive-deleted", help="Go on without --removals. It revokes every key."),
    ] = False,
) -> None:
    """Restore a backup or an archive into an empty store."""
    is_archive = "://" in source or Path(source).is_dir()
    with counting() as progress:
        if is_archive:
            work = restoring.restore(source, store, key=key, at=at, removals=removals, progress=progress)
        elif at is not None or key:
            raise StoreError(f"--at and --key are for an archive, and {source} is no folder or bucket")
        elif removals or revive_deleted:
            tidily(require_own_place(store))
            work = backups.restore(Path(source), store, removals=removals, progress=progress)
        else:
            raise StoreError(
                "sessions deleted and keys revoked since the backup would come back. Name the old store or a "
                "later backup with --removals. If there is none, pass --revive-deleted."
            )
        done = tidily(work)
    typer.echo(f"Restored {done.sessions:,} sessions as of {when(done.taken_at)}.")
    if removals or (is_archive and at is None):
        typer.echo(f"Repeat any deletion, cancellation or revocation made after {when(done.removals_at)}.")
    else:
        typer.echo("Sessions deleted since then are back, and those cancelled since then write on.")
        typer.echo(
            "The roster, the retention period and the store's list of revoked certificates are as they "
            "were then. Repeat later changes before you give anybody a key."
        )
        typer.echo("Every key is revoked: begin with `enbanc users admin`.")
    if done.is_everybody_masked:
        typer.echo(RULES_IN_DOUBT)
    if done.withdrawn:
        typer.echo(f"{done.withdrawn:,} sessions that had no token yet have failed, and must be sent again.")
    typer.echo(f"{done.live_keys:,} keys are valid.")
    typer.echo(
        f"Tell the lawyers: a term that was hidden after {when(done.taken_at)} may be forgotten. "
        "Such a term is sent to the firms until it is hidden again. "
        "Whoever may be affected has her next draft refused once, with this news."
    )
    if done.period_in_doubt:
        typer.echo("The backup and --removals differ in the retention period. The longer was kept: check it.")
    if done.lost_precedents:
        typer.echo(f"Publish again the {done.lost_precedents:,} precedents that are newer than the backup.")
    for roster in done.reopened_rosters:
        typer.echo(
            f"Roster {roster} is retired, but sessions of it are written again to their end. "
            f"If its models are no longer served, `enbanc rosters retire {roster}` ends them."
        )
    for name in done.unsealed:
        typer.echo(f"{name} is from before 0.3.0 and has no digest, so only its structure could be checked.")
    if done.lacking:
        advice = "Before you start its nodes, run `enbanc store repair` with earlier backups."
        _conclude(done.lacking, f"The restore has ended, but its source was damaged. {advice}")


app.command()(undelete)


@app.command()
def check(store: Address) -> None:
    """Look through a whole store for lost rows, while it serves. Exits with 1 if any is lost."""
    _conclude(tidily(repair.check(store)), "Run `enbanc store repair`.")


@app.command("repair")
def repair_(
    store: Address,
    copies: Annotated[
        list[str] | None,
        typer.Option("--from", help="A full backup, or the address of a copy. Give the newest first."),
    ] = None,
    write_off: Annotated[
        bool, typer.Option("--write-off", help="Then give up what is still lost, and delete its sessions.")
    ] = False,
) -> None:
    """Bring lost rows back from earlier copies, while the store serves. Nothing deleted comes back.

    The replicated store first tries its own archive.
    """
    searched = True
    if is_replicated(store):
        typer.echo("Waiting for the primary to check the store and search its archive.")
        searched = tidily(repair_from_archive(store))
    try:
        merges = [tidily(repair.merge(store, copy)) for copy in [None, *(copies or ())]]
    except Damaged as error:
        raise Damaged(f"{error}. A repair cannot get past that: see docs/backups.md#repair") from None
    typer.echo(f"Losses made good: {sum(each.restored for each in merges):,}.")
    missing = merges[-1].missing
    if missing and not searched:
        _conclude(missing, "The archive may have them, but could not be searched: see the primary's log.")
    if missing and write_off:
        owners = tidily(repair.owners(store, missing))
        for loss in tidily(repair.write_off(store)):
            typer.echo(f"Given up: {loss}" + f", of user {owners.get(loss)}" * (loss in owners))
        if any(loss.kind == "rosters" for loss in missing):
            typer.echo("If that roster was current, none is now: run `enbanc rosters add`.")
        if any(loss.kind == "scopes" for loss in missing):
            typer.echo("Tell those users: a forgotten term is sent to the firms until it is hidden again.")
        missing = tidily(repair.check(store))
    _conclude(missing, "Name a copy that has them with --from. If none has, give them up with --write-off.")


def _conclude(missing: list[Loss], advice: str) -> None:
    for loss in missing:
        typer.echo(f"Lost: {loss}")
    if any(loss.kind == "database" for loss in missing):
        advice += " If the database's files stay damaged, restore a backup into a new store."
    typer.echo(advice if missing else "The store is whole.")
    raise typer.Exit(1 if missing else 0)


@app.command()
def move(
    origin: Annotated[str, typer.Argument(help="The SQLite store's file or address.")],
    store: Annotated[str, typer.Option(help="The address of the new, empty store.")],
) -> None:
    """Move an installation from SQLite to PostgreSQL. The old file is kept, but can no longer be served."""
    with counting() as progress:
        tidily(backups.move(origin, store, progress=progress))
    typer.echo("Moved. Start the gateways and coordinators on the new address; open sessions will carry on.")


def _days_left(node: Status) -> float:
    return (node.expires_at - time.time()) / 86400
