"""Loads a Transformers folder, and traces its network. Nothing of PyTorch's is kept afterwards."""

import contextlib
import hashlib
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
import transformers

from enbanc.models.adapters import ADAPTER_CONFIG, base_of
from enbanc.models.card import ModelError
from enbanc.models.hf.graph import OUTPUT, POSITION, TOKEN, Graph, Place, Step, Unsupported
from enbanc.models.hf.operations import Recorder, attention
from enbanc.models.hf.trace import TOKENS, Trace

_ATTENTION = "enbanc"


class Network(NamedTuple):
    graph: Graph
    context: int
    digest: bytes
    """Of every weight, and of the tables that loading computed."""


class _RoundedPowers(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Loading raises a base to powers for the table of rotary frequencies. PyTorch's last bit of those
    depends on the processor, so they are worked out in float64 and then rounded."""

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if function.__name__ == "__rpow__" and args[0].dtype == torch.float32 and not args[0].is_meta:
            base = float(np.float32(args[1]))
            return torch.tensor([base**power for power in args[0].flatten().tolist()]).view(args[0].shape)
        return function(*args, **(kwargs or {}))


def load_network(folder: Path, size: int, *, native_tables: bool) -> Network:
    """The network in `folder`, giving probabilities for the first `size` tokens."""
    torch.set_num_threads(1)  # its work is too small to share out
    transformers.AttentionInterface.register(_ATTENTION, attention)
    network = pretrained(folder, attention=_ATTENTION, native_tables=native_tables)
    if not getattr(network.config, "is_causal", True):
        raise ModelError(f"the model in {folder} has bidirectional attention, so it cannot continue a text")
    if size > network.config.vocab_size:
        raise ModelError(
            f"the tokenizer in {folder} has {size} tokens, but the model only {network.config.vocab_size}: "
            "resize its embeddings, merge any adapter, and save it again"
        )
    try:
        return Network(_graph(network, size), _context(network.config, folder), _digest(network))
    except Unsupported as error:
        raise ModelError(f"the model in {folder} uses {error}, which has no repeatable form here") from None
    except (AttributeError, RuntimeError, TypeError) as error:
        raise ModelError(f"this back end cannot run the architecture in {folder}: {error}") from error


def pretrained(folder: Path, *, attention: str | None, native_tables: bool = True) -> Any:
    """The network with its adapter, in float32. With no `attention` named, it has Transformers' own."""
    with contextlib.nullcontext() if native_tables else _RoundedPowers():
        network = _from_pretrained(base_of(folder), attention)
    return _adapted(network, folder) if (folder / ADAPTER_CONFIG).exists() else network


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


def _from_pretrained(folder: Path, attention: str | None) -> Any:
    if all(path.name.startswith("adapter_") for path in folder.glob("*.safetensors")):
        raise ModelError(
            f"{folder} has no .safetensors weights. Other formats can run code when loaded: "
            "save the model again with save_pretrained()"
        )
    transformers.logging.disable_progress_bar()
    try:
        with _without_adapter(folder) as weights:
            network, report = transformers.AutoModelForCausalLM.from_pretrained(
                weights,
                use_safetensors=True,
                trust_remote_code=False,
                local_files_only=True,
                dtype=torch.float32,
                attn_implementation=attention,
                output_loading_info=True,
            )
    except Exception as error:  # Transformers and its parsers raise many kinds
        raise ModelError(f"Transformers cannot load {folder}: {error}") from error
    if missing := sorted(report["missing_keys"]):
        raise ModelError(f"{folder} lacks the weights {missing[0]}: copy the model again")
    return network.requires_grad_(False)


def _adapted(network: Any, folder: Path) -> Any:
    """The adapter is not merged, so the base keeps its own precision."""
    weights = folder / "adapter_model.safetensors"
    if not weights.exists():
        raise ModelError(
            f"{folder} has no {weights.name}. Other formats can run code when loaded: save it again"
        )
    import peft

    try:
        adapted = peft.PeftModel.from_pretrained(network, folder, local_files_only=True)
        needed = peft.get_peft_model_state_dict(adapted, save_embedding_layers=False).keys()
        unmatched = sorted(needed ^ peft.utils.load_peft_weights(str(folder), "cpu").keys())
    except Exception as error:  # PEFT and its parsers raise many kinds
        raise ModelError(f"PEFT cannot put {folder} on its base: {str(error)[:400]}") from error
    if unmatched := [name for name in unmatched if name in needed or "lora_" in name]:
        raise ModelError(f"{folder} and its base do not both have {unmatched[0]}: is it the right base?")
    return adapted.get_base_model().eval().requires_grad_(False)


def _graph(network: Any, size: int) -> Graph:
    trace, second = Trace(), np.arange(TOKENS) > 0
    with torch.inference_mode():
        tokens, positions = (
            trace.standing_for(value, torch.zeros((1, TOKENS), dtype=torch.int64), second)
            for value in (TOKEN, POSITION)
        )
        with Recorder(trace):
            logits = network(input_ids=tokens, position_ids=positions, use_cache=False).logits[..., :size]
        [place], _ = trace.vectors(logits)
    if not trace.graph.layers:
        raise Unsupported("state other than keys and values")
    trace.graph.steps.append(Step(OUTPUT, size, Place(trace.graph.value(1)), (place,)))
    return trace.graph


def _digest(network: Any) -> bytes:
    digest = hashlib.sha256()
    tensors = dict([*network.named_parameters(), *network.named_buffers()])
    for name in sorted(tensors):
        digest.update(tensors[name].contiguous().numpy())
    return digest.digest()


def _context(config: transformers.PreTrainedConfig, folder: Path) -> int:
    """Within a sliding window or a chunk, every token still sees its whole prefix."""
    names = ("max_position_embeddings", "sliding_window", "attention_chunk_size")
    limits: list[int] = [limit for name in names if (limit := getattr(config, name, None))]
    if not limits:
        raise ModelError(f"{base_of(folder)}/config.json must give max_position_embeddings")
    return min(limits)
