"""What schemas 5 and 6 stored of her choices, after the conversion to scopes."""

import json
from typing import Any

import msgspec
import pytest

from enbanc.domain.masks import Terms
from enbanc.domain.spelling import term_key
from enbanc.gateway.masking.choices import Choices
from enbanc.store import Store
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.migrations.scopes import _unstamped
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.tables.scopes import matter_key
from tests.store.test_terms import is_all_erased, scope

SALE = matter_key("Sale")


async def add(store: Store, session: str, label: str, **request: Any) -> None:
    await store.database.write(
        """INSERT INTO sessions (id, user_id, roster, matter, created_at, request)
           VALUES ($1, 'ann', 'r', $2, 0, $3)""",
        *(session, label, msgspec.msgpack.encode(request)),
    )


async def in_force(store: Store, session: str) -> Terms:
    """For a continuation with no matter."""
    theirs = (await store.scopes.of([session]))[session]
    read = await store.scopes.read("ann", theirs)
    choices = Choices((), {name: read.scopes[name].choices for name in theirs})
    keys = {term_key(each.spellings[0]) for its in read.scopes.values() for each in its.choices}
    terms = choices.terms(keys)
    return Terms(tuple(sorted(terms.hide)), tuple(sorted(terms.release)))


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
        assert await in_force(store, "sale") == Terms(("Heron", "Zoë Roe"), ("elk",))
        assert await in_force(store, "forgetful") == Terms(("Elk", "Heron", "Zoë Roe"))
        assert await in_force(store, "alone") == Terms(("o'$1{x}",), ("$9",))
        assert (await scope(store, "SALE")).detected == {"Acme": "Party"}
        for session in "Sale", "sale", "alone", "forgetful":
            await store.sessions.delete(session)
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
        assert await in_force(store, "plain") == Terms(("heron", "kite"), ("ELK", "owl"))
        assert await in_force(store, "child") == Terms(("heron", "ibis", "kite", "owl"), ("ELK",))
        assert (await store.scopes.read("ann", [])).version == 1
