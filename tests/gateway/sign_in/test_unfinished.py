"""However a return comes about, it admits a fresh and unused login, and no other."""

import re
import time

import pytest
from playwright.async_api import Page, expect

from enbanc.gateway.page import assets
from tests.gateway.page.browser import NEEDS_BROWSER, bad_gateway, button, hold, sign_in
from tests.gateway.rig import Rig, until
from tests.gateway.sign_in.careless import Careless

pytestmark = NEEDS_BROWSER


async def depart_and_stay(page: Page, careless: Careless) -> str:
    """Leaves the tab at the provider, which answers later requests to that address."""
    await page.goto(careless.site)
    await page.route(
        re.compile("/authorization_endpoint"), lambda route: route.fulfill(body="Log in"), times=1
    )
    await button(page, "Continue with your firm").click()
    await expect(page.locator("body")).to_have_text("Log in")
    return page.url


async def returns(page: Page, provider: str) -> None:
    """A plain navigation, as the provider's own script makes, and as the browser's error page does."""
    await page.evaluate("(url) => location.assign(url + '&again')", provider)


async def outcome(page: Page) -> str | None:
    return await page.locator("#sign-in:visible, #app:visible").get_attribute("id")


async def keys_made(rig: Rig) -> int:
    return sum(key.origin == "sign_in" for key in await rig.store.accounts.keys())


@pytest.mark.parametrize("way", ["script", "reload", "address bar", "after an outage"])
async def test_only_the_age_of_her_login_decides_a_return(
    page: Page, rig: Rig, careless: Careless, monkeypatch: pytest.MonkeyPatch, way: str
) -> None:
    for careless.login_age_s, expected in (121, ("sign-in", 0)), (60, ("app", 1)):
        provider = await depart_and_stay(page, careless)
        if way == "after an outage":
            with monkeypatch.context() as outage:
                outage.setattr(assets, "_serve", bad_gateway)
                await returns(page, provider)
                await expect(page.locator("body")).to_contain_text("Away")
        if way == "script":
            await returns(page, provider)
        else:
            await (page.goto(provider) if way == "address bar" else page.reload())
        assert (await outcome(page), await keys_made(rig)) == expected


async def test_a_login_that_one_tab_has_used_does_not_finish_anothers_sign_in(
    page: Page, rig: Rig, careless: Careless
) -> None:
    careless.claims["auth_time"] = time.time()
    provider = await depart_and_stay(page, careless)
    other = await page.context.new_page()
    await other.goto(careless.site)
    await button(other, "Continue with your firm").click()
    await expect(other.locator("#who")).to_have_text("Jo Li · a")
    await returns(page, provider)
    assert (await outcome(page), await keys_made(rig)) == ("sign-in", 1)


async def test_a_sign_out_ends_a_sign_in_that_another_tab_began(
    page: Page, rig: Rig, careless: Careless
) -> None:
    provider = await depart_and_stay(page, careless)
    other = await page.context.new_page()
    await sign_in(other, careless.site, rig.user.key)
    await button(other, "Sign out").click()
    await expect(button(other, "Sign in")).to_be_visible()
    await returns(page, provider)
    assert (await outcome(page), await keys_made(rig)) == ("sign-in", 0)


async def test_a_slow_finish_says_so_and_can_be_given_up(page: Page, careless: Careless) -> None:
    await page.goto(careless.site)
    held = await hold(page, "POST", "**/finish")
    await button(page, "Continue with your firm").click()
    await until(held.reached.is_set)
    await expect(page.locator("#resuming:visible")).to_contain_text("Signing you in")
    stays = await hold(page, "GET", f"{careless.site}/")
    await button(page, "Sign out").click()
    held.arrive()
    await page.wait_for_function("() => JSON.stringify(localStorage).includes('enbanc.sign-in/')")
    assert "enb-" not in await page.evaluate("JSON.stringify([sessionStorage, localStorage])")
    stays.arrive()
    assert await outcome(page) == "sign-in"


async def test_the_page_says_that_it_signs_her_in_until_it_has(page: Page, careless: Careless) -> None:
    await page.goto(careless.site)
    held = await hold(page, "GET", "**/v1/me")
    await button(page, "Continue with your firm").click()
    await until(held.reached.is_set)
    assert "Signing you in" in await page.locator("body").inner_text()
    held.arrive()
    await expect(page.locator("#composer")).to_be_visible()
