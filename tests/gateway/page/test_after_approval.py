"""What she does to a form after approving it neither ends a Hide nor makes the page forget."""

import pytest
from playwright.async_api import Page, expect

from enbanc.wire.feed import Cancel
from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, previewed, sign_in
from tests.gateway.page.test_approvals import approve
from tests.gateway.page.test_contracts import APPROVE, CONTRACT
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER


async def approve_with_a_hide(page: Page, rig: Rig) -> str:
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=precedent]").fill(CONTRACT)
    await page.locator("[name=matter]").fill("Sale")
    await hide(page, "osprey")
    await previewed(page)
    await button(page, APPROVE).click()
    waiting = await rig.puppet.next_session()
    await expect(page.locator("#prefill-note")).to_contain_text("reading")
    return waiting


async def test_discarding_the_form_ends_no_hide(page: Page, rig: Rig) -> None:
    waiting = await approve_with_a_hide(page, rig)
    await page.reload()
    await button(page, "Discard it").click()
    await until(lambda: Cancel(waiting, deleted=True) in rig.puppet.heard)
    assert (await rig.user.get("/v1/choices", matter="Sale"))["hide"] == ["osprey"]


async def test_taking_the_contract_out_ends_no_hide(page: Page, rig: Rig) -> None:
    waiting = await approve_with_a_hide(page, rig)
    await page.locator("[name=precedent]").fill("")
    await until(lambda: any(Cancel(waiting, deleted=gone) in rig.puppet.heard for gone in (False, True)))
    masked = await rig.user.call("POST", "/v1/masks", json={"prompt": "the osprey", "matter": "Sale"})
    assert masked["prompt"].startswith("the [Name")


@pytest.mark.parametrize("way", ["approved after a reload", "cut and pasted back"])
async def test_an_approved_contract_is_not_called_unsent(page: Page, rig: Rig, way: str) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await (field := page.locator("[name=precedent]")).fill(CONTRACT)
    await page.reload()
    await button(page, APPROVE).click()
    await rig.puppet.commit(await rig.puppet.next_session(), [50])
    await expect(page.locator("#prefill-note")).to_have_text("The firms have read the contract.")
    if way == "cut and pasted back":
        await field.fill("")
        await field.fill(CONTRACT)
        await page.reload()
    await expect(page.locator("#outgoing")).to_contain_text("osprey")
    assert "did not send" not in await page.locator("#composer").inner_text()


@pytest.mark.parametrize(("field", "value"), [("matter", "Sale"), ("opening", "The")])
async def test_a_new_matter_or_an_erased_word_withdraws_what_waits(
    page: Page, rig: Rig, field: str, value: str
) -> None:
    waiting = await approve(page, rig)
    await expect(note := page.locator("#prefill-note")).to_contain_text("reading")
    await page.locator(f"[name={field}]").fill(value)
    assert "They may have the earlier text" in await note.inner_text()
    await until(lambda: Cancel(waiting) in rig.puppet.heard)
