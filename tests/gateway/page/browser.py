"""Driving the pages in real Chromium, as a lawyer does."""

import asyncio
import contextlib
import shutil

import pytest
from playwright.async_api import Error, Locator, Page, Route, expect

from enbanc.gateway.http.replies import ApiError

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
NEEDS_BROWSER = [pytest.mark.heavy, pytest.mark.skipif(CHROMIUM is None, reason="Chromium is not on PATH")]
expect.set_options(timeout=60_000)

SELECT = """([id, from, to]) => {
  const node = document.getElementById(id).firstChild;
  getSelection().setBaseAndExtent(node, from, node, to);
}"""
ANSWERED = "(path) => performance.getEntriesByType('resource').some(({ name }) => name.endsWith(path))"


def button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name, exact=True)


def bad_gateway(*_: object, **__: object) -> None:
    """Stands in for a step of a handler. A page's routes see neither redirects nor its service worker."""
    raise ApiError(502, "away", "Away")


class Held:
    """Requests reach the gateway, and their answers wait until the test lets them `arrive` or be lost."""

    def __init__(self, method: str) -> None:
        self.reached = asyncio.Event()
        self._method, self._decided, self._lost = method, asyncio.Event(), False

    def arrive(self) -> None:
        self._lost = False
        self._decided.set()

    def lose(self) -> None:
        self._lost = True
        self._decided.set()

    async def relay(self, route: Route) -> None:
        with contextlib.suppress(Error):  # The page has gone.
            if route.request.method != self._method:
                await route.fallback()
                return
            response = await route.fetch()
            self.reached.set()
            await self._decided.wait()
            await (route.abort() if self._lost else route.fulfill(response=response))


async def hold(page: Page, method: str, pattern: str) -> Held:
    await page.route(pattern, (held := Held(method)).relay)
    return held


async def hide(page: Page, term: str) -> None:
    await page.get_by_label("Another name or phrase to hide").fill(term)
    await page.keyboard.press("Enter")


async def sign_in(page: Page, url: str, key: str) -> None:
    await page.goto(url)
    await page.locator("[name=key]").fill(key)
    await button(page, "Sign in").press("Enter")  # The list of firms may move it in the middle of a click.


async def settled(page: Page) -> None:
    """Wait for the page's first requests. If one of them meets a dead key, the page reloads itself."""
    for path in ("v1/keys", "v1/matters"):
        await page.wait_for_function(ANSWERED, arg=path)


async def previewed(page: Page) -> None:
    """Wait for the form's preview, since a draft does not start before she could read it."""
    await expect(page.locator("#masking[aria-busy=true]:visible")).to_have_count(0)


async def press(page: Page, name: str) -> str:
    """Press a button that starts a session, and return the session's id."""
    before = page.url
    await expect(button(page, name)).to_be_visible()
    await previewed(page)
    await button(page, name).click()
    await page.wait_for_url(lambda url: url != before and "#/draft/" in url)
    return page.url.rpartition("/")[2]


async def start(page: Page, opening: str = "The Licensee") -> str:
    await page.get_by_label("Opening words").fill(opening)
    return await press(page, "Start drafting")


async def clause_is(page: Page, text: str) -> None:
    await expect(page.locator("#clause")).to_have_js_property("textContent", text)
