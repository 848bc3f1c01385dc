"""Finds the base model of a PEFT LoRA folder. Nothing is downloaded."""

import os
from pathlib import Path

import msgspec

from enbanc.models.errors import ModelError, read_json

ADAPTER_CONFIG = "adapter_config.json"
_WHOLE_WEIGHTS = ("model*.safetensors", "pytorch_model*.bin")


class _Adapter(msgspec.Struct):
    peft_type: str
    base_model_name_or_path: str | None = None
    revision: str | None = None


def base_of(folder: Path) -> Path:
    """The folder with the whole weights: `folder` itself, unless it holds only an adapter."""
    if not (folder / ADAPTER_CONFIG).exists():
        return folder
    adapter = read_json(folder / ADAPTER_CONFIG, _Adapter)
    if adapter.peft_type != "LORA":
        raise ModelError(
            f"{folder} holds a {adapter.peft_type} adapter, and only LoRA can be served: merge it"
        )
    if any(any(folder.glob(pattern)) for pattern in _WHOLE_WEIGHTS):
        return folder
    if os.path.lexists(own := folder / "base"):
        if not _is_whole(own):
            raise ModelError(f"{own} leads to no whole model's config.json: has the base been moved?")
        return own
    name = adapter.base_model_name_or_path or ""
    for base in (folder.resolve() / name, _in_hub_cache(name, adapter.revision)):
        if base and _is_whole(base):
            return base
    raise ModelError(
        f"{folder} adapts {name or 'a model'}, which is not on this machine: "
        f"link its folder as {folder / 'base'}, or download it from the model hub"
    )


def _is_whole(folder: Path) -> bool:
    return (folder / "config.json").exists() and not (folder / ADAPTER_CONFIG).exists()


def _in_hub_cache(name: str, revision: str | None) -> Path | None:
    try:
        import huggingface_hub

        found = huggingface_hub.try_to_load_from_cache(name, "config.json", revision=revision)
    except (ModuleNotFoundError, ValueError):  # ValueError: it is a path, and no name on the hub
        return None
    return Path(found).parent if isinstance(found, str) else None
