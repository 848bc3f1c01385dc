"""Both pages in real Chromium, against a real gateway whose coordinator the test scripts."""

import asyncio
from collections.abc import Callable

import docx
from playwright.async_api import Page, expect

from enbanc.client import Client
from enbanc.gateway.queue.pace import Pace
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from enbanc.wire.feed import Queued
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


async def test_signing_in_and_out(page: Page, rig: Rig) -> None:
    for key, refusal in [
        ("wrong", "unknown or revoked"),
        ("clé", "not a key"),
        (rig.admin.key, "cannot draft"),
    ]:
        await sign_in(page, rig.url, key)
        await expect(page.get_by_role("alert")).to_contain_text(refusal)
    await sign_in(page, rig.url, f" {rig.user.key} ")
    await expect(page.locator("#disclosure")).to_contain_text("servers of all 3 member firms")
    await expect(page.locator("#disclosure")).to_contain_text("keeps prompts and drafts indefinitely")
    await page.get_by_label("Opening words").fill("Unsent words")
    await page.reload()
    await expect(page.get_by_label("Opening words")).to_have_value("Unsent words")
    await button(page, "Sign out").click()
    await expect(button(page, "Sign in")).to_be_visible()
    assert await page.evaluate("sessionStorage.length + localStorage.length") == 0

    await rig.admin.call("PUT", "/v1/admin/retention", json={"days": 30})
    await sign_in(page, rig.url, rig.user.key)
    await expect(page.locator("#disclosure")).to_contain_text("for 30 days")


async def test_a_waiting_lawyer_sees_her_place_until_the_first_word(page: Page, rig: Rig) -> None:
    await sign_in(page, await rig.only_gateway(heartbeat_s=0.2), rig.user.key)
    session = await start(page, "The Licensee ")
    for own, label, said in (
        (
            Queued(False, 2, 4, lacks_room=True),
            "Queued",
            "no memory free for this text yet. This draft is number 2",
        ),
        (Queued(True, 2, 4), "Queued", "your share of the service. This draft is number 2 in the queue."),
        (Queued(False, 2, 4), "Reading", "The firms are reading your text."),
    ):
        rig.puppet.report([], queue={"earlier": Queued(False, 1, 500), session: own})
        await expect(page.locator("#draft-notice")).to_contain_text(said)
        await expect(page.locator("#draft-state")).to_have_text(label)
    await rig.puppet.commit(session, rig.spell("shall"))
    await expect(page.locator("#draft-state")).to_have_text("Writing")
    await expect(page.locator("#draft-notice")).not_to_contain_text("queue")


async def test_a_lawyer_in_the_queue_can_reload_and_stop(page: Page, rig: Rig, monkeypatch) -> None:
    await sign_in(page, await rig.only_gateway(max_sessions=1, heartbeat_s=0.2), rig.user.key)
    _, ahead = await rig.user.create(), await rig.user.create()
    await start(page, "The Licensee ")
    await expect(page.locator("#draft-notice")).to_contain_text("busy. This draft is number 2 in the queue.")
    monkeypatch.setattr(Pace, "wait_s", lambda *_: 120.0)
    await expect(page.locator("#draft-notice")).to_contain_text("number 2 in the queue, and should start in")
    await page.reload()
    await expect(page.locator("#draft-state")).to_have_text("Queued")
    await rig.user.call("POST", f"/v1/sessions/{ahead}/cancel")
    await expect(page.locator("#draft-notice")).to_contain_text("number 1 in the queue")
    await expect(page.locator("#draft-state")).to_have_text("Queued")
    await page.locator("#stop").click()
    await expect(page.locator("#draft-state")).to_have_text("Stopped")
    await expect(page.locator("#draft-notice")).not_to_contain_text("queue")


