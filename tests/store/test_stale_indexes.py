"""A blank page that is used again leaves Ann's entries in the indexes pointing at Bob's rows."""

import contextlib
from collections.abc import Awaitable, Callable, Iterator

import pytest

from enbanc.store import Damaged, Store, StoreError, open_store
from enbanc.store.integrity import checking, repair
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.tables.accounts import key_id
from enbanc.store.tables.recipes import LONG
from enbanc.store.tables.scopes import NEW, Change, Choice
from enbanc.store.tables.sessions import Conditions
from enbanc.store.tables.standing import ServerId, Standings
from tests.store.samples import ROSTER, append, create, request, roster
from tests.store.server import Server
from tests.store.test_search import candidates

pytestmark = pytest.mark.heavy

TABLES = sorted(
    layout(MIGRATIONS).keys()
    - {"uptime", "search_blocks", "tokenizers", "coordinators", "gateways", "waiting_requests"}
)
PEOPLE = "ann", "bob", "cy", "di"
Write = Callable[[], Awaitable[object]]


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with Server() as made:
        yield made


async def furnish(store: Store, name: str) -> list[Write]:
    """Gives one person a row in each table. Returns the writes that would later change or remove them."""
    accounts, sessions, registry = store.accounts, store.sessions, store.registry

    async def sign_in() -> str:
        user = await accounts.sign_in("issuer", name, name=name, firm="firm-00", email="")
        assert user.id == own.setdefault("id", user.id)
        return user.id

    async def draft(family: str, revision: int = 0) -> str:
        change = Change({family: revision}, [Choice((name,), NEW)], {name: "person"})
        new = request(user=name, roster=theirs.id, prompt=[ord(family[-1])] * LONG)
        return (await sessions.create(new, owner="one", conditions=Conditions(change=change)))[0].id

    own: dict[str, str] = {}
    await store.rosters.add(theirs := roster(name), current=False)
    key = await accounts.add_key(user := await sign_in(), origin="sign_in", expires_at=2e9)
    precedent = await store.precedents.publish(name, "The Tenant")
    await registry.put(name, b"same")
    await Standings(store).dispute(seat := ServerId(name, 0), "it disagrees", 1)
    running, ended, deleted = [await draft(f"{name} {n}") for n in range(3)]
    lease, *_ = (each for each in await store.ledger.leases() if each.session == running)
    session = await sessions.get(running)
    assert precedent and session
    await store.ledger.append([append(session, 0, [7] * 300)], [str(ServerId(each, 0)) for each in PEOPLE])
    await sessions.cancel(ended)
    unread = [(each, name) for each in await store.search.unread(None, 9) if each.session == ended]
    await sessions.delete(deleted)
    return [
        sign_in,
        lambda: accounts.end_sign_in(key_id(key)),
        lambda: accounts.revoke(key_id(key)),
        lambda: accounts.revoke(user),
        lambda: store.precedents.withdraw(precedent.id),
        lambda: registry.replace(name, b"same", b"other"),
        lambda: registry.put(name, b"other"),
        lambda: registry.delete(name),
        lambda: Standings(store).dispute(seat, "it disagrees again", 2),
        lambda: Standings(store).settle(seat),
        lambda: store.search.add(unread),
        lambda: draft(f"{name} 0", 1),
        lambda: draft(f"{name} 9"),
        lambda: store.ledger.transfer("one", [lease]),
        lambda: store.ledger.fail(running, "one", "damaged"),
        lambda: sessions.cancel(running),
        *(lambda each=each: sessions.delete(each) for each in (running, ended, deleted)),
        lambda: store.rosters.retire(theirs.id),
        lambda: store.rosters.make_current(theirs.id),
    ]


async def rows(store: Store) -> set[str]:
    every = " UNION ALL ".join(f"SELECT '{table} ' || t::text FROM {table} AS t" for table in TABLES)
    return {row for (row,) in await store.database.read(every)}


@pytest.mark.parametrize("table", TABLES)
async def test_no_write_of_hers_changes_his_rows(server: Server, table: str) -> None:
    server.sql("DROP SCHEMA IF EXISTS enbanc CASCADE")
    async with await open_store(server.address()) as store:
        await store.rosters.add(ROSTER)
        hers = await furnish(store, "ann")
        server.blank(f"enbanc.{table}", 0)
        before = await rows(store)
        for name in PEOPLE[1:]:
            await furnish(store, name)
        his = await rows(store) - before
        for number, write in enumerate(hers):
            with contextlib.suppress(StoreError):
                await write()
            assert not his - await rows(store), number


async def test_each_coordinator_is_soon_listed_under_its_own_address(server: Server) -> None:
    server.sql("DROP SCHEMA IF EXISTS enbanc CASCADE")
    async with await open_store(server.address()) as store:
        await store.registry.heartbeat("one", "one")
        server.blank("enbanc.coordinators", 0)
        for name in "two", "one", "two":
            await store.registry.heartbeat(name, name)
        assert {(each.name, each.address) for each in await store.registry.coordinators()} == {
            ("one", "one"),
            ("two", "two"),
        }


async def under_keys(store: Store) -> list[object]:
    return [found for key in "012" if (found := await store.sessions.by_idempotency_key("ann", key))]


LISTS: dict[str, Callable[[Store], Awaitable[list]]] = {
    "history": lambda store: store.sessions.history("ann"),
    "a page": lambda store: store.sessions.history("ann", limit=2),
    "a matter": lambda store: store.sessions.history("ann", matter="1"),
    "matters": lambda store: store.sessions.matters("ann"),
    "search": lambda store: candidates(store, "lease"),
    "retries": under_keys,
}


@pytest.mark.parametrize(
    ("table", "read"), [*(("sessions", read) for read in LISTS), ("search_words", "search")]
)
async def test_indexes_that_lack_a_session_shorten_no_list(server: Server, table: str, read: str) -> None:
    """A primary drops the entries that lead to a blank page, and its successor has the page but not them."""
    server.sql("DROP SCHEMA IF EXISTS enbanc CASCADE")
    ready = f"""UPDATE pg_index SET indisready = {{}} WHERE indrelid = 'enbanc.{table}'::regclass AND
                indexrelid::regclass::text NOT IN ('enbanc.sessions_id_key', 'enbanc.search_words_pkey')"""
    async with await open_store(address := server.address()) as store:
        await store.rosters.add(ROSTER)
        for name in "012":
            server.sql(ready.format(name != "1"))
            await store.sessions.create(request(matter=name), idempotency_key=name)
        with pytest.raises(Damaged) as refusal:
            await LISTS[read](store)
        await checking.record(store.database, [str(refusal.value)])
        assert not (await repair.merge(address, None)).missing
        assert len(await LISTS[read](store)) == {"a matter": 1, "a page": 2}.get(read, 3)


async def test_a_session_that_its_deletion_missed_is_not_listed(server: Server) -> None:
    """The primary finds no row on a blank page, and its successor has that page whole."""
    server.sql("DROP SCHEMA IF EXISTS enbanc CASCADE")
    async with await open_store(address := server.address()) as store:
        await store.rosters.add(ROSTER)
        session = await create(store)
        await store.sessions.cancel(session.id)
        server.sql("CREATE RULE missed AS ON DELETE TO enbanc.sessions DO INSTEAD NOTHING")
        assert await store.sessions.delete(session.id)
        server.sql("DROP RULE missed ON enbanc.sessions")
        with pytest.raises(Damaged):
            await store.sessions.history("ann")
        assert not (await repair.merge(address, None)).missing
        assert await store.sessions.history("ann") == []
