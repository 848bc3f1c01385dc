"""A digest of each slot's keys and values, worked out from the pages where they lie."""

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import I64
from enbanc.jit import inline_kernel, kernel
from enbanc.models.hf.attention import PAGE, Elements, head_elements
from enbanc.models.hf.half import HALF
from enbanc.models.hf.native import halves, words

Digests = NDArray[np.uint32]
_SQUARE = PAGE * PAGE
_ALONG, _ACROSS = 0x9E3779B5, 0x85EBCA6B
"""Both are odd, so any change to one element shows, and nearly any to several."""


@inline_kernel
def _fold(sums: Digests, elements: Elements) -> None:
    for start in range(0, len(elements), _SQUARE):
        square = elements[start : start + _SQUARE]
        for at in range(len(square)):
            sums[at] = sums[at] * np.uint32(_ALONG) + square[at]


@inline_kernel
def _fold_page(keys: Digests, values: Digests, page: Elements, layers: I64) -> None:
    for layer in layers:
        size = head_elements(layer[2], layer[3])
        for start in range(layer[4], layer[4] + layer[1] * size, size):
            _fold(keys, page[start : start + layer[2] * PAGE])
            _fold(values, page[start + layer[2] * PAGE : start + size])


@kernel
def slot_digests(pages: I64, elements: int, width: int, layers: I64) -> Digests:
    """For every slot of the pages at these addresses."""
    digests = np.zeros(len(pages) * PAGE, np.uint32)
    for number, page in enumerate(pages):
        keys, values = np.zeros(_SQUARE, np.uint32), np.zeros(_SQUARE, np.uint32)
        if width == HALF:
            _fold_page(keys, values, halves(page, elements), layers)
        else:
            _fold_page(keys, values, words(page, elements), layers)
        own = digests[number * PAGE :]
        for at in range(PAGE):
            for slot in range(PAGE):
                own[slot] = own[slot] * np.uint32(_ACROSS) + keys[at * PAGE + slot]
                own[slot] = own[slot] * np.uint32(_ACROSS) + values[slot * PAGE + at]
    return digests
