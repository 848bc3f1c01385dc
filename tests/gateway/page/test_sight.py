"""What she needs is on screen, true and in her words, and no work is lost or doubled. At each size."""

import io
from pathlib import Path

import docx
import pytest
from playwright.async_api import Locator, Page, expect

from tests.client.line import line_to
from tests.gateway.page.browser import (
    NEEDS_BROWSER,
    SELECT,
    button,
    clause_is,
    press,
    previewed,
    sign_in,
    start,
)
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER
LONG = "The Licensee shall keep full and true records of all that it sells. " * 120
UNCOVERED = """(box) => {
  const line = [...box.getClientRects()].at(-1);
  const top = document.elementFromPoint(line.left + line.width / 2, line.bottom - 4);
  return box.contains(top);
}"""


@pytest.fixture(autouse=True, params=[(1440, 900), (390, 700)], ids=["desktop", "phone"])
async def size(page: Page, request: pytest.FixtureRequest) -> None:
    await page.set_viewport_size(dict(zip(("width", "height"), request.param, strict=True)))


async def seen(locator: Locator, text: str = "") -> None:
    """Its last line is in the window, with nothing on top of it, and the page does not scroll sideways."""
    await expect(locator).to_be_visible()
    await expect(locator).to_contain_text(text)
    await locator.page.wait_for_function(UNCOVERED, arg=await locator.element_handle())
    assert await locator.page.evaluate("document.documentElement.scrollWidth <= innerWidth")


async def count(rig: Rig) -> int:
    return len((await rig.user.get("/v1/sessions"))["data"])


async def test_refusals_say_what_to_do(page: Page, rig: Rig) -> None:
    await sign_in(page, await rig.gateway(max_prompt_tokens=1000), rig.user.key)
    problem = page.locator("#composer-problem")
    await button(page, "Start drafting").click()
    await seen(problem, "Write the clause's first words")
    await page.locator("[name=precedent]").fill("word " * 1500)
    await page.get_by_label("Opening words").fill("The")
    await page.keyboard.press("Control+Enter")
    await seen(problem, "too long for the models. Cut about 510 words")
    await page.locator("[name=precedent]").fill("")
    await expect(problem).to_be_hidden()
    await previewed(page)
    for seed in ("seven", "9" * 16):
        await page.get_by_label("Seed").fill(seed)
        await button(page, "Start drafting").click()
        await seen(problem, "The seed must be a whole number")
        await expect(page.get_by_label("Seed")).to_be_focused()
    await page.get_by_label("Seed").fill("")
    await page.locator("[name=matter]").fill("1042\tSale")
    session = await start(page)
    await expect(page.locator("#draft-title")).to_have_text("1042 Sale")

    await button(page, "Edit and continue").click()
    await page.get_by_label("The clause so far").fill("The Licensee must")
    await expect(page.locator("#drafts .badge")).to_have_text("Stopped")  # The list no longer watches it.
    await rig.user.call("DELETE", f"/v1/sessions/{session}")
    await button(page, "Continue drafting").click()
    await seen(problem, "has been deleted")
    await press(page, "Continue drafting")
    await clause_is(page, "The Licensee must")


async def test_new_words_the_form_and_the_focus_stay_in_view(page: Page, rig: Rig) -> None:
    short, first = await rig.user.create("An old one"), await rig.user.create(LONG.strip())
    await sign_in(page, f"{rig.url}/#/draft/{first}", rig.user.key)
    await button(page, "Edit and continue").click()
    await expect(page.get_by_label("The clause so far")).to_be_focused()
    await seen(page.get_by_label("The clause so far"))
    await seen(button(page, "Continue drafting"))
    second = await press(page, "Continue drafting")
    await expect(page.locator("#draft-title")).to_be_focused()
    for words in ("first " * 90 + "one", "second " * 90 + "two"):
        await rig.puppet.commit(second, rig.spell(words))
        await seen(page.locator("#generated"), words)
        await page.reload()
        await seen(page.locator("#generated"), words)
    await page.evaluate(SELECT, ["generated", 1, 6])
    await seen(page.locator("#sources-summary"), "1 selected word")
    await page.evaluate("getSelection().empty()")
    await button(page, "Stop").click()
    await expect(button(page, "Edit and continue")).to_be_focused()

    await page.locator(f"[href='#/draft/{short}']").click()
    await seen(page.locator("#opening"), "An old one")
    await page.get_by_role("link", name="New clause").click()
    await seen(page.get_by_label("Opening words"))


