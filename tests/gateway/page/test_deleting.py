"""No Hide ends, and nothing that she typed goes, unless she was asked first."""

import asyncio

import pytest
from playwright.async_api import Dialog, Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, press, sign_in
from tests.gateway.page.test_contracts import NEXT
from tests.gateway.page.test_previews import sent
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


@pytest.mark.parametrize("matter", ["Sale", ""])
async def test_a_hide_outlasts_its_draft_until_she_erases_the_choices(
    page: Page, rig: Rig, matter: str
) -> None:
    only = await rig.user.create("The osprey", matter=matter, mask={"hide": ["osprey"]})
    await enter(page, rig)
    assert "Any term that you hid is kept" in await decline_to_delete(page, rig, only)
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    await expect(page.locator("#composer")).to_be_visible()
    await page.locator("[name=matter]").fill(matter)
    await page.get_by_label("Opening words").fill("The osprey and the heron")
    await expect(page.locator("#outgoing")).to_have_text("The [Name 1] and the heron")

    async def agree_after_another_hide(dialog: Dialog) -> None:
        asked.append(dialog.message)
        await rig.user.create(matter=matter, mask={"hide": ["heron"]})
        await dialog.accept()

    asked: list[str] = []
    page.once("dialog", agree_after_another_hide)
    await button(page, "Erase this matter’s choices").click()
    await expect(page.locator("#outgoing")).to_have_text("The osprey and the [Name 1]")
    await expect(page.locator("#composer-problem")).to_have_text("Those choices are erased.")
    assert "You hid “osprey”." in asked[0]


async def next_clause_with_a_hide(page: Page, rig: Rig, first: str) -> None:
    """She hides a term in the clause after `first`, and goes back to begin another."""
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    await button(page, NEXT).click()
    await page.locator("[name=masked]").check()
    await page.get_by_label("Opening words").fill("Notices")
    await hide(page, "saffron")
    await press(page, "Start drafting")
    await page.goto(f"{rig.url}/#/draft/{first}")
    await expect(page.locator("#clause")).to_contain_text("Fees")
    await button(page, NEXT).click()
    await page.get_by_label("Opening words").fill("Term")


async def test_a_deletion_in_another_tab_unhides_no_term_of_a_sibling(page: Page, rig: Rig) -> None:
    first = await rig.user.create("Pay for the saffron.\n\nFees", clause_start=22, mask=True)
    await next_clause_with_a_hide(page, rig, first)
    await expect(page.locator("#outgoing")).to_contain_text("Pay for the [Name 1].")
    other = await page.context.new_page()
    await sign_in(other, f"{rig.url}/#/draft/{first}", rig.user.key)
    other.once("dialog", lambda dialog: dialog.accept())
    await button(other, "Delete").click()
    await expect(page.locator("#composer-problem")).to_contain_text("has been deleted")
    assert "saffron" not in await sent(rig, await press(page, "Start drafting"))


async def test_the_next_clause_after_an_unmasked_draft_heeds_the_matters_hides(page: Page, rig: Rig) -> None:
    contract = "Quillon Ltd sells the saffron.\n\n"
    first = await rig.user.create(f"{contract}Fees", clause_start=len(contract), matter="Sale", mask=False)
    await next_clause_with_a_hide(page, rig, first)
    assert (await sent(rig, await press(page, "Start drafting"))).startswith("[Party 1] sells the [Name 1].")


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
