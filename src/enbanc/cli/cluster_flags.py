"""The flags that `enbanc up` and `enbanc prepare` share."""

from pathlib import Path
from typing import Annotated

from typer import Option

from enbanc.lab.layout import Drafting
from enbanc.models.standins import distilled_drafter, public_model, trigram_drafter

Directory = Annotated[Path, Option("--dir", help="Where the cluster keeps its models, keys and data.")]
Conditions = Annotated[str | None, Option(help="A conditions file, or a built-in name such as `reference`.")]
Models = Annotated[
    list[Path] | None,
    Option("--model", exists=True, file_okay=False, help="A firm's own model. Give one for each firm."),
]
DraftTokens = Annotated[int | None, Option(min=0, max=64, help="The longest draft.")]
Drafter = Annotated[
    str | None,
    Option(help="A drafter's folder; the stand-ins' `distilled`, `trigram` or `public`; or `none`."),
]
_BUNDLED = {"distilled": distilled_drafter, "trigram": trigram_drafter, "public": public_model}


def drafter_folder(drafter: str) -> Path:
    return _BUNDLED[drafter]() if drafter in _BUNDLED else Path(drafter).absolute()


def drafting(tokens: int | None, drafter: str | None) -> Drafting:
    return Drafting(tokens, drafter if drafter is None or drafter == "none" else str(drafter_folder(drafter)))
