from collections.abc import AsyncIterator

import pytest
from playwright.async_api import Page, async_playwright

from tests.gateway.page.browser import CHROMIUM


@pytest.fixture
async def page() -> AsyncIterator[Page]:
    """Fails the test on a script error, a breach of the content policy or a request to another host."""
    faults: list[object] = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=["--disable-quic"])
        context = await browser.new_context(permissions=["clipboard-read", "clipboard-write"])
        context.set_default_timeout(60_000)
        context.on("weberror", lambda error: faults.append(error.error))
        context.on("console", lambda message: "Policy" in message.text and faults.append(message.text))
        context.on("request", lambda request: "//127.0.0.1:" in request.url or faults.append(request.url))
        yield await context.new_page()
        await browser.close()
    assert faults == []
