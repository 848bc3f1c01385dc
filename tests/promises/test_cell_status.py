"""What the status says of two cells of real processes."""

import asyncio
from collections.abc import Callable

import msgspec
import pytest

from enbanc.cli.status import _show
from enbanc.domain.health import Report
from enbanc.lab.cluster import fetch
from tests.promises.test_cells import FIRM, Site, cluster, site  # noqa: F401
from tests.promises.witness import PATIENCE_S

pytestmark = pytest.mark.heavy


async def status_once(site: Site, reached: Callable[[Report], bool]) -> Report:  # noqa: F811
    manifest = site.cluster.manifest
    async with asyncio.timeout(PATIENCE_S):
        while True:
            answer = await asyncio.to_thread(fetch, f"{manifest.url}/v1/admin/status", manifest.admin_key)
            if reached(report := msgspec.json.decode(answer, type=Report)):
                return report
            await asyncio.sleep(0.1)


async def test_a_frozen_firm_is_the_slowest_after_its_links_have_dropped(
    site: Site,  # noqa: F811
    capsys: pytest.CaptureFixture[str],
) -> None:
    def has_dropped(report: Report) -> bool:
        said = f"No answer from {FIRM}. Sessions are paused, and new ones are refused."
        return said in report.problems and all(x.detail == "not connected" for x in report.firms[0].servers)

    await site.begin()
    with site.frozen([name for cell in (0, 1) for name in site.servers(cell, [FIRM])]):
        report = await status_once(site, has_dropped)
    frozen, other = report.firms
    assert all(cell.state == "paused" and FIRM in cell.waits_for for cell in report.cells)
    assert frozen.stalls and frozen.latency_ms >= max(2000, other.latency_ms or 0)
    await site.assert_right()
    _show(await status_once(site, lambda report: not report.problems and len(report.cells) == 2))
    assert "Cell  State" in capsys.readouterr().out
