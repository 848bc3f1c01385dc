"""A primary whose PostgreSQL has crashed keeps its proof only if it has all that its witnesses have."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import Position, Vote
from enbanc.replica.election.witnesses import Cover, Witnesses
from enbanc.replica.health.status import Status
from enbanc.replica.postgres.settings import NOBODY
from tests.replica.trio import until


def vote(lsn: int, timeline: int = 3, recess: str = "now", *, proven: bool = True) -> Vote:
    return Vote(recess, Position(timeline, lsn), proven)


@pytest.mark.parametrize(
    ("own", "theirs", "proves"),
    [
        (vote(500), {"b": vote(500), "c": vote(50)}, True),
        (vote(500), {"b": vote(501), "c": vote(50)}, False),
        (vote(500), {"b": vote(500), "c": vote(50, proven=False)}, False),
        (vote(500), {"b": vote(500), "c": vote(50, recess="earlier")}, False),
        (vote(500), {"b": vote(500), "c": None}, False),
        (vote(500), {"b": vote(500), "another disk": vote(50)}, False),
        (vote(99), {"b": vote(50), "c": vote(50)}, False),
        (vote(500, 4), {"b": vote(50), "c": vote(50)}, False),
    ],
)
def test_a_vote_must_reach_the_cover_and_each_witness(
    own: Vote, theirs: dict[str, Vote], proves: bool
) -> None:
    others = [Status(name=name, vote=each) for name, each in theirs.items()]
    assert Cover(Position(3, 100), frozenset("bc")).proves(own, others) == proves


async def test_the_cover_names_every_standby_that_postgres_may_believe() -> None:
    heard = {n: Status(name=name, position=Position(3, 1)) for n, name in enumerate("bc", 1)}
    witnesses = Witnesses(0, MagicMock(members=Members.of("abc"), current=heard.copy))
    now = SimpleNamespace(
        primary=True, timeline=3, position=Position(3, 1), witnesses=NOBODY, followers=["c"]
    )

    async def accept(setting: str) -> None:
        assert witnesses.cover is None
        now.witnesses, now.position = setting, Position(3, now.position.lsn + 1)

    probe = MagicMock(read=lambda: asyncio.sleep(0, now), accept_witnesses=accept)
    with contextlib.ExitStack() as stack:
        stack.callback(
            (task := asyncio.create_task(witnesses.admit(probe, lambda: now, lambda: True))).cancel
        )

        async def covered(lsn: int, names: str) -> None:
            await until(lambda: task.done() or witnesses.cover == ((3, lsn), set(names)))
            assert not task.done()

        await covered(2, "bc")
        del heard[2]
        assert witnesses._present(now) == {1: "b", 2: "c"}
        now.followers = []
        await covered(3, "b")
        now.followers = ["c"]
        await covered(4, "bc")
    cover = witnesses.cover
    for timeline, streaming, kept in (0, False, cover), (3, True, None), (4, False, None):
        witnesses.cover = cover
        witnesses.note(SimpleNamespace(timeline=timeline, streaming=streaming))
        assert witnesses.cover == kept
