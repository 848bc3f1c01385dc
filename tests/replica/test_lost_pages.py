"""A page of the running primary goes blank. The API answers rightly or with an error, until all is back."""

import asyncio
import os
import random
import re
import shutil
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from unittest.mock import ANY

import pytest

from enbanc.domain.session import Session
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.standins import standin_tokenizer
from enbanc.replica.health.fitness import problems
from enbanc.replica.health.status import survey
from enbanc.store import open_store
from enbanc.store.integrity import repair
from enbanc.store.postgres.servers import LOST, dial
from enbanc.wire.identity.credentials import Role
from tests.gateway.conftest import rig_on
from tests.gateway.contracts import contract
from tests.gateway.rig import Rig, until
from tests.gateway.test_lost_rows import Read, answer, is_refusal, write
from tests.replica.test_archive import command
from tests.replica.test_pages import PAGE, evict, overwritten
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio
from tests.store.samples import append, create

pytestmark = pytest.mark.heavy

QUEUE_FIELDS = r'"(place|wait_s|wait_reason)":(?:\d+|"queue")'
TABLES = "users", "keys", "sessions", "live", "pages", "tombstones", "inventory", "precedents", "scopes"


@pytest.fixture(scope="module")
def tokenizer() -> Tokenizer:
    return standin_tokenizer()


@pytest.fixture
async def rig(trio: Trio, tokenizer: Tokenizer) -> AsyncIterator[Rig]:
    await trio.healthy()
    await trio.archived()
    await (await open_store(trio.address)).close()
    await trio.drop_tables()
    async with rig_on(trio.address, tokenizer) as made:
        reporting = asyncio.create_task(report_fitness(made))

        async def is_in_touch() -> bool:
            async with made.user.request("GET", "/health") as response:
                return response.status == 200

        await until(is_in_touch)  # The store may have stalled before the first report.
        yield made
        reporting.cancel()


async def report_fitness(rig: Rig) -> None:
    """As a coordinator does. If the store stalls beside a mute or fit one, a gateway counts as cut off."""
    while True:
        read = asyncio.create_task(rig.store.registry.coordinators())
        try:
            while (await asyncio.wait([read], timeout=0.25))[1]:
                rig.puppet.report([], fit=False)
        finally:
            read.cancel()
        rig.puppet.report([], fit=not read.exception())
        await asyncio.sleep(0.25)


async def populate(rig: Rig) -> tuple[list[Read], list[str]]:
    """All of it is newer than the backup. Sessions were changed after they were written, and some deleted."""
    user, other = rig.user, await rig.client("Bob")
    sessions = [await user.create(max_tokens=900) for _ in range(12)]
    for session in sessions:
        await write(rig, session, "rent", "term")
    for session in sessions[:-2]:
        await user.call("POST", f"/v1/sessions/{session}/cancel")
    await rig.puppet.commit(sessions[-1], rig.spell("and the last words"))
    await user.call("DELETE", f"/v1/sessions/{sessions[9]}")
    for names in ["heron"], ["heron", "ibis"]:
        sessions.append(await user.create("The heron and the ibis", matter="Nest", mask={"hide": names}))
    await rig.store.accounts.revoke((await other.get("/v1/me"))["id"])
    reads = [(user, f"/v1/sessions/{each}{part}", None) for each in sessions for part in ("", "/provenance")]
    masked = user, "/v1/masks", {"prompt": "The heron pays the ibis", "matter": "Nest"}
    return [*reads, masked, (other, "/v1/me", None), (user, "/v1/me", None)], sessions


async def answers(reads: list[Read]) -> list[tuple[int, str]]:
    """An open session that has come back passes through the queue."""
    found = await asyncio.gather(*(answer(*read) for read in reads))
    found = [(status, re.sub(QUEUE_FIELDS, r'"\1":null', text)) for status, text in found]
    return [(status, text.replace('"state":"queued"', '"state":"running"')) for status, text in found]


def blank(file: Path) -> None:
    overwritten(file.stat().st_size - PAGE, bytes(PAGE))(file)


