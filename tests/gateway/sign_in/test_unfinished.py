"""Nobody finishes a sign-in that she left, and no provider's way of sending her back is taken for that."""

import re
import time
from urllib.parse import urljoin

import pytest
from playwright.async_api import Page, expect

from enbanc.gateway.page import assets
from enbanc.gateway.sign_in import routes
from tests.gateway.page.browser import NEEDS_BROWSER, bad_gateway, button, sign_in
from tests.gateway.rig import Rig
from tests.gateway.sign_in.careless import Careless
from tests.gateway.sign_in.test_leaving import sign_ins

pytestmark = NEEDS_BROWSER
LOOKS_LIKE_HERS = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="'app' == 'sign-in'"),
    reason="it looks the same as her own return",
)
LOOKS_LIKE_A_COLLEAGUES = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="'sign-in' == 'app'"),
    reason="it looks the same as a colleague's reload",
)
WAITS = {
    "by its stamp": (0, (45, 45, 45)),
    "for the scripts": (45, (0, 0, 100)),
    "for the page": (15, (0, 15, 15)),
}
"""Her login's age after each wait, and what the page's clocks show."""
RELOAD_UNPRESSED = """() => {
  const poll = () => (navigator.userActivation.isActive ? setTimeout(poll, 50) : location.reload());
  poll();
}"""
STOPPED_CLOCKS = """{
  const stamp = Number(new URLSearchParams(location.hash).get("returned_at"));
  if (stamp) {
    const [waited, responseStart, now] = JSON.parse(localStorage.clocks ?? "[0, 0, 0]").map((s) => s * 1000);
    const [{ type, redirectCount } = {}] = performance.getEntriesByType("navigation");
    const came = Math.max(stamp, new Date() - performance.now()); // A repeat begins after its stamp.
    Date.now = () => came + waited;
    performance.now = () => now;
    performance.getEntriesByType = () => [{ type, redirectCount, responseStart }];
  }
}"""


@pytest.fixture(autouse=True)
async def _returns_take_no_time(page: Page) -> None:
    """So that a busy machine makes none late. With no stamp, no outcome here depends on the time taken."""
    await page.context.add_init_script(STOPPED_CLOCKS)


async def set_clocks(page: Page, since_stamp_s: int, page_came_s: int, scripts_ran_s: int) -> None:
    """For later returns. The last two are counted from the start of the navigation."""
    clocks = [since_stamp_s, page_came_s, scripts_ran_s]
    await page.evaluate("(clocks) => { localStorage.clocks = JSON.stringify(clocks); }", clocks)


async def open_site(page: Page, careless: Careless) -> None:
    """The page itself waits only so long for its service worker."""
    await page.goto(careless.site)
    await page.evaluate("navigator.serviceWorker?.ready.then(() => {})")


async def depart_and_stay(
    page: Page, careless: Careless, login_age_s: int = 0, *, second_try: bool = False, since_s: int = 120
) -> str:
    """Leaves the tab at the provider since `since_s` ago. It answers later requests to that address."""
    if second_try:
        await returns(page, await depart_and_stay(page, careless, 60))
        await expect(page.locator("#sign-in-problem, #who").filter(has_text=re.compile("."))).to_contain_text(
            "Too much time"
        )
    await open_site(page, careless)
    await page.route(
        re.compile("/authorization_endpoint"), lambda route: route.fulfill(body="Log in"), times=1
    )
    await page.evaluate("(s) => { const now = Date.now; Date.now = () => now() - s * 1000; }", since_s)
    await button(page, "Continue with your firm").click()
    await expect(page.locator("body")).to_have_text("Log in")
    careless.login_age_s = login_age_s
    return page.url


async def returns(page: Page, provider: str) -> None:
    """A plain navigation, as the provider's own script makes, and as the browser's error page does."""
    await page.evaluate("(url) => location.assign(url + '&again')", provider)


async def reloads_itself(page: Page) -> None:
    """Whatever Playwright runs in a page counts as a press for some seconds, so nothing runs meanwhile."""
    async with page.expect_response(re.compile("/assets/drafting.js")):
        await page.evaluate(RELOAD_UNPRESSED)


async def outcome(page: Page) -> str | None:
    return await page.locator("#sign-in:visible, #app:visible").get_attribute("id")


async def is_kept_out(page: Page, rig: Rig, earlier_keys: int = 0) -> None:
    assert await outcome(page) == "sign-in"
    assert sum(key.origin == "sign_in" for key in await rig.store.accounts.keys()) == earlier_keys


