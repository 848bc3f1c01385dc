"""The emulator, in its own process, between plain sockets."""

import asyncio
import contextlib
import statistics
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import aiohttp
import msgspec
import pytest

from enbanc.lab.conditions import Conditions, Firm, plain, reference
from enbanc.lab.links.emulator import HOST, LinksConfig
from enbanc.lab.ports import Ports
from enbanc.wire.proxies import Proxy

Serve = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]
BLOCK = bytes(1 << 18)
PATIENCE_S = 120


class Rig:
    def __init__(self, ports: dict[int, int], target: str, controls: aiohttp.ClientSession) -> None:
        self.ports, self.target, self.controls = ports, target, controls
        self.writers: list[asyncio.StreamWriter] = []

    async def dial(self, firm: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        tunnel = await Proxy(HOST, self.ports[firm], b"").tunnel(self.target, PATIENCE_S)
        reader, writer = await asyncio.open_connection(sock=tunnel, limit=1 << 20)
        self.writers.append(writer)
        return reader, writer


@contextlib.asynccontextmanager
async def links(folder: Path, conditions: Conditions, serve: Serve) -> AsyncIterator[Rig]:
    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(ConnectionError, asyncio.CancelledError), contextlib.closing(writer):
            await serve(reader, writer)

    server = await asyncio.start_server(accept, HOST, 0, limit=1 << 20)
    with contextlib.closing(Ports()) as ports, contextlib.closing(server):
        target = f"{HOST}:{server.sockets[0].getsockname()[1]}"
        proxies = {firm: ports.reserve() for firm in range(len(conditions.firms))}
        processes = min(len(proxies), 3)
        config = LinksConfig(conditions, proxies, frozenset([target]), ports.reserve(), "key", processes)
        (folder / "links.json").write_bytes(msgspec.json.encode(config))
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "enbanc.lab.links", folder / "links.json"
        )
        url = f"http://{HOST}:{config.control_port}"
        async with aiohttp.ClientSession(url, headers={"Authorization": "Bearer key"}) as controls:
            rig = Rig(proxies, target, controls)
            try:
                while process.returncode is None:
                    with contextlib.suppress(aiohttp.ClientConnectionError):
                        await controls.get("/traffic")
                        break
                    await asyncio.sleep(0.05)
                yield rig
            finally:
                for writer in rig.writers:
                    writer.transport.abort()
                process.kill()
                await process.wait()


async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(1 << 16):
        writer.write(data)
        await writer.drain()


