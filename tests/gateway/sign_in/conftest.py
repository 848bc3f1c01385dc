import asyncio
import json
import shutil
from collections.abc import AsyncIterator
from contextlib import closing
from pathlib import Path

import pytest

from enbanc.config import GatewayConfig
from enbanc.gateway.node import serving
from enbanc.lab.ports import Ports
from tests.gateway.page.conftest import page  # noqa: F401
from tests.gateway.rig import Rig
from tests.gateway.sign_in.careless import Careless

PROVIDER = Path(__file__).parent / "provider"
SECRET = "a secret: 100% +odd"


@pytest.fixture
async def careless(rig: Rig, tmp_path: Path) -> Careless:
    return await Careless(rig).start(tmp_path)


@pytest.fixture
async def site(rig: Rig, tmp_path: Path) -> AsyncIterator[str]:
    """A gateway's address. Firms `north` and `south` have real providers, and `south` admits one group."""
    if not (shutil.which("node") and (PROVIDER / "node_modules").exists()):
        pytest.skip(f"run `npm ci` in {PROVIDER}")
    ports = rig.stack.enter_context(closing(Ports()))
    url = f"http://127.0.0.1:{ports.reserve()}"
    settings, providers = f'url = "{url}"\n', []
    for firm, client, ours in [
        ("north", {"client_secret": SECRET}, f'client_secret = "{SECRET}"\nclaims = {{}}'),
        ("south", {"token_endpoint_auth_method": "none"}, 'claims = { groups = "lawyers" }'),
    ]:
        pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
        providers.append(
            provider := await asyncio.create_subprocess_exec("node", PROVIDER / "serve.js", **pipes)
        )
        issuer = (await provider.stdout.readline()).decode().strip()
        client |= {"client_id": "enbanc", "redirect_uris": [f"{url}/sign-in/{firm}"]}
        provider.stdin.write(json.dumps([client]).encode() + b"\n")
        await provider.stdout.readuntil(b"ready\n")
        settings += f'[firms.{firm}]\nissuer = "{issuer}"\nclient_id = "enbanc"\n{ours}\n'
    (tmp_path / "providers.toml").write_text(settings)
    config = GatewayConfig(
        store="given", listen=url.removeprefix("http://"), providers=str(tmp_path / "providers.toml")
    )
    async with serving(config, rig.store):
        yield url
    for provider in providers:
        await provider.communicate(b"")
