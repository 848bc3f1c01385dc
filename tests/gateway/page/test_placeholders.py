"""A placeholder that the models made up is pointed out wherever she reads the clause."""

import asyncio
import subprocess
import sys

import pytest
from playwright.async_api import Page, expect

from tests.gateway.page.browser import NEEDS_BROWSER, button, press, sign_in
from tests.gateway.page.test_drafts import exported
from tests.gateway.rig import Rig

MADE_UP, SOUND = "pays [Party 2-1] for [Party 1].", "pays for [Party 1]."
MARKED = """() => [...CSS.highlights.get("made-up")]
  .filter((range) => range.startContainer.parentElement?.checkVisibility())
  .map((range) => range.startContainer.data.slice(range.startOffset, range.endOffset))"""


async def begin(rig: Rig) -> str:
    return await rig.user.create("Quillon Ltd", mask={"hide": ["Quillon Ltd"]})


async def finish(rig: Rig, session: str, text: str) -> str:
    await rig.puppet.commit(session, [*rig.spell(text), rig.puppet.roster.vocabulary.eos])
    return session


async def test_the_export_says_that_all_were_put_back_only_if_they_were(rig: Rig) -> None:
    paragraphs, _ = await exported(rig, await finish(rig, await begin(rig), MADE_UP))
    assert paragraphs[1].startswith("Replace before use: [Party 2-1].")
    assert paragraphs[2] == "Quillon Ltd pays [Party 2-1] for Quillon Ltd."
    assert "Nothing could be put back for [Party 2-1]." in paragraphs[4]
    assert "have been put back" not in paragraphs[4]
    paragraphs, _ = await exported(rig, await finish(rig, await begin(rig), SOUND))
    assert paragraphs[1] == "Quillon Ltd pays for Quillon Ltd."
    assert "have been put back" in paragraphs[3]


async def test_the_command_points_it_out(rig: Rig) -> None:
    session = await finish(rig, await begin(rig), MADE_UP)
    command = [sys.executable, "-m", "enbanc", "generate", "--url", rig.url, "--key", rig.user.key]
    ran = await asyncio.to_thread(subprocess.run, [*command, "--resume", session], capture_output=True)
    assert ran.stdout == b" pays [Party 2-1] for Quillon Ltd.\n"
    assert b"replace before use, since no name was put back: [Party 2-1]]" in ran.stderr


@NEEDS_BROWSER[0]
@NEEDS_BROWSER[1]
@pytest.mark.parametrize("by", ["stream", "polling"])
async def test_the_page_points_it_out(page: Page, rig: Rig, by: str) -> None:
    if by == "polling":
        await page.add_init_script("delete Navigator.prototype.locks")
    session, sound = await begin(rig), await finish(rig, await begin(rig), SOUND)
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await expect(page.locator("#stop")).to_be_visible()
    await finish(rig, session, MADE_UP)
    warning = page.get_by_text("No name or detail could be put back for [Party 2-1].").locator("visible=true")
    await expect(warning).to_have_count(1)
    assert await page.evaluate(MARKED) == ["[Party 2-1]"]

    await page.goto(f"{rig.url}/#/draft/{sound}")
    await expect(page.locator("#clause:visible")).to_have_text("Quillon Ltd pays for Quillon Ltd.")
    assert (await warning.count(), await page.evaluate(MARKED)) == (0, [])
    await page.goto(f"{rig.url}/#/compare/{session},{sound}")
    await expect(warning).to_have_count(1)
    assert await page.evaluate(MARKED) == ["[Party 2-1]"]

    await page.goto(f"{rig.url}/#/draft/{session}")
    await button(page, "Edit and continue").click()
    await finish(rig, await press(page, "Continue drafting"), "It is due now.")
    await expect(page.locator("#clause:visible")).to_contain_text("It is due now.")
    assert (await warning.count(), await page.evaluate(MARKED)) == (1, ["[Party 2-1]"])


@NEEDS_BROWSER[0]
@NEEDS_BROWSER[1]
@pytest.mark.parametrize("by", ["stream", "polling"])
async def test_another_spelling_is_put_back_or_pointed_out_everywhere(page: Page, rig: Rig, by: str) -> None:
    if by == "polling":
        await page.add_init_script("delete Navigator.prototype.locks")
    session, loose = await begin(rig), ["Party One", "party 1", "PARTY_1"]
    await sign_in(page, f"{rig.url}/#/draft/{session}", rig.user.key)
    await expect(page.locator("#stop")).to_be_visible()
    await finish(rig, session, f"OR [PARTY 1], [party 1], [Party1], {', '.join(loose)}.")
    clause = f"Quillon Ltd OR Quillon Ltd, Quillon Ltd, Quillon Ltd, {', '.join(loose)}."
    await expect(page.locator("#clause")).to_have_text(clause)
    await expect(page.locator("#made-up")).to_contain_text("could be put back")
    assert await page.evaluate(MARKED) == loose
    paragraphs, _ = await exported(rig, session)
    assert paragraphs[1].startswith(f"Replace before use: {', '.join(loose)}.") and paragraphs[2] == clause
    assert "have been put back" not in paragraphs[4]
