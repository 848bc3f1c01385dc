"""The page claims only what is so, and starts only what she asked for."""

from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, SELECT, button, press, previewed, sign_in, start
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


async def test_a_deleted_drafts_words_are_not_credited_to_her(page: Page, rig: Rig) -> None:
    first = await rig.user.create()
    await rig.puppet.commit(first, rig.spell("shall pay"))
    await rig.user.call("POST", f"/v1/sessions/{first}/cancel")  # Or the list may notice its deletion first.
    child = await rig.user.create("The Licensee shall pay", parent=first)
    await sign_in(page, f"{rig.url}/#/edit/{first}", rig.user.key)
    await expect(page.locator("#outgoing")).to_have_text("The Licensee shall pay")
    await rig.user.call("DELETE", f"/v1/sessions/{first}")
    await button(page, "Continue drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("has been deleted")
    orphan = await press(page, "Continue drafting")
    for session, account in (orphan, "does not say who wrote it"), (child, "deleted with its record"):
        await rig.puppet.commit(session, rig.spell(session[:4]))
        await page.goto(f"{rig.url}/#/draft/{session}")
        await expect(page.locator("#generated")).to_contain_text(session[:4])
        await page.evaluate(SELECT, ["opening", 13, 18])
        await expect(page.locator("#sources-summary")).to_contain_text(account)
        await expect(page.locator("#parent[href]:visible")).to_have_count(0)


async def test_the_record_of_a_growing_draft_follows_a_failover(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    session = await start(page)
    for server, servers in enumerate(["#0", "#0, #1"]):
        await rig.puppet.commit(session, rig.spell("more"), server=server)
        await expect(page.locator("#sources-firms td").last).to_have_text(servers)


async def test_a_running_draft_that_is_deleted_elsewhere_leaves_the_list(page: Page, rig: Rig) -> None:
    session = await rig.user.create()
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#drafts li")).to_have_count(1)
    await rig.user.call("DELETE", f"/v1/sessions/{session}")
    await expect(page.locator("#drafts li")).to_have_count(0)


async def test_a_denied_clipboard_is_not_blamed_on_the_server(page: Page, rig: Rig) -> None:
    await page.context.clear_permissions()
    await page.context.grant_permissions([])
    await sign_in(page, f"{rig.url}/#/draft/{await rig.user.create()}", rig.user.key)
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_contain_text("did not let the page copy")


async def test_only_a_button_or_ctrl_enter_starts_and_only_with_words(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("\u200b")
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("Write the clause's first words")
    await page.get_by_label("Opening words").fill("The Licensee")
    await page.evaluate("submits = 0; addEventListener('submit', () => submits++)")
    for field in ("matter", "masked", "seed"):
        await page.locator(f"[name={field}]").press("Enter")
    assert await page.evaluate("submits") == 0


async def test_alternatives_go_on_from_the_largest_seed(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The Licensee")
    await page.get_by_label("Seed").fill(str(2**53 - 1))
    await previewed(page)
    await button(page, "Three alternatives").click()
    await expect(page.locator("#cards .card")).to_have_count(3)
    assert {each["seed"] for each in (await rig.user.get("/v1/sessions"))["data"]} == {2**53 - 1, 0, 1}


async def test_a_refusal_on_the_status_page_has_one_full_stop(page: Page, rig: Rig) -> None:
    refusal = {"error": {"message": "The store did not answer.", "code": "store_unavailable"}}
    await page.route("**/v1/admin/status", lambda route: route.fulfill(status=503, json=refusal))
    await sign_in(page, f"{rig.url}/status", rig.admin.key)
    await expect(page.locator("#stale")).to_contain_text("did not answer. The gateway")
