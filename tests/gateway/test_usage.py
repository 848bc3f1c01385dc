"""What gateways record of the firms, and how the operator gets it."""

import asyncio
import csv
import io
from datetime import date

import pytest
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.domain.usage import Totals
from enbanc.gateway.usage.recording import UsageRecorder
from enbanc.store import Unavailable
from enbanc.wire.feed import ServerStatus, Status, View
from enbanc.wire.feeds import Feeds
from tests.gateway.rig import Rig
from tests.wire.test_feeds import feeds_of

DAY = date(2027, 1, 8)


def hearing(*servers: str, absent: tuple[str, ...] = (), sessions: int = 1, **paused: list[str]) -> Feeds:
    """Two coordinators that see the same. A server is given as `FIRM NUMBER STATE`."""
    seen = [
        ServerStatus(firm, int(n), state, "", [], 0, 0, 0, 0) for firm, n, state in map(str.split, servers)
    ]
    lacking = {"r": [*absent]}
    statuses = [
        Status(name, sessions, lacking, lacking, paused, {}, rosters={"r": sessions}) for name in "xy"
    ]
    feeds = feeds_of(*(View(status, seen) for status in statuses if servers))
    feeds.silences.everywhere["drained"] = ["a"]
    return feeds


async def totals(rig: Rig) -> dict[str, Totals]:
    return {row.firm: row.totals for row in await rig.store.usage.report(DAY, DAY, "day", DAY)}


async def test_a_firm_is_blamed_only_while_sessions_wait_for_it(rig: Rig) -> None:
    await (recorder := UsageRecorder(rig.store.usage)).save(DAY)
    twins = "a 0 serving", "a 1 serving"
    recorder.observe(hearing(*twins, "b 0 serving", "stranger 0 refused"), 1)
    recorder.observe(hearing(*twins, "b 0 silent", absent=("b",)), 2)
    recorder.observe(hearing(*twins, absent=("b",)), 4)
    recorder.observe(hearing(*twins, absent=("b",), sessions=0), 8)
    recorder.observe(hearing("a 0 serving", "a 1 silent", "b 0 serving", one=["b"]), 16)
    recorder.observe(hearing(), 32)
    await recorder.save(DAY)
    assert await totals(rig) == {
        "a": Totals(observed_s=31, up_s=31, server_s=46),
        "b": Totals(observed_s=31, up_s=17, server_s=17, pauses=2, paused_s=22),
    }


async def test_three_gateways_count_a_second_once_and_outlast_each_other(rig: Rig) -> None:
    recorders = [UsageRecorder(rig.store.usage) for _ in range(3)]
    await asyncio.gather(*(recorder.save(DAY) for recorder in recorders))
    for lost in range(3):
        for _ in range(10):
            for recorder in recorders[lost:]:
                recorder.observe(hearing("a 0 serving"), 1)
                await recorder.save(DAY)
    assert (await totals(rig))["a"].up_s == 30


@pytest.mark.parametrize("landed", [False, True])
async def test_a_write_of_unknown_outcome_counts_once(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, landed: bool
) -> None:
    async def fail(*arguments: object) -> None:
        if landed:
            await add(*arguments)
        raise Unavailable("no answer")

    add = rig.store.usage.add
    await (recorder := UsageRecorder(rig.store.usage)).save(DAY)
    recorder.observe(hearing("a 0 serving"), 1)
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(rig.store.usage, "add", fail)
        await recorder.save(DAY)
    await recorder.save(DAY)
    assert (await totals(rig))["a"].up_s == 1


async def test_the_command_gives_a_table_or_a_sheet_in_which_a_name_stays_text(rig: Rig) -> None:
    async def usage(*flags: str, status: int = 0) -> bytes:
        arguments = ["usage", "--url", rig.url, "--key", rig.admin.key, *flags]
        result = await asyncio.to_thread(CliRunner().invoke, build("usage"), arguments)
        assert result.exit_code == status, result.output
        return result.output_bytes

    assert b"Nothing was recorded" in await usage()
    firm = '=SUM(1,2) "Müller" [bold]'
    await rig.store.usage.add(b"", DAY, {firm: Totals(1, 2000, 3, 4, 8000.04, 7920, 7200, 5, 80)})
    row = (await usage()).decode().splitlines()[1]
    assert " ".join(row.split()) == f"2027-01 {firm} 1 2,000 3 4 99.000% 2.0 5 80 s"
    [row] = csv.DictReader(io.StringIO((await usage("--csv", "--by", "day")).decode("utf-8-sig")))
    assert list(row.values())[:7] == ["2027-01-08", f"'{firm}", "1", "2000", "3", "4", "8000.0"]
    assert b"Nothing was recorded" in await usage("--to", "2027-01-07")
    assert b"such as 2027-01-31" in await usage("--from", "2027-02-30", status=1)
    assert b"must not be later" in await usage("--from", "2027-01-02", "--to", "2027-01-01", status=1)
    await rig.admin.get("/v1/admin/usage", 400, by="week")
    await rig.user.get("/v1/admin/usage", 403)