async def pour(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while True:
        writer.write(BLOCK)
        await writer.drain()


class Meter:
    received = 0

    async def drain(self, reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
        while data := await reader.read(1 << 20):
            self.received += len(data)

    async def mbit_s(self) -> float:
        """The median of five readings, so that one hiccup of the machine does not decide."""
        await asyncio.sleep(0.5)
        readings = []
        for _ in range(5):
            before, start = self.received, time.monotonic()
            await asyncio.sleep(0.5)
            readings.append((self.received - before) * 8e-6 / (time.monotonic() - start))
        return statistics.median(readings)


async def assert_capped(
    folder: Path, conditions: Conditions, firms: list[int], cap: int, *, upward: bool = True
) -> None:
    """A busy machine can only slow a transfer, or let a reader that lagged catch up for a moment.

    So this waits for a steady reading, and holds the whole transfer to the cap with no tolerance.
    """
    meter = Meter()
    near, far = (pour, meter.drain) if upward else (meter.drain, pour)
    async with links(folder, conditions, far) as rig:
        began = time.monotonic()
        transfers = [asyncio.ensure_future(near(*await rig.dial(firm))) for firm in firms]
        deadline = time.monotonic() + PATIENCE_S
        while abs((rate := await meter.mbit_s()) - cap) > 0.05 * cap and time.monotonic() < deadline:
            pass
        assert meter.received * 8e-6 <= cap * (time.monotonic() - began)
        for transfer in transfers:
            transfer.cancel()
    print(f"{rate:.1f} Mbit/s")
    assert rate == pytest.approx(cap, rel=0.05)


@pytest.mark.parametrize("upward", [True, False])
async def test_a_firms_cap_is_shared_by_its_connections(tmp_path: Path, upward: bool) -> None:
    conditions = Conditions((Firm(link_mbit_s=20, rtt_ms=40),))
    await assert_capped(tmp_path, conditions, [0, 0, 0], 20, upward=upward)


async def test_the_ingress_cap_is_shared_by_all_firms(tmp_path: Path) -> None:
    conditions = Conditions((Firm(link_mbit_s=20, rtt_ms=10),) * 6, ingress_mbit_s=50)
    await assert_capped(tmp_path, conditions, list(range(6)), 50)


@pytest.mark.heavy
@pytest.mark.timed
@pytest.mark.parametrize(("firms", "senders", "cap"), [(24, 1, 100), (24, 24, 1000), (96, 96, 1000)])
async def test_the_reference_caps_hold(tmp_path: Path, firms: int, senders: int, cap: int) -> None:
    farthest = list(range(firms - senders, firms))
    await assert_capped(tmp_path, reference(firms), farthest, cap)


async def test_a_round_trip_takes_its_time(tmp_path: Path) -> None:
    async with links(tmp_path, Conditions((Firm(rtt_ms=25),), ingress_mbit_s=1000), echo) as rig:
        reader, writer = await rig.dial(0)
        trips, deadline = [], time.monotonic() + PATIENCE_S
        while len(trips) < 40 or (min(trips) > 27 and time.monotonic() < deadline):
            start = time.monotonic()
            writer.write(b"x")
            await reader.readexactly(1)
            trips.append((time.monotonic() - start) * 1000)
    print(f"round trips: least {min(trips):.2f}, median {statistics.median(trips):.2f} ms")
    assert 24 <= min(trips) <= 27


async def test_bytes_arrive_in_order_and_are_counted(tmp_path: Path) -> None:
    payload = b"".join(number.to_bytes(4) for number in range(300_000))
    async with links(tmp_path, Conditions((Firm(), Firm(rtt_ms=5)), ingress_mbit_s=200), echo) as rig:
        reader, writer = await rig.dial(1)
        writer.write(payload)
        assert await reader.readexactly(len(payload)) == payload
        counted = [0, len(payload)]
        assert await (await rig.controls.get("/traffic")).json() == {"up": counted, "down": counted}


@pytest.mark.parametrize("direction", ["up", "down", "both"])
async def test_a_cut_link_is_silent_and_loses_nothing(tmp_path: Path, direction: str) -> None:
    async with links(tmp_path, plain(2), echo) as rig:
        assert (await rig.controls.post(f"/firms/0/cut?direction={direction}")).status == 204
        (reader, writer), (other_reader, other_writer) = await rig.dial(0), await rig.dial(1)
        writer.write(b"held")
        other_writer.write(b"free")
        assert await other_reader.readexactly(4) == b"free"
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.2):
                await reader.read(1)
        await rig.controls.post("/firms/0/heal")
        assert await reader.readexactly(4) == b"held"


async def test_a_receiver_that_does_not_read_stops_the_sender(tmp_path: Path) -> None:
    async def ignore(*_: object) -> None:
        await asyncio.Event().wait()

    async with links(tmp_path, plain(1), ignore) as rig:
        _, writer = await rig.dial(0)
        with pytest.raises(TimeoutError):
            for _ in range(400):
                writer.write(BLOCK)
                async with asyncio.timeout(1):
                    await writer.drain()


async def test_a_hang_up_follows_the_last_bytes(tmp_path: Path) -> None:
    async def farewell(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readexactly(5)
        writer.write(b"goodbye")

    async with links(tmp_path, Conditions((Firm(rtt_ms=20),)), farewell) as rig:
        reader, writer = await rig.dial(0)
        writer.write(b"hello")
        assert await reader.read() == b"goodbye"


async def test_it_leads_only_to_the_coordinators(tmp_path: Path) -> None:
    async with links(tmp_path, plain(2), echo) as rig:
        with pytest.raises(OSError, match="does not allow"):
            await Proxy(HOST, rig.ports[0], b"").tunnel(f"{HOST}:{rig.ports[1]}", PATIENCE_S)


async def test_the_controls_need_the_key(tmp_path: Path) -> None:
    async with links(tmp_path, plain(1), echo) as rig:
        refused = await rig.controls.post("/firms/0/cut", headers={"Authorization": "Bearer other"})
        assert refused.status == 401
        assert (await rig.controls.post("/firms/1/cut")).status == 404
