"""A server's number names one process, at all coordinators."""

import pytest
from msgspec.structs import replace

from enbanc.wire.link import Notice
from tests.coordinator.court import HELLO, Court


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a coordinator knows only its own links")
async def test_a_number_that_is_in_use_at_one_coordinator_is_refused_at_another(court: Court) -> None:
    await (await court.join(replace(HELLO, process=1))).got.get()
    court.restart()  # The first link lives on, with the first coordinator.
    assert isinstance(await (await court.join(replace(HELLO, process=2))).got.get(), Notice)
