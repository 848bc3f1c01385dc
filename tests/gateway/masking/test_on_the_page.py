"""Her choices, made in a real browser."""

import pytest
from playwright.async_api import Page, expect

from tests.gateway.masking.test_verbs import DEED
from tests.gateway.page.browser import NEEDS_BROWSER, button, hide, press, sign_in
from tests.gateway.page.conftest import page  # noqa: F401
from tests.gateway.rig import Rig

pytestmark = NEEDS_BROWSER
OPENING = "Ida Marlowe sends project_heron.docx to"


async def test_she_is_told_of_a_term_that_hides_nothing(page: Page, rig: Rig) -> None:  # noqa: F811
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill(OPENING)
    await hide(page, "Project Herron")
    await expect(page.locator("#masking-problem")).to_contain_text("Nothing was hidden for “Project Herron”")
    await hide(page, "Project Heron")
    await expect(page.locator("#outgoing")).to_have_text("[Person 1] sends [Name 1].docx to")
    await button(page, "Project Herron hides nothing").click()
    await expect(page.locator("#masking-problem")).to_be_hidden()
    await page.locator("#masks button", has_text="project_heron").click()
    await expect(page.locator("#outgoing")).to_have_text("[Person 1] sends project_heron.docx to")
    await page.get_by_label("Another name or phrase to hide").fill("Kestrel")
    await press(page, "Start drafting")
    await expect(page.locator("#draft-problem")).to_contain_text("Nothing was hidden for “Kestrel”")


async def test_an_instruction_keeps_its_verb_and_subject_but_no_figure(page: Page, rig: Rig) -> None:  # noqa: F811
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=precedent]").fill(DEED)
    words = "Draft Marlowe's duties. Draft a Most Favoured Nation clause. Pay two hundred dollars (200) now"
    await page.get_by_label("Opening words").fill(words)
    right = "Draft [Party 2-2]'s duties. Draft a Most Favoured Nation clause. Pay [Amount 1] now"
    await expect(page.locator("#outgoing")).to_contain_text(right)


async def test_she_is_told_of_a_hidden_verb_and_releases_it_alone(page: Page, rig: Rig) -> None:  # noqa: F811
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill(
        "Quillon Widgets Ltd supplies. Ban Quillon from subcontracting"
    )
    await expect(page.locator("#masking-problem")).to_contain_text("the first word of a name: “Ban”")
    await expect(page.locator("#outgoing")).not_to_contain_text("Ban")
    await page.locator("#masks button", has_text="may be a verb").click()
    await expect(page.locator("#masking-problem")).to_be_hidden()
    new = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert new.masking.prompt == "[Party 1] supplies. Ban [Party 1-2] from subcontracting"


async def test_a_chip_with_a_verb_in_it_releases_only_the_verb(page: Page, rig: Rig) -> None:  # noqa: F811
    await sign_in(page, rig.url, rig.user.key)
    text = (
        "Ban Quillon from subcontracting. The supplier is Quillon Widgets Ltd. It audits Quillon once a year"
    )
    await page.get_by_label("Opening words").fill(text)
    await page.locator("#masks button", has_text="Ban Quillon").click()
    await expect(page.locator("#outgoing")).to_contain_text("Ban ")
    new = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert new.masking.prompt == text.replace("Quillon Widgets Ltd", "[Party 1-2]").replace(
        "Quillon", "[Party 1]"
    )


@pytest.mark.parametrize("again", ["Try another seed", "Edit and continue"])
async def test_an_old_draft_does_not_undo_a_later_hide(page: Page, rig: Rig, again: str) -> None:  # noqa: F811
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=matter]").fill("Sale")
    await page.get_by_label("Opening words").fill(OPENING)
    await page.locator("#masks button", has_text="Ida Marlowe").click()
    await expect(page.locator("#outgoing")).to_have_text(OPENING)
    old = await press(page, "Start drafting")
    await rig.puppet.commit(old, rig.spell("her."))
    await rig.user.call("POST", f"/v1/sessions/{old}/cancel")
    await rig.user.create(OPENING, matter="Sale", mask={"hide": ["Ida Marlowe"]})
    if again == "Edit and continue":
        await page.goto(f"{rig.url}/#/edit/{old}")
        again = "Continue drafting"
    else:
        await button(page, again).click()
        await expect(page.locator("#would-get")).to_contain_text("[Person 1] sends")
    new = await rig.store.sessions.get(await press(page, again))
    assert new.masking.prompt.startswith("[Person 1] sends")
    later = await rig.user.call("POST", "/v1/masks", json={"prompt": OPENING, "matter": "Sale"})
    assert later["terms"] == {"hide": ["Ida Marlowe"], "release": []}


@pytest.mark.parametrize("matter", ["", "Sale"])
async def test_another_seed_heeds_a_later_hide_in_a_draft_with_no_matter(
    page: Page,  # noqa: F811
    rig: Rig,
    matter: str,
) -> None:
    old = await rig.user.create("The osprey pays the heron", matter=matter, mask={"hide": ["heron"]})
    await rig.user.create("The osprey pays", parent=old, mask={"hide": ["osprey"]})
    await sign_in(page, rig.url, rig.user.key)
    await page.goto(f"{rig.url}/#/draft/{old}")
    async with page.expect_response("**/v1/masks*") as previewed:
        await button(page, "Try another seed").click()
    assert "osprey" not in (await (await previewed.value).json())["prompt"]


async def test_another_seed_does_not_just_resend_what_a_hide_withdrew(page: Page, rig: Rig) -> None:  # noqa: F811
    old = await rig.user.create("The osprey pays", mask=True)
    await rig.user.create("The osprey pays", parent=old, matter="Sale", mask={"hide": ["osprey"]})
    await sign_in(page, f"{rig.url}/#/draft/{old}", rig.user.key)
    await button(page, "Try another seed").click()
    await expect(page.locator("#draft-problem")).to_contain_text("shows a term that you hid later")
    assert len((await rig.user.get("/v1/sessions"))["data"]) == 2


async def test_her_terms_stay_hidden_if_the_draft_that_she_edits_is_deleted(page: Page, rig: Rig) -> None:  # noqa: F811
    old = await rig.user.create(OPENING, mask={"hide": ["Project Heron"]})
    await rig.user.call("POST", f"/v1/sessions/{old}/cancel")
    await sign_in(page, rig.url, rig.user.key)
    await page.goto(f"{rig.url}/#/edit/{old}")
    await expect(page.locator("#outgoing")).to_have_text("[Person 1] sends [Name 1].docx to")
    await rig.user.call("DELETE", f"/v1/sessions/{old}")
    await button(page, "Continue drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("has been deleted")
    new = await rig.store.sessions.get(await press(page, "Continue drafting"))
    assert (new.parent, new.masking.prompt) == (None, "[Person 1] sends [Name 1].docx to")


async def test_releasing_a_saved_hide_takes_back_no_other_term_of_the_form(page: Page, rig: Rig) -> None:  # noqa: F811
    await rig.user.create(mask={"hide": ["osprey"]})
    await sign_in(page, rig.url, rig.user.key)
    await page.get_by_label("Opening words").fill("The osprey pays the heron")
    await hide(page, "heron")
    await expect(page.locator("#outgoing")).to_have_text("The [Name 1] pays the [Name 2]")
    async with page.expect_response(lambda answer: '"prompt":"osprey"' in (answer.request.post_data or "")):
        await page.locator("#masks button", has_text="osprey").click()
    new = await rig.store.sessions.get(await press(page, "Start drafting"))
    assert new.masking.prompt == "The osprey pays the [Name 1]"
