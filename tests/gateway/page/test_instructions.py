"""Drafting and revising by instruction, on a roster with a chat template."""

import io
from pathlib import Path

import docx
from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from enbanc.domain.roster import Roster
from enbanc.models.card import load_tokenizer
from tests.gateway.page.browser import NEEDS_BROWSER, button, clause_is, press, sign_in
from tests.gateway.rig import Rig
from tests.models.tiny import add_conventions, save_tokenizer

pytestmark = NEEDS_BROWSER


async def serve_chat(rig: Rig, tmp_path: Path) -> None:
    add_conventions(folder := save_tokenizer(tmp_path / "instruct"))
    puppet, tokenizer = rig.puppet, load_tokenizer(folder)
    puppet.tokenizer, puppet.roster = tokenizer, Roster(puppet.roster.members, tokenizer.vocabulary, 4096)
    await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
    await rig.store.rosters.add(puppet.roster)
    puppet.report([])


async def test_a_published_precedent_comes_before_the_instruction(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve_chat(rig, tmp_path)
    form, words = "Quillon Ltd pays {words} and $& in EUR 5,000.", "Adapt it for {precedent} Marlowe Ltd"
    await rig.admin.call("POST", "/v1/admin/precedents", 201, json={"title": "Fees", "text": form})
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Choose a published precedent").click()
    await page.locator("#published-list button").click()
    await expect(page.locator("[name=precedent]")).to_have_value(
        form
    )  # Until then the dialog takes the keys.
    await page.get_by_label("What to draft").fill(words)
    session = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert list(session.messages) == lay_out("instruct", form, words)
    assert session.masking.messages[0].content.startswith(f"{form}\n")
    assert "Marlowe" not in session.masking.messages[0].content


async def test_an_instruction_a_continuation_and_a_revision(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    puppet, tokenizer = rig.puppet, rig.puppet.tokenizer

    async def write(button_name: str, text: str) -> str:
        session = await press(page, button_name)
        await puppet.commit(session, [*tokenizer.encode(text)[len(tokenizer.encode("")) :], 0])
        await expect(page.locator("#draft-state")).to_have_text("Complete")
        sent = tokenizer.decode((await rig.store.sessions.get(session)).prompt)
        assert "[Party 1]" in sent and "Quillon" not in sent
        return session

    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("What to draft").fill("Draft a fee clause for Quillon Ltd")
    await expect(page.locator("#outgoing")).to_have_text("Draft a fee clause for [Party 1]")
    await write("Start drafting", "[Party 1] shall pay")
    await clause_is(page, "Quillon Ltd shall pay")
    await button(page, "Edit and continue").click()
    await expect(page.get_by_label("The clause so far")).to_have_value("Quillon Ltd shall pay")
    await write("Continue drafting", " monthly.\n\nNo set-off.")
    await clause_is(page, "Quillon Ltd shall pay monthly.\n\nNo set-off.")

    await button(page, "Revise this clause").click()
    await expect(page.get_by_role("heading", name="Revise a clause")).to_be_visible()
    await page.get_by_label("What to change").fill("Make it yearly")
    await write("Start drafting", "[Party 1] shall pay yearly.")
    await expect(page.locator("#redline ins")).to_have_text([" yearly"])
    await expect(page.locator("#redline del")).to_have_text([" monthly", "\n\nNo set-off."])
    await page.locator("#redline ins").select_text()
    await expect(page.locator("#sources-summary")).to_contain_text("1 selected word came from")
    await page.locator("#redline del").first.select_text()
    await expect(page.locator("#sources-summary")).to_contain_text("not in this draft")
    async with page.expect_download() as download:
        await button(page, "Export to Word").click()
    body = docx.Document(io.BytesIO((await (await download.value).path()).read_bytes())).element
    assert body.xpath("//w:ins//w:t/text()") == [" yearly"]
    assert "".join(body.xpath("//w:del//w:delText/text()")) == " monthlyNo set-off."
    assert len(body.xpath("//w:pPr/w:rPr/w:del")) == 1


async def test_revising_a_pasted_clause_sends_its_preview_and_so_does_another_seed(
    page: Page, rig: Rig, tmp_path: Path
) -> None:
    await serve_chat(rig, tmp_path)
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_role("radio", name="Revise this clause").check()
    await page.get_by_label("What to change").fill("Let Marlowe Ltd pay")
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_have_text("Give the clause to revise.")
    await page.locator("[name=precedent]").fill("Quillon Ltd shall pay.")
    await page.reload()
    await expect(page.locator("#outgoing")).to_contain_text("[Party 1] shall pay.")
    shown = await page.locator("#outgoing").text_content()
    assert "Marlowe" not in shown
    for name in ("Start drafting", "Try another seed"):
        session = await rig.store.sessions.get(await press(page, name))
        assert list(session.messages) == lay_out("revise", "Quillon Ltd shall pay.", "Let Marlowe Ltd pay")
        sent = rig.puppet.tokenizer.decode(session.prompt)
        assert all(paragraph in sent for paragraph in shown.split("\n\n"))


async def test_another_seed_keeps_the_templates_variables(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    variables = {"enable_thinking": False}
    asked = {"messages": [{"role": "user", "content": "Draft"}], "chat_template_kwargs": variables}
    first = await rig.user.call("POST", "/v1/sessions", 201, json=asked)
    await sign_in(page, f"{rig.url}/#/draft/{first['id']}", rig.user.key)
    second = await rig.store.sessions.get(await press(page, "Try another seed"))
    assert second.settings.chat_template_kwargs == variables
