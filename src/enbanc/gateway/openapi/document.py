"""The operations as an OpenAPI 3.1 document."""

import re
from importlib import metadata
from typing import Any

import msgspec

from enbanc.gateway.http.replies import ErrorBody
from enbanc.gateway.openapi.operations import GROUPS, Operation

Json = dict[str, Any]
JSON = "application/json"

_DESCRIPTION = (
    "Legal text from the weighted blend of every member firm's model. Send your key as "
    "`Authorization: Bearer KEY`. The routes under /v1/admin need the admin key."
)


def build() -> Json:
    operations = [(group, operation) for group, members in GROUPS.items() for operation in members]
    shapes = [ErrorBody, *(shape for _, each in operations for shape in (each.takes, each.gives) if shape)]
    references, components = msgspec.json.schema_components(
        shapes, ref_template="#/components/schemas/{name}"
    )
    schemas = dict(zip(shapes, references, strict=True))
    paths: Json = {}
    for group, operation in operations:
        method, path = operation.route.split()
        paths.setdefault(path, {})[method.lower()] = {"tags": [group], **_describe(operation, schemas)}
    return {
        "openapi": "3.1.0",
        "info": {"title": "enbanc", "version": metadata.version("enbanc"), "description": _DESCRIPTION},
        "tags": [{"name": group} for group in GROUPS],
        "security": [{"key": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"key": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe(operation: Operation, schemas: dict[type, Json]) -> Json:
    answers: Json = {JSON: {"schema": schemas[operation.gives]}} if operation.gives else {}
    if operation.media:
        answers[operation.media] = {}
    described: Json = {
        "operationId": "_".join(re.findall(r"[a-z]+", operation.route.lower().replace("/v1", ""))),
        "summary": operation.summary,
        "parameters": _parameters(operation),
        "responses": {
            str(operation.status): {"description": "Success.", "content": answers},
            "default": {"description": "A refusal.", "content": {JSON: {"schema": schemas[ErrorBody]}}},
        },
    }
    if operation.takes:
        content = {"multipart/form-data" if operation.form else JSON: {"schema": schemas[operation.takes]}}
        described["requestBody"] = {"required": True, "content": content}
    if operation.public:
        described["security"] = []
    return described


def _parameters(operation: Operation) -> list[Json]:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"{(\w+)}", operation.route)
    ]
    for place, named in (("query", operation.query), ("header", operation.headers)):
        for name, (kind, meaning) in named.items():
            parameters.append({"name": name, "in": place, "description": meaning, "schema": {"type": kind}})
    return parameters