async def test_nothing_stays_that_is_no_longer_true(page: Page, rig: Rig) -> None:
    async with line_to(rig.url) as line:
        await sign_in(page, line.url, rig.user.key)
        session = await start(page, "Indemnity of the Licensee")
        await rig.puppet.commit(session, rig.spell("shall"))
        await expect(page.locator("#sources-firms tr")).to_have_count(3)
        for end, quote in (4, "Inde"), (12, "Indemnity of"):
            await page.evaluate(SELECT, ["opening", 0, end])
            await expect(page.locator("#sources-quote")).to_have_text(quote)
        await page.evaluate("getSelection().empty()")

        line.down = True
        line.cut()
        await page.get_by_role("searchbox").fill("nothing")
        await expect(page.locator("#history-note")).to_contain_text("Trying again")
        await button(page, "Stop").click()
        await seen(page.locator("#draft-problem"), "is still being written")
        line.down = False
        await expect(page.locator("#draft-state")).to_have_text("Stopped")
        await expect(page.locator("#draft-problem")).to_be_hidden()
        await expect(page.locator("#history-note")).to_have_text("No draft matches.")

        line.down = True
        line.cut()
        await button(page, "Export to Word").click()
        await seen(page.locator("#draft-problem"), "could not be reached")
        line.down = False
        await seen(page.locator("#draft-problem"), "try again now")

        await rig.user.call("DELETE", f"/v1/sessions/{await press(page, 'Try another seed')}")
        await seen(page.locator("#page-problem"), "deleted")
        await expect(page.locator("#draft")).to_be_hidden()


async def test_her_work_is_neither_lost_nor_doubled(page: Page, rig: Rig) -> None:
    await sign_in(page, await rig.gateway(admission_wait_s=60), rig.user.key)
    rig.puppet.report(["firm-01"])
    await page.get_by_label("Opening words").fill("The Licensee")
    await previewed(page)
    await button(page, "Start drafting").click()
    await seen(page.locator("#composer-problem"), "Waiting")
    await page.get_by_label("Opening words").fill("The Licensee, meanwhile")
    rig.puppet.report([])
    await seen(page.locator("#draft-problem"), "still in the form")

    box = await button(page, "Try another seed").bounding_box()
    retried = await press(page, "Try another seed")
    await expect(page.locator("#drafts li")).to_have_count(2)
    await page.mouse.move(box["x"] + 9, box["y"] + 9)
    await page.mouse.down(click_count=2)  # A double click's second half, which finds the new draft's button.
    await page.mouse.up(click_count=2)
    await rig.puppet.commit(retried, [rig.puppet.roster.vocabulary.eos])
    await seen(page.locator("#draft-notice"), "The models added nothing")
    assert await count(rig) == 2

    await button(page, "Edit and continue").click()
    await expect(page.locator("#complete")).to_be_visible()
    await page.get_by_label("The clause so far").fill("An abandoned edit")
    await page.go_back()
    await button(page, "Edit and continue").click()
    await seen(page.locator("#unsent"), "did not send")
    await button(page, "Discard it").click()
    await expect(page.get_by_label("The clause so far")).to_have_value("The Licensee")

    await page.get_by_role("link", name="New clause").click()
    await expect(page.get_by_label("Opening words")).to_have_value("The Licensee, meanwhile")
    await rig.admin.call("POST", f"/v1/admin/users/{(await rig.user.get('/v1/me'))['id']}/revoke")
    await button(page, "Start drafting").click()
    await seen(page.locator("#revoked"), "no longer works")
    await expect(page.get_by_label("Opening words")).to_have_value("The Licensee, meanwhile")


