"""On a slow link, or when an answer is lost, her work stays and the page says only what it knows."""

from pathlib import Path

import docx
import pytest
from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, Held, button, hold, press, previewed, sign_in
from tests.gateway.rig import Rig, until

pytestmark = NEEDS_BROWSER


async def drafts(rig: Rig) -> int:
    return len((await rig.user.get("/v1/sessions"))["data"])


async def start_slowly(page: Page, rig: Rig) -> Held:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The Licensee")
    await previewed(page)
    held = await hold(page, "POST", "**/v1/sessions")
    await button(page, "Start drafting").click()
    await until(held.reached.is_set)
    return held


async def open_file_slowly(page: Page, rig: Rig, folder: Path) -> Held:
    word = docx.Document()
    word.add_paragraph("From the file.").add_run(" Not this.").font.strike = True
    word.save(folder / "a.docx")
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The Licensee")
    await previewed(page)
    held = await hold(page, "POST", "**/v1/documents/text")
    await page.locator("#file").set_input_files(folder / "a.docx")
    await until(held.reached.is_set)
    return held


@pytest.mark.parametrize("changed", [False, True])
async def test_a_start_whose_answers_are_lost_is_found_and_not_doubled(
    page: Page, rig: Rig, changed: bool
) -> None:
    held = await start_slowly(page, rig)
    held.lose()
    await expect(page.locator("#composer-problem")).to_contain_text("may have started")
    held.arrive()
    if changed:
        await page.get_by_label("Opening words").fill("The Licensee ")
        await previewed(page)
        await button(page, "Start drafting").click()
        await expect(page.locator("#composer-problem")).to_contain_text("did start")
        await page.locator("#drafts a").click()
    else:
        await press(page, "Start drafting")
    await expect(page.locator("#opening")).to_have_text("The Licensee")
    await expect(page.locator("#drafts li")).to_have_count(1)
    assert await drafts(rig) == 1


@pytest.mark.parametrize("meanwhile", ["reload", "new clause"])
async def test_a_start_under_way_is_not_called_unsent(page: Page, rig: Rig, meanwhile: str) -> None:
    held = await start_slowly(page, rig)
    await (page.reload() if meanwhile == "reload" else page.get_by_role("link", name="New clause").click())
    await expect(page.get_by_label("Opening words")).to_have_value("The Licensee")
    assert await page.locator("#unsent").is_hidden()
    held.arrive()
    if meanwhile == "reload":
        await expect(page.locator("#composer-problem")).to_contain_text("may have started")
        await press(page, "Start drafting")
    await expect(page.locator("#opening")).to_have_text("The Licensee")
    assert await drafts(rig) == 1


@pytest.mark.parametrize(
    ("typed", "said"),
    [("Another clause", "may have started"), ("The Licensee pays", "has started as a draft")],
)
async def test_a_start_that_ends_late_leaves_her_next_clause_alone(
    page: Page, rig: Rig, typed: str, said: str
) -> None:
    held = await start_slowly(page, rig)
    await page.get_by_role("link", name="New clause").click()
    await page.get_by_label("Opening words").fill(typed)
    held.arrive()
    await expect(page.locator("#composer-problem")).to_contain_text(said)
    await expect(page.get_by_label("Opening words")).to_have_value(typed)
    await expect(page.locator("#drafts li")).to_have_count(1)


@pytest.mark.parametrize(
    ("name", "method", "pattern"),
    [("Edit and continue", "POST", "**/cancel*"), ("Delete", "DELETE", "**/v1/sessions/*")],
)
async def test_a_slow_button_does_not_pull_her_from_her_typing(
    page: Page, rig: Rig, name: str, method: str, pattern: str
) -> None:
    other, session = await rig.user.create("Another"), await rig.user.create()
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    held = await hold(page, method, pattern)
    page.on("dialog", lambda dialog: dialog.accept())
    await button(page, name).click()
    await until(held.reached.is_set)
    await page.goto(f"{rig.url}/#/edit/{other}")
    await page.get_by_label("The clause so far").fill("Half a sent")
    held.arrive()
    await expect(page.locator("#draft-footer [aria-busy=true]")).to_have_count(0)
    assert page.url.endswith(f"#/edit/{other}")


async def test_a_deletion_whose_answer_is_lost_is_not_called_a_failure(page: Page, rig: Rig) -> None:
    await sign_in(page, f"{rig.url}/#/draft/{await rig.user.create()}", rig.user.key)
    await button(page, "Stop").click()
    await expect(page.locator("#draft-state")).to_have_text("Stopped")
    (held := await hold(page, "DELETE", "**/v1/sessions/*")).lose()
    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    await expect(page.locator("#draft-problem")).to_contain_text("may or may not have been deleted")
    held.arrive()
    await expect(page.get_by_role("heading", name="New clause")).to_be_visible()
    await expect(page.locator("#drafts li")).to_have_count(0)


