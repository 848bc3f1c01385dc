"""Backing a store up, restoring it, and moving it. A backup is a SQLite store that refuses to be served.

None of these migrates what it reads, and each checks all that it can before it changes anything.
"""

import asyncio
import contextlib
import secrets
import sqlite3
import tempfile
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, cast

import msgspec

from enbanc.files import sync_folder
from enbanc.store.address import shown, sqlite_path
from enbanc.store.backup import copying, fence, hides, periods, texts
from enbanc.store.backup import digest as seal
from enbanc.store.backup.comparing import ENDINGS, PRECEDENTS, SESSIONS, SETTINGS, lost, lost_term, lost_text
from enbanc.store.backup.copying import Progress
from enbanc.store.backup.filling import filling
from enbanc.store.backup.reading import Reading
from enbanc.store.backup.scratch import draft_beside, sole_replacer
from enbanc.store.backup.stamps import (
    CLOSED,
    COUNTS,
    FULL,
    INSTALLATION,
    MOVE,
    MOVED,
    MOVING,
    REMOVALS,
    TAKEN_AT,
    UNREAD,
    Fork,
    Stamp,
    document,
    stamp_of,
    table_names,
    why_closed,
)
from enbanc.store.database import Database, Migration, Reader, closing
from enbanc.store.errors import Damaged, SnapshotLost, StoreError, Unavailable
from enbanc.store.integrity import checking
from enbanc.store.integrity.inventory import Loss, lost_entries
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect, require_file, snapshot
from enbanc.store.schema import migrate, version
from enbanc.store.tables.accounts import ALWAYS_MASKED, EVERYBODY, Accounts, revocation
from enbanc.store.tables.erasures import Erasures
from enbanc.store.tables.forgotten import Forgotten
from enbanc.store.tables.registry import Registry

_TRIES = 3
_NAMED_SINCE = 6
"""The version that gave a store its id."""


class Restored(NamedTuple):
    sessions: int
    live_keys: int
    taken_at: float
    """Terms that were hidden after this time may be forgotten."""
    removals_at: float
    """Deletions, cancellations and revocations after this time may be unknown to the restored store."""
    lost_precedents: int
    reopened_rosters: list[str]
    """Retired rosters on which sessions are open."""
    unsealed: list[str]
    """The backups that are too old to have a digest."""
    period_in_doubt: bool
    """The two states had different retention periods in no known order, and the longer was kept."""
    lacking: list[Loss]
    """What its sources had lost, and it therefore lacks."""
    is_everybody_masked: bool
    """They are until the operator has repeated the masking rules that may be lost."""
    withdrawn: int
    """How many sessions failed since they had no token, and nothing knew whether they were still wanted."""


class Source(NamedTuple):
    database: Reader
    """One moment, in the newest schema."""
    stamp: Stamp
    sealed: bool
    version: int = len(MIGRATIONS)
    """Of its schema, before it was migrated."""
    unread: frozenset[str] = frozenset()
    """The tables that lack rows which could not be read, when it was backed up or migrated."""


def unwatched(sessions: int) -> None:
    pass


async def back_up(
    address: str, file: Path, *, removals_only: bool = False, progress: Progress = unwatched
) -> None:
    """Writes one moment of a store that serves to `file`, atomically. It replaces only an older backup.

    If rows are lost it raises, once it has saved what is left. That goes beside any file that is there.
    """
    for tries_left in reversed(range(_TRIES)):
        try:
            await _back_up(address, file, REMOVALS if removals_only else FULL, progress)
            return
        except SnapshotLost:
            if not tries_left:
                raise
        except (OSError, sqlite3.Error) as error:
            raise StoreError(f"cannot write {file}: {error}") from None


