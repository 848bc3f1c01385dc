"""A release on the page takes back no Hide that she has made since she chose it."""

import asyncio

import pytest
from playwright.async_api import Page, Route, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, hold, press, previewed, sign_in
from tests.gateway.page.test_previews import NAME, drafts, sent
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER
TEXT = f"{NAME} shall pay"


async def release_in_form(page: Page, rig: Rig, parent_matter: str | None, matter: str) -> None:
    """The name was hidden before: in the parent if there is one, or else in the matter."""
    first = await rig.user.create(NAME, matter=parent_matter or matter, mask={"hide": [NAME]})
    await sign_in(page, rig.url if parent_matter is None else f"{rig.url}/#/edit/{first}", rig.user.key)
    await page.locator("[name=opening]").fill(TEXT)
    await page.locator("[name=matter]").fill(matter)
    await expect(page.locator("#outgoing")).to_contain_text("] shall pay")
    await previewed(page)
    await page.locator("#masks .release", has_text=NAME).click()
    await expect(page.locator("#outgoing")).to_have_text(TEXT)
    await previewed(page)


async def three_alternatives(page: Page) -> None:
    await page.locator("#composer").get_by_role("button", name="Three alternatives").click()


async def is_hidden_in_matter(rig: Rig) -> bool:
    masking = await rig.user.call("POST", "/v1/masks", json={"prompt": TEXT, "matter": "Sale"})
    return NAME not in masking["prompt"]


@pytest.mark.parametrize(("parent_matter", "matter"), [(None, "Sale"), ("Sale", "")])
async def test_later_alternatives_take_back_no_hide(
    page: Page, rig: Rig, parent_matter: str | None, matter: str
) -> None:
    await release_in_form(page, rig, parent_matter, matter)
    slow = await hold(page, "POST", "**/v1/sessions")
    await three_alternatives(page)
    await slow.reached.wait()
    await rig.user.create(NAME, matter="Sale", mask={"hide": [NAME]})
    slow.arrive()
    await page.wait_for_url(lambda url: "#/draft/" in url or "#/compare/" in url)
    assert await drafts(rig) == 3
    assert await is_hidden_in_matter(rig)
    await expect(page.get_by_text("Only 1 of the 3 are here. The others were not sent")).to_be_visible()


@pytest.mark.parametrize(
    ("parent_matter", "matter"), [(None, "Sale"), ("Sale", "Sale"), ("Lease", "Sale"), ("Sale", ""), ("", "")]
)
async def test_a_release_holds_for_all_three_alternatives(
    page: Page, rig: Rig, parent_matter: str | None, matter: str
) -> None:
    await release_in_form(page, rig, parent_matter, matter)
    await three_alternatives(page)
    await page.wait_for_url(lambda url: "#/draft/" in url or "#/compare/" in url)
    *started, _ = (await rig.user.get("/v1/sessions"))["data"]
    assert [await sent(rig, each["id"]) for each in started] == [TEXT] * 3


@pytest.mark.parametrize("then", ["starts", "types on", "reloads", "releases another"])
async def test_a_release_in_an_unsent_form_spares_a_later_hide(page: Page, rig: Rig, then: str) -> None:
    await release_in_form(page, rig, None, "Sale")
    await rig.user.create(NAME, matter="Sale", mask={"hide": [NAME, "pay"]})
    if then == "starts":
        await button(page, "Start drafting").click()
        await expect(page.locator("#composer-problem")).to_contain_text("Nothing was sent")
    elif then == "reloads":
        await page.reload()
    else:
        await page.locator("[name=opening]").fill(f"{TEXT} it")
    await expect(page.locator("#outgoing")).to_contain_text("[Party 1] shall [Name 1]")
    if then == "releases another":
        await page.locator("#masks .release", has_text="pay").click()
        await expect(page.locator("#outgoing")).to_contain_text("[Party 1] shall pay")
    await previewed(page)
    assert NAME not in await sent(rig, await press(page, "Start drafting"))
    assert await is_hidden_in_matter(rig)


async def test_she_can_release_again_once_she_has_seen_the_later_hide(page: Page, rig: Rig) -> None:
    await release_in_form(page, rig, None, "Lease")
    await rig.user.create(NAME, matter="Sale", mask={"hide": [NAME]})
    await page.locator("[name=matter]").fill("Sale")
    await expect(page.locator("#outgoing")).to_have_text("[Party 1] shall pay")
    await page.locator("#masks .release", has_text=NAME).click()
    await expect(page.locator("#outgoing")).to_have_text(TEXT)
    assert await sent(rig, await press(page, "Start drafting")) == TEXT


async def test_another_seed_that_is_held_up_takes_back_no_hide(page: Page, rig: Rig) -> None:
    parent = await rig.user.create(NAME, matter="Sale", mask=True)
    draft = await rig.user.create(TEXT, parent=parent, mask={"release": [NAME]})
    await sign_in(page, f"{rig.url}/#/draft/{draft}", rig.user.key)
    starts: asyncio.Queue[Route] = asyncio.Queue()
    await page.route("**/v1/sessions", lambda route: starts.put_nowait(route))
    await button(page, "Try another seed").click()
    unsent = await starts.get()
    await rig.user.create(NAME, matter="Sale", mask={"hide": [NAME]})
    async with page.expect_response("**/v1/sessions") as answer:
        await unsent.continue_()
    assert (await answer.value).status == 409
    await expect(page.locator("#would-get")).to_have_text("[Party 1] shall pay")
