"""The firms get what the page showed, and no choice that it did not show."""

import pytest
from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, hold, press, previewed, sign_in
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER
NAME = "Quillon Widgets Ltd"


async def sent(rig: Rig, session: str) -> str:
    return rig.puppet.tokenizer.decode((await rig.store.sessions.get(session)).prompt)


async def drafts(rig: Rig) -> int:
    return len((await rig.user.get("/v1/sessions"))["data"])


async def test_a_second_term_never_takes_a_similar_one_back(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("Goods for r&d labs (code rd) cost $7,000 or $70.00 and")
    for term in ("r&d", "rd"):
        await hide(page, term)
    await previewed(page)
    for amount in ("$7,000", "$70.00"):
        await page.locator("#masks .release", has_text=amount).click()
        await previewed(page)
    session = await press(page, "Start drafting")
    assert await sent(rig, session) == "Goods for [Name 1] labs (code [Name 2]) cost $7,000 or $70.00 and"


@pytest.mark.parametrize("starter", ["Start drafting", "Three alternatives", "Continue drafting"])
async def test_a_release_made_elsewhere_stops_the_start(page: Page, rig: Rig, starter: str) -> None:
    earlier = await rig.user.create(f"{NAME} shall", matter="Sale", mask=True)
    await sign_in(page, f"{rig.url}/#/edit/{earlier}" if "Continue" in starter else rig.url, rig.user.key)
    await page.locator("[name=opening]").fill(f"{NAME} shall pay")
    await page.locator("[name=matter]").fill("Sale")
    await previewed(page)
    await expect(page.locator("#outgoing")).to_have_text("[Party 1] shall pay")
    await rig.user.create(NAME, matter="Sale", mask={"release": [NAME]})
    async with page.expect_response("**/v1/sessions") as answer:
        await page.locator("#composer").get_by_role("button", name=starter).click()
    assert (await answer.value).status == 409
    await expect(page.locator("#composer-problem")).to_contain_text("Nothing was sent")
    await expect(page.locator("#outgoing")).to_have_text(f"{NAME} shall pay")
    assert await drafts(rig) == 2
    await page.locator("#masks button", has_text=NAME).click()
    session = await press(page, starter.replace("Three alternatives", "Start drafting"))
    assert await sent(rig, session) == "[Party 1] shall pay"


async def test_a_start_that_overtakes_its_preview_waits_for_her(page: Page, rig: Rig) -> None:
    await rig.user.create("The osprey", matter="Sale", mask={"hide": ["osprey"]})
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=matter]").fill("Sale")
    await page.get_by_label("Opening words").fill("The osprey deal")
    await expect(page.locator("#outgoing")).to_have_text("The [Name 1] deal")
    slow = await hold(page, "POST", "**/v1/masks")
    await page.locator("[name=matter]").fill("Lease")
    await page.keyboard.press("Control+Enter")
    slow.arrive()
    await expect(page.locator("#composer-problem:visible, #draft:visible")).to_contain_text(
        "Nothing was sent"
    )
    await expect(page.locator("#outgoing")).to_have_text("The osprey deal")
    assert await drafts(rig) == 1


async def test_another_seed_shows_what_has_changed_before_it_is_sent(page: Page, rig: Rig) -> None:
    first = await rig.user.create(f"{NAME} shall", matter="Sale", mask=True)
    await rig.user.create(NAME, matter="Sale", mask={"release": [NAME]})
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    await button(page, "Try another seed").click()
    await expect(page.locator("#draft-problem")).to_contain_text("Nothing was sent")
    await expect(page.locator("#would-get")).to_have_text(f"{NAME} shall")
    assert await drafts(rig) == 2
    assert await sent(rig, await press(page, "Try another seed")) == f"{NAME} shall"


