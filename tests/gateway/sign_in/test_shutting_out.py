"""Who may not enter."""

import asyncio
import sys
from pathlib import Path

import pytest

from enbanc.errors import ConfigError
from enbanc.gateway.sign_in import providers
from tests.gateway.rig import Client, Rig
from tests.gateway.sign_in.careless import Careless


def test_the_operator_must_say_who_may_enter(tmp_path: Path) -> None:
    file = tmp_path / "p.toml"
    file.write_text('url = "https://a.test"\n[firms.a]\nclient_id = "c"\nissuer = "https://id.test"')
    with pytest.raises(ConfigError, match="missing required field `claims`"):
        providers.load(str(file))


@pytest.mark.heavy
async def test_a_revoked_user_stays_out_until_she_is_admitted(rig: Rig, careless: Careless) -> None:
    async def users(*words: str) -> None:
        command = sys.executable, "-m", "enbanc", "users", *words, "--url", rig.url, "--key", rig.admin.key
        assert await (await asyncio.create_subprocess_exec(*command)).wait() == 0

    await users("revoke", (await careless.finish(201))["key_id"])
    old = Client(rig.http, rig.url, (await careless.finish(201))["key"])
    await users("revoke", "Jo Li")
    assert (await careless.finish(403))["error"]["code"] == "sign_in_refused"
    await users("admit", "Jo Li")
    await Client(rig.http, rig.url, (await careless.finish(201))["key"]).get("/v1/me")
    await old.get("/v1/me", 401)
