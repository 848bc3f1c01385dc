"""Turns a network's matrices into panels, each once."""

import hashlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor

from enbanc.models.hf.blocks import CODES, SCALES, Form
from enbanc.models.hf.lazy import REORDERINGS, Entry, Lazy, is_quantized, pieces, reader
from enbanc.models.hf.matmul import Panels
from enbanc.models.hf.packing import Packer

INNER = -2
"""The axis of a right-hand matrix that a product sums over."""


class Matrices:
    def __init__(self) -> None:
        self._packer = Packer()
        self._packed: dict[object, tuple[Tensor, Panels]] = {}  # the tensor keeps its address in use

    def panels(self, matrix: Tensor) -> Panels:
        """Of a right-hand matrix, or a stack of them. One that is tied to an embedding shares its memory."""
        key = (
            matrix.recipe if isinstance(matrix, Lazy) else (matrix.data_ptr(), matrix.shape, matrix.stride())
        )
        if key not in self._packed:
            self._packed[key] = matrix, self._pack(matrix)
        return self._packed[key][1]

    def in_files(self) -> list[Lazy]:
        """Those that have been packed, and that would be packed as integers if their entries were."""
        return [matrix for matrix, _ in self._packed.values() if _entries(matrix)]

    def _pack(self, matrix: Tensor) -> Panels:
        if not (form := _form(matrix)):
            read = reader(matrix)
            return self._packer.floats(matrix.shape, lambda piece: read(piece).numpy())
        codes, scales = map(matrix.recipe.reader, (CODES, SCALES))
        return self._packer.integers(
            matrix.shape,
            form.bits,
            lambda piece: (form.unpacked(codes(piece)).numpy(), scales(piece).float().numpy()),
        )


def _entries(matrix: Tensor) -> list[Entry]:
    """Those that it is made of, if it is made of whole ones."""
    whole = isinstance(matrix, Lazy) and matrix.recipe.operations() <= REORDERINGS
    return matrix.recipe.entries() if whole else []


def _form(matrix: Tensor) -> Form | None:
    """None unless all of it is quantized alike, in blocks along its inner index."""
    forms = {entry.form for entry in _entries(matrix)}
    if len(forms) != 1 or None in forms:
        return None
    form = Form.of(
        matrix.recipe.made(lambda entry: entry.outline(CODES)),
        matrix.recipe.made(lambda entry: entry.outline(SCALES)),
    )
    return form if form and form.axis == INNER else None


def _as_stored(tensor: Lazy) -> Iterator[Tensor]:
    for entry in tensor.recipe.entries():
        for suffix in (CODES, SCALES) if entry.form else ("",):
            yield entry.stored(suffix)


def digest_of(network: Any, *, tables: bool = True) -> bytes:
    """Of every weight and table."""
    digest, buffers = hashlib.sha256(), network.named_buffers() if tables else ()
    for _, tensor in sorted(dict([*network.named_parameters(), *buffers]).items()):
        for piece in _as_stored(tensor) if is_quantized(tensor) else pieces(tensor):
            digest.update(piece.contiguous().flatten().view(torch.uint8).numpy())
    return digest.digest()
