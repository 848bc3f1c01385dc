"""The list of drafts keeps up with other tabs and programs, and keeps her place."""

from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


async def ended(rig: Rig, prompt: str) -> str:
    await rig.user.call("POST", f"/v1/sessions/{(session := await rig.user.create(prompt))}/cancel")
    return session


async def test_older_rows_stay_through_a_deletion_and_drafts_made_elsewhere(page: Page, rig: Rig) -> None:
    prompts = [f"Clause {number}" for number in range(43)]
    for prompt in prompts:
        await ended(rig, prompt)
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Show older drafts").click()
    await page.get_by_text("Clause 1", exact=True).click()
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    prompts.remove("Clause 1")
    rows = page.locator("#drafts .preview")
    await expect(rows).to_have_text(prompts[::-1])
    await expect(rows.last).to_be_in_viewport()

    for prompt in (elsewhere := ["From a program", "From her laptop"]):
        await ended(rig, prompt)
    await page.evaluate("dispatchEvent(new Event('focus'))")
    await expect(rows).to_have_text([*prompts, *elsewhere][::-1])
    await expect(rows.last).to_be_in_viewport()
