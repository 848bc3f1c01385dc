"""The page, with models that think before they write."""

from pathlib import Path

import pytest
from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from tests.gateway.chats import serve, thinker
from tests.gateway.page.browser import NEEDS_BROWSER, button, clause_is, press, sign_in
from tests.gateway.rig import Rig
from tests.models.tiny import TEMPLATE, THINKING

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


async def test_she_turns_thinking_off_and_on_again(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve(rig, tokenizer := thinker(tmp_path))
    think, limit = page.get_by_label("Let the models think first"), page.get_by_label("Length limit")

    async def start(name: str = "Start drafting") -> tuple[dict, bool, float]:
        await rig.puppet.commit(session := await press(page, name), [*tokenizer.encode("Pay."), 0])
        await expect(page.locator("#draft-state")).to_have_text("Complete")
        used = (await rig.store.sessions.get(session)).settings
        return used.chat_template_kwargs, used.max_tokens > 3000, used.frequency_penalty

    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("What to draft").fill("Draft a rent clause")
    await expect(limit).to_be_hidden()
    await think.uncheck()
    await expect(limit).to_be_visible()
    assert await start() == await start("Try another seed") == ({"enable_thinking": False}, False, 0.2)
    await clause_is(page, "Pay.")
    await button(page, "Revise this clause").click()
    await page.get_by_label("What to change").fill("Add interest")
    await expect(think).not_to_be_checked()
    await think.check()
    assert await start() == ({}, True, 0)
    await page.get_by_role("link", name="New clause").click()
    await page.get_by_label("What to draft").fill("Draft a term")
    assert await start() == ({}, True, 0)


@pytest.mark.parametrize(("template", "has_limit"), [(TEMPLATE, True), (THINKING, False)])
async def test_no_choice_is_offered_where_the_template_has_none(
    page: Page, rig: Rig, tmp_path: Path, template: str, has_limit: bool
) -> None:
    await serve(rig, thinker(tmp_path, template))
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("What to draft").fill("Draft a rent clause")
    await expect(page.get_by_label("Let the models think first")).to_be_hidden()
    session = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert (session.settings.max_tokens == 480) == has_limit


async def test_a_draft_with_thinking_off_is_continued_by_models_that_always_think(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve(rig, tokenizer := thinker(tmp_path / "optional"))
    asked = {"messages": [{"role": "user", "content": "Draft"}], "reasoning_effort": "none"}
    first = (await rig.user.call("POST", "/v1/sessions", 201, json=asked))["id"]
    await rig.puppet.commit(first, [*tokenizer.encode("Pay."), 0])
    await serve(rig, thinker(tmp_path / "always", THINKING))
    await sign_in(page, f"{rig.url}/#/edit/{first}", rig.user.key)
    second = await rig.store.sessions.get(await press(page, "Continue drafting"))
    assert (second.messages[-1].content, second.settings.chat_template_kwargs) == ("Pay.", {})
