"""Finds the back end that reads a model folder."""

import contextlib
import importlib.metadata
from collections.abc import Callable, Iterator
from pathlib import Path

from enbanc.models.base import Model
from enbanc.models.card import CARD, ModelError, backend_of, load_tokenizer
from enbanc.models.ngram.model import NgramModel

ENTRY_POINTS = "enbanc.backends"
"""An installed package adds a back end here. A model folder can name one, but never supplies code."""

Backend = Callable[[Path], Model]


@contextlib.contextmanager
def needing_transformers(folder: Path) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise ModelError(
            f"{folder} needs {error.name}: install enbanc with its `transformers` extra"
        ) from None


def _transformers(folder: Path) -> Model:
    with needing_transformers(folder):
        from enbanc.models.hf.model import TransformersModel

        return TransformersModel(folder)


_BUILT_IN: dict[str, Backend] = {"ngram": NgramModel, "transformers": _transformers}


def load(folder: Path) -> Model:
    model, tokenizer = _backend(folder)(folder), load_tokenizer(folder)
    if tokenizer.vocabulary != model.vocabulary:
        raise ModelError(f"{folder} holds another tokenizer than the model's: copy the model again")
    for each in model, *model.formers:
        each.pieces = tokenizer.plain_pieces
    return model


def _backend(folder: Path) -> Backend:
    name = backend_of(folder)
    if name in _BUILT_IN:
        return _BUILT_IN[name]
    installed = importlib.metadata.entry_points(group=ENTRY_POINTS)
    if name not in installed.names:
        known = ", ".join(sorted({*_BUILT_IN, *installed.names}))
        raise ModelError(
            f"{folder / CARD}: unknown backend {name!r}; install its package, or use one of {known}"
        )
    backend: Backend = installed[name].load()
    return backend
