"""A link uses only the capabilities that both of its ends have named."""

import pytest
from msgspec.structs import replace

from enbanc.wire.capabilities import Capability
from enbanc.wire.link import Serve, Welcome
from tests.coordinator.court import HELLO, Court


async def test_a_server_is_welcomed_with_what_both_have_and_its_status_says_the_rest(court: Court) -> None:
    named = frozenset({Capability.DISCOVERY.value, "from a later release"})
    server = await court.join(replace(HELLO, release="9.1", capabilities=named))
    assert await server.got.get() == Welcome(frozenset({"discovery"}))
    assert isinstance(await server.got.get(), Serve)
    status = court.links.servers["a", 0].status()
    assert (status.release, set(status.lacks)) == ("9.1", set(Capability) - {Capability.DISCOVERY})


@pytest.mark.parametrize("named", [frozenset(), frozenset({"from a later release"})])
async def test_a_server_with_none_of_ours_serves_and_gets_no_welcome(court: Court, named: frozenset) -> None:
    server = await court.join(replace(HELLO, capabilities=named))
    assert isinstance(await server.got.get(), Serve)
    assert set(court.links.servers["a", 0].status().lacks) == set(Capability)
