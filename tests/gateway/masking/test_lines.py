"""How far a release or a Hide reaches among related drafts and lines of a batch."""

import asyncio
import random
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from enbanc.gateway.batches import run, uploads
from enbanc.gateway.batches.lines import Line
from enbanc.gateway.batches.run import Run
from enbanc.gateway.masking.masker import Masker
from enbanc.gateway.reading import retention
from enbanc.store.integrity import repair
from enbanc.store.tables.files import FileRecord
from enbanc.store.tables.scopes import scope_of
from tests.gateway.batches.desk import CHAT, RESPONSES, line
from tests.gateway.masking.office import Office, office_on
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.rig import until
from tests.store.harm import lose
from tests.store.test_terms import is_all_erased

NAME, ELK, HIDE = "Quillon Widgets Ltd", "The elk deal", {"hide": ["elk"]}


@pytest.fixture
async def office(tmp_path: Path) -> AsyncIterator[Office]:
    async with office_on(tmp_path / "store.db") as made:
        yield made


async def test_a_matter_that_was_quoted_once_has_no_say_in_the_conversation(office: Office) -> None:
    turn = await office.user.create(NAME, mask=True)
    for mask in True, {"release": [NAME]}:
        quoted = await office.user.create(NAME, matter="Sale", mask=mask)
        turn = await office.user.create(NAME, parent=turn, mask_like=quoted)
    assert await office.got(turn) == "[Party 1]"


async def test_another_matters_release_does_not_uncover_a_short_form(office: Office) -> None:
    await office.user.create(NAME, matter="Sale", mask={"release": [NAME]})
    body = {"model": "enbanc", "prompt": ["Quillon pays", "Quillon Ltd"], "mask": True, "stream": True}
    async with office.user.request("POST", "/v1/completions", json=body):
        [parent] = [x for x in await office.open_sessions(3) if await office.got(x) == "[Party 1] pays"]
    assert await office.sent(NAME, matter="Sale", parent=parent) == "[Party 1-2]"


async def test_an_unmasked_step_does_not_carry_a_release_into_another_matter(office: Office) -> None:
    await office.user.create(NAME, matter="Sale", mask={"release": [NAME]})
    await office.user.create(NAME, matter="Lease", mask=True)
    parent = await office.user.create(matter="Lease")
    step = await office.user.create(matter="Sale", parent=parent, mask=False)
    assert await office.sent(NAME, matter="Sale", parent=step) == "[Party 1]"


async def test_a_release_in_a_chat_holds_until_a_turn_that_masked_the_term_comes_back(office: Office) -> None:
    said: list[dict[str, str]] = []

    async def turn(**fields: Any) -> str:
        body = {"model": "enbanc", "stream": True, "messages": [*said, {"role": "user", "content": ELK}]}
        async with office.user.request("POST", "/v1/chat/completions", json=body | fields):
            said.append({"role": "assistant", "content": "So", "id": await office.rig.puppet.next_session()})
        return await office.got(said[-1]["id"])

    assert ELK not in await turn(mask=HIDE)
    assert ELK in await turn(mask=await office.user.releasing("elk"))
    hiding = said.pop(0)
    assert ELK in await turn()
    said.insert(0, hiding)
    assert ELK not in await turn()
    assert ELK in await turn(mask={"release": ["elk"]})


@pytest.mark.parametrize(("first", "then"), [("", ""), ("Sale", ""), ("", "Sale"), ("Lease", "Sale")])
async def test_a_hide_reaches_the_sources_and_siblings_that_wait(
    office: Office, first: str, then: str
) -> None:
    create = office.user.create
    prefill, parent = await office.prefill(ELK, matter=first), await create(ELK, matter=first)
    sibling, stranger = await create(ELK, parent=parent, matter=then), await create(ELK, matter="Loan")
    await create(matter="Gift", mask=HIDE)
    assert not any(await office.failed(prefill, parent, sibling))
    await create(parent=parent, mask_like=prefill, matter=then, mask=HIDE)
    assert await office.failed(prefill, parent, sibling, stranger) == [True, True, True, False]