async def _back_up(address: str, file: Path, kind: bytes, progress: Progress) -> None:
    file = file.resolve()  # noqa: ASYNC240
    async with _existing(address) as source:
        stamp, migrations = _in_use(await stamp_of(source), address), await _migrations_of(source)
        replaced = await _earlier_backup(file, kind)
    if replaced and replaced.installation != stamp.installation:
        raise _another_installation(file)
    await _name_installation(address, stamp, migrations)
    with draft_beside(file) as draft:
        async with closing(connect(draft)) as target:
            await migrate(target, migrations)
            stamp, damaged = await _take(address, target, migrations, kind, progress)
            lacking = await _lacking(target, kind) or _parts_of(damaged)
        await asyncio.to_thread(seal.seal, draft)
        async with sole_replacer(file):
            if lacking:
                written = _beside(file, stamp) if file.exists() else file
            else:
                await _require_replaceable(written := file, kind, replaced, draft, stamp)
            draft.replace(written)
    sync_folder(file.parent)
    if lacking:
        raise Damaged(
            f"the store has lost {', '.join(map(str, lacking[:10]))}{', and more' * (len(lacking) > 10)}. "
            f"{written} has all but what may be damaged, and replaces nothing. "
            "Keep your earlier backups, and run `enbanc store repair`"
        )


async def _lacking(draft: Database, kind: bytes) -> list[Loss]:
    if "inventory" not in await table_names(draft):
        return [Loss("pages", session) for session in await texts.incomplete(draft)]
    if kind == REMOVALS:
        return [Loss(*row) async for rows in lost_entries(draft, "kind, id") for row in rows]
    async with migrated(draft) as current:
        return await checking.losses(cast(Database, current.database))


def _parts_of(tables: Iterable[str]) -> list[Loss]:
    return [Loss("database", f"table {x}") for x in sorted(tables)]


def _beside(file: Path, stamp: Stamp) -> Path:
    moment = time.strftime("%Y%m%dT%H%M%S", time.localtime(stamp.taken_at))
    return file.with_name(f"{file.name}.partial-{moment}-{secrets.token_hex(3)}")


async def _require_replaceable(file: Path, kind: bytes, seen: Stamp | None, draft: Path, new: Stamp) -> None:
    """`seen` is what the file held when the backup began."""
    if found := await _earlier_backup(file, kind):
        if found != seen and found.taken_at > new.taken_at:
            raise StoreError(f"a newer backup was written to {file} meanwhile; nothing was changed")
        try:
            await _require_superseded(file, found, draft, new)
        except StoreError as error:
            if found == seen:
                raise
            raise StoreError(f"another backup was written meanwhile, so run this again: {error}") from None


async def _name_installation(address: str, stamp: Stamp, migrations: Sequence[Migration]) -> None:
    """Before version 6 of the schema, a store had no id until it was first copied."""
    if stamp.installation is None and not stamp.closed and len(migrations) < _NAMED_SINCE:
        async with closing(connect(address)) as store:
            await store.write(
                "INSERT INTO documents (name, content) VALUES ($1, $2) ON CONFLICT DO NOTHING",
                *(INSTALLATION, secrets.token_bytes(16)),
            )


async def _take(
    address: str, target: Database, migrations: Sequence[Migration], kind: bytes, progress: Progress
) -> tuple[Stamp, set[str]]:
    """A store slows down while a moment of it is held. So the sessions that have ended are copied before."""
    tables = layout(migrations)
    if kind == FULL:
        with contextlib.suppress(StoreError):  # Whatever this leaves is copied below.
            async with closing(connect(address)) as store:
                await copying.copy_sessions(Reading(store, tables), target, progress, ended_only=True)
    taken_at = time.time()
    async with _existing(address) as source:
        stamp = _in_use(await stamp_of(source), address)._replace(taken_at=taken_at)
        await _require_version(source, len(migrations))
        try:
            if kind == FULL:
                damaged = await copying.copy_all(source, target, tables, progress)
            else:
                damaged = await copying.copy_record(source, target, tables)
        except StoreError as error:
            if not (sqlite_path(address) or isinstance(error, SnapshotLost)):
                await _require_unmigrated(address, len(migrations))  # A migration may have dropped a table.
            raise
    if not sqlite_path(address):
        await _require_unmigrated(address, len(migrations))
    registry = Registry(target)
    await registry.put(TAKEN_AT, str(taken_at).encode())
    await registry.put(COUNTS, msgspec.json.encode(stamp.counts))
    if damaged:
        await registry.put(UNREAD, " ".join(sorted(damaged)).encode())
    await registry.put(CLOSED, kind)
    return stamp, damaged


