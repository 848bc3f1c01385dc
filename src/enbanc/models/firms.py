"""Firms' models. Only a firm's workers and the reference may import this."""

from pathlib import Path

from enbanc.models.backends import load
from enbanc.models.base import Model


def load_model(folder: Path) -> Model:
    """The firm's model in `folder`. Raises ModelError."""
    return load(folder)