async def test_a_draft_from_precedent_to_word(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    await page.locator("[name=precedent]").fill("Old 🙂 clause.  \r\nSecond line.\n\n")
    await page.locator("[name=matter]").fill("Acme")
    await page.get_by_label("Length limit").select_option("160")
    first = await start(page, "The Licensee ")
    session = await rig.user.get(f"/v1/sessions/{first}")
    assert (session["prompt"], session["matter"]) == ("Old 🙂 clause.\nSecond line.\n\nThe Licensee ", "Acme")

    await rig.puppet.commit(first, rig.spell("shall pay twice"))
    await clause_is(page, "The Licensee shall pay twice")
    await button(page, "Stop").click()
    await expect(page.locator("#draft-state")).to_have_text("Stopped")
    await button(page, "Edit and continue").click()
    await expect(page.get_by_label("The clause so far")).to_have_value("The Licensee shall pay twice")
    await page.get_by_label("The clause so far").fill("The Licensee shall pay")
    second = await press(page, "Continue drafting")
    session = await rig.user.get(f"/v1/sessions/{second}")
    assert (session["parent"], session["matter"], session["max_tokens"]) == (first, "Acme", 160)
    assert session["prompt"] == "Old 🙂 clause.\nSecond line.\n\nThe Licensee shall pay"

    third = await press(page, "Try another seed")
    retried = await rig.user.get(f"/v1/sessions/{third}")
    assert (retried["prompt"], retried["parent"]) == (session["prompt"], first)
    assert retried["seed"] != session["seed"]
    await rig.puppet.commit(third, rig.spell("more") * 160)
    await expect(page.locator("#draft-notice")).to_contain_text("length limit cut this clause off")
    whole = "The Licensee shall pay" + " more" * 160
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_contain_text("Copied")
    assert await page.evaluate("navigator.clipboard.readText()") == whole
    async with page.expect_download() as download:
        await button(page, "Export to Word").click()
    assert docx.Document(await (await download.value).path()).paragraphs[1].text == whole

    page.once("dialog", lambda dialog: dialog.accept())
    await button(page, "Delete").click()
    await expect(page.locator("#drafts li")).to_have_count(2)
    await rig.user.get(f"/v1/sessions/{third}", 404)


async def test_a_draft_outlasts_a_reload_a_cut_a_dead_line_and_a_pause(page: Page, rig: Rig) -> None:
    text = "§ 4.2 “Énergie” 株式会社 🦜\n\nshall pay"
    tokens = rig.spell(text)
    inside_the_parrot = len(rig.spell("§ 4.2 “Énergie” 株式会社 🦜")) - 2
    await page.clock.install()
    async with line_to(rig.url) as line:
        await sign_in(page, line.url, rig.user.key)
        session = await start(page)
        await rig.puppet.commit(session, tokens[:inside_the_parrot])
        await page.reload()
        await clause_is(page, "The Licensee § 4.2 “Énergie” 株式会社 ")

        line.down = True
        line.cut()
        await expect(page.locator("#draft-notice")).to_contain_text("connection was lost")
        await rig.puppet.commit(session, tokens[inside_the_parrot:])
        line.down = False
        await clause_is(page, f"The Licensee {text}")

        line.deafen()
        await rig.puppet.commit(session, rig.spell("now"))
        await page.clock.fast_forward(16_000)
        await clause_is(page, f"The Licensee {text} now")

        rig.puppet.report(["firm-01", "firm-02"])
        await expect(page.locator("#draft-notice")).to_contain_text("waiting for firm-01 and firm-02")
        rig.puppet.report([])
        await expect(page.locator("#draft-notice")).to_be_hidden()


async def test_a_dead_gateway_is_left_after_three_seconds(page: Page, rig: Rig) -> None:
    """By the page's clock, which stands still unless it is moved."""
    await page.clock.install()
    async with line_to(rig.url) as line:
        await sign_in(page, line.url, rig.user.key)
        session = await start(page)
        await page.clock.pause_at(await page.evaluate("Date.now() / 1000 + 60"))
        await page.reload()
        await rig.puppet.commit(session, rig.spell("shall"))
        rig.puppet.report(["firm-01"])
        await expect(page.locator("#draft-notice")).to_contain_text("waiting for firm-01")
        rig.puppet.report([])
        await expect(page.locator("#draft-notice")).to_be_hidden()
        line.deafen()
        await page.clock.run_for(3000)
        await expect(page.locator("#draft-notice")).to_contain_text("connection was lost")
        async with page.expect_request("**/stream?*heartbeat_s=1"):
            await page.clock.run_for(500)


async def test_a_stream_gets_heartbeats_as_often_as_the_page_asks(rig: Rig) -> None:
    url = f"{await rig.gateway(heartbeat_s=600)}/v1/sessions/{await rig.user.create()}/stream?heartbeat_s=1"
    key = {"Authorization": f"Bearer {rig.user.key}"}
    async with asyncio.timeout(60), rig.http.get(url, headers=key) as stream:
        assert b": waiting" in await stream.content.readuntil(b": waiting")


async def test_a_refused_start_keeps_the_text_and_names_the_firm(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    rig.puppet.report(["firm-01"])
    await button(page, "Licence grant").click()
    await previewed(page)
    await button(page, "Start drafting").click()
    await expect(page.locator("#composer-problem")).to_contain_text("firm-01")
    rig.puppet.report([])
    await press(page, "Start drafting")
    await expect(page.locator("#opening")).to_contain_text("Grant of License")


async def test_a_selection_shows_the_servers_of_those_words_alone(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    session = await start(page)
    await rig.puppet.commit(session, rig.spell("🙂🙂 one"), server=0)
    await expect(page.locator("#sources-firms tr")).to_have_count(3)
    await rig.puppet.commit(session, rig.spell("two three"), server=1)
    await clause_is(page, "The Licensee 🙂🙂 one two three")
    last_row = page.locator("#sources-firms tr").last.locator("th, td")
    for start_at, end_at, servers in [(10, 13, "#1"), (6, 13, "#0, #1"), (6, 9, "#0")]:
        await page.evaluate(SELECT, ["generated", start_at, end_at])
        await expect(last_row).to_have_text(["firm-02", "50.0%", "model-2", servers])
    await rig.puppet.commit(session, rig.spell("four"))
    await expect(page.locator("#generated")).to_contain_text("four")
    assert await page.evaluate("getSelection().toString()") == "one"
    await page.evaluate(SELECT, ["opening", 0, 3])
    await expect(page.locator("#sources-summary")).to_contain_text("The opening came with the request")
    await expect(page.locator("#sources-firms tr")).to_have_count(0)


async def test_history_is_private_paged_searched_and_labelled(page: Page, rig: Rig) -> None:
    foreign = await (await rig.client("Grace")).create("Grace's own clause")
    for number in range(45):
        await rig.user.create(f"Clause no{number:02}", matter="R&D" if number < 3 else "")
    await sign_in(page, rig.url, rig.user.key)
    rows = page.locator("#drafts .preview")
    await expect(rows).to_have_count(40)
    await button(page, "Show older drafts").click()
    await expect(rows).to_have_text([f"Clause no{number:02}" for number in reversed(range(45))])
    await page.locator("#matter-filter").select_option("R&D")
    await expect(rows).to_have_count(3)
    await page.get_by_role("searchbox").fill("NO01")
    await expect(rows).to_have_text(["Clause no01"])
    await rows.click()
    await clause_is(page, "Clause no01")
    await page.goto(f"{rig.url}/#/draft/{foreign}")
    await expect(page.locator("#page-problem")).to_contain_text("no such draft")


async def test_markup_stays_text(page: Page, rig: Rig) -> None:
    markup = '<img src="x"><b>&amp;</b>'
    await sign_in(page, rig.url, (await rig.client(markup)).key)
    for field in ("precedent", "matter"):
        await page.locator(f"[name={field}]").fill(markup)
    await rig.puppet.commit(await start(page, markup), rig.spell(markup))
    await clause_is(page, f"{markup} {markup}")
    for place in ("#who", "#precedent", "#draft-title", ".matter", ".preview", "#matter-filter"):
        await expect(page.locator(place)).to_contain_text(markup)
    await expect(page.locator("b, img[src=x]")).to_have_count(0)


async def test_a_heading_keeps_its_line_break(page: Page, rig: Rig) -> None:
    await sign_in(page, rig.url, rig.user.key)
    session = await start(page, "12. Termination\n")
    assert (await rig.user.get(f"/v1/sessions/{session}"))["prompt"] == "12. Termination\n"


async def test_both_pages_follow_a_real_firms_absence(
    page: Page, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = await asyncio.to_thread(start_cluster, Conditions((Firm(pass_ms=100),) * 3))
    status = await page.context.new_page()
    await sign_in(status, f"{cluster.url}/status", cluster.manifest.admin_key)
    await expect(status.locator("#problems")).to_have_text("All 3 firms answer.")
    body = {"prompt": "The Licensee shall", "seed": 1, "max_tokens": 400, "ignore_eos": True}
    client = Client(cluster.url, cluster.manifest.user_key)
    await sign_in(page, cluster.url, cluster.manifest.user_key)
    session = await asyncio.to_thread(client.start, **body)
    cluster.cut(1)
    await page.goto(f"{cluster.url}/#/draft/{session.id}")
    await expect(page.locator("#draft-notice")).to_contain_text("waiting for firm-01")
    await expect(status.locator("#problems")).to_contain_text("No answer from firm-01")
    await expect(status.locator("#firms th").first).to_have_text("firm-01")
    cluster.heal(1)
    await expect(page.locator("#draft-state")).to_have_text("Cut off")
    await clause_is(page, body["prompt"] + (await asyncio.to_thread(client.get, session.id)).text)
    await expect(status.locator("#firms tr").first).to_contain_text(" ms")
    await expect(status.locator("#pace")).to_contain_text("sets the pace")
