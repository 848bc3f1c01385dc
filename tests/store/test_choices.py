"""A user's choices to hide and release, through a gateway on each database."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from functools import partial
from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc.domain.masks import Terms
from enbanc.domain.session import Session
from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.openai import routes
from enbanc.models.standins import standin_tokenizer
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Rig

TERMS = {"owl": ["night owl", "NightOwl"], "elk": ["elk", "ELK"], "kite": ["kite"]}
PROMPT = "The night owl met the elk and the kite"


@pytest.fixture
async def rig(address: str, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Rig]:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))  # The model is a large download.
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=lambda word: word.islower()))
    # The puppet sends no heartbeats, so on a busy machine one slow statement would look like being cut off.
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    async with rig_on(address, standin_tokenizer()) as made:
        yield made


async def sent(rig: Rig, **fields: Any) -> str:
    return (await rig.user.call("POST", "/v1/masks", json={"prompt": PROMPT, **fields}))["prompt"]


@pytest.mark.parametrize("matter", ["Sale", ""])
async def test_a_release_takes_back_only_the_hides_that_she_had_seen(rig: Rig, matter: str) -> None:
    place = {"matter": matter, "parent": await rig.user.create(PROMPT, matter=matter, mask={"hide": ["elk"]})}
    await rig.user.create(PROMPT, mask={"hide": ["kite"]}, **place)
    chosen = await rig.user.releasing("elk", "kite", "night owl")
    await rig.user.create(PROMPT, mask={"hide": ["kite", "night owl"]}, **place)
    session = await rig.user.get(f"/v1/sessions/{await rig.user.create(PROMPT, mask=chosen, **place)}")
    assert session["masking"]["prompt"] == "The [Name 2] met the elk and the [Name 3]"
    assert await sent(rig, matter=matter, parent=session["id"]) == session["masking"]["prompt"]
    elk = "elk" if matter else "[Name 1]"  # The parent masked it.
    assert await sent(rig, **place) == f"The [Name 2] met the {elk} and the [Name 3]"


async def test_a_release_with_no_matter_holds_only_down_its_own_line(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={"$900": "Amount"}))
    text = "the elk costs $900"
    first = turn = await rig.user.create(text, mask={"hide": ["elk"]})
    sibling = await rig.user.create(text, parent=first)
    for _ in range(3):
        turn = await rig.user.create(text, parent=turn, mask=await rig.user.releasing("elk", "$900"))
    assert await sent(rig, prompt=text, parent=turn) == text
    for parent in first, sibling:
        assert await sent(rig, prompt=text, parent=parent) == "the [Name 1] costs [Amount 1]"
    await rig.user.create(text, parent=sibling, mask={"hide": ["elk"]})
    assert await sent(rig, prompt=text, parent=turn) == "the [Name 1] costs $900"


async def test_each_release_can_have_its_own_version_and_none_takes_back_no_hide(rig: Rig) -> None:
    early = (await rig.user.releasing())["seen"]
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk", "kite", "night owl"]})
    mask = await rig.user.releasing("elk", "kite", "night owl")
    mask["seen"] = {"elk": mask["seen"], "kite": early}
    assert await sent(rig, matter="Sale", mask=mask) == "The [Name 1] met the elk and the [Name 2]"
    assert "elk" not in await sent(rig, matter="Sale", mask={"release": ["elk"]})


@pytest.mark.parametrize("seen", [1, -1, 2**53, "0", {"elk": 1}])
async def test_a_version_that_she_cannot_have_seen_is_refused(rig: Rig, seen: object) -> None:
    body = {"prompt": PROMPT, "mask": {"release": ["elk"], "seen": seen}}
    assert (await rig.user.call("POST", "/v1/sessions", 400, json=body))["error"]["param"] == "mask"


async def test_a_hide_that_lands_while_a_release_waits_stands(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    began, go_on, create = asyncio.Event(), asyncio.Event(), rig.store.sessions.create

    async def held_up(*arguments: Any, **options: Any) -> Any:
        if not began.is_set():
            began.set()
            await go_on.wait()
        return await create(*arguments, **options)

    monkeypatch.setattr(rig.store.sessions, "create", held_up)
    other = await rig.client("Ada", await rig.gateway())
    waiting = asyncio.create_task(other.create(PROMPT, matter="Sale", mask=await other.releasing("elk")))
    await began.wait()
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    go_on.set()
    assert "elk" not in (await rig.user.get(f"/v1/sessions/{await waiting}"))["masking"]["prompt"]
    assert "elk" not in await sent(rig, matter="Sale")


@pytest.mark.parametrize(
    "loss",
    [
        ["DELETE FROM scopes"],
        ["DELETE FROM terms"],
        ["DELETE FROM inventory WHERE kind = 'scopes'", "DELETE FROM scopes", "DELETE FROM choice_versions"],
        ["UPDATE scopes SET revision = revision - 1, choices = {no_bytes}"],
    ],
)
async def test_lost_rows_are_an_error_and_no_forgotten_hide(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, loss: list[str]
) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={"night owl": "Party"}))
    parent = await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    places = [{"matter": "SALE"}, {"parent": parent}]
    if "terms" not in loss[0]:
        places += [{"parent": await rig.user.create(PROMPT, mask={"hide": ["kite"]})}, {}]
    for sql in loss:
        await rig.store.database.write(sql)
    await rig.user.create(PROMPT, matter="Sale", mask=False)  # It must not start the matter anew.
    for place, route in itertools.product(places, ["/v1/masks", "/v1/sessions"]):
        refusal = await rig.user.call("POST", route, 503, json={"prompt": PROMPT, "mask": True, **place})
        assert refusal["error"]["code"] == "store_damaged"
    assert await sent(rig, matter="Lease") == "The [Party 1] met the elk and the kite"


async def test_a_retry_is_the_same_request_whatever_it_had_seen(rig: Rig) -> None:
    ids = set()
    for _ in range(2):
        body = {"prompt": PROMPT, "matter": "Sale", "mask": await rig.user.releasing("elk")}
        ids.add(
            (await rig.user.call("POST", "/v1/sessions", 201, json=body, headers={"Idempotency-Key": "a"}))[
                "id"
            ]
        )
        await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    assert len(ids) == 1
    assert "elk" not in await sent(rig, matter="Sale")


async def test_an_old_release_does_not_return_in_a_second_continuation(rig: Rig) -> None:
    await rig.user.create(PROMPT, matter="Sale", mask={"release": ["elk"]})
    hiding = await rig.user.create(PROMPT, mask={"hide": ["elk"]})
    child = await rig.user.create(PROMPT, matter="Sale", parent=hiding)
    await rig.user.call("DELETE", f"/v1/sessions/{hiding}")
    assert "elk" not in await sent(rig, matter="Sale", parent=child) + await sent(rig, matter="Sale")


async def test_every_spelling_that_she_hid_is_kept(rig: Rig) -> None:
    for spelling in TERMS["owl"]:
        await rig.user.create(PROMPT, matter="Sale", mask={"hide": [spelling]})
    assert "owl" not in await sent(rig, matter="Sale") + await sent(rig, mask={"hide": TERMS["owl"]})


async def test_two_requests_cannot_overfill_a_matter(rig: Rig) -> None:
    async def status(word: str) -> int:
        body = {"prompt": PROMPT, "matter": "Sale", "mask": {"hide": [f"{word}{n}" for n in range(300)]}}
        async with rig.user.request("POST", "/v1/sessions", json=body) as answer:
            return answer.status

    assert sorted(await asyncio.gather(status("a"), status("b"))) == [201, 400]
    await rig.user.create(PROMPT, matter="Sale", mask={"release": []})


async def test_what_any_referred_response_hid_stays_hidden(rig: Rig) -> None:
    named = [await rig.user.create(PROMPT, mask={"hide": [term]}) for term in ("elk", "kite")]
    for name in named:
        await rig.store.sessions.cancel(name)
    items = [{"id": f"msg_{name}"} for name in named] + [{"role": "user", "content": PROMPT}]
    body = {"model": "enbanc", "input": items, "background": True}
    response = await rig.user.call("POST", "/v1/responses", json=body)
    masked = (await rig.user.get(f"/v1/sessions/{response['id']}"))["masking"]["prompt"]
    assert "elk" not in masked
    assert "kite" not in masked


@pytest.mark.parametrize("matter", ["", "Sale"])
async def test_the_same_choices_in_every_turn_do_not_use_up_the_limit_on_terms(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, matter: str
) -> None:
    monkeypatch.setattr("enbanc.gateway.masking.choices.MOST_INHERITED", 12)
    items: list[dict[str, str]] = [{"role": "user", "content": PROMPT}]

    async def turn(**mask: Any) -> str:
        body = {"model": "enbanc", "input": items, "background": True, "matter": matter, "mask": mask or True}
        session = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
        await rig.store.sessions.cancel(session)
        items.insert(-1, {"id": f"msg_{session}", "role": "assistant", "content": "So"})
        return (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["prompt"]

    for _ in range(15):
        await turn(hide=["elk"], release=["kite"])
    assert "elk" not in await turn()
    assert "elk" in await turn(**await rig.user.releasing("elk"))


async def test_a_continuation_cannot_reveal_a_name_that_it_lacks(rig: Rig) -> None:
    parent = await rig.user.create(PROMPT, mask={"hide": ["elk", "kite"]})
    child = await rig.user.create("The kite and", parent=parent)
    await rig.puppet.commit(child, rig.spell("[Name 1] and [Name 2]."))
    assert (await rig.user.get(f"/v1/sessions/{child}"))["text"] == " [Name 1] and kite."


async def test_a_placeholder_stands_for_no_more_than_can_be_released(rig: Rig) -> None:
    session = await rig.user.create("The " + "-" * 5000, mask={"hide": ["-" * 9]})
    masks = (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["masks"]
    assert max(len(mask["text"]) for mask in masks) == 1000
    session = await rig.user.create(matter="Sale", mask={"release": ["\ufdfa" * 1000]})
    assert (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["terms"]["release"]


async def test_a_name_stays_hidden_through_a_draft_that_does_not_repeat_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as first_only:
        first_only.setattr(Detector, "terms", AsyncMock(return_value={"night owl": "Party"}))
        first = await rig.user.create(PROMPT, matter="Sale", mask=True)
    await rig.user.create("A kite", matter="Sale", mask={"hide": ["kite"]})
    between = await rig.user.create("Nothing of those", parent=first)
    assert await sent(rig, parent=between) == "The [Party 1] met the elk and the [Name 1]"


async def test_a_confirmed_release_passes_down_a_line_of_drafts(rig: Rig) -> None:
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    draft = await rig.user.create(PROMPT, matter="Sale", mask=await rig.user.releasing("elk"))
    for label in "", "Lease", "", "", "Sale":
        draft = await rig.user.create("A fee", matter=label, parent=draft)
        assert "elk" in await sent(rig, parent=draft)


@pytest.mark.parametrize("hides", [33])
async def test_a_release_holds_however_often_the_term_was_hidden(rig: Rig, hides: int) -> None:
    first, *_ = [await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]}) for _ in range(hides)]
    await rig.user.create(PROMPT, matter="Sale", mask=await rig.user.releasing("elk"))
    assert "elk" in await sent(rig, matter="Sale", parent=first)


async def test_a_draft_outside_its_matter_keeps_no_copy_of_a_hide(rig: Rig) -> None:
    hide = partial(rig.user.create, PROMPT, matter="Sale", mask={"hide": ["elk"]})
    outside = await rig.user.create(PROMPT, parent=await hide())
    for _ in range(32):
        await hide()
    await rig.user.create(PROMPT, matter="Sale", mask=await rig.user.releasing("elk"))
    assert "elk" not in await sent(rig, matter="Sale", parent=outside)  # That draft masked it.
    assert "elk" in await sent(rig, matter="Sale", parent=outside, mask={"release": ["elk"]})


async def test_a_matter_with_many_hides_does_not_release_one_that_it_never_saw(rig: Rig) -> None:
    outside = await rig.user.create(PROMPT, mask={"hide": ["elk"]})
    for _ in range(33):
        await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    await rig.user.create(PROMPT, matter="Sale", mask=await rig.user.releasing("elk"))
    assert "elk" not in await sent(rig, matter="Sale", parent=outside)


async def test_a_continuation_hides_what_was_found_elsewhere_in_its_parents_matter(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    parent = await rig.user.create("Nothing of those", matter="Sale", mask=True)
    with monkeypatch.context() as once:
        once.setattr(Detector, "terms", AsyncMock(return_value={"night owl": "Party"}))
        await rig.user.create(PROMPT, matter="Sale", mask=True)
    for _ in range(3):
        assert "night owl" not in await sent(rig, parent=parent)
        parent = await rig.user.create("Nothing of those", parent=parent)


async def test_an_unused_hide_stays_out_of_another_matter_and_can_be_released(rig: Rig) -> None:
    draft = await rig.user.create("Nothing of those", matter="Sale", mask=True)
    await rig.user.create("A kite", matter="Sale", mask={"hide": ["kite"]})
    for _ in range(3):
        draft = await rig.user.create("Nothing of those", parent=draft, matter="Lease")
    assert "kite" in await sent(rig, matter="Lease")
    assert "kite" not in await sent(rig, parent=draft)
    assert "kite" in await sent(rig, parent=draft, mask=await rig.user.releasing("kite"))


async def test_a_resumed_response_keeps_none_of_its_sessions_terms(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    held: list[list[Session]] = []
    following = routes.following
    monkeypatch.setattr(routes, "following", lambda *given: held.append(given[1]) or following(*given))
    session = await rig.user.create(PROMPT, mask={"hide": ["elk"], "release": ["kite"]})
    async with rig.user.request("GET", f"/v1/responses/{session}?stream=true") as answer:
        assert answer.status == 200
    assert [each.masking.terms for each in held[0]] == [Terms()]


async def test_a_retry_may_spell_out_that_a_continuation_is_masked(rig: Rig) -> None:
    asked = {"prompt": PROMPT, "parent": await rig.user.create(PROMPT, mask=True)}
    first, again = [
        await rig.user.call("POST", "/v1/sessions", 201, json=body, headers={"Idempotency-Key": "once"})
        for body in (asked, asked | {"mask": True})
    ]
    assert again["id"] == first["id"]
