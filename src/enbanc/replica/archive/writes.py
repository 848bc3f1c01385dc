"""Stops a store that went on from old disks. Restoring the later history would lose what it confirmed."""

from enbanc.store.postgres.servers import Connection, fetch

_STOPPED = """
    SELECT FROM pg_roles WHERE rolname = 'enbanc' AND 'default_transaction_read_only=on' = ANY (rolconfig)"""
_DISCONNECT = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'enbanc'"


async def stop(admin: Connection) -> None:
    """It is in the database, so it outlasts this primary."""
    if not await fetch(admin, _STOPPED):
        await admin.execute("ALTER ROLE enbanc SET default_transaction_read_only = on")
        await admin.execute(_DISCONNECT)


async def allow(admin: Connection) -> None:
    if await fetch(admin, _STOPPED):
        await admin.execute("ALTER ROLE enbanc RESET default_transaction_read_only")
        await admin.execute(_DISCONNECT)
