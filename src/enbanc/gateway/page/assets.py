"""The pages' own files. They hold no secret, so they need no key."""

import base64
import functools
import hashlib
from importlib import resources
from pathlib import PurePath

import msgspec
from aiohttp import web

from enbanc.domain.layouts import LAYOUTS

routes = web.RouteTableDef()

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_POLICY = (
    "default-src 'none'; script-src 'self' 'sha256-{inline}'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types worker"
)
"""The one trusted type is the worker's address, so the browser refuses to parse any string as markup."""


@routes.get("/")
async def drafting(request: web.Request) -> web.Response:
    return _serve(request, "drafting.html")


@routes.get("/status")
async def status(request: web.Request) -> web.Response:
    return _serve(request, "status.html")


@routes.get("/assets/{name}")
async def asset(request: web.Request) -> web.Response:
    return _serve(request, request.match_info["name"])


@functools.cache
def _files() -> dict[str, tuple[bytes, str]]:
    """Each file's content and entity tag, by name. A request never names a path on the disk."""
    folder = resources.files(__package__) / "static"
    contents = {file.name: file.read_bytes() for file in folder.iterdir() if _suffix(file.name) in _TYPES}
    contents["layouts.js"] = b"export const LAYOUTS = %s;\n" % msgspec.json.encode(LAYOUTS)
    for page in ("drafting.html", "status.html"):
        contents[page] = contents[page].replace(b' src="assets/tab.js">', b">" + contents["tab.js"])
    return {name: (content, hashlib.sha256(content).hexdigest()[:16]) for name, content in contents.items()}


@functools.cache
def _policy() -> str:
    return _POLICY.format(inline=base64.b64encode(hashlib.sha256(_files()["tab.js"][0]).digest()).decode())


def _serve(request: web.Request, name: str) -> web.Response:
    if name not in _files():
        raise web.HTTPNotFound
    content, tag = _files()[name]
    if any(known.value == tag for known in request.if_none_match or ()):
        response = web.Response(status=304)
    else:
        response = web.Response(body=content, content_type=_TYPES[_suffix(name)], charset="utf-8")
    response.etag = tag
    response.headers["Cache-Control"] = "no-cache"
    response.headers["Content-Security-Policy"] = _policy()
    response.headers["Referrer-Policy"] = "no-referrer"
    if name == "worker.js":
        response.headers["Service-Worker-Allowed"] = "../"
    return response


def _suffix(name: str) -> str:
    return PurePath(name).suffix