@pytest.mark.parametrize("signs_out", [False, True])
async def test_a_sign_in_ends_one_that_another_tab_began(
    page: Page, rig: Rig, careless: Careless, signs_out: bool
) -> None:
    provider = await depart_and_stay(page, careless)
    other = await page.context.new_page()
    await other.goto(careless.site)
    await button(other, "Continue with your firm").click()
    await expect(other.locator("#who")).to_have_text("Jo Li · a")
    if signs_out:
        await button(other, "Sign out").click()
        await is_kept_out(other, rig, 1)
    await returns(page, provider)
    await is_kept_out(page, rig, 1)
    assert len(await sign_ins(rig)) == (not signs_out)


async def test_a_sign_out_ends_a_sign_in_that_another_tab_began(
    page: Page, rig: Rig, careless: Careless
) -> None:
    provider = await depart_and_stay(page, careless)
    other = await page.context.new_page()
    await sign_in(other, careless.site, rig.user.key)
    await button(other, "Sign out").click()
    await is_kept_out(other, rig)
    await returns(page, provider)
    await is_kept_out(page, rig)


@pytest.mark.parametrize("origin", ["its own", "the gateway's"])
async def test_a_providers_waiting_page_may_reload_itself(
    page: Page, careless: Careless, origin: str
) -> None:
    provider = await depart_and_stay(page, careless, 60, second_try=True)
    if origin == "the gateway's":
        back = (await page.request.get(provider, max_redirects=0)).headers["location"]
        await page.route("**/waiting", lambda route: route.fulfill(body="Waiting"), times=1)
        await page.goto(f"{careless.site}/waiting")
        await page.route("**/waiting", lambda route: route.fulfill(status=303, headers={"Location": back}))
    await reloads_itself(page)
    assert await outcome(page) == "app"


@pytest.mark.parametrize("login_age_s", [0, pytest.param(60, marks=LOOKS_LIKE_A_COLLEAGUES)])
async def test_a_providers_form_may_reload_itself_when_she_submits_it(
    page: Page, careless: Careless, login_age_s: int
) -> None:
    await depart_and_stay(page, careless, login_age_s, second_try=login_age_s > 0)
    await page.evaluate("location.reload()")
    assert await outcome(page) == "app"


@pytest.mark.parametrize("workers", ["allowed", "refused"])
async def test_a_provider_may_return_her_by_a_script(page: Page, careless: Careless, workers: str) -> None:
    if workers == "refused":
        await page.add_init_script("delete Navigator.prototype.serviceWorker")
    provider = await depart_and_stay(page, careless, 60, second_try=True)
    answer = await page.request.get(provider, max_redirects=0)
    await page.evaluate("(url) => location.assign(url)", answer.headers["location"])
    assert await outcome(page) == "app"


@pytest.mark.parametrize(
    ("lost", "way", "workers", "login"),
    [
        ("redirect", "reload", "refused", "new"),
        ("redirect", "reload", "allowed", "new"),
        ("redirect", "assign", "allowed", "new"),  # The error page's own button is like this.
        ("page", "reload", "allowed", "new"),
        ("redirect", "assign", "refused", "old"),
        ("page", "reload", "refused", "old"),
        pytest.param("redirect", "assign", "refused", "new", marks=LOOKS_LIKE_HERS),
        pytest.param("page", "reload", "refused", "new", marks=LOOKS_LIKE_HERS),
    ],
)
async def test_a_return_that_met_an_outage_is_not_finished_by_a_reload(
    page: Page,
    rig: Rig,
    careless: Careless,
    monkeypatch: pytest.MonkeyPatch,
    lost: str,
    way: str,
    workers: str,
    login: str,
) -> None:
    if workers == "refused":
        await page.add_init_script("delete Navigator.prototype.serviceWorker")
    provider = await depart_and_stay(page, careless, 0 if login == "new" else 40)
    with monkeypatch.context() as outage:
        outage.setattr(*((routes, "urlencode") if lost == "redirect" else (assets, "_serve")), bad_gateway)
        await returns(page, provider)
        await expect(page.locator("body")).to_contain_text("Away")
    await page.wait_for_function("(then) => new Date() - then > 2000", arg=time.time() * 1000)  # She leaves.
    await page.evaluate(f"location.{way}(location.href)")
    await is_kept_out(page, rig)


async def test_a_waiting_pages_return_does_not_wait_out_an_outage(
    page: Page, careless: Careless, monkeypatch: pytest.MonkeyPatch
) -> None:
    await depart_and_stay(page, careless)
    monkeypatch.setattr(assets, "_serve", bad_gateway)
    await page.evaluate("location.reload()")
    await expect(page.locator("body")).to_contain_text("Away")


