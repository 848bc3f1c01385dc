"""Gateways against a simple model of a user's choices, on each database."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator
from contextvars import ContextVar
from functools import partial
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.domain.masks import RELEASE, Choice, Terms
from enbanc.domain.session import Session
from enbanc.gateway.isolation import Isolation
from enbanc.gateway.masking.copies import Copies
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.openai import routes
from enbanc.models.standins import standin_tokenizer
from enbanc.store import StoreError, Unavailable
from tests.gateway.conftest import rig_on
from tests.gateway.rig import Client, Rig, until

TERMS = {"owl": ["night owl", "NightOwl"], "elk": ["elk", "ELK"], "kite": ["kite"]}
PROMPT = "The night owl met the elk and the kite"
SPELT = {"owl": "night owl", "elk": "elk", "kite": "kite"}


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


class Model:
    """Each place has the numbers of the Hides that stand there. A release ends those that it could see."""

    def __init__(self) -> None:
        self.matters: dict[str, set[tuple[int, str]]] = {}
        self.sessions: dict[str, tuple[str, set[tuple[int, str]]]] = {}
        self.ended: set[tuple[int, str]] = set()

    def start(self, step: int, matter: str, parent: str | None, hide: list[str], release: list[str]) -> set:
        theirs, inherited = self.sessions.get(parent or "", ("", set()))
        seen = self.matters.get(matter, set()) | inherited | self.matters.get(theirs, set())
        self.ended |= {each for each in seen if each[1] in release}
        standing = seen - self.ended | {(step, term) for term in hide}
        if matter:
            self.matters[matter] = standing
        return standing

    def delete(self, session: str) -> None:
        matter, _ = self.sessions.pop(session)
        if all(other != matter for other, _ in self.sessions.values()):
            self.matters.pop(matter, None)


@pytest.mark.parametrize("seed", range(3))
async def test_a_term_stays_hidden_until_she_releases_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    choose, model, late = random.Random(seed), Model(), []
    cut = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    create, fault = rig.store.sessions.create, ""

    async def faulty(*arguments: Any, **options: Any) -> Any:
        late.append((arguments, options))
        made = None if fault == "lost write" else await create(*arguments, **options)
        if fault:
            raise Unavailable(fault)
        return made

    monkeypatch.setattr(rig.store.sessions, "create", faulty)
    for step in range(50):
        if model.sessions and choose.random() < 0.25:
            model.delete(session := choose.choice(list(model.sessions)))
            await rig.user.call("DELETE", f"/v1/sessions/{session}")
        if late and choose.random() < 0.5:
            arguments, options = choose.choice(late)
            with contextlib.suppress(StoreError):
                await create(*arguments, **options)
        label, parent = (
            choose.choice(["Sale", "SALE", "Lease", ""]),
            choose.choice([None, *model.sessions][-4:]),
        )
        hide, release = ([term for term in TERMS if choose.random() < 0.15] for _ in range(2))
        mask = {
            "hide": [SPELT[term] for term in hide] + [choose.choice(TERMS[term]) for term in hide],
            "release": [choose.choice(TERMS[term]) for term in release],
        }
        body = {"prompt": PROMPT, "matter": label, "parent": parent, "mask": mask}
        once = {"Idempotency-Key": str(step)}
        if fault := choose.choice(["", "", "lost write", "lost answer"]):
            await cut.call("POST", "/v1/sessions", 504, json=body, headers=once)
            fault = ""
        session = await rig.user.call("POST", "/v1/sessions", 201, json=body, headers=once)
        standing = model.start(step, label.lower(), parent, hide, release)
        model.sessions[session["id"]] = label.lower(), standing
        clear = {term for term in TERMS if SPELT[term] in session["masking"]["prompt"]}
        assert not clear & {term for _, term in standing}, step
        assert set(release) - set(hide) <= clear, step
        stored = (await rig.user.get("/v1/sessions"))["data"]
        assert {each["id"] for each in stored} == model.sessions.keys()
    for session in model.sessions:
        await rig.user.call("DELETE", f"/v1/sessions/{session}")
    assert await rig.store.database.read("SELECT term FROM terms") == []


@pytest.mark.parametrize("slow", ["release", "hide"])
async def test_hide_wins_over_a_request_that_overlaps_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, slow: str
) -> None:
    began, go_on = asyncio.Event(), asyncio.Event()

    async def terms(*_: object) -> dict[str, str]:
        if not began.is_set():
            began.set()
            await go_on.wait()
        return {"elk": "Party"}

    monkeypatch.setattr(Detector, "terms", terms)
    first = asyncio.create_task(rig.user.create(PROMPT, matter="Sale", mask={slow: ["elk", "kite"]}))
    await began.wait()
    second = await rig.user.create(PROMPT, matter="Sale", mask=slow == "hide" or {"hide": ["elk", "kite"]})
    go_on.set()
    for session in (await first, second):
        masking = (await rig.user.get(f"/v1/sessions/{session}"))["masking"]
        assert masking["prompt"] == "The night owl met the [Party 1] and the [Name 1]"
    assert "kite" not in await sent(rig, matter="Sale")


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


async def test_a_refused_request_releases_nothing(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    kept, create = await rig.user.create(matter="Sale", mask={"hide": ["elk"]}), rig.store.sessions.create

    async def lose_the_answer(*arguments: Any, **options: Any) -> None:
        await create(*arguments, **options)
        raise Unavailable("cut")

    async def undone() -> bool:
        return [each["id"] for each in (await rig.user.get("/v1/sessions"))["data"]] == [kept]

    monkeypatch.setattr(rig.store.sessions, "create", lose_the_answer)
    cut = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    body = {"prompt": PROMPT, "matter": "Sale", "mask": {"release": ["elk"]}}
    await cut.call("POST", "/v1/sessions", 504, json=body)
    await until(undone)
    assert "elk" not in await sent(rig, matter="Sale")


async def test_what_any_referred_response_hid_stays_hidden(rig: Rig) -> None:
    named = [await rig.user.create(PROMPT, mask={"hide": [term]}) for term in ("elk", "kite")]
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
    monkeypatch.setattr("enbanc.gateway.masking.sources.MOST_INHERITED", 12)
    items: list[dict[str, str]] = [{"role": "user", "content": PROMPT}]

    async def turn(**mask: list[str]) -> str:
        body = {"model": "enbanc", "input": items, "background": True, "matter": matter, "mask": mask or True}
        session = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
        await rig.store.sessions.cancel(session)
        items.insert(-1, {"id": f"msg_{session}", "role": "assistant", "content": "So"})
        return (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["prompt"]

    for _ in range(15):
        await turn(hide=["elk"], release=["kite"])
    assert "elk" not in await turn()
    assert "elk" in await turn(release=["elk"])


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


async def test_a_release_does_not_take_back_a_hide_that_is_not_yet_saved(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    began, go_on = asyncio.Event(), asyncio.Event()

    async def terms(*_: object) -> dict[str, str]:
        if not began.is_set():
            began.set()
            await go_on.wait()
        return {}

    monkeypatch.setattr(Detector, "terms", terms)
    hiding = asyncio.create_task(rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]}))
    await began.wait()
    session = await rig.user.create(PROMPT, matter="Sale", mask={"release": ["elk"]})
    go_on.set()
    await hiding
    assert "elk" not in (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["prompt"]
    assert "elk" not in await sent(rig, matter="Sale")


@contextlib.asynccontextmanager
async def refusing(rig: Rig, monkeypatch: pytest.MonkeyPatch, term: str) -> AsyncIterator[None]:
    """A release in the matter Sale is written and gets 504. It is undone after the block."""
    create, bar, back = rig.store.sessions.create, rig.store.sessions.bar, asyncio.Event()
    cut, strays = await rig.client("Ada", await rig.gateway(store_wait_s=0)), []

    async def lose_the_answer(*arguments: Any, **options: Any) -> None:
        strays.append((await create(*arguments, **options))[0].id)
        raise Unavailable("cut")

    async def later(*arguments: Any) -> None:
        await back.wait()
        await bar(*arguments)

    monkeypatch.setattr(rig.store.sessions, "bar", later)
    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", lose_the_answer)
        body = {"prompt": PROMPT, "matter": "Sale", "mask": {"release": [term]}}
        await cut.call("POST", "/v1/sessions", 504, json=body)
    yield
    back.set()
    await until(lambda: rig.store.sessions.deleted_at(strays[0]))


@pytest.mark.parametrize("term", ["elk", "NightOwl"])
async def test_a_refused_release_is_undone_for_drafts_that_were_made_meanwhile(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, term: str
) -> None:
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk", *TERMS["owl"]]})
    outside = await rig.user.create(PROMPT, mask={"hide": ["elk"]})
    outside = await rig.user.create(PROMPT, parent=outside, mask={"release": ["elk"]})
    async with refusing(rig, monkeypatch, term):
        between = await rig.user.create(PROMPT, matter="Sale", parent=outside)
    for place in {"matter": "Sale"}, {"parent": between}:
        assert not {"owl", "elk"} & set((await sent(rig, **place)).split())


@pytest.mark.parametrize("why", ["detected", "hidden", "hidden after the parent"])
async def test_no_copy_of_a_refused_release_frees_its_term(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, why: str
) -> None:
    if why == "detected":
        monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={"night owl": "Party"}))
    drafts = [await rig.user.create("A fee", matter="Sale", mask={"release": ["kite"]})]
    if why != "detected":
        drafts.append(await rig.user.create("A fee", matter="Sale", mask={"hide": ["night owl"]}))
    async with refusing(rig, monkeypatch, "NightOwl"):
        copies = [await rig.user.create("A fee", matter="Sale", mask=True)]
        for label in "", "Lease":
            copies.append(await rig.user.create("A fee", matter=label, parent=drafts[-(why == "hidden")]))
        copies += [await rig.user.create("A fee", parent=each) for each in copies]
    for copy in copies:
        masking = await rig.user.call("POST", "/v1/masks", json={"prompt": PROMPT, "parent": copy})
        assert "owl" not in masking["prompt"]
        assert masking["terms"]["release"] == ["kite"]


def test_a_confirmed_release_counts_after_eight_refused_ones() -> None:
    copies, refused = Copies(), [f"refused-{number}" for number in range(8)]
    copies.add(Choice("elk", RELEASE, (1.0,), by) for by in [*refused, "confirmed"])
    copies.pass_over(set(refused))
    assert copies.requests() == {"confirmed"}


def test_every_copy_of_a_release_that_may_come_to_count_is_checked_first() -> None:
    copies = Copies()
    copies.add(Choice("elk", RELEASE, (1.0,), f"by-{number}") for number in range(20_000))
    assert len(list(copies)) == 8 < len(copies.requests()) < 20_000
    copies.pass_over(copies.requests())
    assert not list(copies)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copies that a request holds are bounded")
def test_a_confirmed_release_counts_however_many_copies_came_before() -> None:
    copies, refused = Copies(), [f"refused-{number}" for number in range(8)]
    copies.add(Choice("kite", RELEASE, (), f"by-{number}") for number in range(20_000))
    copies.add(Choice("elk", RELEASE, (1.0,), by) for by in [*refused, "confirmed"])
    copies.pass_over(set(refused))
    assert "confirmed" in copies.requests()


@pytest.mark.parametrize("matter", ["", "Lease"])
async def test_a_release_that_is_undone_while_a_continuation_waits_frees_nothing(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, matter: str
) -> None:
    began, go_on, create = asyncio.Event(), asyncio.Event(), rig.store.sessions.create

    async def held_up(*arguments: Any, **options: Any) -> Any:
        began.set()
        await go_on.wait()
        return await create(*arguments, **options)

    first = await rig.user.create("A fee", matter="Sale", mask={"hide": ["elk"]})
    async with refusing(rig, monkeypatch, "elk"):
        copy = await rig.user.create("A fee", parent=first)
        monkeypatch.setattr(rig.store.sessions, "create", held_up)
        waiting = asyncio.create_task(rig.user.create(PROMPT, parent=copy, matter=matter))
        await began.wait()
    go_on.set()
    assert "elk" not in (await rig.user.get(f"/v1/sessions/{await waiting}"))["masking"]["prompt"]


async def test_a_confirmed_release_passes_down_a_line_of_drafts(rig: Rig) -> None:
    for kind in "hide", "release":
        draft = await rig.user.create(PROMPT, matter="Sale", mask={kind: ["elk"]})
    for label in "", "Lease", "", "", "Sale":
        draft = await rig.user.create("A fee", matter=label, parent=draft)
        assert "elk" in await sent(rig, parent=draft)


@pytest.mark.parametrize("wrong", ["hide", "release"])
@pytest.mark.parametrize("error_s", [-3600, 3600])
async def test_a_gateways_wrong_clock_does_not_put_a_hide_before_a_release(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, error_s: int, wrong: str
) -> None:
    error = ContextVar("error", default=0)
    for module in "clock", "masker":
        clock = Mock(wraps=time, time=lambda: time.time() + error.get())
        monkeypatch.setattr(f"enbanc.gateway.masking.{module}.time", clock)

    async def gateway_for(choice: str) -> Client:
        """Its tasks inherit the error."""
        error.set(error_s * (choice == wrong))
        return await rig.client("Ada", await rig.gateway(store_wait_s=0))

    body = {"prompt": PROMPT, "matter": "Sale", "mask": {"release": ["elk"]}}
    asked = {"json": body, "headers": {"Idempotency-Key": "once"}}
    releasing, hiding = await gateway_for("release"), await gateway_for("hide")
    with monkeypatch.context() as away:
        away.setattr(rig.store.sessions, "create", AsyncMock(side_effect=Unavailable("cut")))
        await releasing.call("POST", "/v1/sessions", 504, **asked)
    await hiding.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    await releasing.call("POST", "/v1/sessions", 201, **asked)
    assert "elk" not in await sent(rig, matter="Sale")
    await releasing.call("POST", "/v1/sessions", 201, json=body)
    assert "elk" in await sent(rig, matter="Sale")


@pytest.mark.parametrize("hides", [20, 33])
async def test_a_release_holds_however_often_the_term_was_hidden(rig: Rig, hides: int) -> None:
    first, *_ = [await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]}) for _ in range(hides)]
    await rig.user.create(PROMPT, matter="Sale", mask={"release": ["elk"]})
    assert "elk" in await sent(rig, matter="Sale", parent=first)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a term keeps only 32 stamps")
async def test_a_release_holds_against_an_old_copy_of_a_hide_outside_its_matter(rig: Rig) -> None:
    hide = partial(rig.user.create, PROMPT, matter="Sale", mask={"hide": ["elk"]})
    outside = await rig.user.create(PROMPT, parent=await hide())
    for _ in range(32):
        await hide()
    await rig.user.create(PROMPT, matter="Sale", mask={"release": ["elk"]})
    assert "elk" in await sent(rig, matter="Sale", parent=outside)


async def test_a_matter_with_many_hides_does_not_release_one_that_it_never_saw(rig: Rig) -> None:
    outside = await rig.user.create(PROMPT, mask={"hide": ["elk"]})
    for _ in range(33):
        await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["elk"]})
    await rig.user.create(PROMPT, matter="Sale", mask={"release": ["elk"]})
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
    assert "kite" in await sent(rig, parent=draft, mask={"release": ["kite"]})


async def test_a_resumed_response_keeps_none_of_its_sessions_terms(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    held: list[Session] = []
    following = routes.following
    monkeypatch.setattr(routes, "following", lambda *given: held.extend(given[1]) or following(*given))
    session = await rig.user.create(PROMPT, mask={"hide": ["elk"], "release": ["kite"]})
    async with rig.user.request("GET", f"/v1/responses/{session}?stream=true") as answer:
        assert answer.status == 200
    assert [(each.choices, each.masking.terms) for each in held] == [((), Terms())]


async def test_a_retry_may_spell_out_that_a_continuation_is_masked(rig: Rig) -> None:
    asked = {"prompt": PROMPT, "parent": await rig.user.create(PROMPT, mask=True)}
    first, again = [
        await rig.user.call("POST", "/v1/sessions", 201, json=body, headers={"Idempotency-Key": "once"})
        for body in (asked, asked | {"mask": True})
    ]
    assert again["id"] == first["id"]
