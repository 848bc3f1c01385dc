"""OpenAI's stock client on a rig, and a coordinator that writes on demand."""

import json
from collections.abc import Iterable
from typing import Any

import openai
from openai.types import Batch

from tests.gateway.rig import Client, Rig, until

COMPLETIONS, CHAT, RESPONSES = "/v1/completions", "/v1/chat/completions", "/v1/responses"
ANSWER = "shall pay"


def line(name: object, url: str = COMPLETIONS, **body: Any) -> bytes:
    body = {
        "model": "enbanc",
        "max_tokens": 2,
        **({"prompt": "The Tenant"} if url == COMPLETIONS else {}),
        **body,
    }
    return json.dumps({"custom_id": str(name), "method": "POST", "url": url, "body": body}).encode() + b"\n"


class Desk:
    def __init__(self, rig: Rig, user: Client | None = None) -> None:
        self.rig, self.user = rig, user or rig.user
        self.api = openai.AsyncOpenAI(base_url=f"{self.user.url}/v1", api_key=self.user.key, max_retries=0)
        rig.stack.push_async_callback(self.api.close)

    async def upload(self, lines: Iterable[bytes], **more: Any) -> str:
        return (await self.api.files.create(file=("in.jsonl", b"".join(lines)), purpose="batch", **more)).id

    async def create(self, file: str, url: str = COMPLETIONS, **more: Any) -> Batch:
        return await self.api.batches.create(
            input_file_id=file, endpoint=url, completion_window="24h", **more
        )

    async def submit(self, lines: Iterable[bytes], url: str = COMPLETIONS, **more: Any) -> Batch:
        return await self.create(await self.upload(lines), url, **more)

    async def open_sessions(self, at_least: int = 0) -> list[str]:
        """In the order of their lines."""
        found: list[str] = []

        async def enough() -> bool:
            sql = "SELECT id FROM sessions WHERE finish_reason IS NULL ORDER BY id"
            found[:] = [session for (session,) in await self.rig.store.database.read(sql)]
            return len(found) >= at_least

        await until(enough)
        return found

    async def own(self, sessions: Iterable[str]) -> None:
        """Takes them from the queue."""
        for session in sessions:
            await self.rig.store.database.write("UPDATE live SET owner = 'puppet' WHERE id = $1", session)

    async def write(self, sessions: Iterable[str], text: str = ANSWER) -> None:
        for session in sessions:
            await self.rig.puppet.commit(session, self.rig.spell(text))

    async def ended(self, batch: Batch, *, writing: bool = True) -> Batch:
        async def has_ended() -> bool:
            nonlocal batch
            await self.write(await self.open_sessions() if writing else [])
            batch = await self.api.batches.retrieve(batch.id)
            return batch.status not in ("in_progress", "cancelling")

        await until(has_ended)
        return Batch.model_validate(batch.to_dict())

    async def run(self, lines: Iterable[bytes], url: str = COMPLETIONS, **more: Any) -> Batch:
        return await self.ended(await self.submit(lines, url, **more))

    async def content(self, file: str) -> bytes:
        return (await self.api.files.content(file)).content

    async def records(self, file: str | None) -> list[Any]:
        return [json.loads(each) for each in (await self.content(file)).decode().splitlines()] if file else []

    async def failures(self, batch: Batch) -> list[tuple[str | None, str]]:
        return [
            (each["custom_id"], each["error"]["code"]) for each in await self.records(batch.error_file_id)
        ]
