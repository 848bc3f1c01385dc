"""Traces the network of a Transformers folder. Nothing of PyTorch's is kept afterwards."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
import transformers

from enbanc.models.adapters import base_of
from enbanc.models.card import ModelError
from enbanc.models.hf.graph import OUTPUT, POSITION, TOKEN, Graph, Place, Step, Unsupported
from enbanc.models.hf.loading import pretrained
from enbanc.models.hf.matrices import Matrices, digest_of
from enbanc.models.hf.operations import Recorder, attention
from enbanc.models.hf.ordering import ordered_sets
from enbanc.models.hf.trace import TOKENS, Trace

_ATTENTION = "enbanc"


class Network(NamedTuple):
    graph: Graph
    context: int
    digest: bytes
    """Of every weight, and of the tables that loading computed."""
    reversed_graph: bytes | None
    """The digest of its graph with sets in the other order, which 0.3.0 took under half of all hash seeds."""
    matrices: Matrices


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
    network = pretrained(folder, attention=_ATTENTION, tables=None if native_tables else _RoundedPowers())
    config = network.config.get_text_config()
    if not getattr(config, "is_causal", True):
        raise ModelError(f"the model in {folder} has bidirectional attention, so it cannot continue a text")
    if size > config.vocab_size:
        raise ModelError(
            f"the tokenizer in {folder} has {size} tokens, but the model only {config.vocab_size}: "
            "resize its embeddings, merge any adapter, and save it again"
        )
    matrices, digest = Matrices(), digest_of(network)
    try:
        with ordered_sets(network) as looped:
            graph = _graph(network, size, Trace(matrices))
        with ordered_sets(network, reverse=True):
            other = _graph(network, size, Trace(matrices)).digest() if looped else None
        return Network(graph, _context(config, folder), digest, other, matrices)
    except Unsupported as error:
        raise ModelError(f"the model in {folder} uses {error}, which has no repeatable form here") from None
    except (AttributeError, RuntimeError, TypeError) as error:
        raise ModelError(f"this back end cannot run the architecture in {folder}: {error}") from error


def _graph(network: Any, size: int, trace: Trace) -> Graph:
    second = np.arange(TOKENS) > 0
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


def _context(config: transformers.PreTrainedConfig, folder: Path) -> int:
    """Within a sliding window or a chunk, every token still sees its whole prefix."""
    names = ("max_position_embeddings", "sliding_window", "attention_chunk_size")
    limits: list[int] = [limit for name in names if (limit := getattr(config, name, None))]
    if not limits:
        raise ModelError(f"{base_of(folder)}/config.json must give max_position_embeddings")
    return min(limits)