async def _require_version(database: Reader, expected: int) -> None:
    if await version(database, MIGRATIONS) != expected:
        raise SnapshotLost("the store was upgraded while it was being read")


async def _require_unmigrated(address: str | Path, expected: int) -> None:
    """After a copy. To an earlier snapshot, PostgreSQL shows a table that a migration rewrote as empty."""
    async with _existing(address) as now:
        await _require_version(now, expected)


async def restore(
    file: Path, address: str, *, removals: str | None, progress: Progress = unwatched
) -> Restored:
    """Fills an empty store from a backup, then repeats the deletions, cancellations and revocations since.

    `removals` knows them: it is the old store, or any later backup of it. With none, every key is revoked.
    """
    async with checked(file) as backup:
        if backup.stamp.closed not in (FULL, MOVED):
            raise StoreError(f"{file} is not a full backup from `enbanc store backup`")
        return await restore_from(backup, str(file), address, removals=removals, progress=progress)


async def restore_from(
    backup: Source,
    file: str,
    address: str,
    *,
    removals: str | None,
    progress: Progress,
    is_latest: bool = False,
) -> Restored:
    """`file` names the backup in messages. One that `is_latest` needs no `removals` to keep its keys."""
    async with contextlib.AsyncExitStack() as stack:
        tables, knows_all, later = layout(MIGRATIONS), False, backup
        if removals:
            later = await stack.enter_async_context(checked(removals))
            knows_all = await _knows_all(later, backup, shown(removals), file)
        is_record, lost_precedents = later.stamp.closed == REMOVALS, 0
        target = await stack.enter_async_context(filling(address))
        await target.claim(MIGRATIONS)
        unread = await copying.copy_all(backup.database, target, tables, progress)
        if removals:
            await copying.note_completions(later.database, target, tables)
            await copying.repeat_removals(later.database, target, tables)
        elif not is_latest:
            await target.transact(*revocation("TRUE"))
        if not (backup.stamp.counts and later.stamp.inherits_all_of(backup.stamp)):
            await copying.place_deletions(backup.database, target, tables, is_early=not backup.stamp.counts)
        if knows_all:
            await copying.update_documents(later.database, target, tables)
            has_texts = not (is_record and later.sealed)
            lost_precedents = await copying.update_precedents(
                later.database, target, tables, has_texts=has_texts
            )
            await copying.update_private(later.database, target, tables, replace=not is_record)
            await hides.repeat_erasures(backup.database, target)
        in_doubt = await periods.keep_longer(backup.database, later.database, target)
        await Erasures(target).erase_due()
        await hides.forget_unused_names(target)
        if knows_all and not later.stamp.closed:  # Only the old store itself has the last Hides and rules.
            await Forgotten(target).note(await hides.with_losses(target, later.database))
        else:
            await Forgotten(target).note(await hides.anybody(target))
            await Registry(target).put(ALWAYS_MASKED + EVERYBODY, b"yes")
        withdrawn = 0 if knows_all or is_latest else await hides.withdraw_waiting(target)
        is_everybody_masked = await Accounts(target).is_everybody_masked()
        [(sessions, keys)] = await target.read(
            "SELECT (SELECT count(*) FROM sessions), (SELECT count(*) FROM keys WHERE revoked_at IS NULL)"
        )
        reopened = await target.read(
            "SELECT id FROM rosters WHERE retired_at IS NOT NULL AND id IN (SELECT roster FROM live)"
        )
        taken_at = backup.stamp.taken_at
        lacking = await checking.losses(target.database) or _parts_of(unread | backup.unread | later.unread)
        await target.complete([*later.stamp.lineage, Fork(taken_at, backup.stamp.counts)])
        await target.open()
    removals_at = max(later.stamp.taken_at, taken_at) if knows_all else taken_at
    return Restored(
        sessions,
        keys,
        taken_at,
        removals_at,
        lost_precedents,
        [roster for (roster,) in reopened],
        [
            str(name)
            for name, source in ((file, backup), (removals, later))
            if name and source.stamp.closed in (FULL, REMOVALS) and not source.sealed
        ],
        in_doubt,
        lacking,
        is_everybody_masked,
        withdrawn,
    )


