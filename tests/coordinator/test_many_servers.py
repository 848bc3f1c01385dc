"""What keeps hundreds of links cheap must hide no server's state."""

import asyncio
import socket
from collections import Counter

import numpy as np
import pytest

from enbanc.coordinator.firms import door
from enbanc.coordinator.firms.links import Downlink
from enbanc.coordinator.placement.servers import SERVER, keeper
from enbanc.sockets import open_listeners
from enbanc.wire import address
from tests.coordinator.court import HELLO, Court, until


@pytest.mark.parametrize("count", [2, 3, 4, 5, 7, 20])
def test_a_servers_copies_keep_to_three_twins_and_every_server_keeps_as_many(count):
    servers = np.zeros(count, SERVER)
    servers["present"] = True
    copies = [[keeper(servers, home, salt, 3) for salt in range(12)] for home in range(count)]
    assert all(
        len(set(own) - {home}) == len(set(own)) == min(count - 1, 3) for home, own in enumerate(copies)
    )
    assert Counter(copy for own in copies for copy in own) == dict.fromkeys(range(count), 12)


async def test_the_newest_caller_is_greeted_ahead_of_those_that_have_given_up(court: Court, monkeypatch):
    """Each of the others would hold the only turn for a minute."""
    for name, value in {"_AT_ONCE": 1, "_TURN_S": 60, "_HANDSHAKE_S": 60, "_STALE_S": 60}.items():
        monkeypatch.setattr(door, name, value)
    [listener] = await open_listeners("127.0.0.1", 0)
    court.address = address.join(*listener.getsockname())
    entrance = door.Door(lambda: Downlink(court.links), court.credentials.for_firms)
    silent = [socket.create_connection(listener.getsockname()) for _ in range(20)]
    running = asyncio.create_task(entrance.run([listener]))
    await until(lambda: len(entrance._waiting) == 19)
    await court.join(HELLO)
    await until(lambda: len(entrance._waiting) == 20)
    silent.pop().close()
    await until(lambda: court.links.servers)
    assert len(entrance._waiting) >= 18
    running.cancel()
    await asyncio.wait([running])
    for each in silent:
        each.close()
