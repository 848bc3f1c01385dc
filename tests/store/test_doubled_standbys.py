"""On your own PostgreSQL, two connections of one standby do not pass for two standbys."""

import asyncio
import contextlib
import signal

import psutil
import pytest

from enbanc.store.postgres.ordinary import OrdinaryServers
from enbanc.store.postgres.servers import Unfit
from tests.gateway.rig import until
from tests.store.server import Server


@pytest.mark.heavy
async def test_a_standby_that_has_reconnected_does_not_confirm_for_two() -> None:
    def senders() -> int:
        return int(server.sql("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'"))

    with Server() as server, Server(server) as standby, contextlib.ExitStack() as stack:
        await until(lambda: senders() == 1)
        server.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 2 (*)'", "SELECT pg_reload_conf()")
        await until(lambda: "ANY 2" in server.sql("SHOW synchronous_standby_names"))
        nodes = OrdinaryServers(server.address())
        stack.callback((connection := await nodes.dial(server.host)).terminate)
        commit = asyncio.create_task(connection.execute("SELECT pg_logical_emit_message(true, '', '')"))
        waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        caught_up = "SELECT count(*) FROM pg_stat_replication WHERE flush_lsn = pg_current_wal_flush_lsn()"
        await until(lambda: int(server.sql(waiting)) and int(server.sql(caught_up)))

        lingering = psutil.Process(int(server.sql("SELECT pid FROM pg_stat_replication")))
        with contextlib.ExitStack() as frozen:
            lingering.suspend()
            frozen.callback(lingering.resume)
            receiver = psutil.Process(int(standby.sql("SELECT pid FROM pg_stat_wal_receiver")))
            receiver.send_signal(signal.SIGTERM)
            async with asyncio.timeout(60):
                await commit
            with pytest.raises(Unfit, match="may be one that has reconnected"):
                await nodes.vouch(connection)
        await until(lambda: not lingering.is_running())
        with pytest.raises(Unfit, match="has gone"):
            await nodes.vouch(connection)
