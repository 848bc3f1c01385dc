"""What earlier schemas stored of her choices, after their conversion."""

import json
from pathlib import Path
from typing import Any

import msgspec
import pytest

from enbanc.domain.masks import Terms
from enbanc.domain.spelling import term_key
from enbanc.gateway.masking.choices import Choices
from enbanc.store import Damaged, Store
from enbanc.store.backup import backups
from enbanc.store.integrity import repair
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.migrations.scopes import _unstamped
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.tables.scopes import NEW, NO_MATTER, Choice, matter_key
from tests.store.test_terms import forget_names, is_all_erased, scope

SALE = matter_key("Sale")


async def add(store: Store, session: str, label: str, **request: Any) -> None:
    await store.database.write(
        """INSERT INTO sessions (id, user_id, roster, matter, created_at, request)
           VALUES ($1, 'ann', 'r', $2, 0, $3)""",
        *(session, label, msgspec.msgpack.encode(request)),
    )


async def in_force(store: Store, session: str) -> Terms:
    """For a continuation in its matter."""
    own, *_ = [*(await store.scopes.of([session]))[session], NO_MATTER]
    read = (await store.scopes.read("ann", {own, NO_MATTER})).scopes
    choices = Choices(read[own].choices, {NO_MATTER: read[NO_MATTER].choices})
    terms = choices.terms({term_key(each) for each in choices.hidden()})
    return Terms(tuple(sorted(terms.hide)), tuple(sorted(terms.release)))


async def of_no_matter(store: Store) -> set[str]:
    return set(Choices((await store.scopes.read("ann", [NO_MATTER])).scopes[NO_MATTER].choices, {}).hidden())


async def test_where_the_terms_of_two_labels_merge_hide_wins(address: str) -> None:
    async with Store(database := connect(address)) as store:
        await migrate(database, MIGRATIONS[:5])
        for label in "Sale", "sale":
            await add(store, label, label)
        await add(store, "alone", "", masking={"terms": {"hide": ["o'$1{x}"], "release": ["$9"]}})
        await add(store, "forgetful", "Sale", masking={"terms": {"hide": ["Elk"], "release": ["heron"]}})
        for row in [
            ("Sale", "x" * 2000, "Heron", "hide"),
            ("sale", "heron", "heron", "release"),
            ("Sale", "zoe roe", "Zoe Roe", "release"),
            ("Sale", "zoë roe", "Zoë Roe", "hide"),
            ("sale", "elk", "elk", "release"),
            ("sale", "acme", "Acme", "Party"),
            ("gone", "kite", "kite", "hide"),
        ]:
            await database.write("INSERT INTO terms VALUES ('ann', $1, $2, $3, $4)", *row)
        await migrate(database)
        assert Choices((await scope(store, "sale")).choices, {}).terms(()) == Terms(
            ("Heron", "Zoë Roe"), ("elk",)
        )
        assert await in_force(store, "forgetful") == Terms(("Elk", "Heron", "Zoë Roe", "o'$1{x}"))
        assert await of_no_matter(store) == {"Elk", "o'$1{x}"}
        assert (await scope(store, "SALE")).detected == {"Acme": "Party"}
        for session in "Sale", "sale", "alone", "forgetful":
            await store.sessions.delete(session)
        await forget_names(store)
        for each in await store.scopes.with_choices("ann"):
            await store.scopes.erase("ann", each, 1)
        assert await is_all_erased(store)


@pytest.mark.parametrize("keyed", [False, True])
async def test_only_a_hide_that_was_surely_taken_back_is_released(address: str, keyed: bool) -> None:
    async with Store(database := connect(address)) as store:
        await migrate(database, MIGRATIONS[:6])
        await add(store, "plain", "Sale")
        copies = [["elk", "hide", [1.0]], ["owl", "hide", [9.0]], ["fee", "release", [], "refused"]]
        masking = {"terms": {"hide": ["elk", "owl"], "release": ["fee"]}}
        await add(
            store, "child", "Sale", masking=masking, choices=copies, absent_hides=[["ibis", "hide", [5.0]]]
        )
        await database.write("INSERT INTO tombstones (id, number, deleted_at) VALUES ('refused', 0, 0)")
        if keyed:
            await database.write("UPDATE sessions SET matter_key = $1", SALE)
        for number, (term, kind, stamps) in enumerate(
            [
                ("elk", "hide", [1.0, 2.0]),
                ("ELK", "release", {"stamps": [1.0, 2.0], "by": "a"}),
                ("kite", "hide", [1.0, 3.0]),
                ("kite", "release", {"stamps": [1.0], "by": "a"}),
                ("heron", "hide", [4.0]),
                ("heron", "release", {"stamps": [4.0], "by": "refused"}),
                ("owl", "hide", []),
                ("owl", "release", {"stamps": _unstamped(SALE), "by": "b"}),
            ]
        ):
            row = SALE if keyed else "Sale", str(number), term, kind, json.dumps(stamps)
            await database.write("INSERT INTO terms VALUES ('ann', $1, $2, $3, $4, $5)", *row)
        await migrate(database)
        assert Choices((await scope(store, "Sale")).choices, {}).terms(()) == Terms(
            ("kite", "heron"), ("ELK", "owl")
        )
        assert await in_force(store, "child") == Terms(("heron", "ibis", "kite", "owl"), ("ELK",))
        assert (await store.scopes.read("ann", [])).version == 1


@pytest.mark.parametrize("loss", [None, "scopes", "scopes and its entry"])
async def test_a_family_that_schema_8_had_lost_is_not_passed_over(
    address: str, tmp_path: Path, loss: str | None
) -> None:
    async with Store(database := connect(address)) as store:
        await migrate(database, MIGRATIONS[:8])
        for revision, term in enumerate(("elk", "kite"), 1):
            content = msgspec.msgpack.encode([Choice((term,), NEW), Choice((f"free {term}",))])
            sql = (
                "INSERT INTO scopes (user_id, scope, revision, names, choices) VALUES ('ann', $1, $2, 0, $3)"
            )
            await database.write(sql, term, revision, content)
            await database.write("INSERT INTO session_scopes VALUES ($1, $1, 'ann', $2)", term, revision)
        await backups.back_up(address, tmp_path / "backup")
        if loss:
            await database.write("DELETE FROM scopes WHERE scope = 'elk'")
        if loss == "scopes and its entry":
            await database.write("DELETE FROM inventory WHERE id = 'ann elk'")
        await migrate(database)
        if loss:
            with pytest.raises(Damaged):
                await of_no_matter(store)
            assert await repair.merge(address, tmp_path / "backup") == (1, [])
        assert (await store.scopes.read("ann", [NO_MATTER])).scopes[NO_MATTER].choices == (
            Choice(("elk",), 1),
            Choice(("kite",), 2),
        )
        assert await repair.check(address) == []
