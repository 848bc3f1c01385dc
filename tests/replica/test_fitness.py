"""What is said to ail a store node, and the measurements that it rests on."""

import asyncio
import ipaddress
import itertools
import os
import socket
import time
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock

import pytest

from enbanc.replica.election.member import Member
from enbanc.replica.election.rules import Term
from enbanc.replica.health import losses
from enbanc.replica.health.fitness import ailment, problems
from enbanc.replica.health.pulse import Pulse
from enbanc.replica.health.status import Status
from enbanc.replica.postgres import buffers, scratch

LOGS = [(1, 0xFE), (1, 0xFF), (2, 0)]
BOTH = ("coordinator", "gateway")


def nodes(*changes: dict[str, Any] | None) -> dict[int, Status]:
    """A primary and two standbys that are well but for these changes. None is a node that does not answer."""
    well = [{"role": "primary", "callers": BOTH}, *[{"role": "standby", "callers": ()}] * 2]
    return {
        index: Status(name=f"store-{index}", **{"flush_s": 0.001} | well[index] | change)
        for index, change in enumerate(changes)
        if change is not None
    }


SEEKING = {"callers": BOTH, "seekers": BOTH}
CASES = {
    "well": (nodes({}, {}, {}), [None] * 3),
    "clients reach only the standbys": (nodes({"callers": ()}, SEEKING, SEEKING), ["shut out", None, None]),
    "gateways do": (nodes({"callers": ("coordinator",)}, SEEKING, SEEKING), ["shut out", None, None]),
    "one gateway of two does": (nodes({}, SEEKING, SEEKING), [None] * 3),
    "no client runs": (nodes({"callers": ()}, {}, {}), [None] * 3),
    "the primary's packets are lost": (nodes({"resent": {1: 0.2, 2: 0.15}}, {}, {}), ["lossy", None, None]),
    "those to it are": (nodes({}, {"resent": {0: 0.2}}, {"resent": {0: 0.2}}), ["lossy", None, None]),
    "a standby's are": (nodes({"resent": {1: 0.1}}, {"resent": {0: 0.2, 2: 0.2}}, {}), [None, "lossy", None]),
    "one link is bad": (nodes({"resent": {1: 0.2}}, {}, {}), [None] * 3),
    "every link is": (nodes({"resent": {1: 0.2, 2: 0.2}}, {"resent": {2: 0.05}}, {}), [None] * 3),
    "one disk is slow": (nodes({}, {"flush_s": 0.09}, {}), [None, "slow", None]),
    "all are": (nodes(*[{"flush_s": 0.09}] * 3), [None] * 3),
    "one is full": (nodes({"disk": "full"}, {}, {}), ["disk", None, None]),
}


@pytest.mark.parametrize("case", CASES)
def test_only_the_node_at_fault_ails(case: str) -> None:
    statuses, kinds = CASES[case]
    assert [found.kind if (found := ailment(node, statuses)) else None for node in range(3)] == kinds
    assert len(problems(statuses)) == sum(map(bool, kinds))


@pytest.mark.parametrize(("disk", "replaced"), [("full", True), ("stuck", True), ("damaged", False)])
def test_a_standby_with_a_bad_page_helps_to_replace_a_primary_with_worse(disk: str, replaced: bool) -> None:
    config = MagicMock(failover_after_s=600)
    peers = MagicMock(nodes={}, current=lambda: nodes({"disk": disk, "leads": "reign"}, None, {}))
    peers.led_at.return_value = 0.0
    member = Member(config, 1, MagicMock(edition="spoilt"), MagicMock(), peers)
    member.term, member.bad_editions, member._proven = Term("reign", False, 0), {"spoilt"}, True
    assert (member.status().disk, bool(member.status().suspects)) == ("damaged", replaced)


def test_causes_come_before_their_effects() -> None:
    assert problems(nodes({"role": "voting"}, {"role": "voting", "disk": "full"}, None)) == [
        "The disk of store-1 is full.",
        "There is no word from store-2: it is down or cut off.",
        "Not in service yet: store-0 is voting.",
        "Nothing can be saved without a primary and a standby.",
    ]
    assert problems(nodes({"hears": (1, 2)}, {}, None)) == [
        "The other store nodes hear store-2, but it cannot be reached from here."
    ]


def test_a_disk_that_was_slow_under_load_still_counts_as_slow_when_the_load_stops(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    pulse, delays = Pulse(tmp_path / "pulse", 1.5), iter([0.05] * 3 + [0] * 12)
    monkeypatch.setattr(os, "fdatasync", lambda _: time.sleep(next(delays)))
    for _ in range(15):
        pulse._flush()
    assert pulse.flush_s >= 0.05


def test_only_the_coming_files_of_the_present_timeline_are_cached(tmp_path: Path) -> None:
    names = [f"{timeline:08X}{high:08X}{low:08X}" for timeline in (9, 10) for high, low in LOGS]
    (tmp_path / "pg_wal").mkdir()
    for name in [*names, "0000000A.history", f"{names[-1]}.partial"]:
        (tmp_path / "pg_wal" / name).touch()
    assert [file.name for file in buffers.coming_files(tmp_path, 10, 0x1_FF00_0028)] == names[-2:]


def test_the_kernel_counts_each_connections_segments() -> None:
    with socket.create_server(("127.0.0.77", 0)) as server, socket.socket() as client:
        client.connect(server.getsockname())
        with server.accept()[0] as peer:
            for _ in range(9):
                client.send(b"x")
                peer.recv(1)
            host = ipaddress.ip_address("127.0.0.77")
            [counts] = [each for _, each in losses.connections() if each.host == host]
    assert counts.sent - counts.resent == 9


def test_scratch_that_a_killed_node_left_is_removed_and_a_running_nodes_is_not(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(scratch, "_MEMORY", tmp_path)
    monkeypatch.setattr(scratch, "_LEAST_FREE", 0)
    (tmp_path / "enbanc-store-left" / "etcd").mkdir(parents=True)
    with scratch.scratch(Path("unused")) as first, scratch.scratch(Path("unused")) as second:
        assert set(tmp_path.iterdir()) == {first, second}
    assert not any(tmp_path.iterdir())


async def test_a_very_slow_disk_is_left_to_the_log_only_while_that_moves(tmp_path, monkeypatch) -> None:
    flushes, positions, moving = [], itertools.count(2), True
    monkeypatch.setattr(os, "fdatasync", lambda _: flushes.append(time.sleep(0.26)))
    pulse = Pulse(tmp_path / "pulse", 1.5, lambda: next(positions) if moving else 1)
    running = asyncio.create_task(pulse.run())
    async with asyncio.timeout(60):
        while pulse.flush_s < 0.26:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        before = len(flushes)
        await asyncio.sleep(2)
        assert (len(flushes), pulse.state) == (before, "sound")
        moving = False
        while len(flushes) < before + 2:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    running.cancel()
