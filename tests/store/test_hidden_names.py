"""What a matter or a source hides stays hidden, on every route and through deletions and failures."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import pytest

from enbanc.gateway.reading import retention
from enbanc.gateway.starting import proposals
from enbanc.gateway.starting.token_cache import TokenCache
from enbanc.store import Store, StoreError, Unavailable
from enbanc.store.backup import backups
from enbanc.wire.feed import Cancel
from tests.gateway.batches.desk import line
from tests.gateway.masking.office import Office, office_on
from tests.gateway.rig import Client, until
from tests.store.test_terms import is_all_erased

NAME = "Quillon Widgets Ltd"
FULL, SHORT, ELK = f"{NAME} is insolvent", "Renew the Quillon lease", "The elk deal"
RULES = "/v1/admin/masking"
HIDING = {"matter": "Sale", "mask": {"hide": ["elk"]}}
one_database = pytest.mark.parametrize("address", ["sqlite"], indirect=True)


@pytest.fixture
async def office(address: str) -> AsyncIterator[Office]:
    async with office_on(address) as made:
        yield made


@asynccontextmanager
async def held_up(office: Office, request: Awaitable[str]) -> AsyncIterator[asyncio.Future[str]]:
    """The block runs, at another gateway, while the request's first write is on its way."""
    sessions, reached, go_on = office.rig.store.sessions, asyncio.Event(), asyncio.Event()
    create = sessions.create

    async def late(*arguments: Any, **options: Any) -> Any:
        sessions.create = create
        reached.set()
        await go_on.wait()
        return await create(*arguments, **options)

    sessions.create, waiting = late, asyncio.ensure_future(request)
    await until(reached.is_set)
    office.user.url = await office.rig.gateway()
    yield waiting
    go_on.set()


@pytest.mark.parametrize("matter", ["", "Sale"])
async def test_an_unmasked_step_passes_on_hides_and_names(office: Office, matter: str) -> None:
    step = await office.user.create(f"{FULL}. {ELK}", matter=matter, mask={"hide": ["elk"]})
    for _ in range(2):
        step = await office.user.create(ELK, parent=step, mask=False)
    assert await office.got(step) == ELK
    for mask in True, None:
        assert (
            await office.sent("Quillon and the elk", parent=step, mask=mask) == "[Party 1] and the [Name 1]"
        )


@one_database
async def test_a_third_turn_hides_what_its_matter_has_found_since(office: Office) -> None:
    second = await office.user.create(parent=await office.user.create(matter="Sale", mask=True))
    await office.user.create(FULL, matter="Sale", mask=True)
    assert await office.sent(SHORT, parent=second) == "Renew the [Party 1] lease"


@one_database
async def test_the_prompts_of_one_request_share_their_names(office: Office) -> None:
    body = {"model": "enbanc", "prompt": [SHORT, FULL], "mask": True, "stream": True}
    async with office.user.request("POST", "/v1/completions", json=body):
        got = {await office.got(each) for each in await office.open_sessions(2)}
    assert got == {"Renew the [Party 1] lease", "[Party 1] is insolvent"}


async def test_a_matter_keeps_a_redrafts_names_if_the_old_draft_is_deleted_meanwhile(office: Office) -> None:
    old = await office.user.create(FULL, matter="Sale", mask=True)
    async with held_up(office, office.user.create(FULL, matter="Sale", mask=True)) as redraft:
        await office.delete(old)
    await redraft
    assert await office.sent(SHORT, matter="Sale", mask=True) == "Renew the [Party 1] lease"


