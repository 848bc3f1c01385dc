"""What she takes back after pressing Start is not sent, and what she adds is not lost."""

import asyncio

import pytest
from playwright.async_api import Page, Route, expect

from enbanc.gateway.page import assets
from tests.client.line import line_to
from tests.gateway.page.browser import (
    NEEDS_BROWSER,
    bad_gateway,
    button,
    hide,
    hold,
    press,
    previewed,
    settled,
    sign_in,
)
from tests.gateway.page.test_bad_links import drafts, start_slowly
from tests.gateway.page.test_previews import sent
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER
NOTE_REQUESTS = """() => {
  const send = fetch;
  window.asked = [];
  window.fetch = (path, options) => (options.signal?.aborted || asked.push(path), send(path, options));
}"""


async def type_opening(page: Page, rig: Rig, text: str) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill(text)
    await previewed(page)


async def test_a_draft_deleted_before_its_start_was_answered_stays_deleted(page: Page, rig: Rig) -> None:
    held = await start_slowly(page, rig)
    [draft] = (await rig.user.get("/v1/sessions"))["data"]
    await page.goto(f"{rig.url}/#/draft/{draft['id']}")
    await page.reload()
    await page.evaluate(NOTE_REQUESTS)
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    await expect(page.locator("#composer")).to_be_visible()
    assert "v1/sessions" not in await page.evaluate("asked")
    held.arrive()
    assert await drafts(rig) == 0


async def test_a_signed_out_tab_retries_neither_start_nor_preview(page: Page, rig: Rig) -> None:
    await type_opening(page, rig, "The Licensee")
    await page.context.set_offline(True)
    await button(page, "Start drafting").click()
    async with page.expect_event("requestfailed", lambda request: request.url.endswith("/v1/masks")):
        await page.get_by_label("Opening words").fill("The Licensee shall")
    await button(page, "Sign out").click()
    await page.evaluate(NOTE_REQUESTS)
    await page.wait_for_function(
        "() => asked.filter((path) => path === '/').length >= 5"
    )  # Past the longest wait.
    assert set(await page.evaluate("asked")) == {"/"}


@pytest.mark.parametrize("network", ["down", "stalled"])
async def test_a_hide_made_before_the_start_got_through_is_obeyed(page: Page, rig: Rig, network: str) -> None:
    await type_opening(page, rig, "The osprey deal")
    await page.route("**/v1/sessions", lambda route: route.abort() if network == "down" else None)
    async with page.expect_request("**/v1/sessions"):
        await button(page, "Start drafting").click()
    await hide(page, "osprey")
    await expect(page.locator("#composer-problem")).to_contain_text("may have started", timeout=30_000)
    await page.unroute("**/v1/sessions")
    assert await sent(rig, await press(page, "Start drafting")) == "The [Name 1] deal"
    assert await drafts(rig) == 1


async def test_a_hide_that_came_too_late_is_named_and_doubles_nothing(page: Page, rig: Rig) -> None:
    held = await start_slowly(page, rig)
    await hide(page, "Licensee")
    held.arrive()
    await expect(page.locator("#composer-problem")).to_contain_text("may have started")
    await previewed(page)
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("did start, without your later")
    assert await drafts(rig) == 1
    assert await sent(rig, await press(page, "Start drafting")) == "The [Name 1]"


@pytest.mark.parametrize("change", ["hide", "type"])
async def test_text_that_has_started_is_not_called_unsent(page: Page, rig: Rig, change: str) -> None:
    held = await start_slowly(page, rig)
    if change == "hide":
        await hide(page, "Licensee")
        held.arrive()
        await expect(page.locator("#composer-problem")).to_contain_text("may have started")
        await previewed(page)
        await button(page, "Start drafting").click()
        await expect(page.locator("#composer-problem")).to_contain_text("did start")
    else:
        await page.get_by_label("Opening words").fill("The Licensee shall")
        held.arrive()
        await expect(page.locator("#draft")).to_be_visible()
        await page.get_by_role("link", name="New clause").click()
    await page.reload()
    await expect(page.get_by_label("Opening words")).not_to_be_empty()
    assert not await page.locator("#unsent").is_visible()


async def test_no_more_alternatives_are_sent_of_erased_text(page: Page, rig: Rig) -> None:
    await type_opening(page, rig, "The Licensee")
    held = await hold(page, "POST", "**/v1/sessions")
    await button(page, "Three alternatives").click()
    await until(held.reached.is_set)
    await page.get_by_label("Opening words").fill("")
    held.arrive()
    await expect(page.locator("#starters[aria-busy=true]")).to_have_count(0)
    assert await drafts(rig) == 1


