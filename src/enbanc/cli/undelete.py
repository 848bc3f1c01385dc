"""`enbanc store undelete`."""

import math
from typing import Annotated

import typer
from typer import Option

from enbanc.cli.store_options import Address, counting, moment, tidily
from enbanc.store import StoreError
from enbanc.store.backup.stamps import when
from enbanc.store.backup.undeleting import Deleted, Obstacle, Selection, undeleting


def undelete(
    store: Address,
    copy: Annotated[str, Option("--from", help="A store restored to an earlier moment, or a full backup.")],
    session: Annotated[list[str] | None, Option(help="A session's id. Give it once for each.")] = None,
    user: Annotated[str | None, Option(help="The id of the user whose sessions to bring back.")] = None,
    expired: Annotated[bool, Option("--expired", help="Only what the retention period deleted.")] = False,
    deleted_after: Annotated[float | None, moment("Only what was deleted after this.")] = None,
    deleted_before: Annotated[float | None, moment("Only what was deleted before this.")] = None,
    yes: Annotated[bool, Option("--yes", help="Do not ask for confirmation.")] = False,
) -> None:
    """Bring chosen sessions that were deleted back from an earlier copy, while the store serves."""
    if not (session or user or expired):
        raise StoreError("choose what to bring back with --session, --user or --expired")
    selection = Selection(session or (), user, expired, deleted_after or 0, deleted_before or math.inf)

    async def find() -> list[Deleted]:
        async with undeleting(store, copy) as undeleter:
            return await undeleter.find(selection)

    async def bring_back() -> int:
        back = 0
        async with undeleting(store, copy) as undeleter:
            for each in ready:
                back += await undeleter.bring_back(each)
                progress(1)
        return back

    found = tidily(find())
    ready, is_all = [each for each in found if not each.obstacle], _list(found, session or [])
    if not ready:
        raise StoreError("nothing was brought back")
    if not yes:
        typer.confirm(f"Bring back {len(ready):,} sessions?", abort=True)
    with counting() as progress:
        back = tidily(bring_back())
    typer.echo(f"Brought back {back:,} sessions.")
    raise typer.Exit(0 if is_all and back == len(ready) else 1)


def _list(found: list[Deleted], named: list[str]) -> bool:
    """Whether all can come back. The period has also deleted sessions long ago, which no copy need have."""
    absent = [] if named else [each for each in found if each.obstacle is Obstacle.ABSENT and not each.user]
    listed = [each for each in found if named or each.user]
    for each in listed:
        owner, how = f" of user {each.user}" * bool(each.user), "expired" if each.expired else "deleted"
        note = "; it was still being written, and ends as cancelled" * each.unfinished
        note = f"; it stays deleted: {each.obstacle.value}" if each.obstacle else note
        typer.echo(f"{each.id}{owner}, {how} {when(each.deleted_at)}{note}")
    for name in (unknown := sorted({*named} - {each.id for each in found})):
        typer.echo(f"{name} is not among the deleted sessions that you chose")
    if absent:
        typer.echo(f"The copy lacks {len(absent):,} more, the last deleted {when(absent[-1].deleted_at)}.")
    return not (unknown or any(each.obstacle for each in listed))