@one_database
async def test_a_full_matter_refuses_a_name_that_it_could_not_remember(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    names = [f"Zo{''.join(each)} Widgets Ltd" for each in itertools.product("bcdfghklmn", repeat=3)][:700]
    await office.user.create(", ".join(names), matter="Sale", mask=True)
    monkeypatch.setattr("enbanc.gateway.masking.masker.MOST_NAMES", 701, raising=False)
    await office.user.create(FULL, matter="Sale", mask=True)
    assert await office.sent(SHORT, matter="Sale", mask=True) == "Renew the [Party 1] lease"
    refusal = await office.user.call(
        "POST", "/v1/sessions", 400, json={"prompt": "Orvex Ltd", "matter": "Sale"}
    )
    assert "701 names" in refusal["error"]["message"]


@one_database
async def test_no_mask_means_true_where_a_matter_has_something_to_hide(office: Office) -> None:
    await office.user.create(**HIDING)
    await office.user.create(FULL, matter="Lease", mask=True)
    assert await office.sent(ELK, matter="sale") == "The [Name 1] deal"
    assert await office.sent(SHORT, matter="Lease") == "Renew the [Party 1] lease"
    assert await office.sent(ELK, matter="Sale", mask=False) == ELK
    assert await office.sent(FULL, matter="Loan") == FULL


@one_database
@pytest.mark.parametrize(("route", "field"), [("chat/completions", "messages"), ("responses", "input")])
@pytest.mark.parametrize("prefix", ["", "msg_"])
async def test_any_id_that_comes_back_is_a_source(
    office: Office, route: str, field: str, prefix: str
) -> None:
    for start in office.user.create, office.respond:
        first = await start(ELK, mask={"hide": ["elk"]})
        assert await office.rig.puppet.next_session() == first
        said = [{"role": "assistant", "content": ELK, "id": prefix + first}]
        body = {"model": "enbanc", "stream": True, field: said}
        async with office.user.request("POST", f"/v1/{route}", json=body):
            assert await office.got(await office.rig.puppet.next_session()) == "The [Name 1] deal"
        await office.delete(first)
        async with office.user.request("POST", f"/v1/{route}", json=body) as refusal:
            assert refusal.status == 404
            assert first in await refusal.text()


@one_database
@pytest.mark.parametrize("matter", ["", "Rescue"])
@pytest.mark.parametrize("released", [NAME, "Quillon"])
async def test_a_matters_release_does_not_uncover_what_a_parent_from_elsewhere_masked(
    office: Office, matter: str, released: str
) -> None:
    turn = await office.user.create(FULL, matter=matter, mask=True)
    for label, mask in ("Sale", None), ("Lease", False):
        await office.user.create(released, matter=label, mask={"release": [released]})
        between = await office.user.create("No name", matter=label, parent=turn, mask=mask)
        assert await office.sent(released, matter=label, parent=between, mask=True) == "[Party 1]"


@one_database
@pytest.mark.parametrize("by", ["matter", "previous_response_id"])
async def test_a_quoted_answer_brings_no_release_along(office: Office, by: str) -> None:
    harmless = await office.respond(NAME, matter="Know-how", mask={"release": [NAME]})
    secret = await office.respond(FULL, matter="Rescue", mask=True)
    for name in harmless, secret:
        await office.rig.store.sessions.cancel(name)
    given = [{"id": f"msg_{harmless}"}, {"role": "user", "content": FULL}]
    got = await office.got(await office.respond(given, **{by: "Rescue" if by == "matter" else secret}))
    assert "[Party 1] is insolvent" in got and "Quillon" not in got


@one_database
@pytest.mark.parametrize("matter", ["", "Rescue"])
async def test_a_release_in_a_continuation_holds_for_that_line(office: Office, matter: str) -> None:
    parent = await office.user.create(FULL, matter=matter, mask=True)
    child = await office.user.create(FULL, matter="Sale", parent=parent, mask={"release": [NAME]})
    for source in child, None:
        assert await office.sent(FULL, matter="Sale", parent=source, mask=True) == FULL
    assert await office.sent(FULL, matter="Sale", parent=parent) == "[Party 1] is insolvent"


async def test_a_prefills_hide_outlasts_it_until_she_erases_the_matters_choices(
    office: Office, address: str, tmp_path: Path
) -> None:
    store = office.rig.store
    first = await office.prefill("The merger elk", **HIDING)
    await office.delete(await office.user.create(matter="Lease"))
    second = await office.prefill("The merger kite", matter="Sale", mask={"hide": ["kite"]})
    await store.sessions.cancel(second)
    await store.uptime.advance(65)
    await retention.expire(store)
    assert await store.sessions.get_many([first, second]) == []
    for path, query in ("/v1/sessions", {}), ("/v1/sessions", {"q": "Sale"}), ("/v1/matters", {}):
        assert (await office.user.get(path, **query))["data"] == []
    await backups.back_up(address, tmp_path / "backup")
    assert b"merger" not in (tmp_path / "backup").read_bytes()
    await backups.restore(tmp_path / "backup", str(tmp_path / "restored.db"), removals=address)
    async with office_on(tmp_path / "restored.db") as restored:
        for each in office, restored:
            draft = await each.user.create("The elk and the kite", matter="Sale", mask=True)
            assert await each.got(draft) == "The [Name 1] and the [Name 2]"
            await each.delete(draft)
            await each.erase("Sale")
            assert await is_all_erased(each.rig.store)


async def test_a_prefill_that_lands_during_its_sources_deletion_goes_too(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    sessions, draft = office.rig.store.sessions, await office.user.create(FULL, matter="Sale", mask=True)
    delete, late = sessions.delete, []

    async def overtaken(session: str) -> bool:
        late.extend([await office.prefill(FULL, matter="Sale", mask_like=draft)] if session == draft else [])
        return await delete(session)

    monkeypatch.setattr(sessions, "delete", overtaken)
    await office.delete(draft)
    assert await sessions.get(late[0]) is None
    assert await is_all_erased(office.rig.store)


async def test_a_deletion_erases_her_later_prefills_too(office: Office) -> None:
    draft, batch = await office.user.create(max_tokens=2), await office.run([line("a")])
    for path in f"/v1/sessions/{draft}", f"/v1/files/{batch.output_file_id}":
        prefill = await office.prefill(FULL)
        await office.user.call("DELETE", path)
        assert await office.rig.store.sessions.get(prefill) is None


@pytest.mark.parametrize("fault", [{"temperature": 9}, {"max_tokens": 10**9}])
async def test_a_failed_lines_hide_holds_for_the_later_lines(office: Office, fault: dict[str, Any]) -> None:
    batch = await office.run([line("a", **HIDING, **fault), line("b", prompt=ELK, matter="Sale", mask=True)])
    [written] = await office.records(batch.output_file_id)
    assert await office.got(written["response"]["body"]["id"]) == "The [Name 1] deal"
    for file in batch.output_file_id, batch.error_file_id:
        await office.user.call("DELETE", f"/v1/files/{file}")
    assert await office.sent(ELK, matter="Sale") == "The [Name 1] deal"


@one_database
@pytest.mark.parametrize(
    ("first", "barred"),
    [
        (line("a", matter="Sale", mask={"hide": "elk"}), ["b"]),
        (line("a", **HIDING)[:-3] + b"\n", ["b", "c", "d"]),
    ],
    ids=["bad mask", "bad JSON"],
)
async def test_a_hide_that_cannot_be_kept_bars_the_lines_that_may_need_it(
    office: Office, first: bytes, barred: list[str]
) -> None:
    later = (line(name, matter=label) for name, label in zip("bcd", ["Sale", "Lease", ""], strict=True))
    failures = await office.failures(await office.run([line("0", matter="Sale"), first, *later]))
    assert failures[1:] == [(name, "earlier_hide_failed") for name in barred]


async def test_a_hide_fails_the_unstarted_sessions_that_would_show_its_term(office: Office) -> None:
    await office.rig.only_gateway(max_sessions=2)
    create, text = office.user.create, f"{NAME} and the Quillon elk"
    begun = await create(text, matter="Sale", mask=True)
    await office.write([begun])
    due = [
        await create(text, matter="Sale"),
        await create(text, parent=begun),
        await office.prefill(text, matter="Sale"),
    ]
    spared = [begun, await create(FULL, matter="Sale"), await create(text, matter="Lease")]
    await create(matter="Sale", mask={"hide": ["Quillon elk", NAME]})
    assert await office.failed(*due, *spared) == [True] * 3 + [False] * 3
    await until(lambda: Cancel(due[0]) in office.rig.puppet.heard)


@one_database
async def test_the_retry_of_a_hide_finishes_failing_them(office: Office) -> None:
    waiting, sessions = await office.user.create(ELK, matter="Sale"), office.rig.store.sessions
    create, request = (
        sessions.create,
        {"json": {"prompt": "A", **HIDING}, "headers": {"Idempotency-Key": "a"}},
    )

    async def unanswered(*arguments: Any, **options: Any) -> None:
        await create(*arguments, **options)
        raise Unavailable("the answer was lost")

    impatient = Client(office.rig.http, await office.rig.gateway(store_wait_s=0), office.user.key)
    sessions.create = unanswered
    await impatient.call("POST", "/v1/sessions", 504, **request)
    await office.user.call("POST", "/v1/sessions", 201, **request)
    assert await office.failed(waiting) == [True]


async def test_the_write_that_saves_a_hide_withdraws_all_that_waits_by_then(office: Office) -> None:
    """So it makes no difference if its gateway dies just afterwards."""
    store, create = office.rig.store, office.user.create
    sessions, failed = [await create(text, matter="Sale") for text in (ELK, FULL)], []
    save = store.sessions.create

    async def noting(new: Any, **options: Any) -> Any:
        saved = await save(new, **options)
        failed[:] = await office.failed(*sessions)
        return saved

    store.sessions.create = noting
    async with held_up(office, create(ELK, **HIDING)) as hide:
        sessions += [await create(text, matter="Sale") for text in (ELK, FULL)]
    await hide
    assert failed == [True, False, True, False]


@pytest.mark.parametrize("mask", [None, True])
async def test_a_continuation_that_is_overtaken_by_her_first_hide_with_no_matter_heeds_it(
    office: Office, mask: bool | None
) -> None:
    root = await office.user.create(ELK)
    step = await office.user.create(parent=root, matter="Sale")
    async with held_up(office, office.user.create(ELK, parent=root, mask=mask)) as request:
        await office.user.create(parent=step, mask={"hide": ["elk"]})
    assert await office.got(await request) == "The [Name 1] deal"


async def test_a_rule_fails_her_unstarted_sessions_that_are_not_masked(office: Office) -> None:
    other, create = await office.rig.client("Bea"), office.user.create
    sessions = await create(FULL), await create(FULL, mask=True), await other.create(FULL)
    await office.rig.admin.call(
        "PUT", RULES, json={"user": (await office.user.get("/v1/me"))["id"], "always": True}
    )
    assert await office.failed(*sessions) == [True, False, False]


@pytest.mark.parametrize("news", ["hide", "user", "firm"])
async def test_a_request_that_is_overtaken_by_a_hide_or_a_rule_is_masked(office: Office, news: str) -> None:
    me = await office.user.get("/v1/me")
    async with held_up(office, office.user.create(FULL, matter="Sale")) as request:
        if news == "hide":
            await office.user.create(**HIDING)
        else:
            await office.rig.admin.call("PUT", RULES, json={news: me.get(news, me["id"]), "always": True})
    assert await office.got(await request) == "[Party 1] is insolvent"


async def test_a_firms_rule_holds_in_every_spelling(office: Office) -> None:
    admin = office.rig.admin
    issued = await admin.call("POST", "/v1/admin/users", 201, json={"name": "Mira", "firm": "Ébène  LLP"})
    office.user.key = issued["key"]
    await admin.call("PUT", RULES, json={"firm": "ébène llp", "always": True})
    assert await office.sent(FULL) == "[Party 1] is insolvent"
    assert (await admin.call("PUT", RULES, json={"firm": "ÉBÈNE LLP", "always": False}))["firms"] == []
    assert await office.sent(FULL) == FULL


async def test_a_late_write_of_off_spares_a_later_rule(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    database, admin, writes = office.rig.store.database, office.rig.admin, []

    def noting(send: Any) -> Any:
        def noted(*arguments: Any, **options: Any) -> Any:
            if "always masked/firm/firm-00" in repr(arguments):
                writes.append(lambda: send(*arguments, **options))
            return send(*arguments, **options)

        return noted

    await admin.call("PUT", RULES, json={"firm": "firm-00", "always": True})
    with monkeypatch.context() as patch:
        for name in "write", "transact":
            patch.setattr(database, name, noting(getattr(database, name)))
        await admin.call("PUT", RULES, json={"firm": "firm-00", "always": False})
    await admin.call("PUT", RULES, json={"firm": "firm-00", "always": True})
    await writes[0]()
    assert await office.sent(FULL) == "[Party 1] is insolvent"


async def test_a_revoked_users_unstarted_sessions_fail(office: Office) -> None:
    await office.rig.only_gateway(max_sessions=1)
    other, me = await office.rig.client("Bea"), await office.user.get("/v1/me")
    sessions = await office.user.create(), await office.user.create(), await other.create()
    await office.write(sessions[:1])
    await office.rig.admin.call("POST", f"/v1/admin/users/{me['id']}/revoke")
    assert await office.failed(*sessions) == [False, True, False]


async def test_a_repeated_admission_spares_a_later_revocation(store: Store) -> None:
    accounts = store.accounts
    user = await accounts.sign_in("https://id.test", "jo", name="Jo", firm="a", email="")
    await accounts.revoke(user.id)
    await accounts.admit(user.id, "once")
    await accounts.add_key(user.id, origin="sign_in", expires_at=1)
    await accounts.revoke(user.id)
    await accounts.admit(user.id, "once")
    with pytest.raises(StoreError, match="the user was revoked"):
        await accounts.add_key(user.id, origin="sign_in", expires_at=2)


@one_database
async def test_whatever_she_can_release_she_can_hide_again(office: Office) -> None:
    link = "https://rooms.example.org/".ljust(1000, "a")
    assert await office.sent(link, matter="Sale", mask={"release": [link]}) == link
    await office.user.create(matter="Sale", mask={"hide": [link]})
    assert await office.sent(f"See {link}", matter="Sale") == "See [Name 1]"


@pytest.mark.parametrize("what", ["draft", "file"])
async def test_every_gateway_forgets_her_texts_once_one_is_deleted(
    office: Office, monkeypatch: pytest.MonkeyPatch, what: str
) -> None:
    cache, text = TokenCache(), "The Tenant shall pay. " * 100
    monkeypatch.setattr(proposals, "_EXPIRE_EVERY_S", 0.05)
    monkeypatch.setattr(proposals, "TokenCache", lambda: cache)
    url = await office.rig.gateway()
    ada, bea = [await office.rig.client(name, url) for name in ("Ada", "Bea")]
    await bea.create(text)
    kept = set(cache._entries._entries)
    draft, file = await ada.create(text), await office.upload([line("a", prompt=text)])
    assert set(cache._entries._entries) > kept > set()
    await office.user.call("DELETE", f"/v1/sessions/{draft}" if what == "draft" else f"/v1/files/{file}")
    await until(lambda: set(cache._entries._entries) == kept)
