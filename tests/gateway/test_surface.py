"""Checks over every route at once, driven by the OpenAPI document."""

import json
import random
import re
from unittest.mock import AsyncMock

import pytest
from openapi_spec_validator import validate

from enbanc.config import GatewayConfig
from enbanc.gateway.app import build
from enbanc.gateway.context import Gateway
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.openapi import document
from tests.gateway.rig import Client, Rig

API = document.build()
OPERATIONS = {
    (method.upper(), path): each for path, item in API["paths"].items() for method, each in item.items()
}
PAGES = {"/", "/status", "/assets/{name}", "/sign-in/{firm}", "/docs", "/openapi.json"}
ODDITIES = [
    *(None, True, 0, -1, 2**63, 10**400, 0.5, float("nan"), float("inf")),
    *("", "a", "enbanc", "\0", "\ud800", "a\nb", "<b>", "'; --", "é" * 300),
]
BODIES = {
    "/v1/sessions": {"prompt": "The", "stop": ["."], "matter": "m"},
    "/v1/prefills": {"prompt": "The Licensee", "matter": "Sale"},
    "/v1/masks": {"prompt": "The a", "matter": "m", "mask": {"hide": ["a"], "release": ["b"]}},
    "/v1/completions": {
        "model": "enbanc",
        "prompt": [[500]],
        "stream": True,
        "stream_options": {"include_usage": True},
    },
    "/v1/chat/completions": {
        "model": "enbanc",
        "stream": True,
        "messages": [{"role": "user", "content": [{"type": "text", "text": "The"}]}],
    },
    "/v1/responses": {
        "model": "enbanc",
        "stream": True,
        "input": [{"role": "user", "content": [{"type": "input_text", "text": "The"}]}],
    },
    "/v1/batches": {"input_file_id": "f", "endpoint": "/v1/responses", "completion_window": "24h"},
    "/v1/keys": {"label": "a"},
    "/v1/sign-in/{firm}/finish": {"code": "c", "verifier": "v" * 43},
    "/v1/admin/users": {"name": "Ada", "firm": "f"},
    "/v1/admin/users/batch": {"users": [{"name": "Ada", "firm": "f"}]},
    "/v1/admin/rosters": {"members": [{"firm": "firm-00", "weight": 1, "model": "model-0"}]},
    "/v1/admin/tokenizers": {"content": "YQ=="},
    "/v1/admin/precedents": {"title": "Lease", "text": "The Tenant"},
    "/v1/admin/evaluations": {"documents": ["The Licensee"], "roster": "0123456789abcdef"},
    "/v1/admin/masking": {"firm": "f", "always": False},
    "/v1/admin/retention": {"days": 5},
}


def mutated(value: object, rng: random.Random) -> object:
    if isinstance(value, dict) and value and rng.random() < 0.9:
        name = rng.choice(list(value))
        return {**value, name: mutated(value[name], rng)}
    if isinstance(value, list) and value and rng.random() < 0.7:
        return [mutated(value[0], rng), *value[: rng.randrange(2)]]
    odd = rng.choice(ODDITIES)
    return rng.choice([odd, odd, odd, [odd], {str(rng.choice(ODDITIES)): odd}])


async def test_the_document_is_valid_and_lists_exactly_the_routes_served(rig: Rig) -> None:
    validate(await Client(rig.http, rig.url, "").get("/openapi.json"))
    routes = build(Gateway(GatewayConfig(store="given"), rig.store)).router.routes()
    served = {(route.method, route.resource.canonical) for route in routes if route.method != "HEAD"}
    assert {route for route in served if route[1] not in PAGES} == OPERATIONS.keys()


async def test_the_page_shows_every_operation_and_links_only_to_itself(rig: Rig) -> None:
    async with rig.http.get(f"{rig.url}/docs") as response:
        html = await response.text()
    assert all(f"{method} {path}<" in html for method, path in OPERATIONS)
    anchors = {f"#{name}" for name in re.findall(r'id="(\w+)"', html)}
    assert set(re.findall(r'(?:href|src)="([^"]*)"', html)) <= {"openapi.json", *anchors}


async def test_every_route_needs_a_key_and_admin_routes_the_admin_key(rig: Rig) -> None:
    for (method, path), operation in OPERATIONS.items():
        status = 401 if "security" not in operation else 404 if "{firm}" in path else 200
        path = re.sub(r"{\w+}", "x", path)
        await Client(rig.http, rig.url, "wrong").call(method, path, status)
        if path.startswith("/v1/admin/"):
            await rig.user.call(method, path, 403)


async def test_no_body_breaks_a_route(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))  # The model is a large download.
    rng = random.Random(1)
    takers = {
        path: (method, each["requestBody"])
        for (method, path), each in OPERATIONS.items()
        if "application/json" in each.get("requestBody", {}).get("content", ())
    }
    assert takers.keys() == BODIES.keys()
    for path, good in BODIES.items():
        method, body = takers[path]
        names = list(
            API["components"]["schemas"][
                body["content"]["application/json"]["schema"]["$ref"].split("/")[-1]
            ]["properties"]
        )
        client = rig.admin if "admin" in path else rig.user
        nested = json.dumps(good)[:-1] + f', "{names[0]}": '
        hostile = [
            b"[" * 10**6,
            (nested + "[" * 900 + "]" * 900 + "}").encode(),
            b"\xff",
            b"{" + b" " * (4 << 20),
        ]
        for _ in range(80):
            fields = (
                mutated(good, rng)
                if rng.random() < 0.6
                else {**good, rng.choice(names): rng.choice(ODDITIES)}
            )
            if isinstance(fields, dict) and "stream" in good:
                fields["stream"] = True  # Nobody writes these sessions, so a whole answer would never come.
            hostile.append(json.dumps(fields).encode())
        for data in hostile:
            async with client.request(method, path, data=data) as response:
                assert response.status < 500, (path, data[:300])
                if response.status >= 400:
                    assert len((await response.json())["error"]["message"]) < 1000


async def test_no_query_breaks_a_route(rig: Rig) -> None:
    await rig.user.create()
    for name in ("limit", "before", "q", "matter"):
        for value in ("", "%00", "%ff%fe", "%25", "'", "-1", "9" * 30, "%ed%a0%80", "a%20" * 900):
            async with rig.user.request("GET", f"/v1/sessions?{name}={value}") as response:
                assert response.status in (200, 400), (name, value)
