"""`enbanc standins`: build the stand-in models and measure them."""

from typing import Annotated

import typer

from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, distilled_drafter, held_out_documents, standin_tokenizer
from enbanc.models.survey import survey

app = typer.Typer()

_PROMPT_TOKENS = 300


@app.command()
def standins(
    firms: Annotated[int, typer.Option(min=1)] = 24,
    temperature: Annotated[float, typer.Option(min=0, max=2)] = 0.8,
    prompts: Annotated[
        int, typer.Option(min=1, help="How many held-out documents to continue, at most.")
    ] = 40,
    tokens: Annotated[int, typer.Option(min=8, max=4096, help="How far to continue each.")] = 300,
) -> None:
    """Build the stand-in models, and measure how far they disagree and how well the drafter guesses."""
    built = build_standins(firms)
    models, distilled = [load_model(folder) for folder in built.firms], distilled_drafter()
    documents = map(standin_tokenizer().encode, held_out_documents())
    openings = [document[:_PROMPT_TOKENS] for document in documents if len(document) > _PROMPT_TOKENS]
    found = survey(models, load_drafter(distilled), openings[:prompts], tokens, temperature)
    print(f"models in {built.firms[0].parent}")
    print(f"drafter in {distilled}")
    print(f"total variation from a firm to the blend: {found.disagreement:.3f}")
    print(f"first draft token accepted: {found.acceptance:.1%}")
    print(f"repeated 8-grams: {found.repeats:.1%}")
