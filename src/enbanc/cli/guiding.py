"""The options by which a command asks for guided output, and a schema's fields as columns."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer
from typer import Option

Schema = Annotated[
    Path | None, Option(exists=True, dir_okay=False, help="A file with a JSON schema that the text must fit.")
]
Regex = Annotated[str | None, Option(help="A regular expression that the whole text must match.")]
Choices = Annotated[list[str] | None, Option("--choice", help="The text is one of these. Repeat it.")]
BadWords = Annotated[list[str] | None, Option("--bad-word", help="A word not to write. May be repeated.")]


def structured_outputs(
    schema: Path | None, regex: str | None, choices: list[str] | None
) -> dict[str, Any] | None:
    asked = {"json": schema and _read(schema), "regex": regex, "choice": choices or None}
    if len(given := {name: value for name, value in asked.items() if value is not None}) > 1:
        raise typer.BadParameter("give only one of --schema, --regex and --choice")
    return given or None


def _read(schema: Path) -> object:
    try:
        return json.loads(schema.read_bytes())
    except (ValueError, RecursionError) as error:
        raise typer.BadParameter(f"{schema} is not JSON: {error}") from None


def fields(outputs: dict[str, Any] | None) -> list[str]:
    """The properties at the top of the schema, if there is one."""
    schema = (outputs or {}).get("json")
    properties = schema.get("properties") if isinstance(schema, dict) else None
    return list(properties) if isinstance(properties, dict) else []


def cells(text: str, names: Sequence[str]) -> list[str]:
    """One for each field, and then the text unless those hold all of it. A number stays as it is written."""
    try:
        values = msgspec.json.decode(text, type=dict[str, msgspec.Raw]) if names else {}
    except msgspec.DecodeError:
        values = {}
    spelt = (bytes(values.get(name, b"null")).decode() for name in names)
    own = [json.loads(each) if each.startswith('"') else "" if each == "null" else each for each in spelt]
    return [*own, "" if values and values.keys() <= set(names) else text]
