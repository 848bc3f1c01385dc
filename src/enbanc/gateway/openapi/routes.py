"""/openapi.json, and /docs, which shows it with no script and no outside asset."""

import functools
import json
from collections.abc import Iterator
from html import escape

from aiohttp import web

from enbanc.gateway.http.replies import reply
from enbanc.gateway.openapi import document
from enbanc.gateway.openapi.document import JSON, Json

routes = web.RouteTableDef()

_POLICY = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'"
_BOUNDS = {
    "minimum": "at least {}",
    "exclusiveMinimum": "above {}",
    "maximum": "at most {}",
    "maxLength": "up to {} characters",
    "maxItems": "up to {} items",
}
_STYLE = """
:root { color-scheme: light dark; --faint: #8883; }
body { font: 16px/1.5 system-ui, sans-serif; max-width: 56rem; margin: 2rem auto; padding: 0 1rem; }
h1, h2 { font-family: Georgia, serif; font-weight: normal; }
h2 { margin-top: 3rem; }
section { border-top: 1px solid var(--faint); padding: .25rem 0 .75rem; }
section:target { background: var(--faint); }
h3, code { font: 14px ui-monospace, monospace; }
h3 { font-weight: bold; margin-bottom: .25rem; }
p { margin: .25rem 0; }
td { padding: .1rem 1.5rem .1rem 0; vertical-align: baseline; font-size: 14px; }
"""


@routes.get("/openapi.json")
async def specification(_request: web.Request) -> web.Response:
    return reply(_document())


@routes.get("/docs")
async def page(_request: web.Request) -> web.Response:
    html = "\n".join(_page(_document()))
    return web.Response(text=html, content_type="text/html", headers={"Content-Security-Policy": _POLICY})


_document = functools.cache(document.build)


def _page(api: Json) -> Iterator[str]:
    yield '<!doctype html><html lang="en"><meta charset="utf-8"><title>The enbanc API</title>'
    yield f'<meta name="viewport" content="width=device-width"><style>{_STYLE}</style><h1>The enbanc API</h1>'
    yield f'<p>{_prose(api["info"]["description"])} Every refusal is an <a href="#ErrorBody">ErrorBody</a>.'
    yield 'This page shows <a href="openapi.json">openapi.json</a>.</p>'
    for tag in api["tags"]:
        yield f"<h2>{escape(tag['name'])}</h2>"
        for path, methods in api["paths"].items():
            for method, operation in methods.items():
                if tag["name"] in operation["tags"]:
                    yield from _operation(f"{method.upper()} {path}", operation)
    yield "<h2>Shapes</h2>"
    for name, schema in sorted(api["components"]["schemas"].items()):
        yield f'<section id="{escape(name)}"><h3>{escape(name)}</h3>'
        yield f"<p>{_prose(schema.get('description', ''))}</p><table>"
        for field, shape in schema.get("properties", {}).items():
            default = shape.get("default")
            yield _row(field, _type(shape), "" if default is None else f"by default `{json.dumps(default)}`")
        yield f"</table>{_type(schema) if 'enum' in schema else ''}</section>"


def _operation(route: str, operation: Json) -> Iterator[str]:
    yield f"<section><h3>{escape(route)}</h3><p>{_prose(operation['summary'])}</p><table>"
    for parameter in operation["parameters"]:
        if parameter["in"] != "path":
            yield _row(
                parameter["name"],
                f"{_type(parameter['schema'])}, {parameter['in']}",
                parameter["description"],
            )
    if "requestBody" in operation:
        for media, body in operation["requestBody"]["content"].items():
            yield _row("body" if media == JSON else "form", _type(body["schema"]))
    status, success = next(iter(operation["responses"].items()))
    answers = [_type(body["schema"]) if body else escape(media) for media, body in success["content"].items()]
    yield _row(status, " or ".join(answers))
    yield "</table></section>"


def _row(name: str, markup: str, note: str = "") -> str:
    return f"<tr><td><code>{escape(name)}</code><td>{markup}<td>{_prose(note)}"


def _type(schema: Json) -> str:
    if "$ref" in schema:
        name = escape(schema["$ref"].rpartition("/")[2])
        return f'<a href="#{name}">{name}</a>'
    if "anyOf" in schema:
        return " or ".join(map(_type, schema["anyOf"]))
    if "enum" in schema:
        return ", ".join(f"<code>{escape(json.dumps(value))}</code>" for value in schema["enum"])
    kind = f"list of {_type(schema['items'])}" if schema.get("items") else str(schema.get("type", "anything"))
    bounds = ", ".join(form.format(schema[key]) for key, form in _BOUNDS.items() if key in schema)
    return f"{kind} ({bounds})" if bounds else kind


def _prose(text: str) -> str:
    parts = escape(text).split("`")
    return "".join(f"<code>{part}</code>" if index % 2 else part for index, part in enumerate(parts))
