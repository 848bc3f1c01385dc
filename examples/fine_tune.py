"""Make a few LoRA fine-tunes of one Transformers model, each on another firm's share of the stand-in text.

They are for trying the Transformers back end. docs/models.md shows how to serve them.
"""

import contextlib
from pathlib import Path

import typer

from enbanc.cli.console import Bars
from enbanc.lab.fine_tunes import adapters, fetch


def main(out: Path, base: str = "HuggingFaceTB/SmolLM2-135M", firms: int = 3, steps: int = 40) -> None:
    with contextlib.closing(Bars()) as bars:
        adapters(fetch(base, out), firms, steps, bars)


if __name__ == "__main__":
    typer.run(main)
