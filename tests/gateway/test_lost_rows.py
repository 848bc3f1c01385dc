"""Whichever row the store loses, every read gives its former answer or 503, and a repair brings it back."""

import asyncio
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.cluster import damage
from enbanc.store import Damaged
from enbanc.store.backup import backups
from enbanc.store.database import Database
from enbanc.store.integrity import checking, repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.tables.standing import ServerId, Standings
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, Rig, until
from tests.replica.by_hand import repaired_by_hand
from tests.replica.trio import Trio
from tests.store.harm import by_key, lose, unrepaired
from tests.store.samples import roster

Read = tuple[Client, str, Any]
"""Who asks, the path, and the body of a POST."""


@pytest.fixture(
    params=["sqlite", *(pytest.param(kind, marks=pytest.mark.heavy) for kind in ("own", "replicated"))]
)
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    if request.param == "replicated":
        with Trio(tmp_path) as trio:
            yield from repaired_by_hand(trio)
    else:
        yield from unrepaired(request.param, tmp_path)


async def write(rig: Rig, session: str, *words: str) -> None:
    """Each word makes a page of its own, and a last short one stays in the tail."""
    for word in words:
        await rig.puppet.commit(session, rig.spell(" ".join([word] * 170)))
    await rig.puppet.commit(session, rig.spell("end"))


async def populate(rig: Rig) -> list[Read]:
    user, admin, store = rig.user, rig.admin, rig.store
    await store.rosters.add(earlier := roster("earlier"))
    await store.rosters.make_current(rig.puppet.roster.id)
    await store.rosters.retire(earlier.id)
    await admin.call("PUT", "/v1/admin/retention", json={"days": 30})
    precedent = await store.precedents.publish("Lease", "The Tenant shall pay the rent.\n")
    other = await rig.client("Bob")
    await store.accounts.revoke((await other.get("/v1/me"))["id"])
    hidden = {"matter": "Nest", "mask": {"hide": ["heron"]}}
    keyed = {"prompt": "The heron pays Quillon Widgets Ltd", "max_tokens": 900, "seed": 1, **hidden}
    made = await user.call("POST", "/v1/sessions", 201, json=keyed, headers={"Idempotency-Key": "once"})
    ended, deleted = made["id"], await user.create()
    running = await user.create("The Landlord", max_tokens=900, matter="Loft")
    await write(rig, ended, "rent", "term", "notice")
    await write(rig, running, "law")
    await user.call("POST", f"/v1/sessions/{ended}/cancel")
    await user.call("DELETE", f"/v1/sessions/{deleted}")
    await Standings(store).dispute(ServerId("firm-09", 0), "it disagrees", 1)
    await store.search.add([(each, "the heron rent term") for each in await store.search.unread(None, 9)])
    hers = [
        *(f"/v1/sessions/{each}{part}" for each in (ended, running, deleted) for part in ("", "/provenance")),
        f"/v1/sessions/{ended}/stream",
        *(f"/v1/sessions?{query}" for query in ("", "limit=1", "matter=Nest", "q=rent", "q=law")),
        *(f"/v1/sessions?before={each}" for each in (running, deleted)),
        *("/v1/matters", "/v1/me", "/v1/keys", "/v1/models"),
        *("/v1/precedents", f"/v1/precedents/{precedent.id}"),
    ]
    return [
        *((user, path, None) for path in hers),
        *((admin, f"/v1/admin/{path}", None) for path in ("users", "rosters", "retention")),
        (other, "/v1/me", None),
        (admin, f"/v1/admin/sessions/{deleted}/audit", {}),
        (user, "/v1/sessions", keyed),
        (user, "/v1/masks", {"prompt": "The heron pays quillon widgets ltd", "matter": "Nest"}),
        (user, "/v1/masks", {"prompt": "The heron pays", "parent": ended}),
    ]


async def answer(client: Client, path: str, body: Any) -> tuple[int, str]:
    method = "GET" if body is None else "POST"
    async with client.request(method, path, {"Idempotency-Key": "once"}, json=body) as response:
        return response.status, await response.text()


async def answers(reads: list[Read]) -> list[tuple[int, str]]:
    return await asyncio.gather(*(answer(*read) for read in reads))


