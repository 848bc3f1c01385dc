"""A reload keeps a tab's key, and nothing else does. For Firefox's clock, Chromium imitates version 153."""

import time

import pytest
from playwright.async_api import Page, expect

from enbanc.gateway.page import assets
from tests.gateway.page.browser import NEEDS_BROWSER, bad_gateway, settled, sign_in
from tests.gateway.rig import Rig
from tests.gateway.sign_in.test_unfinished import outcome

pytestmark = NEEDS_BROWSER
HOUR_MS = 3_600_000


async def misses_a_step(page: Page, step_ms: int) -> None:
    """In a tab that was open when the clock stepped, each new page's `timeOrigin` is by the old clock."""
    origin = f"{{ value: performance.timeOrigin - ({step_ms}) }}"
    await page.add_init_script(f"Object.defineProperty(performance, 'timeOrigin', {origin})")


async def she_goes(page: Page) -> None:
    await page.wait_for_function("(then) => Date.now() - then > 2000", arg=time.time() * 1000)


async def signs_in_with_a_key(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#who")).to_contain_text("Ada")


async def test_a_reload_keeps_the_key_after_the_clock_steps_back(page: Page, rig: Rig) -> None:
    await misses_a_step(page, -HOUR_MS)
    await signs_in_with_a_key(page, rig)
    await page.reload()
    assert await outcome(page) == "app"


@pytest.mark.parametrize("step", ["forward", "back", "back, in a new process"])
async def test_a_tab_that_she_left_has_no_key_though_the_clock_steps(page: Page, rig: Rig, step: str) -> None:
    await signs_in_with_a_key(page, rig)
    await page.goto(f"{rig.url}/health")
    await she_goes(page)
    if step != "forward":
        await page.evaluate("(ms) => { sessionStorage['enbanc.key.left'] -= ms; }", -HOUR_MS)
    if step != "back, in a new process":
        await misses_a_step(page, HOUR_MS if step == "forward" else -HOUR_MS)
    await page.goto(rig.url)
    assert await outcome(page) == "sign-in"


async def test_reloading_the_error_page_of_a_later_visit_gives_no_key(
    page: Page, rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await signs_in_with_a_key(page, rig)
    await page.goto(f"{rig.url}/health")
    await she_goes(page)
    with monkeypatch.context() as outage:
        outage.setattr(assets, "_serve", bad_gateway)
        await page.goto(rig.url)
    await page.reload()
    assert await outcome(page) == "sign-in"


async def test_a_page_that_back_brings_from_the_cache_keeps_no_key_whatever_the_clock_shows(
    page: Page, rig: Rig
) -> None:
    """She seems to have left as its reload began, as when the clock steps back while that waits."""
    await signs_in_with_a_key(page, rig)
    async with page.expect_event("domcontentloaded"):
        await page.evaluate(
            """for (const name of ["pagehide", "pageshow"])
                dispatchEvent(new PageTransitionEvent(name, { persisted: true }))"""
        )
    assert await outcome(page) == "sign-in"


async def test_a_load_that_waits_while_the_clock_repeats_her_leaving_has_no_key(page: Page, rig: Rig) -> None:
    await signs_in_with_a_key(page, rig)
    await page.goto(f"{rig.url}/health")
    await page.add_init_script("sessionStorage['enbanc.key.left'] = Date.now()")
    await page.goto(rig.url)
    assert await outcome(page) == "sign-in"


async def test_a_second_reload_before_the_scripts_have_run_keeps_the_key(
    page: Page, rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await signs_in_with_a_key(page, rig)
    await settled(page)
    serve = assets._serve
    with monkeypatch.context() as slow:
        slow.setattr(assets, "_serve", lambda r, name: (serve if r.path == "/" else bad_gateway)(r, name))
        await page.reload()
    await she_goes(page)
    await page.reload()
    assert await outcome(page) == "app"
