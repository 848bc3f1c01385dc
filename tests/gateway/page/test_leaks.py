"""Nothing of a lawyer's stays in the browser once she has signed out, or has deleted its draft."""

from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in, start
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER


async def stored(page: Page) -> str:
    return await page.evaluate("JSON.stringify([sessionStorage, localStorage])")


async def test_signing_out_ends_every_tab_even_one_that_is_elsewhere(page: Page, rig: Rig) -> None:
    beside, away = await page.context.new_page(), await page.context.new_page()
    for tab in (page, beside, away):
        await sign_in(tab, rig.url, rig.user.key)
        await tab.get_by_label("Opening words").fill("Secret words")
    await away.goto(f"{await rig.gateway()}/docs")
    await button(page, "Sign out").click()
    await expect(button(page, "Sign in")).to_be_visible()  # Until then the page loads itself again.
    await sign_in(page, rig.url, (await rig.client("Grace")).key)
    await expect(page.locator("#who")).to_contain_text("Grace")
    await away.go_back()
    for tab in (beside, away):
        await expect(button(tab, "Sign in")).to_be_visible()
        assert "Secret" not in await stored(tab) and rig.user.key not in await stored(tab)


async def test_back_shows_the_next_user_nothing_that_was_typed(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_role("searchbox").fill("Secret search")
    await start(page, "Secret words")
    await button(page, "Sign out").click()
    await page.locator("[name=key]").fill((await rig.client("Grace")).key)
    await button(page, "Sign in").click()
    await expect(page.locator("#who")).to_contain_text("Grace")
    await page.go_back()
    await expect(page.locator("#history-note")).to_contain_text("Your drafts will appear here")
    typed = "[...document.querySelectorAll('input, textarea')].map((field) => field.value).join()"
    assert "Secret" not in await page.evaluate(typed) + await page.content()


async def test_signing_out_clears_the_screen_while_the_gateway_is_frozen(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await start(page, "Secret words")
    await expect(page.locator("#drafts")).to_contain_text("Secret")
    await page.route("**/*", lambda _: None)
    after = await page.evaluate(
        """() => {
          document.getElementById("sign-out").click();
          return [document.body.textContent, sessionStorage.length + localStorage.length];
        }"""
    )
    assert after == ["You are signed out.", 0]


async def test_an_unsent_edit_goes_with_its_draft_wherever_that_is_deleted(page: Page, rig: Rig) -> None:
    here, elsewhere = await rig.user.create(), await rig.user.create()
    other = await page.context.new_page()
    for tab in (other, page):
        await sign_in(tab, rig.url, rig.user.key)
        for session, words in (elsewhere, "Remote secret"), (here, "Local secret"):
            await expect(tab.locator("#composer")).to_be_visible()
            await tab.goto(f"{rig.url}/#/edit/{session}")
            await expect(tab.get_by_label("The clause so far")).to_have_value("The Licensee")
            await tab.get_by_label("The clause so far").fill(words)
    await page.goto(f"{rig.url}/#/draft/{here}")
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    await expect(page.get_by_role("heading", name="New clause")).to_be_visible()
    await expect(other.locator("#composer-problem")).to_contain_text("has been deleted")
    await other.get_by_label("The clause so far").fill("Local secret, changed")
    for tab in (page, other):
        assert "Local secret" not in await stored(tab) and "Remote secret" in await stored(tab)

    async def forgotten() -> bool:
        return "Remote secret" not in await stored(page)

    await rig.user.call("DELETE", f"/v1/sessions/{elsewhere}")
    await page.reload()
    await until(forgotten)


async def test_a_404_in_another_accounts_tab_leaves_her_edit(page: Page, rig: Rig) -> None:
    hers, deleted = await rig.user.create(), await rig.user.create()
    await sign_in(page, f"{rig.url}/#/edit/{hers}", rig.user.key)
    await expect(page.get_by_label("The clause so far")).to_have_value("The Licensee")
    await page.get_by_label("The clause so far").fill("Unsent words")
    await page.evaluate("heard = []; addEventListener('draft-deleted', ({ detail }) => heard.push(detail))")
    await rig.user.call("DELETE", f"/v1/sessions/{deleted}")
    for session, key in (hers, (await rig.client("Grace")).key), (deleted, rig.user.key):
        tab = await page.context.new_page()
        await sign_in(tab, f"{rig.url}/#/draft/{session}", key)
        await expect(tab.locator("#page-problem")).to_be_visible()

    async def told_by_her_own_tab() -> bool:
        return deleted in await page.evaluate("heard")

    await until(told_by_her_own_tab)
    assert "Unsent words" in await stored(page)
