"""The options by which a command asks for guided output."""

import json
from pathlib import Path
from typing import Annotated, Any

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