async def move(origin: str, address: str, *, progress: Progress = unwatched) -> None:
    """Moves a SQLite store into an empty one. The old file takes no write once the copy has begun."""
    if (path := sqlite_path(origin)) is None:
        raise StoreError("only a SQLite store can be moved; back any other up and restore it")
    async with _existing(origin) as source:
        migrations = await _migrations_of(source)
    async with fence.sole_mover(path), filling(address) as target:
        async with _existing(origin) as source:
            stamp, move_id = await stamp_of(source), await document(source, MOVE) or b""
        if stamp.closed != MOVED:
            _in_use(stamp, origin)
            move_id = secrets.token_hex(8).encode()
        elif not await target.awaits(move_id):
            raise StoreError(
                f"{origin} was moved before, and knows of nothing since; nothing was changed. "
                "If the new store is lost, `enbanc store restore` takes this file as a backup"
            )
        await target.claim(MIGRATIONS, move_id)
        await _name_installation(origin, stamp, migrations)
        await fence.close(path, move_id)
        async with checked(origin) as closed:
            if await copying.copy_all(closed.database, target, layout(MIGRATIONS), progress) or closed.unread:
                raise Damaged(f"{origin} is damaged, and was not moved: run `enbanc store check`")
        lineage = [*stamp.lineage, Fork(closed.stamp.taken_at, closed.stamp.counts)]
        await target.complete(lineage, path.resolve())
        await fence.hand_over(path)
        await target.open()


def _in_use(stamp: Stamp, address: str) -> Stamp:
    if stamp.closed and stamp.closed != MOVING:
        raise StoreError(f"{shown(address)} is not a store in use: {stamp.closed.decode()}")
    return stamp


async def _knows_all(later: Source, backup: Source, name: str, file: str) -> bool:
    """Whether `later` went on from all that the backup holds. Raises if it cannot tell of later removals."""
    new, old = later.stamp, backup.stamp
    if new.closed and new.closed not in (FULL, REMOVALS, MOVING, MOVED):
        raise StoreError(f"{name} cannot tell of removals: {new.closed.decode()}")
    if new.installation != old.installation:
        raise StoreError(f"{name} belongs to another installation than {file}")
    stale = StoreError(f"{name} is no newer than {file}, so it knows of no later removal")
    if (new.closed and new.taken_at <= old.taken_at) or not new.descends_from(old):
        raise stale
    # A backup from before 0.3.0 is not one moment, and the first release's records hold no endings.
    is_early, is_record = new.closed in (FULL, REMOVALS) and not later.sealed, new.closed == REMOVALS
    if missing := await lost(later.database, backup.database, *[ENDINGS] * (not (is_early and is_record))):
        if is_early:
            return False
        raise StoreError(f"{name} is no newer than {file}: it lacks {missing} that is in the backup")
    if not is_record and await lost(later.database, backup.database, SESSIONS):
        if new.lineage == old.lineage and new.closed != FULL:
            raise stale
        return False  # It was restored from an earlier backup.
    return new.inherits_all_of(old)


async def _earlier_backup(file: Path, kind: bytes) -> Stamp | None:
    """The stamp of the backup that is there, if one is. Raises if something else is."""
    if not file.exists():  # noqa: ASYNC240
        return None
    with contextlib.suppress(StoreError, ValueError):
        async with snapshot(file) as backup:
            if (old := await stamp_of(backup)).closed == kind:
                return old
    raise StoreError(f"{file} exists and is not an earlier backup of this kind; nothing was changed")


