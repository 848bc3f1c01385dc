"""A whole contract is opened once, checked, read ahead, and used for clause after clause."""

import re
from pathlib import Path
from unittest.mock import AsyncMock

import docx
import pytest
from playwright.async_api import Page, expect

from enbanc.domain.events import Reading
from enbanc.gateway.routes import native
from enbanc.wire.feed import Cancel, Nudge, Queued
from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, hold, press, previewed, sign_in
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.page.test_leaks import stored
from tests.gateway.page.test_previews import sent
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER
CLAUSES = ["Quillon Widgets Ltd sells the osprey.", *["The fees are due in advance."] * 150]
CONTRACT = "\n\n".join(CLAUSES)
MASKED = CONTRACT.replace("Quillon Widgets Ltd", "[Party 1]").replace("osprey", "[Name 1]")
APPROVE, NEXT = "Approve and send it now", "Next clause for this contract"


def started(rig: Rig) -> int:
    return len({said.session for said in rig.puppet.heard if isinstance(said, Nudge)})


@pytest.mark.parametrize("chat", [False, True])
async def test_every_clause_starts_with_the_contract_that_she_approved(
    page: Page, rig: Rig, tmp_path: Path, chat: bool
) -> None:
    if chat:
        await serve_chat(rig, tmp_path)
    word = docx.Document()
    for clause in CLAUSES:
        word.add_paragraph(clause)
    word.save(str(tmp_path / "sale.docx"))
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#composer")).to_be_visible()
    slow = await hold(page, "POST", "**/v1/masks")
    await page.locator("#file").set_input_files(tmp_path / "sale.docx")
    await expect(page.locator("#finding")).to_contain_text("Finding names")
    await expect(button(page, APPROVE)).to_be_hidden()
    slow.arrive()
    await hide(page, "osprey")
    await expect(page.locator("#outgoing")).to_contain_text(MASKED)
    assert started(rig) == 0

    await button(page, APPROVE).click()
    sessions, note = [await rig.puppet.next_session()], page.locator("#prefill-note")
    rig.puppet.report([], reading={sessions[0]: Reading(400, 1000, 21)})
    await page.keyboard.type("Fees")
    await previewed(page)
    await expect(note).to_have_text("The firms are reading the contract: 40%, about 20 seconds left.")
    await rig.puppet.commit(sessions[0], [50])
    await expect(note).to_have_text("The firms have read the contract.")
    sessions.append(await press(page, "Start drafting"))
    for words in ("Term", "Notices"):
        await button(page, NEXT).click()
        await page.locator("[name=opening]").fill(words)
        await page.reload()
        sessions.append(await press(page, "Start drafting"))
    leads = {(await sent(rig, each)).partition(MASKED)[:2] for each in sessions}
    assert [contract for _, contract in leads] == [MASKED]
    await expect(page.locator("#drafts .preview")).to_have_text(["Notices", "Term", "Fees"])
    await expect(page.locator("#parent")).to_be_hidden()
    assert "osprey" not in await stored(page)


async def test_an_approval_holds_only_for_the_text_that_she_saw(page: Page, rig: Rig) -> None:
    await rig.user.create("The osprey", matter="Sale", mask={"hide": ["osprey"]})
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=matter]").fill("Sale")
    await page.locator("[name=precedent]").fill(CONTRACT)
    await expect(page.locator("#outgoing")).to_have_js_property("textContent", f"{MASKED}\n\n")
    await rig.user.create("The osprey", matter="Sale", mask=await rig.user.releasing("osprey"))
    await button(page, APPROVE).click()
    await expect(page.locator("#outgoing")).to_contain_text("sells the osprey")
    await expect(page.locator("#prefill-note")).to_contain_text("Nothing was sent")
    assert started(rig) == 2

    await button(page, APPROVE).click()
    *_, ahead = [await rig.puppet.next_session() for _ in range(3)]
    await hide(page, "osprey")
    await expect(page.locator("#prefill-note")).to_contain_text("They may have the earlier text")
    await until(lambda: Cancel(ahead) in rig.puppet.heard)
    await expect(button(page, APPROVE)).to_be_visible()
    await page.locator("[name=precedent]").fill("")
    await until(lambda: Cancel(ahead, deleted=True) in rig.puppet.heard)
    assert started(rig) == 3


