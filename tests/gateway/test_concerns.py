"""Each fault is named alike by the status and the metrics, and is cleared from both."""

import contextlib
import re
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager

import pytest

from enbanc.store.integrity.checking import record, revise
from tests.gateway.rig import Client, Rig, until
from tests.gateway.test_status import after, server, status

Fault = Callable[[Rig], AbstractAsyncContextManager[None]]


@contextlib.asynccontextmanager
async def dead_gateway(rig: Rig) -> AsyncIterator[None]:
    async def noted() -> bool:
        return b"west" in (await rig.store.registry.get("served gateways") or b"")

    rig.puppet.report([], gateways=["west"])
    await until(noted)
    rig.puppet.report([])
    yield
    await rig.admin.call("DELETE", "/v1/admin/servers/west/0")


@contextlib.asynccontextmanager
async def silent_firm(rig: Rig) -> AsyncIterator[None]:
    rig.puppet.report(["firm-01"])
    yield
    rig.puppet.report([])


@contextlib.asynccontextmanager
async def firm_that_only_an_idle_coordinator_thinks_well(rig: Rig) -> AsyncIterator[None]:
    idle = type("Idle", (type(rig.puppet),), {"name": "idle"})(rig.store, rig.puppet.roster, None)
    await idle.start()
    rig.stack.callback(idle.crash)
    await until(lambda: idle.channels)
    rig.puppet.report(["firm-01"], rosters={rig.puppet.roster.id: 1})
    yield
    assert await rig.admin.metric('enbanc_firm_silent{firm="firm-01"}') == 1
    rig.puppet.report([])


@contextlib.asynccontextmanager
async def lost_rows(rig: Rig) -> AsyncIterator[None]:
    await record(rig.store.database, ["a session is lost"])
    yield
    await revise(rig.store.database, ["a session is lost"], [])


@pytest.mark.parametrize(
    ("fault", "kind", "name"),
    [
        (dead_gateway, "node", "west"),
        (silent_firm, "firm", "firm-01"),
        (firm_that_only_an_idle_coordinator_thinks_well, "firm", "firm-01"),
        (lost_rows, "damage", ""),
    ],
)
async def test_a_fault_is_named_by_the_status_and_the_metrics_until_it_ends(
    rig: Rig, fault: Fault, kind: str, name: str
) -> None:
    async def both_name(*expected: tuple[str, str]) -> bool:
        async with rig.admin.request("GET", "/metrics") as response:
            series = re.findall(r'^enbanc_problem{kind="(.*)",name="(.*)"} 1', await response.text(), re.M)
        problems = (await rig.admin.get("/v1/admin/status"))["problems"]
        return series == list(expected) and [name in each for each in problems] == [True] * len(expected)

    await until(both_name)
    async with fault(rig):
        await until(lambda: both_name((kind, name)))
    await until(both_name)


def test_a_server_that_reaches_only_some_coordinators_is_named() -> None:
    found = after([status(server("a"), server("a", 1), server("b")), status(*map(server, "ab"), name="c1")])
    assert (found.firms[0].state, found.problems) == ("degraded", ["a/1 reaches only 1 of 2 coordinators."])


async def test_a_gateway_that_reaches_no_running_coordinator_is_not_healthy(rig: Rig) -> None:
    async def health(client: Client) -> int:
        async with client.request("GET", "/health") as response:
            return response.status

    async def unhealthy() -> bool:
        await rig.store.registry.heartbeat(rig.puppet.name, address)
        return await health(rig.user) == 503

    async def healthy() -> bool:
        return await health(rig.user) == 200

    [address] = [each.address for each in await rig.store.registry.coordinators()]
    rig.puppet.crash()
    await until(unhealthy)
    await rig.puppet.start()
    await until(healthy)
