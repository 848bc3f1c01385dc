"""Finds the back end that a model folder's card names."""

from pathlib import Path

from enbanc.models.base import Model
from enbanc.models.card import CARD, TOKENIZER, ModelError, load_tokenizer, read_card
from enbanc.models.ngram.folder import BACKEND
from enbanc.models.ngram.model import NgramModel


def load(folder: Path) -> Model:
    card = read_card(folder)
    if card.backend != BACKEND:
        raise ModelError(f"{folder / CARD}: unknown backend {card.backend!r}; use {BACKEND!r}")
    if load_tokenizer(folder).vocabulary != card.vocabulary:
        raise ModelError(f"{folder / TOKENIZER} is not the tokenizer that {CARD} names: copy the model again")
    return NgramModel(folder, card)