async def test_precedents_from_a_file_and_the_consortium(page: Page, rig: Rig, tmp_path: Path) -> None:
    word, file = docx.Document(), io.BytesIO()
    word.add_paragraph("From a “Word” file.", "List Number").add_run(" Not this.").font.strike = True
    word.save(file)
    for title, text in ("Escrow", "Source code is deposited."), ("Notices", "Each notice is in writing."):
        await rig.admin.call("POST", "/v1/admin/precedents", 201, json={"title": title, "text": text})
    await sign_in(page, rig.url, rig.user.key)
    precedent = page.locator("[name=precedent]")
    await expect(precedent).to_be_visible()  # Setting a file waits for nothing.
    for content in (b"%PDF-1.7", file.getvalue()):
        (tmp_path / "a.docx").write_bytes(content)
        await page.locator("#file").set_input_files(tmp_path / "a.docx")
        if content.startswith(b"%"):
            await seen(page.locator("#composer-problem"), "not a Word document")
    await expect(precedent).to_have_value("1. From a “Word” file.")
    await seen(page.locator("#file-remarks"), "Check the text against a.docx. Struck-out text is left out.")

    await button(page, "Choose a published precedent").click()
    await expect(page.locator("#published-list li")).to_have_count(2)
    await page.get_by_label("Search the published precedents").fill("writing")
    await expect(page.locator("#published-list strong")).to_have_text(["Notices"])
    page.once("dialog", lambda dialog: dialog.accept())
    await page.locator("#published-list button").click()
    await expect(precedent).to_have_value("Each notice is in writing.")
    await expect(page.locator("#file-remarks")).to_be_hidden()
    await start(page, "A notice")
    await page.get_by_role("searchbox").fill("WRITING")
    await expect(page.locator("#drafts mark")).to_have_text("writing")
    await expect(page.locator("#drafts .preview")).to_contain_text("notice is in writing")


async def test_three_alternatives(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The Licensee")
    await previewed(page)
    await button(page, "Three alternatives").dblclick()
    await page.wait_for_url("**/#/compare/*")
    sessions = page.url.rpartition("/")[2].split(",")
    for session, word in zip(sessions, ("pays", "sells", "waits"), strict=True):
        await rig.puppet.commit(session, rig.spell(word))
    for _ in range(2):
        texts = ["The Licensee pays", "The Licensee sells", "The Licensee waits"]
        await expect(page.locator("#cards .prose")).to_have_text(texts)
        await seen(page.locator("#cards .prose").first)
        await page.reload()
    await button(page, "Choose this one").nth(1).click()
    await clause_is(page, "The Licensee sells")
    listed = (await rig.user.get("/v1/sessions"))["data"]
    assert [session["state"] for session in listed] == ["cancelled", "running", "cancelled"]
    assert len({session["seed"] for session in listed}) == 3


async def test_she_sees_and_changes_what_the_firms_get(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    outgoing = page.locator("#outgoing")
    await page.locator("[name=matter]").fill("Sale")
    await page.get_by_label("Opening words").fill("Quillon Ltd pays $900 for the heron to")
    await expect(outgoing).to_have_text("[Party 1] pays [Amount 1] for the heron to")
    if page.viewport_size["width"] < 1200:
        await button(page, "2 terms hidden: see what the firms will get").click()
    await seen(outgoing)
    await page.locator("#masks button", has_text="$900").click()
    await page.get_by_label("Another name or phrase to hide").fill("Heron")
    await page.keyboard.press("Enter")
    await expect(outgoing).to_have_text("[Party 1] pays $900 for the [Name 1] to")
    first = await press(page, "Start drafting")
    await rig.puppet.commit(first, rig.spell("[Party 1] or a [Name 1]."))
    await clause_is(page, "Quillon Ltd pays $900 for the heron to Quillon Ltd or a heron.")
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_contain_text("Copied")
    assert "Quillon Ltd or a heron" in await page.evaluate("navigator.clipboard.readText()")
    for session in (first, await press(page, "Try another seed")):
        sent = (await rig.store.sessions.get(session)).prompt
        assert rig.puppet.tokenizer.decode(sent) == "[Party 1] pays $900 for the [Name 1] to"

    await page.get_by_role("link", name="New clause").click()
    await page.get_by_label("Opening words").fill("One heron costs $900")
    await expect(outgoing).to_have_text("One heron costs [Amount 1]")
    await page.locator("[name=matter]").fill("Sale")
    await expect(outgoing).to_have_text("One [Name 1] costs $900")
    await page.get_by_label("Hide names").uncheck()
    plain = await press(page, "Start drafting")
    assert (await rig.user.get(f"/v1/sessions/{plain}"))["masking"] is None
