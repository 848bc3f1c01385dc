"""Driving the pages in real Chromium, as a lawyer does."""

import shutil

import pytest
from playwright.async_api import Locator, Page, expect

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
NEEDS_BROWSER = [pytest.mark.heavy, pytest.mark.skipif(CHROMIUM is None, reason="Chromium is not on PATH")]
expect.set_options(timeout=60_000)

SELECT = """([id, from, to]) => {
  const node = document.getElementById(id).firstChild;
  getSelection().setBaseAndExtent(node, from, node, to);
}"""


def button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name, exact=True)


async def sign_in(page: Page, url: str, key: str) -> None:
    await page.goto(url)
    await page.locator("[name=key]").fill(key)
    await button(page, "Sign in").click()


async def press(page: Page, name: str) -> str:
    """Press a button that starts a session, and return the session's id."""
    before = page.url
    await button(page, name).click()
    await page.wait_for_url(lambda url: url != before and "#/draft/" in url)
    return page.url.rpartition("/")[2]


async def start(page: Page, opening: str = "The Licensee") -> str:
    await page.get_by_label("Opening words").fill(opening)
    return await press(page, "Start drafting")


async def clause_is(page: Page, text: str) -> None:
    await expect(page.locator("#clause")).to_have_js_property("textContent", text)