def cut_short(file: Path) -> None:
    os.truncate(file, file.stat().st_size - PAGE)


async def vacuum(trio: Trio, index: int, what: str) -> None:
    owner = await dial(trio.nodes[index], trio.identity)
    await owner.execute(f"VACUUM {what}")
    owner.terminate()


async def files_of(trio: Trio, *tables: str) -> tuple[int, list[Path]]:
    """The primary, once it has written these tables out, and their files in any node's folder."""
    primary, *_ = await trio.healthy()
    # Or a reader would write the page again, or the last page might hold only a deleted row.
    await vacuum(trio, primary, f"(FREEZE, INDEX_CLEANUP ON, TRUNCATE) {', '.join(TABLES)}")
    owner = await dial(trio.nodes[primary], trio.identity)
    path = """SELECT pg_relation_filepath(CASE WHEN $1 LIKE '%.toast' THEN reltoastrelid ELSE oid END)
              FROM pg_class WHERE oid = split_part($1, '.', 1)::regclass"""
    files = [await owner.fetchval(path, name) for name in tables]
    owner.terminate()
    async with superuser(trio, primary) as admin:
        await admin.execute("CHECKPOINT")
    return primary, [Path("postgres", file) for file in files]


async def spoil(trio: Trio, harm: Callable[[Path], None], *tables: str) -> tuple[int, Callable[[], bool]]:
    """Harms the primary's files, which then are all that it has of those pages.

    Returns that node, and whether it has seen the harm. Its check of the pages may come at any moment.
    """
    primary, files = await files_of(trio, *tables)
    since = len(trio.log(primary))
    for file in files:
        harm(trio.folder(primary) / file)

    def seen() -> bool:
        return "is blank or missing" in trio.log(primary)[since:]

    async with asyncio.timeout(60):
        while True:  # A page that the gateway is reading can outlast one eviction.
            await evict(trio, primary)
            if await repair.check(trio.address) or seen():
                return primary, seen


async def write_everywhere(rig: Rig) -> None:
    """New rows take the blank pages, on the standbys too."""
    store = rig.store
    await store.accounts.add_key((await store.accounts.add_user("Cy", "firm-00")).id)
    for _ in range(2):
        session = await create(store, roster=rig.puppet.roster.id, matter="Loft")
        assert (await store.ledger.append([append(session, 0, [7] * 200)])).committed
    await store.sessions.delete(session.id)


def assert_none_wrong(reads: list[Read], found: list[tuple[int, str]], right: list[tuple[int, str]]) -> None:
    for (_, path, _), each, expected in zip(reads, found, right, strict=True):
        assert each == expected or each[0] in (503, 504), path  # 504 in a failover


async def recovers(trio: Trio, reads: list[Read], right: list[tuple[int, str]]) -> None:
    """Nobody is asked to act, and no answer is wrong meanwhile."""
    async with asyncio.timeout(180):
        while (found := await answers(reads)) != right:
            assert_none_wrong(reads, found, right)
            await asyncio.sleep(0.1)
        while True:
            await trio.healthy()
            if not problems(dict(enumerate(await survey(trio.nodes, trio.identity)))):
                break
            await asyncio.sleep(0.1)
        for read in reads:
            while '"state":"queued"' in (await answer(*read))[1]:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
    assert await repair.check(trio.address) == []
    assert await answers(reads) == right
    assert len({await contents(trio, index) for index in range(3)}) == 1


async def contents(trio: Trio, index: int) -> tuple[int, ...]:
    primary = await dial(trio.nodes[(await trio.healthy())[0]], trio.identity)
    written = await primary.fetchval("SELECT pg_current_wal_flush_lsn()")
    node = await dial(trio.nodes[index], trio.identity)
    while await node.fetchval("SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() < $1", written):  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    await node.execute("SET enable_seqscan = on; SET enable_indexscan = off; SET enable_bitmapscan = off")
    counts = [await node.fetchval(f"SELECT count(*) FROM {table}") for table in TABLES]
    for connection in primary, node:
        connection.terminate()
    return tuple(counts)


