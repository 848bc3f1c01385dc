"""Two cells of real processes. Whatever one of them loses, every text is the reference's, from all firms."""

import asyncio
import contextlib
import itertools
import signal
import sqlite3
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence

import msgspec
import pytest

from enbanc.coordinator.cells.steward import DOCUMENT
from enbanc.coordinator.cells.table import Table
from enbanc.domain.health import Report
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from tests.promises.test_crashes import progress
from tests.promises.witness import PATIENCE_S, Transcript, Witness, frozen_node, reference, request, until

pytestmark = pytest.mark.heavy
FIRM, SERVERS, COORDINATORS = "firm-00", 6, 4
_seeds = itertools.count()


class Site:
    def __init__(self, cluster: Cluster, user: Witness) -> None:
        self.cluster, self.user = cluster, user
        self.transcripts: list[Transcript] = []

    def query(self, sql: str, *arguments: object) -> list[tuple]:
        [path] = self.cluster.directory.rglob("store.db")
        with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=60)) as database:
            return database.execute(sql, arguments).fetchall()

    @property
    def table(self) -> Table:
        [(content,)] = self.query("SELECT content FROM documents WHERE name = ?", DOCUMENT)
        return msgspec.json.decode(content, type=Table)

    @property
    def owners(self) -> dict[str, str]:
        return dict(self.query("SELECT id, owner FROM live"))

    def servers(self, cell: int, firms: Iterable[str]) -> list[str]:
        return [f"{firm}/{number}" for firm in firms for number in self.table.firms[firm].members[cell]]

    async def in_order(self) -> None:
        """Two whole cells, which share no server."""
        manifest = self.cluster.manifest
        async with asyncio.timeout(PATIENCE_S):
            while True:
                status = await asyncio.to_thread(fetch, f"{manifest.url}/v1/admin/status", manifest.admin_key)
                report = msgspec.json.decode(status, type=Report)
                cells = [(cell.state, cell.coordinators, cell.servers) for cell in report.cells]
                if cells == [("serving", 2, SERVERS)] * 2 and [*map(len, self.table.cells)] == [2, 2]:
                    return
                await asyncio.sleep(0.1)

    async def begin(self) -> None:
        """Sessions at every coordinator, which outlast any scene."""
        while len(set(self.owners.values())) < COORDINATORS:
            bodies = [request(next(_seeds), max_tokens=3000) for _ in range(COORDINATORS)]
            self.transcripts += await self.user.begin(bodies)
        await self.progress()

    async def progress(self) -> None:
        await progress(self.transcripts, 10)

    @contextlib.contextmanager
    def frozen(self, names: Sequence[str]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for name in names:
                stack.enter_context(frozen_node(self.cluster, name))
            yield

    async def cancel(self) -> None:
        for transcript in self.transcripts:
            await self.user.call("POST", f"/v1/sessions/{transcript.id}/cancel")

    async def assert_right(self) -> None:
        """Ends the sessions. What each has written, and new ones too, are the reference's."""
        await self.progress()
        await self.cancel()
        await self.user.finish()
        bodies = [each.body | {"max_tokens": len(each.tokens)} for each in self.transcripts]
        expected = await asyncio.to_thread(reference, self.cluster.directory, bodies)
        for transcript, output in zip(self.transcripts, expected, strict=True):
            assert transcript.tokens == output["tokens"]
            await self.user.assert_provenance(transcript)
        await self.user.assert_right(await self.user.write([request(next(_seeds)) for _ in range(8)]))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cells")
    (directory / "gateway.toml").write_text("speed_floor = 0\n")
    conditions = Conditions(tuple(Firm(weight=weight, pass_ms=60, servers=SERVERS) for weight in (1, 2)))
    with Cluster(
        directory, conditions, ["--coordinators", str(COORDINATORS), "--drafter", "none"]
    ) as cluster:
        yield cluster


@pytest.fixture
async def site(cluster: Cluster) -> AsyncIterator[Site]:
    async with Witness(cluster) as user:
        site = Site(cluster, user)
        await site.in_order()
        yield site
        await site.cancel()


async def test_a_users_text_returns_to_its_own_cell(site: Site) -> None:
    scorers = Counter[tuple[int, int]]()
    for text, _ in itertools.product(range(12), range(3)):
        prompt = f"Lease {text}. " + "The Tenant shall keep the Premises in good repair. " * 12
        [transcript] = await site.user.write([request(next(_seeds), prompt=prompt, max_tokens=1)])
        [span] = await site.user.assert_provenance(transcript)
        scored = {worker["server"] for worker in span["workers"]}
        cells = {cell for cell in (0, 1) if scored <= set(site.servers(cell, site.table.firms))}
        assert cells
        scorers[text, cells.pop()] += 1
    assert list(scorers.values()).count(3) >= 9  # One that lags is passed over. By chance, 3 would return.


async def test_a_lost_coordinators_sessions_stay_in_its_cell(site: Site) -> None:
    await site.begin()
    (lost, mate), before = site.table.cells[0], site.owners
    with site.frozen([lost]):
        await until(lambda: lost not in site.owners.values())
        assert {site.owners[session] for session, owner in before.items() if owner == lost} == {mate}
        await site.progress()
    await site.assert_right()


async def test_a_cell_that_loses_all_of_a_firms_servers_is_lent_others(site: Site) -> None:
    await site.begin()
    with site.frozen(site.servers(0, [FIRM])):
        await until(lambda: len(site.table.firms[FIRM].members[0]) > SERVERS // 2)
        await site.progress()
    await site.assert_right()


async def test_a_cell_that_is_killed_whole_gives_up_its_sessions_and_returns(site: Site) -> None:
    await site.begin()
    table = site.table
    for name in *table.cells[1], *site.servers(1, table.firms):
        site.cluster.signal(name, signal.SIGKILL)
    await site.progress()
    await site.in_order()
    await site.assert_right()


async def test_a_cell_that_was_cut_off_for_long_returns_with_an_old_table_and_catches_up(site: Site) -> None:
    await site.begin()
    table = site.table
    with site.frozen([*table.cells[0], *site.servers(0, table.firms)]):
        await site.progress()
        assert set(site.owners.values()) <= set(table.cells[1])
        await until(lambda: len(site.table.cells) == 1)
        await site.progress()
    await until(lambda: len(site.table.cells) == 2 and len(site.table.addresses) == COORDINATORS)
    await site.assert_right()
    await site.in_order()


async def test_the_servers_of_coordinators_that_are_lost_find_the_others(site: Site) -> None:
    await site.begin()
    with site.frozen(site.table.cells[0]):
        await site.progress()
        await until(lambda: len((table := site.table).cells) == 1 and len(table.firms[FIRM].line) == SERVERS)
        await until(lambda: not site.table.firms[FIRM].away)
        await site.progress()
    await site.assert_right()
    await site.in_order()
