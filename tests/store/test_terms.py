"""What masking asks of each database."""

import asyncio

import pytest
from msgspec.structs import asdict

from enbanc.domain.masks import HIDE, RELEASE, Choice, Masking, Terms
from enbanc.domain.session import NewSession, Session
from enbanc.gateway.masking import choices
from enbanc.store import NoSuchSession, Store
from enbanc.store.database import Database
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.sessions import Conditions, Outdated, new_id
from enbanc.store.terms import Change, matter_key
from tests.store.samples import create, request


async def hiding(store: Store, matter: str, term: str) -> Conditions:
    before = await store.terms.get("ann", key := matter_key(matter))
    after = [*before.choices.values(), Choice(term, HIDE, (1.0,))]
    return Conditions(change=Change({key: before}, after, {"Acme": "Party"}))


async def hide(store: Store, matter: str, term: str) -> Session:
    conditions = await hiding(store, matter, term)
    return (await store.sessions.create(request(matter=matter), conditions=conditions))[0]


async def chosen(store: Store, matter: str) -> list[str]:
    return sorted(each.term for each in (await store.terms.get("ann", matter_key(matter))).choices.values())


async def test_all_spellings_of_a_label_share_one_copy_until_the_last_session_goes(store: Store) -> None:
    first, second = await hide(store, "Éclair  Sale", "heron"), await hide(store, "ÉCLAIR SALE", "He\0n")
    unmasked, other = await create(store, matter="eclair sale"), await hide(store, "Lease", "elk")
    for session in (first, second):
        await store.sessions.delete(session.id)
    assert await chosen(store, "Éclair sale") == ["Hen", "heron"]
    assert len(await store.database.read("SELECT term FROM terms")) == 5
    assert await store.terms.get("bob", matter_key("Éclair sale")) == ({}, {})
    await store.sessions.delete(unmasked.id)
    assert await chosen(store, "Éclair sale") == []
    assert (await store.terms.get("ann", matter_key("Lease"))).detected == {"Acme": "Party"}
    assert await chosen(store, "Lease") == ["elk"]
    await store.sessions.delete(other.id)
    assert await store.database.read("SELECT term FROM terms") == []


async def test_the_last_two_sessions_erase_their_terms_when_deleted_together(store: Store) -> None:
    for _ in range(25):
        both = [await hide(store, "Sale", term) for term in ("heron", "elk")]
        await asyncio.gather(*(store.sessions.delete(session.id) for session in both))
        assert await store.database.read("SELECT term FROM terms") == []


async def test_a_session_drawn_up_from_outdated_choices_writes_nothing(store: Store) -> None:
    stale = await hiding(store, "Sale", "elk")
    first = await hide(store, "Sale", "heron")
    with pytest.raises(Outdated):
        await store.sessions.create(request(matter="Sale"), conditions=stale)
    assert [each.id for each in await store.sessions.history("ann")] == [first.id]
    assert await chosen(store, "Sale") == ["heron"]


async def test_a_write_that_races_its_own_undoing_leaves_nothing(store: Store) -> None:
    for _ in range(25):
        name, new = new_id(), request()
        racing = store.sessions.create(new, session_id=name), store.sessions.bar(name, new, None)
        await asyncio.gather(*racing, return_exceptions=True)
        with pytest.raises(NoSuchSession):
            await store.sessions.create(new, session_id=name)
    assert await store.sessions.history("ann") == []


async def test_no_term_or_label_makes_a_key_too_long_for_an_index(store: Store) -> None:
    """One of these characters folds to 18, and PostgreSQL's index takes 2,704 bytes."""
    await hide(store, "\ufdfa" * 200, "\ufdfa" * 200)
    assert (
        max(len(key.encode()) for (key,) in await store.database.read("SELECT matter || id FROM terms")) < 99
    )


async def releasing(store: Store, by: str) -> Change:
    before = await store.terms.get("ann", key := matter_key("Sale"))
    asked = choices.made(Terms(release=("elk",)), 2.0, by)
    return Change({key: before}, choices.settled(asked, {1.0}, before.choices.values(), []).matter, {}, by)


async def released(store: Store, by: str) -> tuple[str, NewSession, Change]:
    """Gives what `bar` takes."""
    new, change = request(matter="Sale"), await releasing(store, by)
    return (await store.sessions.create(new, conditions=Conditions(change=change)))[0].id, new, change


async def in_force(store: Store) -> Terms:
    return choices.terms(
        choices.in_force((await store.terms.get("ann", matter_key("Sale"))).choices.values())
    )


@pytest.mark.parametrize("last", [False, True])
async def test_a_refused_release_is_undone_though_its_session_was_deleted(store: Store, last: bool) -> None:
    first = await hide(store, "Sale", "elk")
    before = await store.terms.get("ann", key := matter_key("Sale"))
    stray = await released(store, "refused")
    assert await in_force(store) == Terms(release=("elk",))
    for session in [stray[0], first.id] if last else [stray[0]]:
        await store.sessions.delete(session)
    await store.sessions.bar(*stray)
    assert await store.terms.get("ann", key) == (({}, {}) if last else before)


async def test_a_release_that_never_landed_takes_back_nothing(store: Store) -> None:
    await hide(store, "Sale", "elk")
    lost = await releasing(store, "lost")
    await released(store, "confirmed")
    await store.sessions.bar(new_id(), request(matter="Sale"), lost)
    assert await in_force(store) == Terms(release=("elk",))


