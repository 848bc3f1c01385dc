"""The parts of a check of the pages that need no database."""

import asyncio
import contextlib
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, MagicMock

import asyncpg
import pytest

from enbanc.replica.integrity import catalogue, damage, pages
from enbanc.replica.integrity.inspector import Inspector


def starting_member() -> Any:
    return SimpleNamespace(
        damaged=False,
        reprieved=False,
        inspected=False,
        unchecked=False,
        reign="",
        has_claimed=False,
        duty=str,
    )


async def rest_after_a_freeze(monkeypatch: pytest.MonkeyPatch, leisure_s: float) -> float:
    """How long the check sleeps after a batch of 20 s, if the node takes office `leisure_s` after that."""
    now = 0.0

    async def sleep(seconds: float) -> None:
        nonlocal now
        now += seconds

    monkeypatch.setattr(pages, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(pages, "fetch", AsyncMock(return_value=[]))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    connection = MagicMock(execute=lambda _: sleep(0 if now else 20))
    inspection = pages._Inspection(connection, Path(), lambda: 50 * (now < 20 + leisure_s))
    for _ in range(2):
        await inspection._batch("keys", None, "SELECT")
    return now - 20


async def test_a_batch_that_was_frozen_is_followed_by_no_long_rest(monkeypatch: pytest.MonkeyPatch) -> None:
    assert await rest_after_a_freeze(monkeypatch, 10_000) == pytest.approx(5)


async def test_a_rest_ends_when_the_node_takes_office(monkeypatch: pytest.MonkeyPatch) -> None:
    assert 1 <= await rest_after_a_freeze(monkeypatch, 1) < 1.5


@pytest.mark.parametrize(("found", "counted"), [("a wrong outcome", 3), ("", 0)])
async def test_a_finding_that_waits_for_replay_counts_its_crashes(
    monkeypatch: pytest.MonkeyPatch, found: str, counted: int
) -> None:
    member = starting_member()
    member.disk_takes_writes, member.verification = True, MagicMock(due=False)
    replaying = SimpleNamespace(recovering=True)
    readings = iter([replaying, replaying, None, None] * 3)

    async def sleep(_: float) -> None:
        if (reading := next(readings, "over")) == "over":
            raise EOFError
        member.reading = reading

    monkeypatch.setattr(asyncio, "sleep", sleep)
    monkeypatch.setattr(pages, "damage", AsyncMock(return_value=found))
    inspector, condemn = Inspector(MagicMock(), MagicMock(), member), MagicMock()
    with contextlib.suppress(EOFError):
        await inspector.run(condemn)
    assert inspector.cut_short == counted
    condemn.assert_not_called()


@pytest.mark.parametrize(
    ("last", "cause"),
    [("XX000|FATAL:  no status", "no status"), ("00000|LOG:  waiting for WAL to become available", None)],
)
async def test_an_examination_to_the_end_outlasts_the_first_login(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path, last: str, cause: str | None
) -> None:
    lines, log = ["00000|LOG:  consistent recovery state reached", last], tmp_path / "log"

    async def refusal(_: str) -> str:
        with log.open("a") as file:
            file.write(f"startup|{lines.pop(0)}\n" if lines else "")
        return ""

    monkeypatch.setattr(pages, "damage", AsyncMock(return_value="a wrong outcome"))
    disk, server = MagicMock(refusal=refusal), MagicMock(poll=lambda: None)
    found = await damage._verdict(disk, "", server, log, to_the_end=True)
    assert (found and found.cause) == cause


@pytest.mark.parametrize(
    ("refusal", "is_damage"),
    [("could not write init file", False), ("cache lookup", True)],
)
async def test_a_login_that_a_full_disk_refuses_shows_no_damage(
    monkeypatch: pytest.MonkeyPatch, refusal: str, is_damage: bool
) -> None:
    monkeypatch.setattr(pages, "login", AsyncMock(side_effect=asyncpg.InternalServerError(refusal)))
    found = ""
    with contextlib.suppress(asyncpg.InternalServerError):
        found = await pages.damage("node", MagicMock(), float)
    assert (
        bool(found) == bool(damage._BAD_FILES.search(f"client backend|XX000|FATAL:  {refusal}")) == is_damage
    )


async def test_what_is_found_on_a_full_disk_must_recur_once_it_has_room(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    member = starting_member()
    member.reading, room = SimpleNamespace(recovering=False), iter([False, False, True])

    async def check(*_: object) -> str:
        member.disk_takes_writes = next(room)
        return "checkpoint request failed"

    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    monkeypatch.setattr(pages, "damage", check)
    with pytest.raises(EOFError):
        await Inspector(MagicMock(), MagicMock(), member).run(MagicMock(side_effect=EOFError))
    assert member.disk_takes_writes


async def test_a_check_that_a_promotion_overtakes_is_repeated_with_mended_indexes(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    member, condemn = starting_member(), MagicMock()
    member.reading, member.disk_takes_writes = SimpleNamespace(recovering=False), True

    async def check(*_: object) -> str:
        member.reign, member.unchecked, member.has_claimed = "term", True, True
        return "the catalogue is missing 4 attributes"

    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    monkeypatch.setattr(pages, "damage", check)
    monkeypatch.setattr(catalogue, "mend", AsyncMock(side_effect=EOFError))
    with pytest.raises(EOFError):
        await Inspector(MagicMock(), MagicMock(), member).run(condemn)
    condemn.assert_not_called()