@pytest.mark.parametrize("tables", ["pages sessions keys tombstones scopes", "live"])
async def test_the_rows_of_a_blank_page_come_back_after_it_was_used_again(
    trio: Trio, rig: Rig, tables: str
) -> None:
    reads, sessions = await populate(rig)
    right, since = await answers(reads), trio.logs().count("every lost row is back")
    _, seen = await spoil(trio, blank, *tables.split())
    await write_everywhere(rig)
    if "pages" in tables:  # Its rows are on the blank pages, and the archive has it whole.
        await rig.store.sessions.delete(sessions[8])
        right[16:18] = [(code, text.replace(sessions[9], sessions[8])) for code, text in right[18:20]]
    await recovers(trio, reads, right)
    assert trio.logs().count("every lost row is back") > since or seen()


async def test_long_values_come_back_after_their_blank_pages_were_used_again(trio: Trio, rig: Rig) -> None:
    """PostgreSQL keeps them in pieces. The new session's are as long, and so pass for the old one's."""

    async def long_session(seed: int) -> Session:
        prompt = random.Random(seed).choices(range(1000, 30000), k=1000)
        return await create(rig.store, user=ada, roster=rig.puppet.roster.id, prompt=prompt)

    ada = (await rig.user.get("/v1/me"))["id"]
    session, precedent = await long_session(1), await rig.store.precedents.publish("Lease", noise(1))
    names = [f"x{word}" for word in noise(3).split()[:400]]
    await rig.user.create(matter="Nest", mask={"hide": names})
    reads = [
        (rig.user, f"/v1/sessions/{session.id}", None),
        (rig.user, f"/v1/precedents/{precedent.id}", None),
        (rig.user, "/v1/masks", {"prompt": f"{names[0]} pays {names[-1]}", "matter": "Nest"}),
    ]
    right = await answers(reads)
    _, seen = await spoil(trio, blank, "sessions.toast", "precedents.toast", "scopes.toast")
    await long_session(2)
    await (await rig.client("Bob")).create(matter="Loft", mask={"hide": [f"y{name}" for name in names]})
    await rig.store.precedents.publish("Licence", noise(2)[:2500])
    lost = {loss.kind for loss in await repair.check(trio.address)}
    assert lost == {"sessions", "precedents", "scopes"} or seen()
    await recovers(trio, reads, right)
    assert await rig.store.sessions.get(session.id) == session


async def test_a_long_prompt_comes_back_after_its_blank_pages_were_used_again(trio: Trio, rig: Rig) -> None:
    sessions = [await rig.user.create(contract(4000) + words) for words in ("The fee", "The term")]
    right = await answers(reads := [(rig.user, f"/v1/sessions/{each}", None) for each in sessions])
    await vacuum(trio, (await trio.healthy())[0], "(FREEZE) chunks, chunk_refs")
    await spoil(trio, blank, "chunks", "chunk_refs")
    await (await rig.client("Bob")).create(contract(4000, 1))
    await recovers(trio, reads, right)


def noise(seed: int) -> str:
    return random.Random(seed).randbytes(1500).hex(" ", 3)


@pytest.mark.parametrize("harm", [cut_short, blank])
async def test_a_primary_that_has_lost_a_page_makes_way_at_the_first_read(
    trio: Trio, rig: Rig, harm: Callable[[Path], None]
) -> None:
    """Had vacuum cut the blank page off on the standbys too, all three nodes would count as damaged."""
    reads, _ = await populate(rig)
    right = await answers(reads)
    primary, seen = await spoil(trio, harm, "pages")
    try:
        await vacuum(trio, primary, "(DISABLE_PAGE_SKIPPING) pages")
    except LOST:
        assert seen()
    found = await answers(reads)
    assert_none_wrong(reads, found, right)
    assert any(is_refusal(*each) for each in found) or seen()
    await recovers(trio, reads, right)
    assert (await trio.healthy())[0] != primary


