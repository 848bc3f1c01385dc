"""Keeps what PiSSA, OLoRA or KaSA leaves of a base in the adapter's folder, since a roster may name it.

Each kind of processor computes them differently. With the first load's, the folder is one model on any.
"""

import hashlib
import os
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec
import structlog
import torch
from safetensors import SafetensorError
from safetensors.torch import save_file

from enbanc.files import sync_folder
from enbanc.models.errors import ModelError
from enbanc.models.guarding import guard_like
from enbanc.models.hf.lazy import opened, reader

_SCRATCH, _ABANDONED_S = ".residuals-", 3600
_log = structlog.get_logger()


def settle(adapted: Any, folder: Path, base: bytes, sources: list[Path]) -> None:
    """Use the folder's residuals, or else leave it these. `base` is a digest of the weights from before."""
    layers = {name: each for name, each in adapted.named_modules() if getattr(each, "lora_A", None)}
    weights = {name: each.get_base_layer().weight for name, each in layers.items()}
    if any(weight.dtype != torch.float32 for weight in weights.values()):  # A quantizer has rounded them.
        return
    start = str(adapted.active_peft_config.init_lora_weights).lower()
    recipe = msgspec.json.encode([start, sorted((name, x.r, x.scaling) for name, x in layers.items())])
    path = folder / f"residuals-{hashlib.sha256(base + recipe).hexdigest()[:16]}"
    if not path.exists():
        try:
            _write(path, {name: reader(each)(...).contiguous() for name, each in weights.items()}, sources)
        except (OSError, RuntimeError, SafetensorError) as error:
            _log.warning("this model cannot be moved to another kind of processor", reason=str(error))
        return
    try:
        with opened(path) as held:
            checksums = held.metadata() or {}
            for name, weight in weights.items():
                if _checksum(path, name, tensor := held.get_tensor(name)) != checksums.get(name):
                    raise ModelError(f"{name} does not match its checksum")
                weight.data = tensor.view(weight.shape)
    except (ModelError, OSError, RuntimeError, SafetensorError) as error:
        raise ModelError(
            f"{path} is damaged or cannot be read: copy it again from another server, "
            "or delete it and load the folder on the kind of machine that first served it"
        ) from error


def guard(folder: Path, sources: list[Path]) -> None:
    """The base may have been closed to others since they were written."""
    for path in folder.glob("residuals-*"):
        try:
            guard_like(path, sources)
        except OSError as error:  # A refusal would close it to nobody.
            _log.error("this file shows the base to others, and must be closed by hand", reason=str(error))


def _checksum(path: Path, name: str, tensor: torch.Tensor) -> str:
    """It covers the file's name too, which stands for the base."""
    digest = hashlib.sha256(f"{path.name} {name} {tensor.dtype}".encode())
    digest.update(tensor.detach().view(torch.uint8).numpy())
    return digest.hexdigest()


def _write(path: Path, tensors: dict[str, torch.Tensor], sources: list[Path]) -> None:
    for left in path.parent.glob(f"{_SCRATCH}*"):  # by a load that was killed
        if time.time() - left.stat().st_mtime > _ABANDONED_S:
            shutil.rmtree(left, ignore_errors=True)
    if shutil.disk_usage(path.parent).free < 2 * sum(each.nbytes for each in tensors.values()):
        raise OSError(f"there is too little room for {path}")
    checksums = {name: _checksum(path, name, tensor) for name, tensor in tensors.items()}
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=_SCRATCH) as scratch:
        save_file(tensors, whole := Path(scratch, path.name), checksums)
        whole.chmod(0o644)
        guard_like(whole, sources)
        sync_folder(whole)
        os.replace(whole, path)
    sync_folder(path.parent)