@pytest.mark.parametrize("releaser", ["parent", "continuation"])
async def test_another_seed_does_not_repeat_a_release_over_a_later_hide(
    page: Page, rig: Rig, releaser: str
) -> None:
    masks = {"parent": True, "continuation": True, releaser: {"release": [NAME]}}
    parent = await rig.user.create(f"{NAME} shall", matter="Sale", mask=masks["parent"])
    draft = await rig.user.create(f"{NAME} shall pay", parent=parent, mask=masks["continuation"])
    await sign_in(page, f"{rig.url}/#/draft/{draft}", rig.user.key)
    assert await sent(rig, await press(page, "Try another seed")) == f"{NAME} shall pay"
    await rig.user.create(NAME, matter="Sale", mask={"hide": [NAME]})
    await button(page, "Try another seed").click()
    await expect(page.locator("#would-get")).to_have_text("[Party 1] shall pay")
    assert await sent(rig, await press(page, "Try another seed")) == "[Party 1] shall pay"


async def test_a_release_goes_with_its_words(page: Page, rig: Rig) -> None:
    await rig.user.create(NAME, matter="Secret", mask={"hide": [NAME]})
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill(f"{NAME} shall")
    await page.locator("#masks button", has_text=NAME).click()
    await expect(page.locator("#outgoing")).to_have_text(f"{NAME} shall")
    await page.get_by_label("Opening words").fill("The Buyer shall")
    await page.locator("[name=matter]").fill("Secret")
    await press(page, "Start drafting")
    later = await rig.user.call("POST", "/v1/masks", json={"prompt": f"{NAME} is", "matter": "Secret"})
    assert later["prompt"] == "[Party 1] is"


async def test_a_choice_that_the_gateway_refuses_can_be_taken_back(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill(f"{NAME} shall")
    await page.get_by_label("Another name or phrase to hide").evaluate("(box) => box.maxLength = 9999")
    await hide(page, "long " * 250)
    await expect(page.locator("#masking-problem")).to_contain_text("Take a choice back")
    await page.locator("#masks button", has_text="long long").click()
    assert await sent(rig, await press(page, "Start drafting")) == "[Party 1] shall"


async def test_another_seed_does_not_warn_of_an_inherited_term(page: Page, rig: Rig) -> None:
    parent = await rig.user.create("The osprey shall", mask={"hide": ["osprey"]})
    await sign_in(page, f"{rig.url}/#/draft/{await rig.user.create('It shall', parent=parent)}", rig.user.key)
    await press(page, "Try another seed")
    await expect(page.locator("#draft-state")).to_have_text("Writing")
    await expect(page.locator("#draft-problem")).to_be_hidden()


async def test_a_long_link_can_be_released(page: Page, rig: Rig) -> None:
    link = "https://files.example.org/" + "folder/" * 40 + "deed"
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=matter]").fill("Sale")
    await page.get_by_label("Opening words").fill(f"See {link} and")
    await page.locator("#masks button", has_text="example.org").click()
    assert await sent(rig, await press(page, "Start drafting")) == f"See {link} and"


async def test_a_continuation_does_not_bring_back_details_that_she_removed(page: Page, rig: Rig) -> None:
    first = await rig.user.create(f"{NAME} shall pay £45,000", matter="Sale", mask=True)
    await sign_in(page, f"{rig.url}/#/edit/{first}", rig.user.key)
    await page.get_by_label("The clause so far").fill("The Tenant shall pay")
    await page.locator("[name=matter]").fill("Lease")
    await rig.puppet.commit(
        await press(page, "Continue drafting"), rig.spell("[Amount 1] to [Party 1] today")
    )
    await expect(page.locator("#generated")).to_have_text("[Amount 1] to [Party 1] today")


async def test_a_hide_outlasts_the_draft_that_made_it(page: Page, rig: Rig) -> None:
    await rig.user.create(NAME, matter="Sale", mask={"release": [NAME]})
    hiding = await rig.user.create(f"{NAME} shall", mask={"hide": [NAME]})
    await rig.user.call("POST", f"/v1/sessions/{hiding}/cancel")  # Or its deletion may abort the last start.
    await sign_in(page, f"{rig.url}/#/edit/{hiding}", rig.user.key)
    await page.get_by_label("The clause so far").fill(f"{NAME} shall pay")
    await page.locator("[name=matter]").fill("Sale")
    await press(page, "Continue drafting")
    await button(page, "Edit and continue").click()
    middle = await press(page, "Continue drafting")
    await rig.user.call("DELETE", f"/v1/sessions/{hiding}")
    for session in (middle, await press(page, "Try another seed")):
        assert await sent(rig, session) == "[Party 1] shall pay"
