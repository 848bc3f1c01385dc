"""Signing in through real OpenID providers."""

import time
from pathlib import Path

import aiohttp
import pytest
from playwright.async_api import Page, expect
from yarl import URL

from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in, start
from tests.gateway.rig import Client, Rig, until

pytestmark = pytest.mark.heavy


async def arrival(nobody: Client, firm: str, login: str) -> dict[str, str]:
    """What the page would have once the provider has sent its browser back."""
    departure = await nobody.call("POST", f"/v1/sign-in/{firm}")
    async with aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser:
        form = await browser.get(URL(departure["url"], encoded=True))
        back = await browser.get(form.url.with_query(login=login))
    answer = URL(back.history[-1].headers["Location"].removeprefix("../#")).query
    assert (answer["firm"], answer["state"]) == (firm, departure["state"])
    return {"code": answer["code"], "verifier": departure["verifier"]}


async def next_second() -> None:
    """The provider dates logins in whole seconds, so one user's two in the same second are one login."""
    began = int(time.time())
    await until(lambda: int(time.time()) > began)


async def enter(rig: Rig, site: str, firm: str, login: str, finish_at: str | None = None) -> Client:
    await next_second()
    body = await arrival(Client(rig.http, site, ""), firm, login)
    issued = await Client(rig.http, finish_at or site, "").call(
        "POST", f"/v1/sign-in/{firm}/finish", 201, json=body
    )
    return Client(rig.http, rig.url, issued["key"])


async def test_a_user_is_an_issuer_and_a_subject_and_any_gateway_finishes(
    rig: Rig, site: str, tmp_path: Path
) -> None:
    first = await enter(rig, site, "north", "jo")
    me, draft = await first.get("/v1/me"), await first.create()
    assert (me["name"], me["firm"], me["admin"]) == ("Jo Li", "north", False)
    again = await enter(
        rig, site, "north", "jo", await rig.gateway(providers=str(tmp_path / "providers.toml"))
    )
    await again.get(f"/v1/sessions/{draft}")
    for firm, login in [("north", "other"), ("south", "jo")]:  # All have the same name and email.
        await (await enter(rig, site, firm, login)).get(f"/v1/sessions/{draft}", 404)
    await first.call("POST", "/v1/sign-out")
    await first.get("/v1/me", 401)
    await again.get("/v1/me")


async def test_the_admin_key_cannot_reach_her_drafts(rig: Rig, site: str) -> None:
    jo = await enter(rig, site, "north", "jo")
    user, draft = (await jo.get("/v1/me"))["id"], await jo.create()
    refusal = await rig.admin.call("POST", f"/v1/admin/users/{user}/keys", 403)
    assert refusal["error"]["code"] == "single_sign_on"
    twin = {"name": "Jo Li", "firm": "north", "email": "jo@firm.test"}
    key = (await rig.admin.call("POST", "/v1/admin/users", 201, json=twin))["key"]
    for outsider in (rig.admin, Client(rig.http, rig.url, key)):
        await outsider.get(f"/v1/sessions/{draft}", 404)
    own = await jo.call("POST", "/v1/keys", 201, json={})
    assert own["expires_at"] == pytest.approx(time.time() + 90 * 86_400, abs=600)


async def test_taking_the_demand_out_of_the_address_does_not_reuse_her_login(rig: Rig, site: str) -> None:
    nobody = Client(rig.http, site, "")
    async with aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser:
        for status in (201, 401):
            departure = await nobody.call("POST", "/v1/sign-in/north")
            url = URL(departure["url"], encoded=True)
            if status == 201:
                back = await browser.get((await browser.get(url)).url.with_query(login="jo"))
            else:  # The provider has her cookie, and shows no form.
                back = await browser.get(url.without_query_params("prompt", "max_age"))
            code = URL(back.history[-1].headers["Location"].removeprefix("../#")).query["code"]
            body = {"code": code, "verifier": departure["verifier"]}
            await nobody.call("POST", "/v1/sign-in/north/finish", status, json=body)


async def test_a_code_works_once_for_its_own_browser_firm_and_group(rig: Rig, site: str) -> None:
    nobody = Client(rig.http, site, "")

    async def finish(firm: str, body: dict[str, str], status: int) -> None:
        await nobody.call("POST", f"/v1/sign-in/{firm}/finish", status, json=body)

    await finish("north", await arrival(nobody, "north", "jo") | {"verifier": "v" * 43}, 401)
    body = await arrival(nobody, "north", "jo")
    await finish("south", body, 401)
    await finish("east", body, 404)
    await finish("north", body, 201)
    await finish("north", body, 401)
    await finish("south", await arrival(nobody, "south", "guest"), 403)
    assert [user.firm for user in await rig.store.accounts.users() if user.issuer] == ["north"]


@NEEDS_BROWSER[-1]
@pytest.mark.parametrize("width", [1280, 390])
async def test_a_lawyer_signs_in_makes_a_key_and_signs_out(
    page: Page, rig: Rig, site: str, width: int
) -> None:
    await page.set_viewport_size({"width": width, "height": 800})
    await page.goto(site)
    await page.get_by_label("Your firm").select_option("south")
    await button(page, "Continue with your firm").click()
    await page.get_by_label("Login").fill("jo")
    await button(page, "Enter").click()
    await expect(page.locator("#who")).to_have_text("Jo Li · south")
    assert "code" not in page.url
    draft = await start(page)

    await button(page, "Keys").click()
    await page.get_by_label("What is the new key for?").fill("<b>Word</b>")
    await button(page, "Make a key").click()
    row = page.locator("#keys li", has_text="Made by you: <b>Word</b>")
    await expect(row).to_be_visible()
    await expect(page.get_by_label("Copy your new key")).to_be_in_viewport()
    program = Client(rig.http, rig.url, await page.get_by_label("Copy your new key").input_value())
    await program.get(f"/v1/sessions/{draft}")
    await row.get_by_role("button").click()
    await expect(row).to_contain_text("revoked")
    await program.get("/v1/me", 401)
    await button(page, "Close").click()

    await button(page, "Sign out").click()

    async def no_key_is_left() -> bool:
        return not any(key.valid for key in await rig.store.accounts.keys() if key.user.issuer)

    await until(no_key_is_left)
    await button(page, "Continue with your firm").click()
    await expect(page.get_by_label("Login")).to_be_visible()  # The provider still has her cookie.


@NEEDS_BROWSER[-1]
async def test_the_page_redeems_only_the_return_that_it_waits_for(page: Page, site: str) -> None:
    sent: list[str] = []
    page.on("request", lambda request: sent.append(request.url))
    for firm, own_state in [("north", False), ("south", True)]:
        await page.goto(site)
        async with page.expect_request(lambda request: "/auth?" in request.url) as departure:
            await button(page, "Continue with your firm").click()
        await expect(page.get_by_label("Login")).to_be_visible()
        state = URL((await departure.value).url).query["state"] if own_state else "other"
        await page.goto(f"{site}/sign-in/{firm}?code=c&state={state}")
        await expect(page.get_by_role("alert")).to_contain_text("did not start in this tab")
    assert not [url for url in sent if url.endswith("/finish")]


@NEEDS_BROWSER[-1]
async def test_the_page_points_out_a_key_that_the_operator_issued_later(page: Page, rig: Rig) -> None:
    await rig.admin.call("POST", f"/v1/admin/users/{(await rig.user.get('/v1/me'))['id']}/keys", 201)
    await sign_in(page, rig.url, rig.user.key)
    await button(page, "Keys (1 newer)").click()
    await expect(page.locator("#keys li", has_text="Issued by the operator")).to_have_count(2)
