"""The page remembers what she let the firms read for as long as it remembers the text."""

import pytest
from playwright.async_api import Page, expect

from enbanc.wire.feed import Cancel
from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, hold, press, previewed, sign_in
from tests.gateway.page.test_contracts import APPROVE, CONTRACT
from tests.gateway.page.test_leaks import stored
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER


async def approve(page: Page, rig: Rig) -> str:
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=precedent]").fill(CONTRACT)
    await page.get_by_label("Opening words").fill("The heron")
    await expect(page.locator("#outgoing")).to_contain_text("The heron")
    await button(page, APPROVE).click()
    return await rig.puppet.next_session()


async def leave_and_return(page: Page, rig: Rig) -> None:
    await page.goto(f"{rig.url}/#/draft/{await rig.user.create()}")
    await expect(page.locator("#draft")).to_be_visible()
    await page.go_back()


@pytest.mark.parametrize("change", ["discard", "osprey", "heron"])
async def test_a_contract_that_waits_is_withdrawn_after_a_reload(page: Page, rig: Rig, change: str) -> None:
    waiting = await approve(page, rig)
    await expect(page.locator("#prefill-note")).to_contain_text("reading")
    await page.reload()
    await expect(page.locator("#outgoing")).to_contain_text("osprey")
    assert (await rig.store.sessions.get(waiting)).open
    await (button(page, "Discard it").click() if change == "discard" else hide(page, change))
    await until(lambda: Cancel(waiting, deleted=change == "discard") in rig.puppet.heard)
    assert ("osprey" in await stored(page)) == (change != "discard")


@pytest.mark.parametrize("absence", ["reload", "another draft"])
async def test_a_contract_that_was_read_is_never_called_unsent(page: Page, rig: Rig, absence: str) -> None:
    await rig.puppet.commit(await approve(page, rig), [50])
    await expect(note := page.locator("#prefill-note")).to_have_text("The firms have read the contract.")
    await (page.reload() if absence == "reload" else leave_and_return(page, rig))
    await expect(page.locator("#outgoing")).to_contain_text("osprey")
    assert "did not send" not in await page.locator("#composer").inner_text()
    await expect(note).to_have_text("The firms have read the contract.")
    await hide(page, "osprey")
    await expect(note).to_contain_text("They may have the earlier text")
    await page.reload()
    await expect(note).to_contain_text("They may have the earlier text")


async def test_an_approval_with_no_answer_is_withdrawn_once_it_has_one(page: Page, rig: Rig) -> None:
    held = await hold(page, "POST", "**/v1/prefills*")
    waiting = await approve(page, rig)
    await leave_and_return(page, rig)
    await hide(page, "osprey")
    await previewed(page)
    held.arrive()
    await until(lambda: Cancel(waiting) in rig.puppet.heard)


async def test_an_approval_whose_answer_a_reload_lost_is_not_called_unsent(page: Page, rig: Rig) -> None:
    held = await hold(page, "POST", "**/v1/prefills*")
    await approve(page, rig)
    await page.reload()
    held.lose()
    await expect(button(page, APPROVE)).to_be_visible()
    said = await page.locator("#composer footer").inner_text()
    assert "the firms may have got the contract" in said and "did not send" not in said


async def test_an_approval_whose_answer_a_reload_lost_can_be_discarded(page: Page, rig: Rig) -> None:
    held = await hold(page, "POST", "**/v1/prefills*")
    waiting = await approve(page, rig)
    await page.reload()
    held.lose()
    await button(page, "Discard it").click()
    await page.get_by_label("Opening words").fill("Later words")
    await expect(page.locator("#outgoing")).to_have_text("Later words")
    await until(lambda: Cancel(waiting, deleted=True) in rig.puppet.heard)


async def test_an_approval_that_arrives_after_a_reload_and_a_discard_is_erased(page: Page, rig: Rig) -> None:
    await page.route("**/v1/prefills?prompt=0", lambda _: None)
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=precedent]").fill(CONTRACT)
    async with page.expect_request("**/v1/prefills?prompt=0") as asked:
        await button(page, APPROVE).click()
    request = await asked.value
    late = {"json": request.post_data_json, "headers": request.headers}
    async with page.expect_response(lambda answer: "v1/prefills" in answer.url and answer.status == 404):
        await page.reload()
    await button(page, "Discard it").click()
    await expect(page.locator("[name=precedent]")).to_have_value("")
    await page.reload()
    async with rig.http.post(f"{rig.url}/v1/prefills", **late) as answer:
        waiting = (await answer.json())["id"]
    await until(lambda: Cancel(waiting, deleted=True) in rig.puppet.heard)


async def test_stopping_a_draft_that_waits_withdraws_its_contract(page: Page, rig: Rig) -> None:
    waiting = await approve(page, rig)
    await expect(page.locator("#prefill-note")).to_contain_text("reading")
    await press(page, "Start drafting")
    assert (await rig.store.sessions.get(waiting)).open
    async with page.expect_response("**/cancel*"):
        await button(page, "Stop").click()
    assert not (await rig.store.sessions.get(waiting)).open
