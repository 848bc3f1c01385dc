"""`enbanc users`."""

import asyncio
import contextlib
import csv
import io
import os
import stat
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import typer
from typer import Argument, Option

from enbanc.cli import remote
from enbanc.cli.administration import as_admin, day, table
from enbanc.cli.sheets import Person, inert, read_people
from enbanc.client import Client, ClientError
from enbanc.domain.people import fold
from enbanc.gateway.masking.always import AlwaysMasked, MaskingRule
from enbanc.gateway.masking.erasing import Erased
from enbanc.gateway.routes.admin import Account, Accounts, Admitted, IssuedKeys, NewUser, NewUsers
from enbanc.gateway.routes.keys import Issued, KeyView, Revoked
from enbanc.store import open_store
from enbanc.store.tables.accounts import RULES_IN_DOUBT, enrolled_id, new_key

app = typer.Typer(help="Create, list and revoke users and their keys.", no_args_is_help=True)

_USERS = "/v1/admin/users"
_MASKING = "/v1/admin/masking"
_BATCH = 500


@app.command()
@as_admin
def add(client: Client, name: str, firm: Annotated[str, Option(help="The user's firm.")]) -> None:
    """Create a user, and print their key. It is never shown again."""
    if any((fold(user.name), fold(user.firm)) == (fold(name), fold(firm)) for user in accounts(client)):
        remote.note("this is a new user beside one of the same name; `enbanc users key` replaces a lost key")
    typer.echo(client.call("POST", _USERS, Issued, NewUser(name, firm)).key)


@app.command("key")
@as_admin
def key_(client: Client, who: Annotated[str, Argument(help="A user's name, email or id.")]) -> None:
    """Print another key for a user. It opens all of that user's sessions."""
    if (user := find_user(client, who)) is None:
        raise ClientError("no user has this name or id; `enbanc users list` shows them")
    typer.echo(client.call("POST", f"{_USERS}/{user.id}/keys", Issued).key)


@app.command("import")
@as_admin
def import_(
    client: Client,
    file: Annotated[Path, Argument(help="A CSV file with the columns name, firm and maybe email.")],
) -> None:
    """Create the users of a spreadsheet, and print their keys as CSV. Known users are left as they are."""
    people = read_people(file)
    known = [Person(u.name, u.firm, u.email) for u in accounts(client) if u.keys and not u.admin]
    new = [NewUser(*person, new_key(), person.id) for person in _unknown(people, known)]
    sys.stdout.reconfigure(encoding="utf-8" if sys.stdout.isatty() else "utf-8-sig")  # type: ignore[union-attr]
    sheet = csv.writer(sys.stdout)
    sheet.writerow(["name", "firm", "id", "key", "email"])
    for first in range(0, len(new), _BATCH):
        batch = new[first : first + _BATCH]
        # Printed first, so that no user ever exists whose key nobody has.
        for user in batch:
            user_id = enrolled_id(user.key or "", user.person)
            sheet.writerow([inert(user.name), inert(user.firm), user_id, user.key, inert(user.email)])
        _sync_output()
        try:
            client.call("POST", f"{_USERS}/batch", IssuedKeys, NewUsers(batch))
        except BaseException:
            remote.note(
                f"the last {len(batch):,} users printed may not exist. Keep this output and run the command "
                "again: for anyone whom it prints again, use the new row"
            )
            raise
    remote.note(f"created {len(new):,} users; {len(people) - len(new):,} existed already")


@app.command("list")
@as_admin
def list_(client: Client, firm: Annotated[str | None, Option(help="Only this firm's users.")] = None) -> None:
    """Show every key's id, owner and state."""
    table(
        ["Name", "Firm", "User id", "Key id", "Created", "State", "Email"],
        (
            [
                user.name,
                user.firm,
                user.id,
                key.id,
                day(key.created_at),
                _state(user, key),
                user.email,
            ]
            for user in accounts(client)
            if firm is None or fold(firm) == fold(user.firm)
            for key in user.keys
        ),
    )


@app.command()
@as_admin
def revoke(
    client: Client, who: Annotated[str, Argument(help="A user's name, email or id, or one key's id.")]
) -> None:
    """Revoke one key, or a user: all their keys, their sign-in, and what waits. Their sessions stay."""
    user = find_user(client, who)
    if not user and not who.isalnum():
        raise ClientError("no user or key has this name or id; `enbanc users list` shows them")
    path = f"{_USERS}/{user.id}" if user else f"/v1/admin/keys/{quote(who)}"
    typer.echo(f"Keys revoked: {client.call('POST', f'{path}/revoke', Revoked).keys}")


