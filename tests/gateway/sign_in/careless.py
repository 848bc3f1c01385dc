"""A provider that signs Jo in without asking, and says whatever a test tells it to."""

import time
from contextlib import closing
from pathlib import Path
from typing import Any, Self

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet
from yarl import URL

from enbanc.config import GatewayConfig
from enbanc.gateway.node import serving
from enbanc.gateway.sign_in import oidc
from enbanc.lab.ports import Ports
from tests.gateway.rig import Client, Rig


class Careless:
    """It is the provider of the firm `a`, which admits the group `lawyers`, at the gateway `site`."""

    def __init__(self, rig: Rig) -> None:
        self.claims: dict[str, object] = {"name": "Jo Li", "groups": "lawyers"}
        self.user_info: dict[str, object] = {}
        self.refusal: dict[str, str] | None = None
        self.login_age_s: float | None = 0
        self._rig, self._key = rig, ECKey.generate_key()

    async def start(self, folder: Path, more: str = "") -> Self:
        stack = self._rig.stack
        server = await stack.enter_async_context(RawTestServer(self._answer))
        self._issuer = f"http://127.0.0.1:{server.port}"
        listen = f"127.0.0.1:{stack.enter_context(closing(Ports())).reserve()}"
        firm = f'issuer = "{self._issuer}"\nclient_id = "c"\nclaims = {{ groups = "lawyers" }}'
        (folder / "p.toml").write_text(f'url = "http://{listen}"\n[firms.a]\n{firm}\n{more}')
        config = GatewayConfig(store="given", listen=listen, providers=str(folder / "p.toml"))
        self.site = await stack.enter_async_context(serving(config, self._rig.store))
        return self

    async def finish(self, status: int, **more: object) -> Any:
        body = {"code": oidc.nonce("v" * 43), "verifier": "v" * 43, **more}
        nobody = Client(self._rig.http, self.site, "")
        return await nobody.call("POST", "/v1/sign-in/a/finish", status, json=body)

    async def _answer(self, request: web.BaseRequest) -> web.Response:
        """Its code is the nonce, so it remembers nothing."""
        query, now = request.query, int(time.time())
        match request.path:
            case "/authorization_endpoint":
                back = URL(query["redirect_uri"]).with_query(code=query["nonce"], state=query["state"])
                return web.Response(status=303, headers={"Location": str(back)})
            case "/token_endpoint" if self.refusal:
                return web.json_response(self.refusal, status=401)
            case "/token_endpoint":
                claims = {"iss": self._issuer, "aud": "c", "sub": "jo", "iat": now, "exp": now + 60}
                claims |= {} if self.login_age_s is None else {"auth_time": time.time() - self.login_age_s}
                claims |= {"nonce": (await request.post())["code"], **self.claims}
                token = jwt.encode({"alg": "ES256"}, claims, self._key)
                return web.json_response({"id_token": token, "access_token": "t"})
            case "/jwks_uri":
                return web.json_response(KeySet([self._key]).as_dict())
            case "/userinfo_endpoint":
                return web.json_response(self.user_info)
        names = "authorization_endpoint", "token_endpoint", "jwks_uri", "userinfo_endpoint"
        endpoints = {name: f"{self._issuer}/{name}" for name in names}
        return web.json_response({"issuer": self._issuer, **endpoints})
