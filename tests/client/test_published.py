"""`enbanc generate --published`."""

import asyncio
import subprocess

import pytest

from tests.client.test_commands import ENBANC
from tests.gateway.rig import Rig, until


@pytest.mark.parametrize("options", [[], ["--revise"]])
async def test_a_precedent_that_is_not_published_starts_no_draft(rig: Rig, options: list[str]) -> None:
    command = [*ENBANC, "generate", "It", "--published", "gone", *options]
    process = await asyncio.create_subprocess_exec(
        *command, "--url", rig.url, "--key", rig.user.key, stderr=subprocess.PIPE
    )

    async def has_ended_or_started() -> bool:
        return process.returncode is not None or (await rig.user.get("/v1/sessions"))["data"]

    try:
        await until(has_ended_or_started)
        assert (await rig.user.get("/v1/sessions"))["data"] == []
    finally:
        if process.returncode is None:
            process.kill()
        _, said = await process.communicate()
    assert process.returncode == 1
    assert b"no published precedent has this id" in said
