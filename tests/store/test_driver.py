"""What the store assumes of asyncpg, at the moments when a connection is dropped."""

import asyncio
import time

import pytest

from enbanc.store import open_store
from enbanc.store.postgres.servers import LOST, Servers, dial, glance, parse_address
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy

_FREEZE_S = 1.0


async def test_a_deadline_that_passes_as_a_statement_is_prepared_is_a_lost_connection(
    replicated: Trio,
) -> None:
    """A process that wakes from a freeze finds the server's answer and its own deadline in one turn."""
    nodes, identity = parse_address(replicated.address)
    connection = await dial((await Servers(nodes, identity).find_primary()).node, identity)
    asyncio.get_running_loop().call_soon(time.sleep, _FREEZE_S)
    with pytest.raises(LOST):
        await glance(connection, "SELECT 1", _FREEZE_S / 2)


@pytest.mark.parametrize("turns", range(2, 5))
async def test_a_read_is_repeated_whenever_the_primary_changes_under_it(replicated: Trio, turns: int) -> None:
    async with await open_store(replicated.address) as store:
        reading = asyncio.create_task(store.database.read("SELECT 7"))
        for _ in range(turns):
            await asyncio.sleep(0)
        time.sleep(_FREEZE_S)  # noqa: ASYNC251
        asyncio.get_running_loop().call_later(0, store.database._pool._adopt, None)
        assert (await reading)[0][0] == 7


async def test_the_environment_of_other_postgres_tools_is_ignored(
    replicated: Trio, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PGTARGETSESSIONATTRS", "standby")
    monkeypatch.setenv("PGSSLNEGOTIATION", "direct")
    async with await open_store(replicated.address) as store:
        assert await store.registry.get("nothing") is None


async def test_a_server_too_busy_for_new_connections_is_used_through_the_old_ones(
    replicated: Trio, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def too_slow(*_: object) -> None:
        raise TimeoutError

    async with await open_store(replicated.address) as store:
        monkeypatch.setattr("enbanc.store.postgres.servers.dial", too_slow)
        stored = await asyncio.gather(*(store.registry.put_once("busy", bytes([n])) for n in range(8)))
    assert len(set(stored)) == 1
