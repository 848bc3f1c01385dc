"""enbanc makes no subtransactions in PostgreSQL, but another client of its database may."""

import pytest

from enbanc.store.postgres.servers import dial
from tests.replica.load import loaded
from tests.replica.test_blank_outcomes import condemned_since, restartpoint
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio


@pytest.mark.heavy
@pytest.mark.parametrize("savepoints", [64, 70])
async def test_the_store_opens_after_a_power_cut_amid_savepoints(trio: Trio, savepoints: int) -> None:
    """On all three nodes the last checkpoint has met them, and the last without them is files of log away."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, *standbys = await trio.healthy()
        outsider = await dial(trio.nodes[primary], trio.identity)
        await outsider.execute("CREATE TABLE IF NOT EXISTS marks (n int)")
        await outsider.execute("BEGIN" + "; SAVEPOINT step; INSERT INTO marks VALUES (1)" * savepoints)
        for standby in standbys:
            async with superuser(trio, primary) as admin:
                await admin.execute("SELECT pg_switch_wal()")
            await restartpoint(trio, primary, standby)
        await load.advance()
        trio.kill()
        outsider.terminate()
        trio.start()
        primary, *_ = await trio.healthy()
    owner = await dial(trio.nodes[primary], trio.identity)
    assert await owner.fetchval("SELECT count(*) FROM marks") == 0
    owner.terminate()
    assert condemned_since(trio, [0, 0, 0]) == []
