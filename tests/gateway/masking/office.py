"""A rig for tests of what stays hidden. It finds companies by their full names only, and needs no model."""

import asyncio
import re
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc.gateway.batches import run, runner
from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.masking import searchers
from enbanc.gateway.masking.detector import Detector
from enbanc.models.standins import standin_tokenizer
from tests.gateway.batches.desk import Desk
from tests.gateway.conftest import rig_on


class Office(Desk):
    async def got(self, session: str) -> str:
        """The tokens that are saved for the firms."""
        return self.rig.puppet.tokenizer.decode((await self.rig.store.sessions.get(session)).prompt)

    async def sent(self, prompt: str, **fields: Any) -> str:
        return await self.got(await self.user.create(prompt, **fields))

    async def prefill(self, prompt: str, **fields: Any) -> str:
        return (await self.user.call("POST", "/v1/prefills", 201, json={"prompt": prompt, **fields}))["id"]

    async def respond(self, given: object, expect: int = 200, **fields: Any) -> Any:
        body = {"model": "enbanc", "input": given, "background": True, **fields}
        return (await self.user.call("POST", "/v1/responses", expect, json=body)).get("id")

    async def delete(self, session: str) -> None:
        await self.user.call("DELETE", f"/v1/sessions/{session}")

    async def erase(self, matter: str) -> None:
        await self.user.call("DELETE", "/v1/choices", params={"matter": matter})

    async def user_id(self) -> str:
        return (await self.user.get("/v1/me"))["id"]

    async def failed(self, *sessions: str) -> list[bool]:
        progress = await self.rig.store.sessions.progress(sessions)
        return [progress[each].finish_reason == "failed" for each in sessions]


@asynccontextmanager
async def office_on(address: str | Path) -> AsyncIterator[Office]:
    async def terms(_: Detector, user: str, text: str, *rest: object) -> dict[str, str]:
        return dict.fromkeys(re.findall(r"[A-Z]\w+ (?:Widgets )?Ltd", text), "Party")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Detector, "terms", terms)
        patch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))
        patch.setattr(Isolation, "beat", lambda _: None)  # The puppet sends no heartbeats.
        for module, name in (run, "_REST_S"), (runner, "_POLL_S"):
            patch.setattr(module, name, 0.05)
        async with rig_on(address, standin_tokenizer()) as rig:
            yield Office(rig)


def in_threads(patch: pytest.MonkeyPatch, model: object, most: int) -> None:
    """Later detectors get so many searchers, which are threads of this process."""

    async def answer(_: searchers.Searchers, work: Callable[..., object], given: object) -> object:
        return await asyncio.to_thread(work, given, model)

    patch.setattr(searchers.Searchers, "_answer", answer)
    patch.setattr(searchers, "kernel_threads", lambda: most + 1)
