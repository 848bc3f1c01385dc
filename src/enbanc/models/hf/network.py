"""Traces the network of a Transformers folder. Nothing of PyTorch's is kept afterwards."""

from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from enbanc.models.adapters import base_of
from enbanc.models.card import ModelError
from enbanc.models.hf.graph import IS_LONG, OUTPUT, POSITION, TOKEN, Graph, Place, Step, Unsupported
from enbanc.models.hf.hooks import ATTENTION, hooked
from enbanc.models.hf.loading import pretrained
from enbanc.models.hf.matrices import Matrices, digest_of
from enbanc.models.hf.operations import Recorder
from enbanc.models.hf.ordering import ordered_sets
from enbanc.models.hf.refusals import cause
from enbanc.models.hf.rotary import RoundedPowers, short_context, steady_frequencies, stretched_context
from enbanc.models.hf.trace import TOKENS, Trace


class Network(NamedTuple):
    graph: Graph
    context: int
    short_context: int | None
    """The longest text that takes LongRoPE's short factors."""
    cut_context: int
    """The context that enbanc 0.3 gave it, which ends with the first window."""
    digest: bytes
    """Of every weight, and of the tables that loading computed."""
    reversed_graph: bytes | None
    """The digest of its graph with sets in the other order, which 0.3.0 took under half of all hash seeds."""
    matrices: Matrices


def load_network(folder: Path, size: int, *, native_tables: bool) -> Network:
    """The network in `folder`, giving probabilities for the first `size` tokens."""
    torch.set_num_threads(1)  # its work is too small to share out
    network = pretrained(folder, attention=ATTENTION, tables=None if native_tables else RoundedPowers())
    config = network.config.get_text_config()
    if getattr(config, "output_router_logits", False):  # Training leaves it on, for a loss of its own.
        config.output_router_logits = False
    if not getattr(config, "is_causal", True):
        raise ModelError(f"the model in {folder} has bidirectional attention, so it cannot continue a text")
    if size > config.vocab_size:
        raise ModelError(
            f"the tokenizer in {folder} has {size} tokens, but the model only {config.vocab_size}: "
            "resize its embeddings, merge any adapter, and save it again"
        )
    if not (declared := getattr(config, "max_position_embeddings", None)):
        declared = getattr(config, "sliding_window", None) or 0
    matrices, context = Matrices(), max(declared, stretched_context(config))
    try:
        digest = digest_of(network)
        with hooked(network, context or TOKENS):
            with ordered_sets(network) as looped:
                graph = _graph(network, size, Trace(matrices))
            with ordered_sets(network, reverse=True):
                other = _graph(network, size, Trace(matrices)).digest() if looped else None
    except ModelError:
        raise
    except Exception as error:  # a network may do anything with tensors that it does not expect
        raise ModelError(f"the model in {folder} cannot be served: it has {cause(network, error)}") from error
    if not context:
        raise ModelError(f"{base_of(folder)}/config.json must give max_position_embeddings")
    cut = min(getattr(config, name, None) or declared for name in ("sliding_window", "attention_chunk_size"))
    contexts = context, short_context(config), min(cut, declared)
    return Network(graph, *contexts, digest, other, matrices)


def _graph(network: Any, size: int, trace: Trace) -> Graph:
    second = np.arange(TOKENS) > 0
    with torch.inference_mode():
        tokens, positions = (
            trace.standing_for(value, torch.zeros((1, TOKENS), dtype=torch.int64), second)
            for value in (TOKEN, POSITION)
        )

        def is_long() -> torch.Tensor:
            with torch._C.DisableTorchFunction():
                return trace.each(IS_LONG, positions.bool(), [positions])

        with steady_frequencies(network, is_long), Recorder(trace):
            logits = network(input_ids=tokens, position_ids=positions, use_cache=False).logits[..., :size]
        [place], _ = trace.vectors(logits)
    if not trace.graph.layers:
        raise Unsupported("no layer of ordinary attention")
    trace.graph.steps.append(Step(OUTPUT, size, Place(trace.graph.value(1)), (place,)))
    return trace.graph
