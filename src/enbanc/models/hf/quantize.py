"""Converts a Transformers folder to one with 8- or 4-bit weights."""

import shutil
from pathlib import Path

import msgspec
import torch
from safetensors import SafetensorError
from safetensors.torch import save_file
from torch import Tensor

from enbanc.models.adapters import ADAPTER_CONFIG, base_of
from enbanc.models.card import TOKENIZER, ModelError, backend_of, load_tokenizer
from enbanc.models.hf.blocks import CODES, SCALES, Form
from enbanc.models.hf.contents import INDEX, UNQUANTIZE, quant_method, weight_files
from enbanc.models.hf.graph import LOOK_UP
from enbanc.models.hf.integer import BLOCK
from enbanc.models.hf.lazy import Entry, Lazy, tensors_of
from enbanc.models.hf.matrices import INNER
from enbanc.models.hf.network import load_network
from enbanc.models.standins import Progress

_FEW_COLUMNS = 512
"""Such matrices, as a router's or a small model's keys, keep 8 bits. So does the vocabulary's."""
_PIECE = 1 << 18  # weights


def quantize(folder: Path, out: Path, bits: int, progress: Progress) -> None:
    """Write the new folder `out`. An adapter keeps its precision, and its base is converted."""
    if backend_of(folder) != "transformers":
        raise ModelError(f"only a Transformers model can be quantized, and {folder} is none")
    forms, base = _forms(folder, bits), base_of(folder)
    _copy_settings(folder, out)
    if base != folder:
        _copy_settings(base, out := out / "base")
    homes: dict[str, str] = {}
    done = 0
    for file in weight_files(base):
        tensors = {}
        for name in tensors_of(file):
            entry = Entry(file, name, None)
            if entry in forms:
                tensors[name + CODES], tensors[name + SCALES] = _quantized(entry, forms[entry])
                progress("Quantizing", done := done + 1, len(forms))
            else:
                tensors[name] = entry.stored()
        try:
            save_file(tensors, out / file.name, {"format": "pt"})
        except SafetensorError as error:
            raise ModelError(f"cannot write {file.name}: {error}") from None
        shutil.copymode(file, out / file.name)
        homes |= dict.fromkeys(tensors, file.name)
    if (base / INDEX).exists():
        (out / INDEX).write_bytes(msgspec.json.encode({"metadata": {}, "weight_map": homes}))


def _forms(folder: Path, bits: int) -> dict[Entry, Form]:
    """Only running the network shows which tensors are multiplied, and along which axis."""
    size = load_tokenizer(folder).vocabulary.size
    forms: dict[Entry, Form] = {}
    network = load_network(folder, size, native_tables=False)
    if method := quant_method(base_of(folder)):
        raise ModelError(f"{base_of(folder)} is quantized already, as {method}: first {UNQUANTIZE}")
    tables = {
        step.weights.columns for step in network.graph.steps if step.weights and step.operation == LOOK_UP
    }
    for matrix in network.matrices.in_files():
        if any(entry.form for entry in matrix.recipe.entries()):
            raise ModelError(f"{folder} is quantized already: convert the original")
        for axis in (-1, -2):
            if _becomes_inner(matrix, axis):
                form = Form(
                    8 if matrix.shape[-1] <= _FEW_COLUMNS or matrix.shape[-1] in tables else bits, axis
                )
                forms |= dict.fromkeys(matrix.recipe.entries(), form)
    if not forms:
        raise ModelError(
            f"{folder} has no plain float matrix whose inner size is a multiple of {BLOCK}, "
            "or it edits its weights as they load. Merge an adapter that does"
        )
    return forms


def _becomes_inner(matrix: Lazy, axis: int) -> bool:
    """Whether whole blocks along this axis of its entries lie along the matrix's inner index."""

    def scales(entry: Entry) -> Tensor:
        return entry.outline().unflatten(axis, (-1, BLOCK)).select(axis, 0)

    try:
        return bool(Form(8, INNER).grown(matrix.recipe.made(scales)) == matrix.shape)
    except RuntimeError:  # the sizes do not divide, or no longer go together
        return False


def _quantized(entry: Entry, form: Form) -> tuple[Tensor, Tensor]:
    weights, across = entry.stored(), -3 - form.axis
    pieces = weights.split(-(-_PIECE * weights.shape[across] // weights.numel()), across)
    if not all(piece.float().isfinite().all() for piece in pieces):
        raise ModelError(f"{entry.name} in {entry.file} has weights that are not numbers")
    codes, scales = zip(*map(form.quantized, pieces), strict=True)
    return torch.cat(codes, across).contiguous(), torch.cat(scales, across).contiguous()


def _copy_settings(folder: Path, out: Path) -> None:
    """With the tokenizer and any adapter. Nobody gets a right that the originals' modes withhold."""
    out.mkdir(folder.stat().st_mode & 0o777 | 0o700)
    adapter = ["adapter_model.safetensors"] * (folder / ADAPTER_CONFIG).exists()
    for pattern in ("*.json", "*.jinja", "LICENSE*", TOKENIZER, *adapter):
        for path in filter(Path.is_file, folder.glob(pattern)):
            (out / path.name).touch(path.stat().st_mode & 0o666 | 0o600)
            shutil.copyfile(path, out / path.name)