def is_refusal(status: int, text: str) -> bool:
    return status == 503 and json.loads(text)["error"]["code"] == "store_damaged"


async def test_no_lost_row_changes_an_answer_and_each_comes_back(
    address: str, tokenizer: Tokenizer, tmp_path: Path
) -> None:
    async with rig_on(address, tokenizer) as rig:
        reads, database = await populate(rig), rig.store.database
        right, refusing = await answers(reads), set()
        assert [status for status, _ in right if status >= 300] == [404, 404, 401, 410]
        await backups.back_up(address, tmp_path / "backup")
        async with backups.checked(tmp_path / "backup") as backup:
            for table in layout(MIGRATIONS).values():
                if table.name == "coordinators":  # Each heartbeat writes the row again.
                    continue
                for key in await database.read(f"SELECT {', '.join(table.key)} FROM {table.name}"):
                    lost = f"{table.name} {tuple(key)}"
                    await lose(rig.store, address, table.name, by_key(table.key), *key)
                    for (_, path, _), found, expected in zip(reads, await answers(reads), right, strict=True):
                        if is_refusal(*found):
                            refusing.add(table.name)
                            assert "The store is damaged" in (await answer(*_status(rig)))[1], lost
                        else:
                            assert found == expected, f"{path} without {lost}"
                    assert not (await repair.merge_from(database, backup.database)).missing, lost
                    for lease in await rig.store.ledger.leases():  # as a coordinator does
                        await rig.store.ledger.transfer(rig.puppet.name, [lease])
                    assert await answers(reads) == right, f"after the repair of {lost}"
        assert refusing >= {"sessions", "pages", "live", "users", "keys", "rosters", "precedents"}
        assert refusing >= {"scopes", "terms", "tombstones", "documents"}
        assert "inventory" not in refusing


def _status(rig: Rig) -> Read:
    return rig.admin, "/v1/admin/status", None


async def test_hides_come_back_only_from_a_copy_that_has_the_last(rig: Rig, tmp_path: Path) -> None:
    """The session that made the last Hide is deleted, so no other is a witness to it."""
    address, asked = str(tmp_path / "store.db"), {"prompt": "The heron and the stork", "matter": "Nest"}
    await rig.user.create(**asked, mask={"hide": ["heron"]})
    await backups.back_up(address, tmp_path / "monday")
    await rig.store.sessions.delete(await rig.user.create(**asked, mask={"hide": ["stork"]}))
    await backups.back_up(address, tmp_path / "tuesday")
    right = await answer(rig.user, "/v1/masks", asked)
    await lose(rig.store, address, "scopes")
    assert (await repair.merge(address, tmp_path / "monday")).missing
    assert is_refusal(*await answer(rig.user, "/v1/masks", asked))
    assert not (await repair.merge(address, tmp_path / "tuesday")).missing
    assert await answer(rig.user, "/v1/masks", asked) == right
    await lose(rig.store, address, "scopes")
    assert [loss.kind for loss in await repair.write_off(address)] == ["scopes"]
    await rig.user.create(**asked, mask=True)


async def test_entries_that_a_stray_statement_removes_take_no_hide_with_them(
    rig: Rig, tmp_path: Path
) -> None:
    """Unlike a disk's loss, such a statement fires triggers."""
    places = [{"matter": "Nest"}, {"parent": await rig.user.create("The heron", mask={"hide": ["heron"]})}]
    await rig.user.create("The heron", matter="Nest", mask={"hide": ["heron"]})
    reads = [(rig.user, "/v1/masks", {"prompt": "The heron pays", **place}) for place in places]
    right = await answers(reads)
    await rig.store.database.write("DELETE FROM inventory WHERE kind = 'scopes'")
    assert await answers(reads) == right
    assert await repair.merge(tmp_path / "store.db", None) == (2, [])
    assert await answers(reads) == right


