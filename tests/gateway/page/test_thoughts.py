"""The page, with models that think before they write."""

from pathlib import Path

from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from tests.gateway.chats import serve, thinker
from tests.gateway.page.browser import NEEDS_BROWSER, button, clause_is, press, sign_in
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


async def test_the_thought_is_in_no_clause_copy_continuation_or_revision(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve(rig, tokenizer := thinker(tmp_path))
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("What to draft").fill("Draft a rent clause for Quillon Ltd")
    session = await press(page, "Start drafting")
    await rig.puppet.commit(session, tokenizer.encode("[Party 1] wants rent.\n\nMonthly"))
    await expect(page.locator("#draft-notice")).to_have_text("The models are thinking before they write.")
    await clause_is(page, "")
    await rig.puppet.commit(session, [*tokenizer.encode(".\n</think>\n\n[Party 1] shall pay."), 0])
    for _ in "streamed", "reloaded":
        await expect(page.locator("#draft-state")).to_have_text("Complete")
        await clause_is(page, "Quillon Ltd shall pay.")
        await expect(page.locator("#thought")).to_be_hidden()
        await page.get_by_text("What the models thought first").click()
        assert await page.locator("#thought").inner_text() == "Quillon Ltd wants rent.\n\nMonthly."
        await page.reload()
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_have_text("Copied to the clipboard.")
    assert await page.evaluate("navigator.clipboard.readText()") == "Quillon Ltd shall pay."

    await button(page, "Revise this clause").click()
    await page.get_by_label("What to change").fill("Add interest")
    revision = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert list(revision.messages) == lay_out("revise", "Quillon Ltd shall pay.", "Add interest")
    await page.goto(f"{rig.url}/#/edit/{session}")
    await expect(page.get_by_label("The clause so far")).to_have_value("Quillon Ltd shall pay.")
    continuation = await press(page, "Continue drafting")
    await rig.puppet.commit(continuation, [*tokenizer.encode(" Monthly."), 0])
    await clause_is(page, "Quillon Ltd shall pay. Monthly.")
    await expect(page.locator("#thought-box")).to_be_hidden()


async def test_she_is_told_that_a_thought_which_was_cut_off_is_no_clause(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve(rig, tokenizer := thinker(tmp_path))
    asked = {"messages": [{"role": "user", "content": "Draft"}], "max_tokens": 4}
    session = (await rig.user.call("POST", "/v1/sessions", 201, json=asked))["id"]
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await rig.puppet.commit(session, tokenizer.encode("They want a clause on rent."))
    await expect(page.locator("#draft-notice")).to_contain_text("There is no clause")
    await clause_is(page, "")
