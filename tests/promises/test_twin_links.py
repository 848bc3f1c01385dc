"""Sessions go on, with the same tokens, while the links between a firm's servers are cut, slow or corrupt."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig, load
from enbanc.coordinator.placement.homes import FEWEST_SESSIONS
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from enbanc.models.standins import held_out_documents
from enbanc.wire import address
from tests.coordinator.consortium import Relay
from tests.promises.test_twins import total
from tests.promises.witness import PATIENCE_S, Transcript, Witness, request, until

pytestmark = pytest.mark.heavy

SESSIONS, TOKENS = 2 * FEWEST_SESSIONS, 80


class Lan(Relay):
    """The path on which one server sends to the other."""

    fault = ""

    def suffer(self, fault: str) -> None:
        self.fault = fault
        self.heal()
        if fault == "cut":
            self.open["up"].clear()

    async def pass_on(self, data: bytes) -> bytes:
        if self.fault == "slow":
            await asyncio.sleep(len(data) / 500)
        return data[:-1] + bytes([data[-1] ^ 1]) if self.fault == "corrupt" else data


@contextlib.asynccontextmanager
async def interposed(cluster: Cluster, server: int) -> AsyncIterator[Lan]:
    """Restart a server so that it reaches its twin through a relay."""
    config = load(WorkerConfig, file := cluster.directory / "config" / f"firm-00-{server}.toml")
    twins, log = list(config.twins), cluster.directory / "logs" / f"firm-00-{server}.log"
    lan = Lan(address.split(twins[1 - server])[1])
    with contextlib.closing(await asyncio.start_server(lan.carry, "127.0.0.1")) as listener:
        twins[1 - server] = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        file.write_text(replace(config, twins=twins).toml())
        cluster.kill(f"firm-00/{server}")
        await until(lambda: "twin linked" in "".join(log.read_text().split("event=serving")[2:]))
        yield lan


async def test_texts_are_read_while_states_cannot_pass_and_taken_again_afterwards(start_cluster):
    cluster = start_cluster(Conditions((Firm(servers=2, pass_ms=20, position_us=10), Firm())))
    text, transcripts = held_out_documents()[0], list[Transcript]()

    async def both(name: str) -> float:
        return await total(cluster, name, "firm-00/0") + await total(cluster, name, "firm-00/1")

    async def write_until(reached: Callable[[float], bool]) -> None:
        """Until a round of sessions has ended in which the servers took such a number of states."""
        while True:
            before, seeds = await both("taken"), range(len(transcripts), len(transcripts) + SESSIONS)
            bodies = [request(seed, prompt=f"{seed}. {text[:600]}", max_tokens=TOKENS) for seed in seeds]
            transcripts.extend(await user.write(bodies))
            if reached(await both("taken") - before):
                return

    async with (
        Witness(cluster) as user,
        contextlib.AsyncExitStack() as stack,
        asyncio.timeout(2 * PATIENCE_S),
    ):
        lans = [await stack.enter_async_context(interposed(cluster, server)) for server in range(2)]
        pids = [node.pid for node in cluster.manifest.processes]
        for faults in [("cut", ""), ("slow", "slow"), ("", "corrupt"), ("cut", "cut")]:
            await write_until(lambda taken: taken > SESSIONS * TOKENS)
            for lan, fault in zip(lans, faults, strict=True):
                lan.suffer(fault)
            await write_until(lambda taken: taken < SESSIONS * TOKENS / 4)
            for lan in lans:
                lan.suffer("")
        await write_until(lambda taken: taken > SESSIONS * TOKENS)
        await user.assert_right(transcripts)
    assert [node.pid for node in cluster.manifest.processes] == pids
