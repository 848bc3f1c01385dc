"""`enbanc ca`."""

import datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer
import uvloop

from enbanc.errors import ConfigError
from enbanc.files import write_private
from enbanc.store import StoreError, open_store
from enbanc.wire import address
from enbanc.wire.identity.authority import KIT_DAYS, Authority
from enbanc.wire.identity.credentials import AUTHORITY_DOCUMENT, REVOCATIONS_DOCUMENT, Role, grants_document

app = typer.Typer(help="Issue and revoke the certificates of nodes and firms.", no_args_is_help=True)

Folder = Annotated[Path, typer.Option("--dir", envvar="ENBANC_CA", help="The authority's folder.")]


@app.command()
def init(folder: Folder) -> None:
    """Make the consortium's authority. One that exists is left as it is."""
    Authority.create(folder)
    typer.echo(f"The authority is in {folder}. Back it up, and keep it off the nodes.")


@app.command()
def issue(
    role: Literal["coordinator", "gateway", "store"],
    name: str,
    out: Annotated[Path, typer.Option(help="The identity folder to write.")],
    folder: Folder,
    host: Annotated[list[str] | None, typer.Option(help="Each name or address of a store node.")] = None,
) -> None:
    """Give a node a new key and a year's certificate. A running node picks them up by itself."""
    if role == "store" and not host:
        raise ConfigError("a store node's certificate needs --host, once for each address it is dialled by")
    Authority(folder).issue(Role(role), name, out, hosts=host or ())
    typer.echo(
        f"Copy the folder {out} to the machine of {name}, and name it in the `identity` setting there."
    )


@app.command()
def invite(
    firm: str,
    coordinator: Annotated[list[str], typer.Option(help="The host:port of the front, or of a coordinator.")],
    out: Annotated[Path, typer.Option(help="The kit file to write.")],
    folder: Folder,
) -> None:
    """Write the kit with which one firm can join, once."""
    try:
        targets = [address.join(*address.split(target)) for target in coordinator]
    except ValueError as error:
        raise ConfigError(f"--coordinator: {error}") from None
    write_private(out, msgspec.json.format(msgspec.json.encode(Authority(folder).invite(firm, targets))))
    typer.echo(f"Send {out} to {firm} privately. Within {KIT_DAYS} days they run:")
    typer.echo(f"  enbanc worker join {out.name} --model MODEL_FOLDER --dir FOLDER")


@app.command("list")
def list_grants(folder: Folder) -> None:
    """Show everything that was issued."""
    authority = Authority(folder)
    revoked = authority.revoked()
    for grant in authority.grants():
        until = datetime.datetime.fromtimestamp(grant.expires_at, datetime.UTC).date()
        state = {Role.INVITED: f"kit usable until {until}", Role.FIRM: "renews itself"}.get(Role(grant.role))
        state = "revoked" if grant.grant in revoked else state or f"until {until}"
        role = "firm" if grant.role == Role.INVITED else grant.role
        typer.echo(f"{f'{grant.grant:040x}'[:12]}  {role:<12} {grant.name:<24} {state}")


@app.command()
def revoke(
    which: Annotated[str, typer.Argument(help="A name, for all that it was issued so far, or one grant.")],
    store: Annotated[str, typer.Option(envvar="ENBANC_STORE", help="The store's URL.")],
    folder: Folder,
) -> None:
    """Revoke certificates. Their connections end within seconds.

    No command takes it back. After a restore, repeat any revocation that it did not know of.
    """

    async def publish() -> bytes:
        async with await open_store(store, upgrading=False) as opened:
            trusted = await opened.registry.get(AUTHORITY_DOCUMENT)
            if trusted is None:
                raise StoreError("no coordinator of this release has used it; check it, or start one")
            if not authority.is_root(trusted):
                raise ConfigError(f"nothing was revoked: this store's coordinators do not trust {folder}")
            connected = await opened.registry.get(grants_document(which)) or b""
            revoked.update({int(grant, 16): which for grant in connected.split()})
            if not revoked:
                raise ConfigError(f"nothing was issued to {which}; `enbanc ca list` shows names and grants")
            while True:
                published = await opened.registry.get(REVOCATIONS_DOCUMENT)
                listing = authority.listing(revoked, published)
                if await opened.registry.replace(REVOCATIONS_DOCUMENT, published, listing):
                    return listing

    authority = Authority(folder)
    revoked = authority.find(which)
    try:
        authority.absorb(uvloop.run(publish()))
    except StoreError as error:
        raise ConfigError(f"not in force yet; run this again. --store: {error}") from None
    for grant, name in revoked.items():
        typer.echo(f"Revoked {f'{grant:040x}'[:12]}, issued to {name}.")