@pytest.mark.parametrize(
    "slip",
    [
        {"extra_body": {"mask": HIDE}},
        {"mask": True, **HIDE},
        {"mask": [HIDE]},
        {"mask": ["elk"]},
        {"mask": {" hide": ["elk"]}},
        {"mask_hide": ["elk"]},
        {"mask": {"alsoHide": ["elk"]}},
        {"mask": {"Hides": ["elk"]}},
    ],
    ids=["extra_body", "beside", "list", "terms", "space", "snake", "camel", "plural"],
)
async def test_a_hide_that_is_not_understood_bars_its_matters_lines(
    office: Office, slip: dict[str, Any]
) -> None:
    batch = await office.run([line("a", **{"matter": "Sale"} | slip), line("b", matter="Sale"), line("c")])
    assert (await office.failures(batch))[1:] == [("b", "earlier_hide_failed")]


@pytest.mark.parametrize("quotes", ["“”", "''", ("", "")])
async def test_a_hide_in_other_quotes_bars_every_later_line(office: Office, quotes: str) -> None:
    typed = line("a", matter="Sale", mask=HIDE).replace(b'"hide"', "hide".join(quotes).encode())
    batch = await office.run([typed, line("b", matter="Sale"), line("c")])
    assert (await office.failures(batch))[1:] == [(each, "earlier_hide_failed") for each in "bc"]


@pytest.mark.parametrize(
    "slip",
    [
        {"matter": "\ud83d", "mask": HIDE},
        {"matter": 0, "mask": HIDE},
        {"mattr": "Sale", "mask": HIDE},
        {"matter": None, "extra_body": {"matter": "Sale", "mask": HIDE}},
        {"matter": None, "mask": HIDE, "extra_body": {"matter": "Sale"}},
        {"matter": "Lease", "mask": HIDE, "extra_body": {"matter": "Sale"}},
    ],
    ids=str,
)
async def test_a_hide_whose_matter_is_in_doubt_bars_every_later_line(
    office: Office, slip: dict[str, Any]
) -> None:
    batch = await office.run([line("a", **slip), line("b", matter="Sale", mask=True), line("c")])
    assert (await office.failures(batch))[1:] == [(each, "earlier_hide_failed") for each in "bc"]


@pytest.mark.parametrize(
    ("first", "barred"),
    [
        (line("a", Matter="Sale", mask=HIDE), True),
        (line("a", matter="Sale", mask=HIDE).replace(b'"hide":', b'"hide"'), True),
        (line("a", matter="Sale", prompt="Not hide: cowhide:", temperature=9), False),
        (line("a", matter="Sale", mask=HIDE | {"also": ["kite"]}), True),
        (line("a", matter="Sale", mask=HIDE, alsoHide=["kite"]), True),
        (line("a", matter="Sale", mask={"hidden": ["elk"]}), True),
        (line("a", matter="Sale", mask="elk"), True),
    ],
    ids=["Matter", "no colon", "prose", "in a mask", "beside a mask", "hidden", "a word"],
)
async def test_a_mistyped_hide_bars_later_lines_and_prose_does_not(
    office: Office, first: bytes, barred: bool
) -> None:
    batch = await office.run([first, line("b", matter="Sale")])
    assert (await office.failures(batch))[1:] == [("b", "earlier_hide_failed")] * barred


async def test_a_failed_lines_hide_is_kept_beside_a_mistyped_field(office: Office) -> None:
    await office.run([line("a", matter="Sale", mask=HIDE | {"relase": ["kite"]})])
    assert await office.sent(ELK, matter="Sale", mask=True) == "The [Name 1] deal"