async def _require_superseded(file: Path, old: Stamp, draft: Path, new: Stamp) -> None:
    if new.installation != old.installation:
        raise _another_installation(file)
    advice = "nothing was changed. If you no longer need it, move it away"
    if not new.descends_from(old):
        raise StoreError(f"{file} is newer than this store, or is of another with the same origin; {advice}")
    kinds = [ENDINGS, SESSIONS, SETTINGS] if old.closed == FULL else [ENDINGS, SETTINGS]
    async with snapshot(file) as earlier, snapshot(draft) as later:
        if old.closed == FULL and not new.inherits_all_of(old):
            missing = await lost(later, earlier, *kinds, PRECEDENTS) or await lost_term(later, earlier)
        else:
            missing = await lost(later, earlier, *kinds)
        if not missing and old.closed == FULL:
            missing = await lost_text(later, earlier)
        if missing:
            raise StoreError(f"{file} is newer than this store, which has lost {missing}; {advice}")
        spoilt = await texts.spoilt(later, earlier, new.lineage == old.lineage, sessions=old.closed == FULL)
    if spoilt and await _is_sound(file):
        raise StoreError(
            f"the store may be damaged: its {spoilt} is not as {file} has it; nothing was changed. "
            "Keep that file, and back up under another name"
        )


async def _is_sound(file: Path) -> bool:
    try:
        await asyncio.to_thread(seal.check, file)
    except StoreError:
        return False
    return True


def _another_installation(file: Path) -> StoreError:
    return StoreError(
        f"{file} is a backup of another installation; nothing was changed. "
        "If the store was lost and has been made anew, restore from that file"
    )


async def _is_closed(path: Path) -> bool:
    try:
        async with _existing(path) as file:
            return bool((await file.read("PRAGMA user_version"))[0][0] or await why_closed(file))
    except StoreError as error:
        if isinstance(error, Unavailable) or not path.is_file():  # noqa: ASYNC240
            raise
        raise seal.damaged(path, error) from None


async def _migrations_of(database: Reader) -> Sequence[Migration]:
    return MIGRATIONS[: await version(database, MIGRATIONS)]


@contextlib.asynccontextmanager
async def _existing(address: str | Path) -> AsyncIterator[Reader]:
    """One moment of a store or a backup, as it is: this neither creates nor migrates it."""
    require_file(address)
    async with snapshot(address) as moment:
        yield moment


@contextlib.asynccontextmanager
async def checked(address: str | Path) -> AsyncIterator[Source]:
    """A store or a backup that is not damaged."""
    path = sqlite_path(address)
    sealed = bool(path and await _is_closed(path) and await asyncio.to_thread(seal.check, path))
    async with _existing(address) as database, migrated(database) as source:
        if not path:
            await _require_unmigrated(address, source.version)
        yield source._replace(sealed=sealed)


@contextlib.asynccontextmanager
async def migrated(database: Reader) -> AsyncIterator[Source]:
    """One with an older schema is copied, and the copy migrated."""
    async with contextlib.AsyncExitStack() as stack:
        migrations, stamp = await _migrations_of(database), await stamp_of(database)
        noted = await document(database, UNREAD) if stamp.closed in (FULL, REMOVALS) else None
        unread = frozenset((noted or b"").decode().split())
        if len(migrations) < len(MIGRATIONS):
            draft = stack.enter_context(draft_beside(Path(tempfile.gettempdir(), "enbanc")))
            copy = await stack.enter_async_context(closing(connect(draft)))
            await migrate(copy, migrations)
            damaged = await copying.copy_all(database, copy, layout(migrations), unwatched)
            await migrate(copy, MIGRATIONS)
            yield Source(copy, stamp, False, len(migrations), unread | damaged)
        else:
            yield Source(database, stamp, sealed=False, unread=unread)
