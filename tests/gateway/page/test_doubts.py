"""Until the page knows what became of a start, it doubles nothing, promises nothing and keeps looking."""

import asyncio

import pytest
from playwright.async_api import Page, Request, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, hold, press, previewed, sign_in
from tests.gateway.page.test_bad_links import drafts, start_slowly
from tests.gateway.page.test_previews import sent
from tests.gateway.page.test_second_thoughts import type_opening
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER


async def test_text_that_is_being_sent_is_not_offered_for_discarding(page: Page, rig: Rig) -> None:
    await type_opening(page, rig, "The Licensee")
    await page.reload()
    await expect(button(page, "Discard it")).to_be_visible()
    await expect(page.locator("#outgoing")).to_have_text("The Licensee")
    held = await hold(page, "POST", "**/v1/sessions")
    await button(page, "Three alternatives").click()
    await until(held.reached.is_set)
    assert await page.locator("#unsent").is_hidden()
    held.lose()
    await expect(page.locator("#composer-problem")).to_contain_text("may have started")
    assert await page.locator("#unsent").is_hidden()


async def test_a_refusal_between_two_presses_doubles_nothing(page: Page, rig: Rig) -> None:
    (held := await start_slowly(page, rig)).lose()
    await expect(page.locator("#composer-problem")).to_contain_text("may have started")
    held.arrive()
    await page.locator("[name=seed]").fill("9" * 16)
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("The seed must be")
    await page.locator("[name=seed]").fill("")
    await press(page, "Start drafting")
    assert await drafts(rig) == 1


@pytest.mark.parametrize("reloaded", [False, True])
async def test_a_start_that_lands_after_the_list_was_read_joins_it(
    page: Page, rig: Rig, reloaded: bool
) -> None:
    await type_opening(page, rig, "The Licensee")
    late: asyncio.Queue[Request] = asyncio.Queue()
    await page.route("**/v1/sessions", lambda route: late.put_nowait(route.request))
    await button(page, "Start drafting").click()
    request = await late.get()
    async with page.expect_response("**/v1/matters"):  # These are read after the list.
        await (page.reload() if reloaded else page.get_by_label("Opening words").fill("The Licensor"))
    await expect(page.locator("#composer-problem")).to_contain_text("Look in your list")
    assert (await page.request.fetch(request)).status == 201
    await expect(page.locator("#drafts li")).to_contain_text(["The Licensee"])


@pytest.mark.parametrize("starter", ["Try another seed", "Start drafting"])
async def test_an_earlier_start_does_not_pass_for_the_newly_masked_text(
    page: Page, rig: Rig, starter: str
) -> None:
    first = await rig.user.create("The osprey deal", mask=True, matter="Birds")
    if starter == "Try another seed":
        await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    else:
        await type_opening(page, rig, "The osprey deal")
        await page.locator("[name=matter]").fill("Birds")
        await previewed(page)
    problem = page.locator("#draft-problem:visible, #composer-problem:visible")
    (held := await hold(page, "POST", "**/v1/sessions")).lose()
    await button(page, starter).click()
    await expect(problem).to_contain_text("may have started")
    held.arrive()
    await rig.user.create("An osprey", mask={"hide": ["osprey"]}, matter="Birds")
    await (button(page, starter).click() if starter == "Try another seed" else page.reload())
    await expect(page.locator("#would-get:visible, #outgoing:visible")).to_have_text("The [Name 1] deal")
    await button(page, starter).click()
    await expect(problem).to_contain_text("did start, without your later")
    assert await drafts(rig) == 3
    assert await sent(rig, await press(page, starter)) == "The [Name 1] deal"
