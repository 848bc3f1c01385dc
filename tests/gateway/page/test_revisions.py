"""A revision has room for its clause, and strikes nothing that it never came to."""

import io
from pathlib import Path
from types import SimpleNamespace

import docx
import msgspec
import pytest
from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from enbanc.gateway.page.redline import Redline, redline
from tests.gateway.page.browser import NEEDS_BROWSER, button, press, sign_in
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.rig import Rig

FEES = "The buyer shall pay the fees monthly."
REST = (
    " Late sums bear interest. Either side may end this agreement on notice in writing. No set-off applies."
)
YEARLY = "The buyer shall pay the fees yearly."


def cut_off(old: str, new: str) -> Redline:
    session = SimpleNamespace(prompt_text="", clause_start=0, messages=lay_out("revise", old, "Change it"))
    found = redline(session, new, whole=False)
    assert "".join(part.text for part in found.parts if part.kind != "deleted") == new
    assert "".join(part.text for part in found.parts if part.kind != "inserted") + found.unreached == old
    return found


def struck(found: Redline) -> list[str]:
    return [part.text for part in found.parts if part.kind == "deleted"]


async def write(rig: Rig, session: str, text: str, *, ends: bool = False) -> None:
    encode = rig.puppet.tokenizer.encode
    await rig.puppet.commit(session, [*encode(text)[len(encode("")) :], *[0] * ends])


def test_a_cut_off_revision_keeps_a_sentence_that_it_has_passed_and_may_be_moving() -> None:
    written = " Either side may end this agreement on notice in wri"
    found = cut_off(FEES + REST, FEES + written)
    assert (struck(found), found.unreached, found.unplaced) == ([], REST, written)


@pytest.mark.parametrize("ending", ["none yet", "cancelled", "length", "stop string", "the models'"])
async def test_only_the_models_own_ending_changes_the_clause(rig: Rig, tmp_path: Path, ending: str) -> None:
    await serve_chat(rig, tmp_path)
    encode, text = rig.puppet.tokenizer.encode, f"{YEARLY} Late sums bear interest. Either side"
    body = {
        "messages": msgspec.to_builtins(lay_out("revise", FEES + REST, "Make it yearly")),
        "max_tokens": len(encode(text)) - len(encode("")) if ending == "length" else None,
        "stop": " may",
    }
    session = (await rig.user.call("POST", "/v1/sessions", 201, json=body))["id"]
    whole = ending == "the models'"
    await write(rig, session, text + " may" * (ending == "stop string"), ends=whole)
    if ending == "cancelled":
        await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    rest = REST.removeprefix(" Late sums bear interest. Either side")
    found = msgspec.convert(await rig.user.get(f"/v1/sessions/{session}/redline"), Redline)
    assert (struck(found), found.accepted()) == (([" monthly", rest], text) if whole else ([], FEES + REST))
    async with rig.user.request("GET", f"/v1/sessions/{session}/export.docx?tracked=1") as response:
        body = docx.Document(io.BytesIO(await response.read())).element
    assert body.xpath("//w:del//w:delText/text()") == struck(found)
    shown = "".join(body.xpath("//w:t/text()"))
    assert (FEES + REST in shown, "the revision broke off" in shown) == (not whole, not whole)


@NEEDS_BROWSER[0]
@NEEDS_BROWSER[1]
async def test_a_long_clause_is_revised_stopped_and_finished(page: Page, rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    rest = "".join(f" Item {number} is due." for number in range(130))
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_role("radio", name="Revise this clause").check()
    await page.locator("[name=precedent]").fill(FEES + rest)
    await page.get_by_label("What to change").fill("Make it yearly")
    first = await press(page, "Start drafting")
    needed = len(rig.puppet.tokenizer.encode(FEES + rest))
    assert (await rig.store.sessions.get(first)).settings.max_tokens > needed > 512
    await write(rig, first, f"{YEARLY} Item 0 is due. Item 1")
    await button(page, "Stop").click()
    await expect(page.locator("#unreached")).to_have_text(f"monthly.{rest}")
    await expect(page.locator("#redline del")).to_have_count(0)

    await button(page, "Revise this clause").click()
    await expect(page.locator("[name=precedent]")).to_have_value(FEES + rest)
    await page.go_back()
    await button(page, "Edit and continue").click()
    await write(
        rig, await press(page, "Continue drafting"), rest.removeprefix(" Item 0 is due. Item 1"), ends=True
    )
    await expect(page.locator("#draft-state")).to_have_text("Complete")
    await expect(page.locator("#redline")).to_contain_text("Item 129 is due.")
    await expect(page.locator("#redline del")).to_have_text([" monthly"])
    await expect(page.locator("#unreached-box")).to_be_hidden()