@pytest.mark.parametrize("streams", [True, False])
async def test_an_idle_service_that_reads_is_not_called_busy(page: Page, rig: Rig, streams: bool) -> None:
    if not streams:
        await page.add_init_script("delete Navigator.prototype.locks")
    session = await rig.user.create(f"{CONTRACT}\n\nFees", clause_start=len(CONTRACT) + 2)
    whole: list[str] = []
    page.on("request", lambda request: request.url.endswith(f"/sessions/{session}") and whole.append(session))
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    for report, said in (
        ({"queue": {session: Queued(False, 1, 1000)}}, "your text"),
        ({"reading": {session: Reading(250, 1000, 200)}}, "the contract: 25%, about 3 minutes left"),
    ):
        rig.puppet.report([], **report)
        await page.evaluate("dispatchEvent(new Event('focus'))")
        await expect(page.locator("#draft-notice")).to_have_text(f"The firms are reading {said}.")
        await expect(page.locator("#draft-state")).to_have_text("Reading")
    rig.puppet.report([])
    await rig.puppet.commit(session, rig.spell("are"))
    await expect(page.locator("#draft-state")).to_have_text("Writing")
    await expect(page.locator("#draft-notice")).to_be_hidden()
    assert len(whole) == 1


async def test_a_long_contract_is_folded_until_she_asks_for_it(page: Page, rig: Rig) -> None:
    long = "🙂 " + "\n\n".join([CONTRACT] * 6)
    first = await rig.user.create(f"{long}\n\nFees", clause_start=len(long) + 2)
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    await expect(page.locator("#precedent")).to_have_js_property("textContent", long)
    await button(page, NEXT).click()
    await expect(page.locator("#folded-words")).to_have_text(f"{len(long.split()):,} words")
    await expect(field := page.locator("[name=precedent]")).to_be_hidden()
    await button(page, "Show all of it").click()
    await expect(field).to_be_focused()
    await expect(field).to_have_value(long)


async def test_one_cut_leaves_room_for_her_words_and_the_draft(page: Page, rig: Rig) -> None:
    await rig.widen(2000)
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=max_tokens]").select_option("1280")
    await page.locator("[name=precedent]").fill(CONTRACT)
    await expect(problem := page.locator("#masking-problem")).to_contain_text("ut about")
    cut = int(re.search(r"about (\d+) words", await problem.text_content())[1])
    await page.locator("[name=precedent]").fill(CONTRACT.rsplit(maxsplit=cut)[0])
    await page.get_by_label("Opening words").fill("The Licensee shall pay the fees, and " * 10)
    assert (await rig.store.sessions.get(await press(page, "Start drafting"))).settings.max_tokens == 1280


async def test_a_slow_draft_says_why_once_it_has_ended(
    page: Page, rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow, quick = await rig.user.create(max_tokens=1), await rig.user.create("Quick words")
    reason = "This draft took 41 s. Of that, 33 s went on waiting for <b>firm-01."
    monkeypatch.setattr(native.timings, "slow_reason", AsyncMock(return_value=reason))
    await sign_in(page, f"{rig.url}/#/draft/{slow}", rig.user.key)
    await expect(page.locator("#draft-state")).to_have_text("Writing")
    await rig.puppet.commit(slow, [500])
    await expect(said := page.locator("#slow-reason:visible")).to_have_text(reason)
    await page.reload()
    await expect(said).to_have_text(reason)
    await page.goto(f"{rig.url}/#/draft/{quick}")
    await expect(page.locator("#opening")).to_have_text("Quick words")
    await expect(said).to_have_count(0)


async def test_a_slow_search_for_names_shows_its_progress_and_outlasts_a_cut(page: Page, rig: Rig) -> None:
    steps = '{"searched":0,"length":0}', '{"searched":3,"length":10}'
    cut = "".join(f"event: progress\ndata: {step}\n\n" for step in steps)
    await page.route("**/v1/masks", lambda route: route.fulfill(body=cut, content_type="text/event-stream"))
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The fees")
    await expect(page.locator("#finding")).to_contain_text("30%")
    await page.unroute("**/v1/masks")
    await expect(page.locator("#outgoing")).to_have_text("The fees")
    await expect(page.locator("#finding")).to_be_hidden()
