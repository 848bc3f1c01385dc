"""The page's controls for repetition and for the end of a clause."""

from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, clause_is, press, sign_in, start
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


async def test_a_draft_ends_with_its_clause_and_its_successors_keep_her_choices(page: Page, rig: Rig) -> None:
    async def chosen(session: str) -> tuple[float, bool, int]:
        view = await rig.user.get(f"/v1/sessions/{session}")
        return view["frequency_penalty"], view["stop_at_clause_end"], view["rule"]

    await sign_in(page, rig.url, rig.user.key)
    first = await start(page, "The Licensee")
    assert await chosen(first) == (0.2, True, 2)
    sentence = "shall pay the fee within thirty days of the date of each invoice."
    await rig.puppet.commit(first, rig.spell(f"{sentence}\n\n"))
    await expect(page.locator("#draft-state")).to_have_text("Complete")
    await clause_is(page, f"The Licensee {sentence}")
    assert await chosen(await press(page, "Try another seed")) == (0.2, True, 2)
    await button(page, "Edit and continue").click()
    await page.get_by_label("Repetition").select_option("0")
    await page.get_by_label("Stop at the end of the clause").uncheck()
    await page.reload()
    assert await chosen(await press(page, "Continue drafting")) == (0, False, 1)
    await button(page, "Edit and continue").click()
    await expect(page.get_by_label("Stop at the end of the clause")).not_to_be_checked()