@pytest.mark.parametrize("order", [1, -1])
async def test_undoing_a_refused_release_spares_her_repeat_of_it(store: Store, order: int) -> None:
    await hide(store, "Sale", "elk")
    one, other = [await released(store, by) for by in ("first", "repeat")][::order]
    await store.sessions.bar(*one)
    assert await in_force(store) == Terms(release=("elk",))
    await store.sessions.bar(*other)
    assert await in_force(store) == Terms(hide=("elk",))


async def test_a_release_that_is_sent_with_every_request_takes_bounded_room(store: Store) -> None:
    await hide(store, "Sale", "elk")
    for number in range(20):
        await released(store, str(number))
    assert len(await chosen(store, "Sale")) == 9
    assert await in_force(store) == Terms(release=("elk",))


def test_repeats_that_take_back_nothing_do_not_crowd_out_the_release_that_does() -> None:
    matter = [Choice("elk", HIDE, (1.0,)), Choice("elk", RELEASE, (1.0,), "confirmed")]
    for number in range(20):
        asked = choices.made(Terms(release=("elk",)), 2.0, str(number))
        matter = choices.settled(asked, set(), sorted(matter, key=lambda each: each.by), []).matter
    assert choices.terms(choices.in_force(matter)) == Terms(release=("elk",))


async def version_5(database: Database) -> None:
    await migrate(database, MIGRATIONS[:5])
    for name in ("Sale", "sale"):
        await database.write(
            """INSERT INTO sessions (id, user_id, roster, matter, created_at, request)
               VALUES ($1, 'ann', 'r', $1, 0, {no_bytes})""",
            name,
        )


async def test_terms_of_version_5_are_kept_under_short_keys(address: str) -> None:
    async with Store(database := connect(address)) as store:
        await version_5(database)
        for row in [("Sale", "x" * 2000, "Heron"), ("sale", "heron", "Heron"), ("gone", "elk", "elk")]:
            await database.write("INSERT INTO terms VALUES ('ann', $1, $2, $3, 'hide')", *row)
        await migrate(database)
        assert [row[0] for row in await database.read("SELECT length(id) FROM terms")] == [1, 1]
        await store.sessions.delete("Sale")
        assert await chosen(store, "SALE") == ["Heron"]
        await store.sessions.delete("sale")
        assert await database.read("SELECT term FROM terms") == []


async def test_where_stored_terms_merge_hide_wins_until_she_chooses_again(address: str) -> None:
    async with Store(database := connect(address)) as store:
        await version_5(database)
        for row in [
            ("Sale", "heron", "Heron", HIDE),
            ("sale", "heron", "heron", RELEASE),
            ("Sale", "zoe roe", "Zoe Roe", RELEASE),
            ("Sale", "zoë roe", "Zoë Roe", HIDE),
        ]:
            await database.write("INSERT INTO terms VALUES ('ann', $1, $2, $3, $4)", *row)
        await migrate(database)
        await store.terms.give_keys("ann")
        stored = list((await store.terms.get("ann", matter_key("sale"))).choices.values())
    followed, release = choices.preceding(stored, 1.0, 2.0), Terms(release=("HERON", "zoe roe"))
    for _ in range(2):
        stored = choices.settled([], followed, stored, [Choice("heron", RELEASE)]).matter
        assert choices.terms(stored) == Terms(hide=("Heron", "Zoë Roe"))
    assert (
        choices.terms(
            choices.in_force(choices.settled(choices.made(release, 1.0), followed, stored, []).matter)
        )
        == release
    )


async def test_a_release_takes_back_no_old_hide_of_another_place(address: str) -> None:
    async with Store(database := connect(address)) as store:
        await version_5(database)
        await database.write("INSERT INTO terms VALUES ('ann', 'Sale', 'elk', 'elk', 'hide')")
        await migrate(database)
        await store.terms.give_keys("ann")
        stored = list((await store.terms.get("ann", matter_key("Sale"))).choices.values())
    asked, followed = choices.made(Terms(release=("elk",)), 1.0), choices.preceding(stored, 1.0, 2.0)
    stored = choices.settled(asked, followed, stored, []).matter
    for label, hidden in ("sale", ()), ("Lease", ("elk",)), ("", ("elk",)):
        old = request(matter=label, masking=Masking("", (), (), Terms(hide=("elk",))))
        parent = Session(**asdict(old), id="old", created_at=0)
        assert choices.terms(choices.settled([], set(), stored, choices.of(parent)).session).hide == hidden


async def test_published_texts_are_found_by_their_start(store: Store) -> None:
    long = "É" * 300
    for text in ("The fee", "The term", long):
        await store.precedents.publish("Form", text)
    assert await store.precedents.starting_like("The fee is\0") == ["The fee"]
    assert await store.precedents.starting_like(long[:250]) == [long]


@pytest.mark.parametrize("meanwhile", ["a new matter has its label", "a draft copied it"])
async def test_undoing_a_release_heeds_what_came_between(store: Store, meanwhile: str) -> None:
    first, stray = await hide(store, "Sale", "elk"), await released(store, "refused")
    if reused := meanwhile == "a new matter has its label":
        for session in stray[0], first.id:
            await store.sessions.delete(session)
    await create(store, matter="Sale")
    await store.sessions.bar(*stray)
    kept = choices.in_force((await store.terms.get("ann", matter_key("Sale"))).choices.values())
    continued = choices.settled([], set(), [], [] if reused else choices.in_force(stray[2].choices), kept)
    assert choices.terms(continued.session).hide == (() if reused else ("elk",))