@pytest.mark.parametrize("is_lost", [False, True])
async def test_an_erased_line_bars_later_ones_only_if_its_hides_may_not_have_been_saved(
    office: Office, tmp_path: Path, is_lost: bool
) -> None:
    file = await office.upload([line("a", matter="Sale", mask=HIDE), line("b", prompt=ELK, matter="Sale")])
    if is_lost:
        await lose(office.rig.store, address := str(tmp_path / "store.db"), "file_pieces", "line = 1")
        await repair.write_off(address)
    else:
        first = await office.ended(await office.create(file))
        await office.delete((await office.records(first.output_file_id))[0]["response"]["body"]["id"])
    again = await office.ended(await office.create(file))
    assert await office.failures(again) == [
        (None, "session_deleted"),
        *[("b", "earlier_hide_failed")] * is_lost,
    ]
    for written in [] if is_lost else await office.records(again.output_file_id):
        assert await office.got(written["response"]["body"]["id"]) == "The [Name 1] deal"


async def test_a_line_of_a_file_from_before_schema_9_may_have_taken_its_hides_along(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(uploads, "FileRecord", lambda *fields, **_: FileRecord(*fields))
    file = await office.upload([line("a", matter="Sale", mask=HIDE), line("b", prompt=ELK, matter="Sale")])
    for written in await office.records((await office.ended(await office.create(file))).output_file_id):
        if written["custom_id"] == "a":
            await office.delete(written["response"]["body"]["id"])
    await office.erase("Sale")  # as the deletion could then
    again = await office.ended(await office.create(file))
    assert await office.failures(again) == [(None, "session_deleted"), ("b", "earlier_hide_failed")]


async def test_a_line_that_started_before_schema_9_may_have_taken_its_hides_along(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    def check_as_then(each: Line, endpoint: str) -> None:
        check(each, endpoint)
        each.result = replace(each.result, hides=scope_of("Sale") if each.may_hide else None)

    check = Line.check
    monkeypatch.setattr(Line, "check", check_as_then)
    for name in "WAITING", "_LINES_A_WAVE":
        monkeypatch.setattr(run, name, 1)
    last = [line(matter, prompt=ELK, matter=matter) for matter in ("Sale", "Lease")]
    batch = await office.submit([line("a", matter="Sale", mask=HIDE), *map(line, range(3)), *last])
    await office.delete((await office.open_sessions(1))[0])
    await office.erase("Sale")
    await until(lambda: office.rig.store.files.is_erased(batch.input_file_id, 1))
    await office.rig.only_gateway()
    failures = await (office := Office(office.rig)).failures(await office.ended(batch))
    assert failures == [("a", "session_deleted"), ("Sale", "earlier_hide_failed")]


@pytest.mark.parametrize("case", ["its matter ends", "as it starts", "it is drafted anew", "no matter"])
async def test_a_lines_hides_bind_the_later_lines_though_its_session_is_deleted(
    office: Office, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    url, body = RESPONSES, {"input": ELK, "matter": "Sale"}
    if case == "no matter":
        url, body = await _conversation(office, "previous_response_id")
    owner, name = (Line, "start") if case == "as it starts" else (Run, "_gather")
    real, deleted = getattr(owner, name), []

    async def after_a_deletion(*given: Any, **named: Any) -> None:
        for session in [] if deleted else await office.open_sessions():
            await office.delete(session)
            if case == "it is drafted anew":
                await office.rig.store.sessions.cancel(await office.user.create(matter="Sale"))
            deleted.append(session)
        await real(*given, **named)

    monkeypatch.setattr(owner, name, after_a_deletion)
    others = [line("b", url, **body, mask={"hide": ["kite"]}), line("c", url, **body)]
    batch = await office.submit([line("a", url, **body, mask=HIDE), *others], url)
    await until(lambda: deleted)  # No token is written before that.
    batch = await office.ended(batch)
    assert await office.failures(batch) == [("a", "session_deleted")]
    got = [await office.got(x["response"]["body"]["id"]) for x in await office.records(batch.output_file_id)]
    assert [each.endswith("The [Name 1] deal") for each in got] == [True, True]


async def _conversation(office: Office, way: str, **fields: Any) -> tuple[str, dict[str, Any]]:
    """A route, and a body that continues a masked answer in that way."""
    await office.write([first := await office.respond("Hi", mask=True, max_output_tokens=2, **fields)])
    turns = [{"role": "assistant", "content": "Hi", "id": first}, {"role": "user", "content": ELK}]
    if way == "previous_response_id":
        return RESPONSES, {way: first, "input": ELK}
    return CHAT if way == "messages" else RESPONSES, {way: turns}


@pytest.mark.parametrize("way", ["messages", "input", "previous_response_id"])
async def test_a_failed_lines_hide_holds_in_its_conversation(office: Office, way: str) -> None:
    url, body = await _conversation(office, way)
    batch = await office.run([line("a", url, **body, mask=HIDE, temperature=9), line("b", url, **body)], url)
    [written] = await office.records(batch.output_file_id)
    assert (await office.got(written["response"]["body"]["id"])).endswith("The [Name 1] deal")


@pytest.mark.parametrize(
    ("matter", "slip"),
    [
        ("", {"extra_body": {"mask": HIDE}}),
        ("Sale", {"mask": {"hide": "elk"}, "matter": "Sale"}),
    ],
    ids=["misplaced", "the source's matter"],
)
async def test_a_hide_that_is_not_kept_bars_its_conversation(
    office: Office, matter: str, slip: dict[str, Any]
) -> None:
    url, body = await _conversation(office, "previous_response_id", matter=matter)
    lines = line("a", url, **body | slip), line("b", url, **body), line("c", url, input=ELK, matter="Loan")
    assert (await office.failures(await office.run(lines, url)))[1:] == [("b", "earlier_hide_failed")]


async def test_an_unrelated_deletion_spares_the_names_found_in_a_prefill(office: Office) -> None:
    older = await office.user.create(matter="Lease")
    await office.prefill(NAME, matter="Sale", mask=True)
    await office.delete(older)
    assert await office.sent("the Quillon lease", matter="Sale") == "the [Party 1] lease"


@pytest.mark.parametrize("end", ["its hour", "its deletion", "an earlier draft's deletion"])
async def test_a_prefills_names_do_not_stay_for_good(
    office: Office, monkeypatch: pytest.MonkeyPatch, end: str
) -> None:
    store, gone = office.rig.store, [await office.user.create(matter="Sale")] if "draft" in end else []
    await store.sessions.cancel(prefill := await office.prefill(NAME, matter="Sale", mask=True))
    if end == "its hour":
        await store.uptime.advance(65)
        await retention.expire(store)
        monkeypatch.setattr(retention, "PREFILL_MINUTES", 0.001)
        forgetting = asyncio.create_task(retention.forget_names(store))
        await until(lambda: is_all_erased(store))
        forgetting.cancel()
    else:
        await office.delete([*gone, prefill][0])
    assert await is_all_erased(store)


async def test_a_programs_own_id_on_her_message_names_no_session(office: Office) -> None:
    assert await office.got(await office.respond([{"role": "user", "content": ELK, "id": "5f" * 12}])) == ELK


@pytest.mark.parametrize("between", [[], [True], [{"release": [NAME]}, True]], ids=str)
async def test_a_later_hide_binds_all_that_grows_from_the_same_draft(
    office: Office, between: list[Any]
) -> None:
    for first in None, True, {"hide": ["heron"]}:
        last = root = await office.user.create(f"{ELK} of {NAME}", mask=first)
        for mask in *between, HIDE:
            last = await office.user.create(f"{ELK} of {NAME}", parent=last, mask=mask)
        for link in "parent", "mask_like":
            assert "elk" not in await office.sent(ELK, **{link: root})
        assert "elk" not in await office.sent(ELK, parent=root, mask={"release": ["elk"]})
        assert await office.sent(ELK, parent=root, mask=await office.user.releasing("elk")) == ELK


@pytest.mark.parametrize("route", ["cancel", "hanging up"])
async def test_stopping_a_session_with_no_token_withdraws_her_prefills_that_wait(
    office: Office, route: str
) -> None:
    theirs = await (await office.rig.client("Grace")).call("POST", "/v1/prefills", 201, json={"prompt": ELK})
    begun, waiting = await office.user.create(ELK), await office.user.create(ELK)
    await office.write([begun])
    prefills = [await office.prefill(ELK), await office.prefill("Another layout of the elk deal")]
    for harmless in begun, await office.prefill(ELK):
        await office.user.call("POST", f"/v1/sessions/{harmless}/cancel")
    assert not any(await office.failed(*prefills))
    if route == "cancel":
        draft = await office.user.create(f"{ELK} closes")
        prefills.append(await office.prefill(ELK))  # The draft overtook it.
        await office.user.call("POST", f"/v1/sessions/{draft}/cancel")
    else:
        body = {"model": "enbanc", "prompt": f"{ELK} closes", "stream": True}
        async with office.user.request("POST", "/v1/completions", json=body) as answer:
            answer.close()
        await until(lambda: all_failed(office, prefills))
    assert await office.failed(*prefills, theirs["id"], waiting) == [True] * len(prefills) + [False] * 2


async def all_failed(office: Office, sessions: list[str]) -> bool:
    return all(await office.failed(*sessions))


async def test_only_its_user_finds_a_prefill_by_its_key(office: Office) -> None:
    asked = {"json": {"prompt": ELK}, "headers": {"Idempotency-Key": "once"}}
    made = await office.user.call("POST", "/v1/prefills", 201, **asked)
    assert (await office.user.get("/v1/prefills", key="once"))["id"] == made["id"]
    await office.user.get("/v1/prefills", 404)
    await (await office.rig.client("Grace")).get("/v1/prefills", 404, key="once")


@pytest.mark.parametrize("way", ["unmasked step", "step in a matter", "root in a matter", "second source"])
async def test_a_later_hide_binds_across_any_step(office: Office, way: str) -> None:
    create = office.user.create
    source = root = await create(ELK, matter="Sale" * (way == "root in a matter"))
    links = {"parent": root}
    if way == "root in a matter":
        source = await create(ELK, parent=root, mask=True)
    elif way == "second source":
        links = {"parent": await create(ELK), "mask_like": root}
    else:
        links["parent"] = await create(ELK, parent=root, matter="Sale" * (way == "step in a matter"))
    await create(ELK, mask=HIDE, **links)
    assert "elk" not in await office.sent(ELK, parent=source, mask=True)


@pytest.mark.parametrize("seed", range(2))
async def test_a_hide_with_no_matter_binds_all_that_shares_an_ancestor_with_it(
    office: Office, seed: int
) -> None:
    draw, firsts, hides = random.Random(seed), dict[str, set[int]](), dict[str, set[int]]()
    terms = ["elk", "kite", "heron", "otter", "stoat", "wren", "vole", "newt"]
    for number in range(24):
        sources = draw.sample(list(firsts), draw.choice([1, 1, 1, 1, 2]) * (number > 3))
        grew_from = set[int]().union(*(firsts[each] for each in sources)) or {number}
        matter, mask = draw.choice(["", f"Sale {number}"]), draw.choice([None, False, True])
        if number % 3 == 2:
            matter, mask = "", {"hide": [terms[number // 3]]}
        links = dict(zip(("parent", "mask_like"), sources, strict=False))
        draft = await office.user.create(f"Draft {number}", matter=matter, mask=mask, **links)
        firsts[draft] = grew_from
        hides |= {terms[number // 3]: grew_from} if number % 3 == 2 else {}
    for draft, grew_from in firsts.items():
        body = {"prompt": ", ".join(terms), "parent": draft}
        sent = (await office.user.call("POST", "/v1/masks", json=body))["prompt"]
        assert [term for term in terms if hides[term] & grew_from and term in sent] == []


async def test_alternatives_share_the_hides_of_their_continuations(office: Office) -> None:
    first, second = [await office.user.create(ELK, seed=seed, mask=True) for seed in range(2)]
    await office.user.create(ELK, parent=first, mask=HIDE)
    assert "elk" not in await office.sent(ELK, parent=second)


async def test_a_first_drafts_hide_binds_what_grows_from_the_same_words(office: Office) -> None:
    first = await office.user.create(ELK)
    waiting = await office.user.create(ELK, parent=first)
    await office.user.create(ELK, mask=HIDE)
    assert await office.failed(waiting) == [True]
    assert "elk" not in await office.sent(ELK, parent=first)


async def test_a_hide_that_only_the_inventory_lists_refuses_the_request(
    office: Office, tmp_path: Path
) -> None:
    root = await office.user.create(NAME, mask=True)
    await office.delete(await office.user.create(NAME, parent=root, mask={"release": [NAME], **HIDE}))
    await lose(office.rig.store, str(tmp_path / "store.db"), "scopes")
    office.user.url = await office.rig.gateway()  # It does not know that she has any.
    for parent in None, root:
        await office.user.call("POST", "/v1/sessions", 503, json={"prompt": ELK, "parent": parent})


async def test_a_hide_with_no_matter_withdraws_its_kin_that_wait_in_a_matter(office: Office) -> None:
    root = await office.user.create("The deal")
    kin, stranger = [await office.user.create(ELK, matter="Sale", parent=each) for each in (root, None)]
    await office.user.create(parent=root, mask=HIDE)
    assert await office.failed(kin, stranger) == [True, False]


async def test_cancelling_a_response_withdraws_the_prefill_of_its_text(
    office: Office, tmp_path: Path
) -> None:
    await serve_chat(office.rig, tmp_path)
    body = {"messages": [{"role": "user", "content": ELK}]}
    prefill = (await office.user.call("POST", "/v1/prefills", 201, json=body))["id"]
    await office.user.call("POST", f"/v1/responses/{await office.respond(ELK)}/cancel")
    assert await office.failed(prefill) == [True]


@pytest.mark.parametrize("how", ["cancel", "delete its file", "delete an unused file"])
async def test_stopping_a_batch_withdraws_her_prefills_that_wait(office: Office, how: str) -> None:
    prefill, batch = await office.prefill(ELK), await office.submit([line("a", prompt=ELK)])
    if how == "cancel":
        await office.api.batches.cancel(batch.id)
    else:
        unused = await office.upload([line("b")])
        await office.api.files.delete(unused if "unused" in how else batch.input_file_id)
    assert await office.failed(prefill) == ["unused" not in how]


async def test_a_request_under_way_heeds_a_hide_in_a_branch(
    office: Office, monkeypatch: pytest.MonkeyPatch
) -> None:
    root = await office.user.create(NAME, mask=True)
    branch = await office.user.create(NAME, parent=root, mask={"release": [NAME]})
    detect = Masker.detect

    async def meanwhile(*given: Any, **named: Any) -> Any:
        monkeypatch.setattr(Masker, "detect", detect)
        await office.user.create(NAME, parent=branch, mask=HIDE)
        return await detect(*given, **named)

    monkeypatch.setattr(Masker, "detect", meanwhile)
    assert "elk" not in await office.sent(ELK, parent=root)


async def test_stopping_a_session_withdraws_a_short_prefill_with_other_last_words(office: Office) -> None:
    prefill = await office.prefill(f"{ELK}\n\nShorten it")
    draft = await office.user.create(f"{ELK}\n\nSoften it")
    await office.user.call("POST", f"/v1/sessions/{draft}/cancel")
    assert await office.failed(prefill) == [True]
