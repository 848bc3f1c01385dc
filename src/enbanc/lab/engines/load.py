"""Sends sessions to a server all at once, and times their streams."""

import asyncio
import time
from collections.abc import Sequence
from typing import NamedTuple

import aiohttp
import msgspec

from enbanc.lab.cluster import ClusterError
from enbanc.lab.engines.servers import Server


class Speed(NamedTuple):
    """In written tokens a second."""

    total: float
    """Of all sessions, with the time that reading their prompts took."""
    session: float
    """Of the first session, after its first token."""


async def speed(server: Server, prompts: Sequence[list[int]], output: int) -> Speed:
    headers, patience = {"Authorization": f"Bearer {server.key}"}, aiohttp.ClientTimeout(3600)
    async with aiohttp.ClientSession(server.url, headers=headers, timeout=patience) as client:
        start = time.perf_counter()
        writing = await asyncio.gather(*(_writing_s(client, server, prompt, output) for prompt in prompts))
        return Speed(len(prompts) * output / (time.perf_counter() - start), (output - 1) / writing[0])


async def _writing_s(client: aiohttp.ClientSession, server: Server, prompt: list[int], output: int) -> float:
    request = {
        "model": "enbanc",
        "prompt": prompt,
        "max_tokens": output,
        "ignore_eos": True,
        "temperature": 0.7,
    }
    request |= {"stream": True, "stream_options": {"include_usage": True}, **server.options}
    times, written = [], 0
    async with client.post("/v1/completions", json=request) as response:
        if not response.ok:
            raise ClusterError(f"{server.url} answered {response.status}: {await response.text()}")
        async for line in response.content:
            if line.startswith(b"data: {"):
                event = msgspec.json.decode(line.removeprefix(b"data: "))
                written = (event.get("usage") or {}).get("completion_tokens", written)
                if any(choice["text"] or choice["finish_reason"] for choice in event.get("choices", ())):
                    times.append(time.perf_counter())
    if written != output:
        raise ClusterError(f"{server.url} wrote {written} tokens of {output}")
    return times[-1] - times[0]
