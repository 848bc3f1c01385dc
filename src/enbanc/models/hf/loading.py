"""Loads a folder with Transformers and PEFT. What they would skip with a warning stops the load."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
import transformers

from enbanc.models.adapters import ADAPTER_CONFIG, base_of
from enbanc.models.errors import ModelError
from enbanc.models.hf import contents, residuals
from enbanc.models.hf.lazy import ChangedInPlace, reader, tensors_of
from enbanc.models.hf.matrices import digest_of


def pretrained(folder: Path, *, attention: str | None, tables: Any = None) -> Any:
    """The network with its adapter, in lazy float32. With no `attention` named, it has Transformers' own.

    The base is loaded within the context `tables`.
    """
    base = base_of(folder)

    def load(*, lazy: bool) -> Any:
        with tables or contextlib.nullcontext():
            network = _whole(base, attention, lazy)
        return _adapted(network, folder, base) if (folder / ADAPTER_CONFIG).exists() else network

    try:
        return load(lazy=True)
    except ModelError as error:
        if not isinstance(error.__cause__, ChangedInPlace):
            raise
    return load(lazy=False)  # An architecture or adapter that edits weights takes four bytes more for each.


@contextlib.contextmanager
def unchanged(folder: Path) -> Iterator[None]:
    """Weights are read several times, so a copy over them could give a model that is neither old nor new."""
    homes = folder, base_of(folder)

    def stamps() -> set[tuple[int, int, int]]:
        files = [path.stat() for home in homes for path in home.glob("*.safetensors") if path.exists()]
        return {(each.st_ino, each.st_size, each.st_mtime_ns) for each in files}

    before = stamps()
    try:
        yield
    finally:
        if stamps() != before:
            raise ModelError(
                f"the weights of {folder} changed while they were loaded: let the copy end first"
            )


@contextlib.contextmanager
def _without_adapter(folder: Path) -> Iterator[Path]:
    """Transformers would load an adapter beside the weights, and then report on its keys alone."""
    if not (folder / ADAPTER_CONFIG).exists():
        yield folder
        return
    with tempfile.TemporaryDirectory() as view:
        for path in folder.resolve().iterdir():
            if not path.name.startswith("adapter_"):
                Path(view, path.name).symlink_to(path)
        yield Path(view)


def _from_files(folder: Path, files: list[Path], lazy: bool, **options: Any) -> Any:
    """Transformers is given lazy tensors, unless one of its own quantizers must read the files."""
    config = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False, local_files_only=True)
    if any(getattr(each, "quantization_config", None) for each in (config, config.get_text_config())):
        with _without_adapter(folder) as view:
            return transformers.AutoModelForCausalLM.from_pretrained(view, disable_mmap=True, **options)
    with torch.device("meta"):  # Only the architecture's own class takes tensors.
        outline = transformers.AutoModelForCausalLM.from_config(config, trust_remote_code=False)
    tensors = {name: tensor for file in files for name, tensor in tensors_of(file).items()}
    if not lazy:
        tensors = {name: reader(tensor)(...) for name, tensor in tensors.items()}
    return type(outline).from_pretrained(None, config=outline.config, state_dict=tensors, **options)


def _whole(folder: Path, attention: str | None, lazy: bool) -> Any:
    files = contents.weight_files(folder)
    transformers.logging.disable_progress_bar()
    try:
        network, report = _from_files(
            folder,
            files,
            lazy,
            use_safetensors=True,
            trust_remote_code=False,
            local_files_only=True,
            dtype=torch.float32,
            attn_implementation=attention,
            output_loading_info=True,
            ignore_mismatched_sizes=True,  # so that the report names them
        )
    except Exception as error:  # Transformers and its parsers raise many kinds
        raise ModelError(f"Transformers cannot load {folder}: {error}") from error
    contents.require_own_class(folder, type(network).__name__)
    if mismatched := sorted(report["mismatched_keys"]):
        name, found, wanted = mismatched[0]
        raise ModelError(
            f"{name} in {folder} has the shape {list(found)}, but its config.json calls for {list(wanted)}"
        )
    if missing := sorted(report["missing_keys"]):
        raise ModelError(f"{folder} lacks the weights {missing[0]}: copy the model again")
    if unused := sorted(report["unexpected_keys"]):
        raise ModelError(
            f"{folder} holds {unused[0]}, which the architecture in its config.json does not use "
            f"({len(unused)} such in all). If it is quantized, {contents.UNQUANTIZE}. "
            "If they are left over from training, load the model and save it again"
        )
    contents.require_quantization_applied(folder, files)
    return network.requires_grad_(False)


def _adapted(network: Any, folder: Path, base: Path) -> Any:
    """The adapter is not merged, so the base keeps its own precision."""
    import peft

    contents.require_adapter_applied(folder, base)
    sources = [folder / peft.utils.SAFETENSORS_WEIGHTS_NAME, *contents.weight_files(base)]
    residuals.guard(folder, sources)
    factorised = contents.unportable(folder) and digest_of(network, tables=False)
    try:
        with tempfile.TemporaryDirectory() as copy:  # PEFT maps the file, so nobody else may write to it.
            for name in ADAPTER_CONFIG, peft.utils.SAFETENSORS_WEIGHTS_NAME:
                shutil.copy(folder / name, copy)
            adapted = peft.PeftModel.from_pretrained(network, copy, local_files_only=True)
            held = peft.utils.load_peft_weights(copy, "cpu")
        needed = peft.get_peft_model_state_dict(adapted, save_embedding_layers=False).keys()
        unmatched = sorted(needed - held.keys())
        unmatched = unmatched or sorted(peft.set_peft_model_state_dict(adapted, held).unexpected_keys)
    except Exception as error:  # PEFT and its parsers raise many kinds
        raise ModelError(f"PEFT cannot put {folder} on its base: {str(error)[:400]}") from error
    if unmatched:
        raise ModelError(f"{folder} and its base do not both have {unmatched[0]}: is it the right base?")
    if factorised:
        residuals.settle(adapted, folder, factorised, sources)
    return adapted.get_base_model().eval().requires_grad_(False)
