"""Finds the parties, people, addresses, numbers, emails and amounts in a passage."""

import re

from enbanc.domain.spelling import plain
from enbanc.masking.detect.addresses import addresses
from enbanc.masking.detect.names import names
from enbanc.masking.detect.numbers import numbers
from enbanc.masking.detect.patterns import DETAILS, EMAIL
from enbanc.masking.detect.reading import Found, Reading
from enbanc.masking.detect.recogniser import Recogniser

_ENDNOTE_MARK = re.compile(r"[ⁱᵛˣ]{1,8}(?!\w)")
"""As Word numbers them. It is no part of the name before it."""
_MOST_GROWTH = 4
"""A few ligatures are whole phrases. They are no names, and would make a passage 18 times as long."""


def find(passage: str, model: Recogniser) -> list[Found]:
    """One occurrence of a term is enough: the others are found by their spelling.

    What has the surest shape goes first, and later kinds do not grow over it.
    """
    swelling = {ord(each): "\ufffd" for each in set(passage) if len(plain(each).text) > _MOST_GROWTH}
    view = plain(_ENDNOTE_MARK.sub(lambda mark: "^" * len(mark[0]), passage.translate(swelling)))
    reading = Reading(view.text, model)
    found = reading.take((*each.span(), "Email") for each in EMAIL.finditer(reading.text))
    found += reading.take(
        (*each.span(), kind) for kind, pattern in DETAILS.items() for each in pattern.finditer(reading.flat)
    )
    found += reading.take(list(addresses(reading, [name.found for name in names(reading) if name.sure])))
    found += reading.take(numbers(reading))
    found += [name.found for name in names(reading)]
    return [(*view.original(start, end), kind) for start, end, kind in found]
