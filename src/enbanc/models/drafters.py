"""Drafters: the only models that a coordinator opens. They can change the speed, never the text."""

from pathlib import Path

from enbanc.models.backends import load
from enbanc.models.base import Model


def load_drafter(folder: Path) -> Model:
    """The drafter in `folder`. Raises ModelError."""
    return load(folder)
