"""Several nodes have lost a page. One of them leads all the same, and the archive brings the rows back."""

import asyncio
import contextlib

import pytest

from enbanc.lab import processes
from enbanc.replica.archive.requests import repair_from_archive
from enbanc.store import open_store
from enbanc.store.postgres.servers import dial
from tests.gateway.rig import Rig
from tests.replica.test_lost_pages import (
    answers,
    blank,
    contents,
    files_of,
    noise,
    populate,
    recovers,
    rig,
    tokenizer,
    vacuum,
)
from tests.replica.test_pages import PAGE, evict, overwritten
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio

__all__ = ["rig", "tokenizer"]
pytestmark = pytest.mark.heavy

REWRITING = "rewriting a table without its lost pages"
TRUNCATABLE = """SELECT count(*) FROM pg_class WHERE relkind = 'r' AND relnamespace = to_regnamespace($1)
                 AND 'vacuum_truncate=off' <> ALL (coalesce(reloptions, '{}'))"""


async def test_no_table_is_ever_open_to_truncation(trio: Trio) -> None:
    primary, *_ = await trio.healthy()
    await (await open_store(trio.address)).close()
    await repair_from_archive(trio.address)
    owner = await dial(trio.nodes[primary], trio.identity)
    assert await owner.fetchval(TRUNCATABLE, "pg_catalog") == 0
    await trio.drop_tables()
    await (await open_store(trio.address)).close()
    assert await owner.fetchval(TRUNCATABLE, "enbanc") == 0
    owner.terminate()


async def test_a_page_that_vacuum_cut_off_on_every_node_comes_back(trio: Trio, rig: Rig) -> None:
    """The nodes' own processes stand still meanwhile, so that no check comes before the vacuum."""
    reads, _ = await populate(rig)
    right, since = await answers(reads), trio.logs().count(REWRITING)
    primary, [file] = await files_of(trio, "pages")
    size = (trio.folder(primary) / file).stat().st_size

    def is_cut(index: int) -> bool:
        return (trio.folder(index) / file).stat().st_size != size

    async def cut() -> None:
        while not is_cut(primary):
            await evict(trio, primary)
            await vacuum(trio, primary, "(DISABLE_PAGE_SKIPPING, TRUNCATE) pages")

    with processes.held(trio.tree(primary)[0].pid), contextlib.ExitStack() as standbys:
        for index in {0, 1, 2} - {primary}:
            standbys.enter_context(processes.held(trio.tree(index)[0].pid))
        blank(trio.folder(primary) / file)
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            cutting = group.create_task(cut())
            while not all(map(is_cut, range(3))):
                if is_cut(primary) and "through a relay" in trio.logs():
                    cutting.cancel()
                    standbys.close()  # On a slow disk, their log comes through those processes.
                await asyncio.sleep(0.1)
    await recovers(trio, reads, right)
    assert trio.logs().count(REWRITING) > since


@pytest.mark.parametrize("survivors", [3, 1])
async def test_disks_that_are_all_damaged_lose_no_row(trio: Trio, rig: Rig, survivors: int) -> None:
    """Each has pages of its own that are bad, and one in common. A lone one has no standby as it mends."""
    reads, _ = await populate(rig)
    precedent = await rig.store.precedents.publish("Lease", noise(1))
    reads.append((rig.user, f"/v1/precedents/{precedent.id}", None))
    right, since = await answers(reads), trio.logs().count(REWRITING)
    _, (toast, *files) = await files_of(trio, "precedents.toast", "pages", "sessions", "keys")
    order = await trio.healthy()
    for index in order:  # so that no replay writes those pages again
        await contents(trio, index)
        async with superuser(trio, index) as admin:
            await admin.execute("CHECKPOINT")
    trio.kill()
    for index, file in zip(order, files[:survivors], strict=False):
        blank(trio.folder(index) / toast)
        overwritten(PAGE - 20, b"\xa5" * 4)(trio.folder(index) / file)
    for index in order[survivors:]:
        trio.swap_disk(index, "empty")
    trio.start()
    await recovers(trio, reads, right)
    assert trio.logs().count(REWRITING) >= since + 2
