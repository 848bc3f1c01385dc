"""Stops a store that may be on old disks. Restoring the later history would lose what it confirmed."""

from enbanc.store.postgres.servers import Connection, fetch

_STOPPED = """
    SELECT FROM pg_roles WHERE rolname = 'enbanc' AND 'default_transaction_read_only=on' = ANY (rolconfig)"""
_DISCONNECT = """
    SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_database ON pg_database.oid = objid
    WHERE classid = 'pg_database'::regclass AND datname = 'enbanc';
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'enbanc'"""
"""One that is logging in has read its settings before it is listed, and shows only by its lock."""


async def are_stopped(admin: Connection) -> bool:
    return bool(await fetch(admin, _STOPPED))


async def stop(admin: Connection) -> None:
    """It is in the log, so a standby has it before it can confirm anything later."""
    await admin.execute(
        "SET LOCAL synchronous_commit = local; ALTER ROLE enbanc SET default_transaction_read_only = on"
    )
    await admin.execute(_DISCONNECT)


async def allow(admin: Connection) -> None:
    if await are_stopped(admin):
        await admin.execute("ALTER ROLE enbanc RESET default_transaction_read_only")
        await admin.execute(_DISCONNECT)