async def test_a_key_whose_answer_is_lost_is_listed_and_a_revoked_one_is_put_away(
    page: Page, rig: Rig
) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Keys").click()
    (held := await hold(page, "POST", "**/v1/keys")).lose()
    await button(page, "Make a key").click()
    await expect(page.locator("#keys [role=alert]")).to_contain_text("If the list shows the new key")
    await expect(page.locator("#keys li", has_text="Made by you")).to_have_count(1)
    held.arrive()
    await page.get_by_label("What is the new key for?").fill("Second")
    await button(page, "Make a key").click()
    await page.locator("#keys li", has_text="Second").get_by_role("button").click()
    await expect(page.get_by_label("Copy your new key")).to_be_hidden()


async def test_a_file_that_is_being_read_holds_the_start_and_waits_in_its_form(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    other = await rig.user.create("Another")
    held = await open_file_slowly(page, rig, tmp_path)
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("a.docx is still being read")
    await page.goto(f"{rig.url}/#/edit/{other}")
    await expect(page.get_by_label("The clause so far")).to_have_value("Another")
    held.arrive()
    await page.get_by_role("link", name="New clause").click()
    await expect(page.locator("[name=precedent]")).to_have_value("From the file.")
    await page.get_by_label("Another name or phrase to hide").fill("Half a na")
    await page.reload()
    await expect(page.locator("#file-remarks")).to_contain_text("Struck-out text is left out")
    await page.locator("[name=precedent]").press("x")
    await expect(page.locator("#file-remarks")).to_be_visible()
    await page.locator("[name=precedent]").fill("Another text altogether")
    await expect(page.locator("#file-remarks")).to_be_hidden()
    await expect(page.get_by_label("Another name or phrase to hide")).to_have_value("Half a na")
    assert await drafts(rig) == 1


async def test_a_reload_names_the_file_that_it_cut_off(page: Page, rig: Rig, tmp_path: Path) -> None:
    held = await open_file_slowly(page, rig, tmp_path)
    await page.reload()
    await expect(page.locator("#composer-problem")).to_contain_text("a.docx")
    held.arrive()


async def test_old_results_do_not_stand_under_a_new_query(page: Page, rig: Rig) -> None:
    await rig.user.create()
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#drafts li")).to_have_count(1)
    held = await hold(page, "GET", "**/v1/sessions?*")
    await page.get_by_role("searchbox").fill("escrow")
    await until(held.reached.is_set)
    assert await page.locator("#drafts li").count() == 0
    await expect(page.locator("#history-note")).to_have_text("Searching…")
    held.arrive()
    await expect(page.locator("#history-note")).to_have_text("No draft matches.")


async def test_a_slow_export_does_not_hold_up_another_drafts(page: Page, rig: Rig) -> None:
    first, second = await rig.user.create(), await rig.user.create("Another")
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    held = await hold(page, "GET", f"**/{first}/export.docx*")
    await button(page, "Export to Word").click()
    await page.locator(f"[href='#/draft/{second}']").click()
    await expect(page.locator("#opening")).to_have_text("Another")
    async with page.expect_download() as download:
        await button(page, "Export to Word").click()
    assert second[:8] in (await download.value).suggested_filename
    held.arrive()


async def test_many_open_drafts_leave_the_browser_its_connections(page: Page, rig: Rig) -> None:
    tabs = [page, await page.context.new_page(), await page.context.new_page()]
    sessions = [[await rig.user.create() for _ in range(3)] for _ in tabs]
    for tab, shown in zip(tabs, sessions, strict=True):
        await sign_in(tab, f"{rig.url}/#/compare/{','.join(shown)}", rig.user.key)
        await expect(tab.locator("#cards .badge")).to_have_text(["Writing"] * 3)
    for tab, shown in reversed(list(zip(tabs, sessions, strict=True))):
        for words in ("shall", "pay"):
            await rig.puppet.commit(shown[0], rig.spell(words))
            await expect(tab.locator("#cards .prose").first).to_contain_text(words)
        await button(tab, "Stop all").click()
        await expect(tab.locator("#cards .badge")).to_have_text(["Stopped"] * 3)
        await expect(tab.locator("#cards .prose").first).to_have_text("The Licensee shall pay")
