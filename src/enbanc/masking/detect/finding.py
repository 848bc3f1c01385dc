"""Finds the parties, people, addresses, numbers, emails and amounts in a passage."""

import re
import unicodedata
from collections.abc import Container, Iterable, Sequence

from enbanc.domain.spelling import View, plain
from enbanc.masking.detect.addresses import addresses
from enbanc.masking.detect.excerpts import candidates
from enbanc.masking.detect.names import after_a_verb, names
from enbanc.masking.detect.numbers import numbers
from enbanc.masking.detect.patterns import DETAILS, EMAIL
from enbanc.masking.detect.reading import Found, Reading, readings, tokens_of
from enbanc.masking.detect.recogniser import Recogniser

_ENDNOTE_MARK = re.compile(r"[ⁱᵛˣ]{1,8}(?!\w)")
"""As Word numbers them. It is no part of the name before it."""
_MOST_GROWTH = 4
"""A few ligatures are whole phrases. They are no names, and would make a passage 18 times as long."""


def candidate_keys(passages: Iterable[str], model: Recogniser) -> list[tuple[int, ...]]:
    tokens = (tokens_of(_view(passage).text) for passage in passages)
    return [tuple({each.key for each in candidates(own, model.is_ordinary)}) for own in tokens]


def find(passages: Sequence[tuple[str, Container[int]]], model: Recogniser) -> list[list[Found]]:
    """Each passage comes with its familiar candidates, which the model need not read.

    One occurrence of a term is enough: the others are found by their spelling.
    """
    views = [_view(passage) for passage, _ in passages]
    plain_passages = [(view.text, familiar) for view, (_, familiar) in zip(views, passages, strict=True)]
    return list(map(_found, views, readings(plain_passages, model)))


def _found(view: View, reading: Reading) -> list[Found]:
    """What has the surest shape goes first, and later kinds do not grow over it."""
    found = reading.take((*each.span(), "Email") for each in EMAIL.finditer(reading.text))
    found += reading.take(
        (*each.span(), kind) for kind, pattern in DETAILS.items() for each in pattern.finditer(reading.flat)
    )
    found += reading.take(list(addresses(reading, (name.found for name in names(reading) if name.sure))))
    found += reading.take(numbers(reading))
    for name in names(reading):
        found.append(name.found)
        if rest := after_a_verb(reading, name):
            found.append((rest, *name.found[1:]))
    return [(*view.original(start, end), kind) for start, end, kind in found]


def _view(passage: str) -> View:
    rare = (each for each in set(passage) if len(unicodedata.normalize("NFKD", each)) > 1)
    swelling = {ord(each): "\ufffd" for each in rare if len(plain(each).text) > _MOST_GROWTH}
    return plain(_ENDNOTE_MARK.sub(lambda mark: "^" * len(mark[0]), passage.translate(swelling)))
