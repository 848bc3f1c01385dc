"""Cuts documents into the passages on which a loss is measured."""

from collections.abc import Iterable
from typing import NamedTuple

from enbanc.domain.tokenizer import Tokenizer
from enbanc.wire.evaluation import PASSAGE_TOKENS


class Passages(NamedTuple):
    """Documents cut up. In each passage, every token but the first is predicted from those before it."""

    tokens: list[list[int]]
    predicted: int
    bytes: int
    """Those that the predicted tokens spell."""


def cut(documents: Iterable[str], tokenizer: Tokenizer, context: int) -> Passages:
    """A passage starts with BOS if there is one, or else with the last token of the passage before."""
    step, opening = min(PASSAGE_TOKENS, context) - 1, list(tokenizer.opening[-1:])
    passages = []
    for document in documents:
        text = opening + tokenizer.encode(document)[len(tokenizer.opening) :]
        for at in range(1, len(text), step):
            passages.append((opening or [text[at - 1]]) + text[at : at + step])
    predicted = [token for passage in passages for token in passage[1:]]
    return Passages(passages, len(predicted), sum(len(tokenizer.pieces[token]) for token in predicted))
