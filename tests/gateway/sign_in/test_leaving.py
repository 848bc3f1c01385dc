"""Once a lawyer has left a browser, the next person there does not get her drafts."""

import re
import time

import pytest
from playwright.async_api import Page, expect

from tests.client.line import line_to
from tests.gateway.page.browser import ANSWERED, NEEDS_BROWSER, button, hold, settled, sign_in
from tests.gateway.rig import Rig, until
from tests.gateway.sign_in.careless import Careless
from tests.gateway.sign_in.test_flow import next_second

pytestmark = NEEDS_BROWSER
JO, NOT_ASKED = "Jo Li · a", "too old, or has been used"


async def enter(page: Page, site: str) -> None:
    await next_second()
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
    await settled(page)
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
    await enter(other, site)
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


async def tries(page: Page) -> str:
    """Her name, or the refusal, once she is back from the provider."""
    async with page.expect_response("**/finish"):
        await button(page, "Continue with your firm").click()
    return await page.locator("#sign-in-problem, #who").filter(has_text=re.compile(".")).inner_text()


async def test_a_provider_that_does_not_ask_admits_each_fresh_login_once(
    page: Page, careless: Careless
) -> None:
    await page.goto(careless.site)
    careless.claims["auth_time"] = time.time() - 3600
    assert NOT_ASKED in await tries(page)
    careless.claims["auth_time"] = time.time() - 20  # At its portal, before she pressed the button.
    assert await tries(page) == JO
    await button(page, "Sign out").click()
    await expect(page.get_by_role("status")).to_contain_text("sign out there too")
    assert NOT_ASKED in await tries(page)


@pytest.mark.parametrize("key_is", ["pasted", "being checked"])
async def test_a_key_in_another_tabs_form_does_not_outlive_her_sign_out(
    page: Page, rig: Rig, key_is: str
) -> None:
    other = await page.context.new_page()
    await other.goto(rig.url)
    await other.get_by_label("Your key").fill(rig.user.key)
    await sign_in(page, rig.url, rig.user.key)
    held = await hold(other, "GET", "**/v1/me")
    if key_is == "being checked":
        await button(other, "Sign in").press("Enter")
        await until(held.reached.is_set)
    stays = await hold(other, "GET", f"{rig.url}/")  # So the answer still finds the page that asked.
    await button(page, "Sign out").click()
    await expect(other.locator("body")).to_have_text("You are signed out.")
    held.arrive()
    if key_is == "being checked":
        await other.wait_for_function(ANSWERED, arg="v1/me")
    assert "enb-" not in await other.evaluate("JSON.stringify([sessionStorage, localStorage])")
    stays.arrive()
    await expect(other.get_by_label("Your key")).to_have_value("")