async def test_typing_during_a_start_stays_in_an_edit_whose_draft_is_gone(page: Page, rig: Rig) -> None:
    earlier = await rig.user.create("The Buyer", mask=True)
    await sign_in(page, f"{rig.url}/#/edit/{earlier}", rig.user.key)
    await expect(page.locator("#outgoing")).to_have_text("The Buyer")
    await rig.user.call("DELETE", f"/v1/sessions/{earlier}")
    await page.evaluate("dispatchEvent(new Event('focus'))")
    await expect(page.locator("#composer-problem")).to_contain_text("has been deleted")
    await previewed(page)
    held = await hold(page, "POST", "**/v1/sessions")
    await button(page, "Continue drafting").click()
    await until(held.reached.is_set)
    await page.get_by_label("The clause so far").fill("The Buyer pays")
    held.arrive()
    await expect(page.locator("#composer-problem:visible, #draft:visible")).to_contain_text("has started as")
    await expect(page.get_by_label("The clause so far")).to_have_value("The Buyer pays")


@pytest.mark.parametrize("starter", ["Start drafting", "Three alternatives"])
@pytest.mark.parametrize("previewed_text", ["", "The deal"])
async def test_a_start_that_overtakes_the_preview_of_her_typing_sends_nothing(
    page: Page, rig: Rig, starter: str, previewed_text: str
) -> None:
    await type_opening(page, rig, previewed_text)
    held = await hold(page, "POST", "**/v1/masks")
    await page.get_by_label("Opening words").fill("The deal with Quillon Widgets Ltd")
    await button(page, starter).click()
    held.arrive()
    await expect(page.locator("#composer-problem")).to_contain_text("Nothing was sent")
    await expect(page.locator("#outgoing")).to_have_text("The deal with [Party 1]")
    assert await drafts(rig) == 0
    assert await sent(rig, await press(page, "Start drafting")) == "The deal with [Party 1]"


@pytest.mark.parametrize("outage", ["no connection", "bad gateway"])
async def test_a_reload_in_an_outage_keeps_the_tabs_key(
    page: Page, rig: Rig, monkeypatch: pytest.MonkeyPatch, outage: str
) -> None:
    async with line_to(rig.url) as line:
        await sign_in(page, line.url, rig.user.key)
        await settled(page)
        await page.evaluate("navigator.serviceWorker.ready.then(() => true)")
        await page.evaluate("() => { window.old = true; }")
        with monkeypatch.context() as away:
            away.setattr(
                *((line, "down", True) if outage == "no connection" else (assets, "_serve", bad_gateway))
            )
            line.cut()
            async with page.expect_request(f"{line.url}/"):
                reloading = asyncio.create_task(page.reload())
            await asyncio.wait([reloading], timeout=2)  # An outage that outlasts an ordinary reload.
        await reloading
        assert await page.locator("#sign-in:visible, #app:visible, pre").get_attribute("id") == "app"
        assert not await page.evaluate("window.old")


async def test_another_seed_stops_a_draft_only_once_it_has_started(page: Page, rig: Rig) -> None:
    await type_opening(page, rig, "The Licensee")
    paused = await press(page, "Start drafting")
    rig.puppet.report(["firm-01"])
    await expect(page.locator("#draft-state")).to_have_text("Paused")
    await button(page, "Try another seed").click()
    await expect(page.locator("#draft-problem")).to_contain_text("no answer from firm-01")
    assert (await rig.store.sessions.get(paused)).open and await drafts(rig) == 1
    rig.puppet.report([])
    await press(page, "Try another seed")

    async def stopped() -> bool:
        return (await rig.store.sessions.get(paused)).finish_reason == "cancelled"

    await until(stopped)


async def test_an_alternative_that_starts_anew_is_not_called_unsent(page: Page, rig: Rig) -> None:
    async def lose_the_second_answer(route: Route) -> None:
        if route.request.headers.get("idempotency-key", "").endswith("-1"):
            await route.fetch()
            await route.abort()
        else:
            await route.continue_()

    await type_opening(page, rig, "The Licensee")
    await page.route("**/v1/sessions", lose_the_second_answer)
    await button(page, "Three alternatives").click()
    await expect(page.locator("#composer-problem")).to_contain_text("may have started")
    await page.unroute("**/v1/sessions")
    _, first = (await rig.user.get("/v1/sessions"))["data"]
    await expect(page.locator("#drafts li")).to_have_count(2)
    await rig.user.call("DELETE", f"/v1/sessions/{first['id']}")
    await expect(page.locator("#drafts li")).to_have_count(1)  # Noticed later, it would abort the next start.
    await page.get_by_label("Opening words").fill("The Buyer")
    await previewed(page)
    await button(page, "Three alternatives").click()
    await expect(page.get_by_text("Only 1 of the 3")).to_contain_text("The next had started earlier")
    assert await drafts(rig) == 2
