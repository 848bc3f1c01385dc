"""The flags that `enbanc up` and `enbanc prepare` share."""

from pathlib import Path
from typing import Annotated

from typer import Option

Directory = Annotated[Path, Option("--dir", help="Where the cluster keeps its models, keys and data.")]
Conditions = Annotated[str | None, Option(help="A conditions file, or a built-in name such as `reference`.")]
Models = Annotated[
    list[Path] | None,
    Option("--model", exists=True, file_okay=False, help="A firm's own model. Give one for each firm."),
]
DraftTokens = Annotated[int | None, Option(min=0, max=64, help="The most unscored guesses in a row.")]
Drafter = Annotated[
    str | None,
    Option(help="A drafter's folder; the stand-ins' `distilled`, `trigram` or `public`; or `none`."),
]
SecondDrafter = Annotated[
    str | None, Option(help="A stronger drafter that checks the first one's guesses, named likewise.")
]
