"""What the page shows of a draft is hers, is current, and warns of every placeholder."""

import io
from pathlib import Path

import docx
import pytest
from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, press, sign_in
from tests.gateway.page.test_drafts import exported
from tests.gateway.page.test_history import ended
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.page.test_placeholders import MARKED, finish
from tests.gateway.page.test_previews import sent
from tests.gateway.page.test_stopped_revisions import accepted_paragraphs, stopped, tracked
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


@pytest.mark.parametrize("opening", ["The seller", "Quillon Widgets Ltd"])
async def test_placeholders_are_pointed_out_whatever_was_hidden(page: Page, rig: Rig, opening: str) -> None:
    session = await rig.user.create(opening, mask=True)
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await expect(page.locator("#stop")).to_be_visible()
    await finish(rig, session, "pays [Company 1] and [Full Name] [sic] under [2019] and [A].")
    await expect(page.locator("#made-up")).to_contain_text("put back for [Company 1] and [Full Name].")
    paragraphs, _ = await exported(rig, session)
    assert paragraphs[1].startswith("Replace before use: [Company 1], [Full Name].")


async def test_a_stopped_revision_warns_of_placeholders_in_its_rest(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve_chat(rig, tmp_path)
    old = "The fees are due. Quillon Widgets Ltd pays by [Date 1]."
    session = await stopped(rig, old, "The fees", mask=True)
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await expect(page.locator("#made-up")).to_contain_text("put back for [Date 1].")
    assert await page.evaluate(MARKED) == ["[Date 1]"]
    assert accepted_paragraphs(await tracked(rig, session))[1].startswith("Replace before use: [Date 1].")


async def test_a_revision_shows_only_her_own_instruction(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    await sign_in(page, f"{rig.url}/#/draft/{await stopped(rig, 'The fees are due.', 'The')}", rig.user.key)
    await expect(page.locator("#drafts .preview")).to_have_text("Shorten it")
    await expect(page.locator("#instruction")).to_have_text("The fees are due. Shorten it")


async def test_a_conversations_answer_is_no_revision(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    turns = ("user", "Draft a cap"), ("assistant", "The cap is ten million."), ("user", "Now notices")
    messages = [{"role": role, "content": content} for role, content in turns]
    session = await stopped(rig, "", "Notices must be", messages=messages)
    file = await tracked(rig, session)
    assert accepted_paragraphs(file) == ["Notices must be"]
    assert "million" not in docx.Document(io.BytesIO(file)).element.xml
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await button(page, "Edit and continue").click()
    await expect(page.get_by_label("Length limit")).to_be_visible()
    await page.goto(f"{rig.url}/#/revise/{session}")
    await expect(page.locator("[name=precedent]")).to_have_value("Notices must be")


async def test_another_seed_for_an_unmasked_draft_obeys_a_later_hide(page: Page, rig: Rig) -> None:
    unmasked = await rig.user.create("The osprey deal", matter="Sale", mask=False)
    await rig.user.create("The osprey", matter="Sale", mask={"hide": ["osprey"]})
    await sign_in(page, f"{rig.url}/#/draft/{unmasked}", rig.user.key)
    assert await sent(rig, await press(page, "Try another seed")) == "The [Name 1] deal"


async def test_finished_drafts_that_are_deleted_elsewhere_leave_the_list(page: Page, rig: Rig) -> None:
    sessions = [await ended(rig, f"Clause {number}") for number in range(44)]
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Show older drafts").click()
    await expect(rows := page.locator("#drafts .preview")).to_have_count(44)
    for session in sessions[0], sessions[-1]:
        await rig.user.call("DELETE", f"/v1/sessions/{session}")
    await page.evaluate("dispatchEvent(new Event('focus'))")
    await expect(rows).to_have_text([f"Clause {number}" for number in range(42, 0, -1)])


async def test_a_draft_with_no_word_is_not_said_to_be_written(page: Page, rig: Rig) -> None:
    await page.route("**/v1/sessions/*/stream*", lambda route: route.abort())
    await sign_in(page, f"{rig.url}/#/draft/{await rig.user.create()}", rig.user.key)
    await expect(notice := page.locator("#draft-notice")).to_contain_text("The connection was lost")
    assert "Drafting goes on" not in await notice.inner_text()
    await page.unroute("**/v1/sessions/*/stream*")
    await button(page, "Stop").click()
    await expect(notice).to_have_text("This draft was stopped. Nothing was written.")


async def test_a_new_key_is_in_sight_however_long_the_list(page: Page, rig: Rig) -> None:
    await page.set_viewport_size({"width": 1366, "height": 657})
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Keys").click()
    for rows in range(2, 9):
        await button(page, "Make a key").click()
        await expect(page.locator("#keys li")).to_have_count(rows)
        await expect(page.get_by_label("Copy your new key now")).to_be_in_viewport(ratio=0.9)
