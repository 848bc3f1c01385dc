"""Accounts for the files and settings of a folder that Transformers and PEFT would pass over in silence."""

import dataclasses
from pathlib import Path
from typing import Any

import msgspec
import transformers
from transformers.quantizers import AutoHfQuantizer

from enbanc.models.adapters import ADAPTER_CONFIG, base_of
from enbanc.models.errors import ModelError, read_json
from enbanc.models.hf.lazy import opened

UNQUANTIZE = "save it with plain float32, float16 or bfloat16 weights"

_CONFIG, _GENERATION = "config.json", "generation_config.json"
_SINGLE, INDEX = "model.safetensors", "model.safetensors.index.json"
_ADAPTER = "adapter_model.safetensors"
_PICKLED = "Other formats can run code when loaded: save it again with save_pretrained()"
_QUANTIZATION_KEYS = "quantization_config", "compression_config", "quantization"
_NO_SCORES = "_token_id", "dropout", "pdrop", "use_cache", "initializer_range", "torch_dtype"
"""The endings of settings that change no probability."""
_EXACT_STARTS = "true", "false", "gaussian", "eva", "orthogonal", "mica", "nora"
"""These leave the base as it is. Other starts edit it, and the adapter's folder does not hold the edit."""
_FACTORISING_STARTS, _KASA = ("pissa", "olora"), "kasa_config"
"""These edit it too, but PEFT repeats the edit at each load. See `unportable`."""
_KNOWN_VARIANTS = {"velora_config", "monteclora_config", _KASA}


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def weight_files(folder: Path) -> list[Path]:
    """The files that Transformers reads the whole weights from. Raises ModelError if there are others."""
    names = {_SINGLE}
    if not (folder / _SINGLE).exists():
        if not (folder / INDEX).exists():
            raise ModelError(f"{folder} has no .safetensors weights named {_SINGLE}, nor shards. {_PICKLED}")
        names = set(read_json(folder / INDEX, _Index).weight_map.values())
    _require_no_others(folder, names)
    return [folder / name for name in sorted(names)]


def _require_no_others(folder: Path, read: set[str]) -> None:
    """Mistral ships a second copy of its weights, named `consolidated`. A Mac adds `._NAME` to a copy."""
    adapter = (folder / ADAPTER_CONFIG).exists()
    for path in sorted([*folder.glob("*.safetensors"), *([] if adapter else folder.glob("adapter_model.*"))]):
        harmless = path.name.startswith(("consolidated", "._"))
        if not (harmless or path.name in read or (adapter and path.name == _ADAPTER)):
            fix = f"add its {ADAPTER_CONFIG}" if path.stem == "adapter_model" else "merge it into the weights"
            raise ModelError(f"{path} would not be read: {fix}, or take it out of the folder")


def require_own_class(folder: Path, loaded: str) -> None:
    """A folder with code of its own can still name a kind of model that Transformers has."""
    code = _settings(folder / _CONFIG).get("auto_map")
    meant = str(code.get("AutoModelForCausalLM", loaded)) if isinstance(code, dict) else loaded
    if meant.rpartition(".")[2] != loaded:
        raise ModelError(
            f"auto_map in {folder / _CONFIG} calls for {meant}, but a folder's code is never run"
        )


def quant_method(folder: Path) -> str | None:
    """That of Transformers' own `quantization_config`, in a folder that loads."""
    return (_settings(folder / _CONFIG).get(_QUANTIZATION_KEYS[0]) or {}).get("quant_method")


def require_quantization_applied(folder: Path, files: list[Path]) -> None:
    """Only Transformers' own `quantization_config` is ever applied, and only for a method that it knows."""
    settings = _settings(folder / _CONFIG)
    known = settings.get(_QUANTIZATION_KEYS[0])
    if known and AutoHfQuantizer.supports_quant_method(known):
        return
    signs = [f"{key} {settings[key]!s:.80} in {_CONFIG}" for key in _QUANTIZATION_KEYS if settings.get(key)]
    signs += [path.name for path in sorted(folder.glob("*quant*config.json"))]
    for file in files:
        with opened(file) as held:
            kinds = {name: held.get_slice(name).get_dtype() for name in held.keys()}  # noqa: SIM118
        weights = {name: kind for name, kind in kinds.items() if name.endswith(".weight")}
        signs += [f"{name} is {kind}" for name, kind in weights.items() if not kind.startswith(("F", "BF"))]
    if signs:
        raise ModelError(f"{folder} is quantized in a way that cannot be applied ({signs[0]}): {UNQUANTIZE}")