@pytest.mark.parametrize("workers", ["allowed", "refused"])
async def test_a_late_return_is_refused_whatever_brought_it(
    page: Page, rig: Rig, careless: Careless, workers: str
) -> None:
    if workers == "refused":
        await page.add_init_script("delete Navigator.prototype.serviceWorker")
    await returns(page, await depart_and_stay(page, careless, 40))
    await is_kept_out(page, rig)
    careless.login_age_s = 100
    async with page.expect_response("**/finish") as second_try:
        await button(page, "Continue with your firm").click()
    assert (await second_try.value).status == 401


@pytest.mark.parametrize("wait", WAITS)
async def test_a_return_that_waited_for_the_gateway_is_refused(
    page: Page, rig: Rig, careless: Careless, wait: str
) -> None:
    login_age_s, clocks = WAITS[wait]
    await page.goto(careless.site)
    await set_clocks(page, *clocks)
    await returns(page, await depart_and_stay(page, careless, login_age_s))
    await is_kept_out(page, rig)


async def test_a_second_try_waits_longer_for_the_scripts_but_not_for_the_page(
    page: Page, careless: Careless
) -> None:
    careless.login_age_s = 0
    await open_site(page, careless)
    for page_s, scripts_s, said in [
        (12, 30, "Too much time"),
        (42, 0, "in a new tab"),
        (12, 80, "in a new tab"),
        (12, 30, "Jo Li"),
    ]:
        await set_clocks(page, page_s + scripts_s, page_s, page_s + scripts_s)
        async with page.expect_event("domcontentloaded"):
            await button(page, "Continue with your firm").click()
        shown = page.locator("#sign-in-problem, #who").filter(has_text=re.compile("."))
        assert said in await shown.inner_text()


async def test_a_service_worker_that_never_installs_does_not_stop_a_sign_in(
    page: Page, careless: Careless
) -> None:
    careless.login_age_s = 0
    await page.add_init_script("""{
      ServiceWorkerContainer.prototype.register = () => new Promise(() => {});
      const later = setTimeout;
      window.setTimeout = (run, ms) => later(run, ms / 100);
    }""")
    await page.goto(careless.site)
    await button(page, "Continue with your firm").click()
    await expect(page.locator("#who")).to_have_text("Jo Li · a")


@pytest.mark.parametrize("second_try", [False, True])
@pytest.mark.parametrize("way", ["reload", "address bar", "back"])
async def test_whoever_finds_an_unfinished_sign_in_cannot_finish_it(
    page: Page, rig: Rig, careless: Careless, way: str, second_try: bool
) -> None:
    provider = await depart_and_stay(page, careless, 0 if way == "back" else 115, second_try=second_try)
    if way == "back":
        await page.route("**/elsewhere", lambda route: route.fulfill(body="Another site"))
        await page.goto(urljoin(provider, "/elsewhere"))
    await page.route("**/nothing", lambda route: route.abort())  # Any route turns the browser's cache off.
    await {"reload": page.reload, "address bar": lambda: page.goto(provider), "back": page.go_back}[way]()
    await is_kept_out(page, rig)
    careless.login_age_s = 115
    async with page.expect_response("**/finish") as next_try:
        await button(page, "Continue with your firm").click()
    assert (await next_try.value).status == 401


@pytest.mark.parametrize("second_try", [False, pytest.param(True, marks=LOOKS_LIKE_HERS)])
async def test_a_reloaded_page_of_the_providers_does_not_return_a_colleague(
    page: Page, rig: Rig, careless: Careless, second_try: bool
) -> None:
    provider = await depart_and_stay(page, careless, 60, second_try=second_try)
    answer = await page.request.get(provider, max_redirects=0)
    script = f"<script>location.replace({answer.headers['location']!r})</script>"
    await page.route(
        re.compile("/authorization_endpoint"),
        lambda route: route.fulfill(body=script, content_type="text/html"),
    )
    await page.reload(wait_until="commit")
    await is_kept_out(page, rig)


async def test_a_tab_left_at_the_provider_admits_no_login_of_long_ago(
    page: Page, rig: Rig, careless: Careless
) -> None:
    provider = await depart_and_stay(page, careless, 1800, second_try=True, since_s=3600)
    async with page.expect_response("**/finish"):
        await returns(page, provider)
    await is_kept_out(page, rig)