@pytest.mark.parametrize("tables", ["sessions keys", "inventory"])
async def test_writes_that_missed_a_blank_page_hold_after_a_failover(
    trio: Trio, rig: Rig, tables: str
) -> None:
    """No write uses the page again, so the next primary has its rows as they were before those writes."""
    store, other = rig.store, await rig.client("Bob")
    bob, (ended, deleted) = (await other.get("/v1/me"))["id"], [await rig.user.create() for _ in range(2)]
    await rig.puppet.commit(ended, rig.spell("the last words"))
    await store.registry.put("rule", b"old")
    for _ in range(150):  # The first page fills, and at that fillfactor takes no further row.
        await store.accounts.add_key((await store.accounts.add_user("Cy", "firm-00")).id)
        await create(store, roster=rig.puppet.roster.id)
    await store.database.define([f"ALTER TABLE {each} SET (fillfactor = 10)" for each in tables.split()])
    for each in tables.split():  # A write to a full page of an index reads the blank one, and is refused.
        await store.database.reindex(each)
    primary, _ = await spoil(trio, overwritten(0, bytes(PAGE)), *tables.split())
    await store.ledger.fail(ended, rig.puppet.name, "a reason")
    assert await store.accounts.revoke(bob)
    await store.registry.put("rule", b"new")
    assert await store.sessions.delete(deleted)
    trio.kill(primary)
    trio.start(primary)
    await trio.wait_for(lambda roles: "primary" in roles and roles[primary] != "primary")
    assert await store.accounts.authenticate(other.key) is None
    await trio.healthy()
    assert await command("repair", "--store", trio.address) == (0, ANY)
    view = await rig.user.get(f"/v1/sessions/{ended}")
    assert (view["finish_reason"], view["text"].strip()) == ("failed", "the last words")
    await rig.user.get(f"/v1/sessions/{deleted}", 404)
    await store.sessions.require_open_whole()
    assert [each.valid for each in await store.accounts.keys(bob)] == [False]
    entries = "SELECT content FROM inventory WHERE id || '' = 'rule'"
    assert [content for (content,) in await store.database.read(entries)] == [b"new"]


async def test_an_index_that_lacks_entries_on_every_node_is_rebuilt(trio: Trio, rig: Rig) -> None:
    """A primary drops those that lead to a blank page, and the standbys follow."""
    primary, *_ = await trio.healthy()
    ready = "UPDATE pg_index SET indisready = $1 WHERE indexrelid = 'sessions_by_user'::regclass"
    admin = await dial(trio.nodes[primary], trio.issue(Role.STORE, "admin"), "postgres", database="enbanc")
    await admin.execute(ready, False)
    session = await rig.user.create()
    await admin.execute(ready, True)
    admin.terminate()
    since = len(trio.log(primary))
    assert (await command("repair", "--store", trio.address))[0] == 0
    assert "index=sessions_by_user" in trio.log(primary)[since:]
    assert session in (await answers([(rig.user, "/v1/sessions", None)]))[0][1]


async def test_the_history_outlasts_the_node_that_backed_it_up(trio: Trio, rig: Rig) -> None:
    """Its rows are lost on every node, and only then is its disk. The command needs no reader to notice."""
    reads, _ = await populate(rig)
    right = await answers(reads)
    primary, _ = await spoil(trio, blank, "pages")
    await write_everywhere(rig)
    for promise in trio.root.glob("node */promised-*"):  # So the next primary skips timelines.
        promise.rename(promise.with_name("promised-40-abandoned"))
    trio.kill(primary)
    shutil.rmtree(trio.folder(primary))
    code, output = await command("repair", "--store", trio.address)
    assert (code, output.splitlines()[-1]) == (0, "The store is whole.")
    assert await answers(reads) == right
    assert max(each.position.timeline for each in await survey(trio.nodes, trio.identity) if each) > 40
    trio.start(primary)
    await recovers(trio, reads, right)
    await trio.archived()
