"""Two coordinators have each lost a different firm."""

from collections.abc import AsyncIterator

import pytest

from tests.gateway.rig import Puppet, Rig, Sent, until


@pytest.fixture
async def session(rig: Rig) -> AsyncIterator[str]:
    """Its owner lacks firm-01, and the other coordinator lacks firm-00."""
    other = Puppet(rig.store, rig.puppet.roster, rig.puppet.tokenizer)
    other.name = "owner"

    async def are_able(count: int) -> bool:
        return (await rig.user.get("/health"))["coordinators"] == count

    await other.start()
    await until(lambda: are_able(2))
    rig.puppet.report(["firm-00"])
    await until(lambda: are_able(1))
    session = await rig.user.create()
    other.report(["firm-01"])

    async def is_paused() -> bool:
        return bool(await waiting_for(rig, session))

    await until(is_paused)
    yield session
    other.crash()


async def waiting_for(rig: Rig, session: str) -> list[str]:
    return (await rig.user.get(f"/v1/sessions/{session}"))["waiting_for"]


async def test_a_read_names_the_firm_that_its_own_coordinator_lacks(rig: Rig, session: str) -> None:
    assert await waiting_for(rig, session) == ["firm-01"]


async def test_a_stream_names_only_the_firm_that_its_own_coordinator_lacks(rig: Rig, session: str) -> None:
    async with rig.user.stream(session) as stream:
        assert await stream.next() == Sent("paused", {"waiting_for": ["firm-01"]})
