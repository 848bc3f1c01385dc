"""Once a lawyer has left a browser, the next person there does not get her drafts."""

import time

import pytest
from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in
from tests.gateway.rig import Rig, until
from tests.gateway.sign_in.careless import Careless

pytestmark = NEEDS_BROWSER


async def enter(page: Page, site: str) -> None:
    await page.goto(site)
    await button(page, "Continue with your firm").click()
    await page.get_by_label("Login").fill("jo")
    await button(page, "Enter").click()
    await expect(page.locator("#who")).to_have_text("Jo Li · north")


async def a_new_tab_must_log_in(page: Page, site: str) -> None:
    tab = await page.context.new_page()
    await tab.goto(site)
    await button(tab, "Continue with your firm").click()
    await expect(tab.locator("[name=login], #who:not(:empty)")).to_have_attribute("name", "login")


async def sign_ins(rig: Rig) -> list[str]:
    return [key.id for key in await rig.store.accounts.keys() if key.valid and key.origin == "sign_in"]


async def test_a_key_holder_who_came_between_does_not_lift_the_login(page: Page, rig: Rig, site: str) -> None:
    await enter(page, site)
    await button(page, "Sign out").click()
    await expect(button(page, "Sign in")).to_be_visible()
    await sign_in(page, site, rig.user.key)
    await expect(page.locator("#who")).to_contain_text("Ada")
    await a_new_tab_must_log_in(page, site)


async def test_revoking_the_key_in_use_signs_out(page: Page, site: str) -> None:
    await enter(page, site)
    await page.get_by_label("Opening words").fill("Secret words")
    await button(page, "Keys").click()
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Revoke").click()
    await expect(button(page, "Sign in")).to_be_visible()
    assert "Secret" not in await page.evaluate("JSON.stringify(sessionStorage)")
    await a_new_tab_must_log_in(page, site)


async def test_a_key_revoked_from_elsewhere_is_not_renewed_unasked(page: Page, rig: Rig, site: str) -> None:
    await enter(page, site)
    await rig.store.accounts.revoke(*await sign_ins(rig))
    await page.reload()
    await expect(button(page, "Sign in")).to_be_visible()
    await a_new_tab_must_log_in(page, site)


@pytest.mark.parametrize("closed", [False, True])
async def test_signing_out_offline_revokes_every_tabs_key_later(
    page: Page, rig: Rig, site: str, closed: bool
) -> None:
    await enter(page, site)
    other = await page.context.new_page()
    await other.goto(site)
    await button(other, "Continue with your firm").click()  # She has not left, so nobody asks her again.
    await expect(other.locator("#who")).to_contain_text("Jo Li")
    await other.close()
    await page.context.set_offline(True)
    await button(page, "Sign out").click()
    await expect(page.locator("body")).to_have_text("You are signed out.")
    assert "enb-" not in await page.evaluate("JSON.stringify([sessionStorage, localStorage])")
    assert len(await sign_ins(rig)) == 2
    if closed:
        await page.close()
    await page.context.set_offline(False)
    if closed:
        await (await page.context.new_page()).goto(site)

    async def revoked() -> bool:
        return not await sign_ins(rig)

    await until(revoked)


@pytest.mark.parametrize("reports_logins", [True, False])
async def test_she_is_told_of_a_provider_that_does_not_ask(
    page: Page, careless: Careless, reports_logins: bool
) -> None:
    if reports_logins:
        careless.claims["auth_time"] = int(time.time()) - 3600
    await page.goto(careless.site)
    await button(page, "Continue with your firm").click()
    await button(page, "Sign out").click()
    await expect(page.get_by_role("status")).to_contain_text("sign out there too")
    await button(page, "Continue with your firm").click()
    told = "still signed in at your firm's" if reports_logins else "Make sure that you are the one"
    await expect(page.get_by_role("alert")).to_contain_text(told)
    if reports_logins:
        careless.claims["auth_time"] = int(time.time())
    await button(page, "Continue with your firm").click()
    await expect(page.locator("#who")).to_have_text("Jo Li · a")
