import asyncio
import io

import pytest

from enbanc.gateway.page import uploads
from tests.gateway.rig import Rig


async def test_one_users_slow_files_hold_up_nobody_else(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    reading, finish = asyncio.Event(), asyncio.Event()

    async def text(content: bytes) -> uploads.DocumentText:
        if content == b"slow":
            reading.set()
            await finish.wait()
        return uploads.DocumentText("A lease", [])

    monkeypatch.setattr(uploads, "_text", text)
    slow = asyncio.gather(*(rig.user.call("POST", "/v1/documents/text", data=b"slow") for _ in range(4)))
    await reading.wait()
    async with asyncio.timeout(60):
        await (await rig.client("Grace")).call("POST", "/v1/documents/text", data=b"quick")
    finish.set()
    await slow


async def test_a_file_that_is_too_large_is_not_told_to_shorten_its_prompt(rig: Rig) -> None:
    error = (await rig.user.call("POST", "/v1/documents/text", 413, data=io.BytesIO(bytes(11 << 20))))[
        "error"
    ]
    assert (error["code"], error["param"]) == ("body_too_large", None)
    assert "without its pictures" in error["message"]
