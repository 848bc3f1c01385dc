"""The status page's charts."""

import msgspec
from playwright.async_api import Page, expect

from enbanc.gateway.status import routes
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Readings
from enbanc.wire.feed import Status
from tests.gateway.page.browser import NEEDS_BROWSER, sign_in
from tests.gateway.rig import Rig
from tests.gateway.test_cells import cell
from tests.gateway.test_status import after, server, status

pytestmark = NEEDS_BROWSER
NOW = 1_800_000_000


async def test_a_short_pause_of_nearly_an_hour_ago_can_be_read_off(page: Page, rig: Rig) -> None:
    readings = Readings(routes._KEEP, routes._SPAN_S)
    for ago_s in range(7200, -5, -5):
        told = Status("east", 9, {}, {}, {}, {"committed": 250 * (7200 - ago_s)})
        readings.take([told], Gauges(sessions=9, paused=7 * (ago_s == 3250)), NOW - ago_s, 5, {})
    history = msgspec.to_builtins([interval.point() for interval in readings.intervals])
    assert history[0]["at"] == NOW - 3600
    report = await rig.admin.get("/v1/admin/status") | {"history": history}
    await page.route("**/v1/admin/status", lambda route: route.fulfill(json=report))
    await sign_in(page, f"{rig.url}/status", rig.admin.key)
    paused, speed = (page.locator("figure", has_text=name) for name in ("Paused sessions", "Tokens a second"))
    await expect(paused).to_be_visible()
    box = await page.evaluate(
        "document.querySelector('[aria-label^=Paused]').getBoundingClientRect().toJSON()"
    )
    await page.mouse.move(box["x"] + box["width"] / 10, box["y"] + 5)
    clock = await page.evaluate("at => new Date(1000 * at).toLocaleTimeString()", NOW - 3240)
    await expect(paused).to_contain_text(f"{clock}: 7")
    await expect(speed).to_contain_text(f"{clock}: 250")
    await page.mouse.move(0, 0)
    await expect(paused).not_to_contain_text(clock)


async def test_many_servers_are_counted_and_an_ailing_cell_comes_first(page: Page, rig: Rig) -> None:
    crowd = status(*(server("a", number) for number in range(2, 30)), server("b"), name="c0z")
    report = msgspec.to_builtins(after([*cell(0), *cell(1, hung="b"), crowd]))
    await page.route("**/v1/admin/status", lambda route: route.fulfill(json=report))
    await sign_in(page, f"{rig.url}/status", rig.admin.key)
    await expect(page.locator("#firms tr", has_text="30 serving")).to_be_visible()
    await expect(page.locator("#cells tr").first.locator("th, td")).to_have_text(
        ["1", "paused", "2", "1", "10", "b"]
    )