@app.command()
@as_admin
def admit(client: Client, who: Annotated[str, Argument(help="A user's name, email or id.")]) -> None:
    """Let a revoked user sign in through their firm again."""
    if (user := find_user(client, who)) is None:
        raise ClientError("no user has this name or id; `enbanc users list` shows them")
    client.call("POST", f"{_USERS}/{user.id}/admit", Admitted)
    typer.echo(f"{user.name} may sign in again.")


@app.command()
@as_admin
def mask(
    client: Client,
    who: Annotated[str | None, Argument(help="A user's name, email or id.")] = None,
    firm: Annotated[str | None, Option(help="All of this firm's users, present and future.")] = None,
    off: Annotated[bool, Option("--off", help="Take the rule away again.")] = False,
    repeated: Annotated[
        bool,
        Option("--repeated", help="You have repeated the rules that a restore lost: stop masking everybody."),
    ] = False,
) -> None:
    """Mask every request of a user or a firm, whatever it asks for. Then list whose are."""
    users = {user.id: user for user in accounts(client)}
    if who or firm or off:
        if (user := find_user(client, who) if who else None) is None and who:
            raise ClientError("no user has this name or id; `enbanc users list` shows them")
        if firm and all(fold(each.firm) != fold(firm) for each in users.values()):
            remote.note("no user has this firm yet; it must be spelt as in `enbanc users list`")
        client.call("PUT", _MASKING, AlwaysMasked, MaskingRule(not off, user.id if user else None, firm))
    if repeated:
        client.call("PUT", _MASKING, AlwaysMasked, MaskingRule(always=False, everybody=True))
    if (listed := client.call("GET", _MASKING, AlwaysMasked)).everybody:
        remote.note(RULES_IN_DOUBT)
    rows = [[user.name, user.firm, user.id] for user in users.values() if user.id in listed.users]
    table(["Always masked", "Firm", "User id"], [*(["everybody", each, ""] for each in listed.firms), *rows])


@app.command("erase-choices")
@as_admin
def erase_choices(
    client: Client,
    who: Annotated[str, Argument(help="A user's name, email or id.")],
    yes: Annotated[bool, Option("--yes", help="Do not ask for confirmation.")] = False,
) -> None:
    """Erase every term that a user has hidden or released, as when she has left. Hides outlive drafts."""
    if (user := find_user(client, who)) is None:
        raise ClientError("no user has this name or id; `enbanc users list` shows them")
    if not yes:
        typer.confirm(f"New drafts by {user.name} will send the firms those terms. Erase them?", abort=True)
    client.call("DELETE", f"{_USERS}/{user.id}/choices", Erased)
    typer.echo(f"The choices of {user.name} are erased.")


@app.command()
def admin(
    store: Annotated[str, Option(envvar="ENBANC_STORE", help="The store's URL, as the gateway has it.")],
    name: Annotated[str, Option(help="Who holds the key.")] = "admin",
) -> None:
    """Print a new admin key. It goes straight to the store, so it needs no gateway and no earlier key."""

    async def issue() -> str:
        async with await open_store(store, upgrading=False) as opened:
            if not await opened.accounts.users():
                remote.note("this store has no users yet; if you expected some, check --store")
            user = await opened.accounts.add_user(name, "consortium", admin=True)
            return await opened.accounts.add_key(user.id)

    typer.echo(asyncio.run(issue()))


def _sync_output() -> None:
    sys.stdout.flush()
    with contextlib.suppress(io.UnsupportedOperation):
        if stat.S_ISREG(os.fstat(handle := sys.stdout.fileno()).st_mode):
            os.fsync(handle)


def accounts(client: Client) -> list[Account]:
    return client.call("GET", _USERS, Accounts).data


def _unknown(people: list[Person], known: list[Person]) -> Iterator[Person]:
    """A user with no email stands for the first row of her name that no email accounts for."""
    emails, names = {user.by_email for user in known}, {user.by_name for user in known}
    unclaimed = Counter(user.by_name for user in known if not user.email)
    for person in people:
        if person.by_email in emails if person.email else person.by_name in names:
            continue
        if unclaimed[person.by_name]:
            unclaimed[person.by_name] -= 1
            continue
        if person.by_name in names:
            remote.note(f"{person.name} <{person.email}> is a new user beside one of the same name")
        yield person


def find_user(client: Client, who: str) -> Account | None:
    users = [
        user for user in accounts(client) if fold(who) in (user.id, fold(user.name), fold(user.email) or None)
    ]
    if len(users) > 1:
        choices = ", ".join(f"{user.id} ({user.email or user.firm})" for user in users)
        raise ClientError(f"several users are called {who}; give one of these ids: {choices}")
    return next(iter(users), None)


def _state(user: Account, key: KeyView) -> str:
    if key.revoked_at is not None:
        return f"revoked {day(key.revoked_at)}"
    kind = ", admin" if user.admin else {"operator": "", "user": ", own", "sign_in": ", sign-in"}[key.origin]
    return f"active{kind}" if key.valid else "expired"