async def test_a_stream_whose_rest_is_lost_stops_without_an_end_and_spares_the_others(
    rig: Rig, tmp_path: Path
) -> None:
    harmed, sound = await rig.user.create(), await rig.user.create()
    async with rig.user.stream(harmed) as one, rig.user.stream(sound) as other:
        await lose(rig.store, str(tmp_path / "store.db"), "live", "id = $1", harmed)
        await rig.store.sessions.cancel(sound)
        assert await one.rest() == []
        assert [event.name for event in await other.rest()] == ["done"]
    assert is_refusal(*await answer(rig.user, f"/v1/sessions/{harmed}/stream", None))


async def test_every_gateways_status_names_a_loss_until_it_is_repaired(rig: Rig, tmp_path: Path) -> None:
    session, address = await rig.user.create(), str(tmp_path / "store.db")
    elsewhere = Client(rig.http, await rig.gateway(), rig.admin.key)
    await backups.back_up(address, tmp_path / "backup")
    await rig.store.database.write("DELETE FROM sessions")
    await rig.user.get(f"/v1/sessions/{session}", 503)

    async def named() -> bool:
        return any(session in each for each in (await elsewhere.get("/v1/admin/status"))["problems"])

    await until(named)
    assert (await repair.merge(address, tmp_path / "backup")).missing == []
    assert not await named()


async def test_a_check_that_a_repair_overtakes_records_nothing(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def overtaken(database: Database, rest: float) -> list[Loss]:
        found = await checking.losses(database)
        assert found
        await repair.merge(tmp_path / "store.db", tmp_path / "backup")
        return found

    await rig.user.create()
    await backups.back_up(str(tmp_path / "store.db"), tmp_path / "backup")
    await rig.store.database.write("DELETE FROM sessions")
    monkeypatch.setattr(damage, "losses", overtaken)
    (watch := damage.DamageWatch(rig.store)).note(Damaged("the store has lost a session"))
    await watch._check()
    assert await watch.problems() == []


async def test_damage_that_is_met_during_a_check_is_recorded_at_once(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lengthy(database: Database, rest: float) -> list[Loss]:
        watch.note(error)
        async with asyncio.timeout(30):
            while not await checking.recorded(database):  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        return []

    watch, error = damage.DamageWatch(rig.store), Damaged("the store has lost a session")
    monkeypatch.setattr(damage, "losses", lengthy)
    await watch._check()
    assert await checking.recorded(rig.store.database) == [str(error)]


async def test_of_the_gateways_that_are_due_only_one_checks(rig: Rig) -> None:
    watches = [damage.DamageWatch(rig.store) for _ in range(4)]
    for _ in range(2):
        seen = await rig.store.registry.get(damage.LAST_CHECK)
        assert sum(await asyncio.gather(*(each._takes_turn(seen) for each in watches))) == 1


async def test_a_gateway_tells_of_what_another_has_found(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in "_RECHECK_S", "_CHECK_EVERY_S", "_LEAST_GAP_S":
        monkeypatch.setattr(damage, name, 0.05)
    watches = [damage.DamageWatch(rig.store) for _ in range(2)]
    async with asyncio.TaskGroup() as group:
        watching = group.create_task(watches[0].watch())
        await rig.user.create()
        await rig.store.database.write("DELETE FROM sessions")
        await until(watches[1].problems)
        watching.cancel()


async def test_a_store_with_no_users_tells_nobody_that_her_key_is_revoked(rig: Rig) -> None:
    stranger = Client(rig.http, rig.url, "enb-unknown")
    await stranger.get("/v1/me", 401)
    for table in "keys", "users", "inventory":
        await rig.store.database.write(f"DELETE FROM {table}")
    assert (await rig.user.get("/v1/me", 503))["error"]["code"] == "store_empty"


async def test_a_scrape_whose_own_key_is_lost_still_tells_of_damage(rig: Rig) -> None:
    prometheus = await rig.client("prometheus", admin=True)
    await rig.store.database.write("DELETE FROM keys")
    async with prometheus.request("GET", "/metrics") as response:
        series = [line for line in (await response.text()).splitlines() if not line.startswith("#")]
    assert response.status == 200
    assert [each for each in series if not each.endswith(" 0.0")] == [
        'enbanc_problem{kind="damage",name=""} 1.0'
    ]
    assert all(each.startswith("enbanc_problem{") for each in series)
