"""Drafters: the only models that a coordinator opens. They can change the speed, never the text."""

from pathlib import Path

from enbanc.models.backends import load
from enbanc.models.base import Model
from enbanc.models.card import backend_of
from enbanc.models.distilled.folder import BACKEND as DISTILLED
from enbanc.models.distilled.model import DistilledDrafter
from enbanc.models.ngram.folder import BACKEND as NGRAM


def load_drafter(folder: Path) -> Model:
    """Any model can draft, and a distilled one can do nothing else. Raises ModelError."""
    return DistilledDrafter(folder) if backend_of(folder) == DISTILLED else load(folder)


def is_table(folder: Path) -> bool:
    """Whether the drafter is only looked up, and so needs no library and no threads of its own."""
    return backend_of(folder) in (DISTILLED, NGRAM)
