"""What clients see of the queue."""

import asyncio
from collections.abc import Awaitable
from typing import Any

import openai
import pytest

from tests.gateway.rig import Rig

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
ROUTES = pytest.mark.parametrize("route", ["completions", "chat", "responses"])


async def stock(rig: Rig, url: str = "", **options: Any) -> openai.AsyncOpenAI:
    client = openai.AsyncOpenAI(base_url=f"{url or rig.url}/v1", api_key=rig.user.key, **options)
    return await rig.stack.enter_async_context(client)


def ask(client: openai.AsyncOpenAI, route: str, **options: Any) -> Awaitable[Any]:
    """For one token."""
    if route == "responses":
        return client.responses.create(model="enbanc", input="The", max_output_tokens=1, **options)
    if route == "chat":
        messages = [{"role": "user", "content": "The"}]
        return client.chat.completions.create(model="enbanc", messages=messages, max_tokens=1, **options)
    return client.completions.create(model="enbanc", prompt="The", max_tokens=1, **options)


@ROUTES
async def test_an_answer_names_the_tier_that_served_it(rig: Rig, route: str) -> None:
    client = await stock(rig)
    for asked, served in ("flex", "flex"), ("priority", "default"), (None, "default"):
        asking = asyncio.ensure_future(ask(client, route, extra_body={"service_tier": asked}))
        await rig.puppet.commit(session := await rig.puppet.next_session(), [500])
        assert (await asking).service_tier == served
        assert (await rig.user.get(f"/v1/sessions/{session}"))["service_tier"] == served
    with pytest.raises(openai.BadRequestError, match="service_tier"):
        await ask(client, route, extra_body={"service_tier": "gold"})