async def test_signing_out_with_a_dead_key_asks_before_it_erases_her_text(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("Unsent words")
    await rig.admin.call("POST", f"/v1/admin/users/{(await rig.user.get('/v1/me'))['id']}/revoke")
    await page.get_by_label("Opening words").fill("Unsent words, and more")
    await expect(page.locator("#revoked")).to_be_visible()
    await button(page, "Sign out").click()  # With no listener, the question is declined.
    assert "and more" in await page.evaluate("JSON.stringify(sessionStorage)")
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Sign out").click()
    await expect(button(page, "Sign in")).to_be_visible()
    assert "Unsent" not in await page.evaluate("JSON.stringify(sessionStorage)")


@pytest.mark.parametrize("traces", ["kept", "cleared"])
async def test_whoever_follows_a_closed_tab_must_log_in(page: Page, site: str, traces: str) -> None:
    await enter(page, site)
    if traces == "cleared":  # As if she had logged in at the provider for another application.
        await page.evaluate("localStorage.clear()")
    await page.close()
    await a_new_tab_must_log_in(page, site)


async def test_a_reopened_tab_has_no_key_but_keeps_her_text(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("Unsent words")
    await expect(page.locator("#who")).to_contain_text("Ada")
    await page.goto(f"{rig.url}/health")
    held = await page.evaluate("JSON.stringify(sessionStorage)")
    await page.wait_for_function("Date.now() - performance.timeOrigin > 2000")  # Nobody reopens one faster.
    reopened = await page.context.new_page()
    await reopened.goto(f"{rig.url}/health")
    await reopened.evaluate("(held) => Object.assign(sessionStorage, JSON.parse(held))", held)
    await reopened.goto(rig.url)
    await expect(reopened.locator("#sign-in:visible, #app:visible")).to_have_id("sign-in")
    await sign_in(reopened, rig.url, rig.user.key)
    await expect(reopened.get_by_label("Opening words")).to_have_value("Unsent words")


async def test_an_outage_names_the_account_and_lets_anybody_sign_it_out(page: Page, rig: Rig) -> None:
    await page.goto(rig.url)
    await page.get_by_label("Stay signed in").check()
    await page.get_by_label("Your key").fill(rig.user.key)
    await button(page, "Sign in").click()
    await expect(page.locator("#who")).to_contain_text("Ada")
    await page.route("**/v1/me", lambda route: route.fulfill(status=503))
    await page.reload()
    await expect(page.locator("#sign-in:visible, #resuming:visible")).to_contain_text("Ada is signed in")
    await button(page, "Sign out").click()
    await page.get_by_label("Your key").fill(rig.user.key)
    await button(page, "Sign in").click()
    await expect(page.get_by_role("alert")).to_contain_text("503")
    await expect(page.get_by_label("Your key")).to_have_value("")
    await page.unroute("**/v1/me")
    await page.get_by_label("Your key").fill((await rig.client("Grace")).key)
    await button(page, "Sign in").click()
    await expect(page.locator("#who")).to_contain_text("Grace")


async def test_an_offline_sign_out_with_a_key_waits_for_the_network(page: Page, rig: Rig) -> None:
    async with line_to(rig.url) as line:
        await sign_in(page, line.url, rig.user.key)
        await expect(page.locator("#history-note")).to_contain_text("will appear here")
        line.down = True
        line.cut()
        async with page.expect_event("requestfailed", lambda request: request.url == f"{line.url}/"):
            await button(page, "Sign out").click()
        await expect(page.locator("body")).to_have_text("You are signed out.")
        line.down = False
        await expect(button(page, "Sign in")).to_be_visible()


async def test_a_tab_with_a_dead_key_leaves_another_tabs_new_one(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("Keeps this tab from reloading")
    other, grace = await page.context.new_page(), await rig.client("Grace")
    await other.goto(rig.url)
    await other.get_by_label("Stay signed in").check()
    await other.get_by_label("Your key").fill(grace.key)
    await button(other, "Sign in").click()
    await expect(other.locator("#who")).to_contain_text("Grace")
    await rig.admin.call("POST", f"/v1/admin/users/{(await rig.user.get('/v1/me'))['id']}/revoke")
    await page.reload()
    await expect(button(page, "Sign in")).to_be_visible()
    assert grace.key in await page.evaluate("JSON.stringify(localStorage)")


async def test_another_account_does_not_erase_her_text_unasked(page: Page, rig: Rig, site: str) -> None:
    user = (await rig.user.get("/v1/me"))["id"]
    await sign_in(page, site, rig.user.key)
    await page.get_by_label("Opening words").fill("Unsent words")
    await rig.admin.call("POST", f"/v1/admin/users/{user}/revoke")
    await page.reload()
    await button(page, "Continue with your firm").click()
    await page.get_by_label("Login").fill("jo")
    asked: list[str] = []
    page.once("dialog", lambda dialog: (asked.append(dialog.message), dialog.dismiss())[1])
    await button(page, "Enter").click()
    await expect(page.locator("#sign-in:visible, #app:visible")).to_have_id("sign-in")
    assert "erase that text" in asked[0]
    await page.get_by_label("Your key").fill(await rig.store.accounts.add_key(user))
    await button(page, "Sign in").click()
    await expect(page.get_by_label("Opening words")).to_have_value("Unsent words")


async def test_an_expired_sign_in_keeps_her_text_for_her_next_login(
    page: Page, site: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    await enter(page, site)
    await page.get_by_label("Opening words").fill("Unsent words")
    with monkeypatch.context() as later:
        now = time.time
        later.setattr(time, "time", lambda: now() + 12.1 * 3600)
        await page.get_by_label("Opening words").fill("Unsent words, and more")
        await expect(page.locator("#revoked")).to_be_visible()
        await button(page, "sign in again").click()
        await expect(button(page, "Sign in")).to_be_visible()
    await enter(page, site)
    await expect(page.get_by_label("Opening words")).to_have_value("Unsent words, and more")


async def test_an_expired_key_does_not_stay_signed_in(
    page: Page, rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    user, now = (await rig.user.get("/v1/me"))["id"], time.time
    await page.goto(rig.url)
    await page.get_by_label("Stay signed in").check()
    await page.get_by_label("Your key").fill(await rig.store.accounts.add_key(user, expires_at=now() + 3600))
    await button(page, "Sign in").click()
    await expect(page.locator("#history-note")).to_contain_text("will appear here")
    await settled(page)
    monkeypatch.setattr(time, "time", lambda: now() + 3601)
    await page.get_by_role("searchbox").fill("anything")
    await expect(button(page, "Sign in")).to_be_visible()
    assert "enb-" not in await page.evaluate("JSON.stringify([sessionStorage, localStorage])")
