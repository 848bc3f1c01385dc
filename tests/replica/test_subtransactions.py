"""enbanc makes no subtransactions in PostgreSQL, but another client of its database may."""

import pytest

from enbanc.store.postgres.servers import dial
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio, until

SHUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="PostgreSQL lets nobody in")


@pytest.mark.heavy
@pytest.mark.parametrize("savepoints", [64, pytest.param(70, marks=SHUT)])
async def test_a_primary_opens_after_a_power_cut_amid_savepoints(
    tmp_path_factory: pytest.TempPathFactory, savepoints: int
) -> None:
    with Trio(tmp_path_factory.mktemp("store")) as trio:
        primary, *_ = await trio.healthy()
        outsider = await dial(trio.nodes[primary], trio.identity)
        await outsider.execute("CREATE TEMPORARY TABLE marks (n int)")
        await outsider.execute("BEGIN")
        for number in range(savepoints):
            await outsider.execute(f"SAVEPOINT step; INSERT INTO marks VALUES ({number})")
        async with superuser(trio, primary) as admin:
            await admin.execute("CHECKPOINT")
        trio.kill()
        outsider.terminate()
        since = len(trio.log(primary))
        trio.start()
        opened, refused = "ready to accept read-only connections", "not yet accepting connections"

        def after_replay() -> str:
            return trio.log(primary)[since:].partition("waiting for WAL to become available")[2]

        await until(lambda: opened in trio.log(primary)[since:] or after_replay().count(refused) > 100)
        assert opened in trio.log(primary)[since:]
