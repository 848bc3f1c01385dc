"""New texts that will only join a long queue get the event loop's spare time."""

import asyncio
import time
from collections.abc import Awaitable
from unittest.mock import AsyncMock

import pytest

from enbanc.gateway.queue import admission
from enbanc.gateway.starting.door import Door
from tests.gateway.rig import Rig


async def test_on_a_busy_loop_others_pass_new_texts_and_those_still_enter_in_order() -> None:
    door, entered = Door(), []

    async def come(name: str, entering: Awaitable[None], steps: int = 0) -> None:
        await entering
        for _ in range(steps):
            await asyncio.sleep(0)
        entered.append(name)

    new = (come(name, door.enter_in_spare_time()) for name in "abcdefgh")
    everybody = asyncio.gather(*new, come("redraft", door.enter(), steps=3))
    while not everybody.done():
        time.sleep(0.005)  # noqa: ASYNC251
        await asyncio.sleep(0)
    assert entered.index("redraft") < 3
    assert [name for name in entered if name != "redraft"] == list("abcdefgh")


async def test_only_a_new_text_behind_a_long_queue_yields(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(admission, "_LONG_QUEUE", 2)
    monkeypatch.setattr(Door, "enter_in_spare_time", yielded := AsyncMock())
    url = await rig.only_gateway(max_sessions=1)
    ada, ben = await rig.client("Ada", url), await rig.client("Ben", url)
    counts = []
    for user, text in (ada, "One"), (ada, "Two"), (ada, "Three"), (ada, "One"), (ada, "Four"), (ben, "One"):
        await user.create(text)
        counts.append(yielded.await_count)
    assert counts == [0, 0, 0, 0, 1, 2]