def require_adapter_applied(folder: Path, base: Path) -> None:
    import peft

    if not (folder / _ADAPTER).exists():
        raise ModelError(f"{folder} has no {_ADAPTER}. {_PICKLED}")
    settings, known = _settings(folder / ADAPTER_CONFIG), dataclasses.fields(peft.LoraConfig)
    for name in sorted(settings.keys() - {field.name for field in known}):
        if settings[name]:
            raise ModelError(
                f"PEFT {peft.__version__} does not know {name} in {folder / ADAPTER_CONFIG}: upgrade it"
            )
    variants = {field.name for field in known if field.metadata.get("is_lora_variant")} - _KNOWN_VARIANTS
    unknown = [name for name in sorted(variants) if settings.get(name) not in (None, False)]
    if (start := _start(settings)) not in _EXACT_STARTS + _FACTORISING_STARTS:
        unknown.append(f"init_lora_weights {start}")
    if unknown:
        raise ModelError(
            f"{folder} has {unknown[0]}, with which it may not load as it was tuned: "
            "merge it, or save it as a plain LoRA, in the program that tunes it"
        )
    if folder != base:
        _require_no_others(folder, set())
        if (folder / _CONFIG).exists():
            _require_same_network(folder, base)


def unportable(folder: Path) -> str:
    """Why its weights depend on the processor, if they do. It still loads, since a roster may have it."""
    settings = _settings(folder / ADAPTER_CONFIG)
    if settings.get(_KASA) is not None:
        cause = _KASA
    elif _start(settings) in _FACTORISING_STARTS:
        cause = f"init_lora_weights {_start(settings)}"
    else:
        return ""
    return (
        f"with {cause}, PEFT factorises the base at each load, and each kind of processor "
        "rounds that in its own way. Merge it, or save it as a plain LoRA"
    )


def _start(settings: dict[str, Any]) -> str:
    return str(settings.get("init_lora_weights", True)).lower()


def _require_same_network(folder: Path, base: Path) -> None:
    """Trainers save the config.json that they tuned with beside an adapter, but the base's is in force."""
    own, bases = _config(folder), _config(base)
    ours, theirs = own.to_dict(), bases.to_dict()
    for name in sorted(type(bases)().to_dict().keys() - transformers.PreTrainedConfig().to_dict().keys()):
        if ours.get(name) != theirs.get(name) and not name.endswith(_NO_SCORES):
            raise ModelError(
                f"{name} is {ours.get(name)} in {folder / _CONFIG}, but {theirs.get(name)} in its base's, "
                "which is the one in force: make them agree"
            )


def settings_not_in_force(folder: Path) -> list[str]:
    """Those that the architecture does not declare, and those for sampling, which is each request's own."""
    base = base_of(folder)
    config = _config(base)
    declared = type(config)().to_dict().keys() | config.attribute_map.keys() | set(_QUANTIZATION_KEYS)
    given = {name for name, value in _settings(base / _CONFIG).items() if value}
    given &= config.to_dict().keys()  # An older spelling has been turned into the present one.
    for home in {base, folder}:
        given |= {name for name in _settings(home / _GENERATION) if not name.startswith("_")}
    return sorted(name for name in given - declared if not name.endswith(_NO_SCORES))


def _config(folder: Path) -> Any:
    try:
        return transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False, local_files_only=True)
    except Exception as error:  # Transformers and its parsers raise many kinds
        raise ModelError(f"Transformers cannot read {folder / _CONFIG}: {error}") from error


def _settings(path: Path) -> dict[str, Any]:
    return read_json(path, dict[str, Any]) if path.exists() else {}
