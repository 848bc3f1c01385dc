"""No Hide ends, and nothing that she typed goes, unless she was asked first."""

import asyncio

import pytest
from playwright.async_api import Dialog, Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, press, sign_in
from tests.gateway.page.test_contracts import NEXT
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER


async def decline_to_delete(page: Page, rig: Rig, session: str) -> str:
    """Returns the question."""
    asked = asyncio.Queue[str]()

    async def decline(dialog: Dialog) -> None:
        await dialog.dismiss()
        asked.put_nowait(dialog.message)

    await page.goto(f"{rig.url}/#/")
    await expect(page.locator("#composer")).to_be_visible()
    await page.goto(f"{rig.url}/#/draft/{session}")
    page.once("dialog", decline)
    await button(page, "Delete").click()
    async with asyncio.timeout(60):
        return await asked.get()


async def enter(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#composer")).to_be_visible()


async def test_she_is_asked_before_a_matters_last_draft_takes_its_hides(page: Page, rig: Rig) -> None:
    first = await rig.user.create("The fees", matter="Sale")
    second = await rig.user.create("The osprey", matter="Sale", mask={"hide": ["osprey"]})
    await enter(page, rig)
    assert "osprey" not in await decline_to_delete(page, rig, second)
    await rig.user.call("DELETE", f"/v1/sessions/{second}")
    question = await decline_to_delete(page, rig, first)
    assert "If this is the last draft of “Sale”, deleting it also forgets that you hid “osprey”" in question
    await page.get_by_role("link", name="New clause").click()
    await page.locator("[name=matter]").fill("Sale")
    await page.get_by_label("Opening words").fill("The osprey")
    await expect(page.locator("#outgoing")).to_have_text("The [Name 1]")


@pytest.mark.parametrize("matter", ["Sale", ""])
async def test_she_is_asked_about_hides_though_the_gateway_is_away(page: Page, rig: Rig, matter: str) -> None:
    only = await rig.user.create("The osprey", matter=matter, mask={"hide": ["osprey"]})
    await enter(page, rig)
    await page.route(lambda url: "/v1/masks" in url or "/v1/sessions?" in url, lambda route: route.abort())
    assert "forgets that you hid “osprey”" in await decline_to_delete(page, rig, only)


async def test_she_is_asked_before_an_edit_or_unsent_words_go_with_a_draft(page: Page, rig: Rig) -> None:
    first = await rig.user.create("Pay in 30 days.\n\nFees", clause_start=17, mask=True)
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    await button(page, NEXT).click()
    await page.locator("[name=precedent]").fill("Pay in 60 days.")
    await page.get_by_label("Opening words").fill("Term")
    assert f"typed under “{NEXT}” and did not send is erased" in await decline_to_delete(page, rig, first)
    await button(page, NEXT).click()
    await expect(page.locator("#outgoing")).to_have_text("Pay in 60 days. Term")
    second = await press(page, "Start drafting")
    assert "with any change that you made for it" in await decline_to_delete(page, rig, second)
    assert NEXT not in await decline_to_delete(page, rig, first)


async def test_a_paste_too_large_to_keep_takes_nothing_else_with_it(page: Page, rig: Rig) -> None:
    await enter(page, rig)
    await page.get_by_label("Opening words").fill("Her own words")
    await (contract := page.locator("[name=precedent]")).evaluate(
        """(field) => {
          [field.hidden, field.value] = [true, "The fees are due now.\\n".repeat(270_000)];
          field.form.dispatchEvent(new Event("input"));
        }"""
    )
    await page.goto(f"{rig.url}/#/draft/{await rig.user.create()}")
    await expect(page.locator("#draft")).to_be_visible()
    await page.get_by_role("link", name="New clause").click()
    await expect(page.locator("#composer")).to_be_visible()
    assert await contract.evaluate("(field) => field.value.length") == 22 * 270_000
    asked: list[str] = []
    page.on("dialog", lambda dialog: asked.append(dialog.type) or dialog.accept())
    await page.reload()
    await expect(page.get_by_label("Opening words")).to_have_value("Her own words")
    assert asked == ["beforeunload"]
