"""What a server tells its firm."""

import asyncio
import json
import math
from pathlib import Path

import numpy as np
import pytest

from enbanc.config import WorkerConfig
from enbanc.coordinator.placement.cover import cover
from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.servers import SERVER
from enbanc.worker.status.local import NoAnswer, answer_locally, ask_locally
from enbanc.worker.status.snapshot import stopping
from enbanc.worker.status.timesheet import MARK_S, Timesheet
from tests.gateway.rig import until


def test_every_second_has_one_activity_and_no_total_falls() -> None:
    sheet = Timesheet(100)
    sheet.begin_pass(101, read=6, scored=2, token_s=0.5)
    assert sheet.totals(103) == {"fixed": 0, "reading": 1.5, "scoring": 0.5, "link": 0, "other": 0, "idle": 1}
    sheet.begin("link", 107)
    sheet.begin_pass(115, read=0, scored=1000, token_s=0.5)  # It is much quicker than expected.
    sheet.begin("idle", 116)
    assert sheet.totals(120) == {"fixed": 2, "reading": 3, "scoring": 2, "link": 8, "other": 0, "idle": 5}
    for mark in range(20):
        sheet.mark(now := 120 + mark * MARK_S)
    assert sheet.recent(now)["idle"] == sum(sheet.recent(now).values()) == 60


@pytest.mark.parametrize(
    ("twin", "expected"),
    [
        ({}, "covered"),
        ({"health": Health.LATE, "budget": 700}, "covered"),
        ({"budget": 699}, "room"),
        ({"caps": (128, 0)}, "cap"),
        ({"health": Health.OVERDUE}, "alone"),
        ({"leaving": True}, "alone"),
        ({"present": False}, "alone"),
    ],
)
def test_only_a_twin_that_could_take_over_is_cover(twin: dict[str, object], expected: str) -> None:
    servers, used = np.zeros(2, SERVER), np.array([500.0, 200])
    servers["present"], servers["caps"], servers["budget"] = True, 128, math.inf
    for field, value in twin.items():
        servers[field][1] = value
    assert cover(servers, 0, used, []) == expected
    assert cover(servers, 0, used, silent=[1]) == "alone"


def test_the_worst_answer_of_any_coordinator_counts() -> None:
    assert stopping([]) == "unused"
    assert stopping(["covered", "covered"]) == "covered"
    assert stopping(["covered", None]) == "unknown"
    assert stopping(["room", None, "alone", "covered"]) == "alone"


async def test_only_a_reader_of_the_identity_folder_is_answered(tmp_path: Path) -> None:
    async def look() -> str:
        return "figures"

    config = WorkerConfig(firm="a", identity=str(tmp_path), models=["m"], coordinators=["c:1"])
    serving = asyncio.create_task(answer_locally(file := tmp_path / "status-0.json", look))
    await until(file.exists)
    assert file.stat().st_mode & 0o077 == 0
    reader, writer = await asyncio.open_connection("127.0.0.1", json.loads(file.read_text())["port"])
    writer.write(bytes(32))
    assert await reader.read() == b""
    writer.close()
    serving.cancel()
    await asyncio.wait([serving])
    with pytest.raises(NoAnswer, match="A server of a is not running"):
        await ask_locally(config)
