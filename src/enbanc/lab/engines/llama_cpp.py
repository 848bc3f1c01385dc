"""llama.cpp, timed by its own `llama-batched-bench`, as far as the logits.

That program has no trees. It scores as many sequences as the trees have nodes, all continuing one prompt,
which takes the same products and reads less of the cache.
"""

import json
import subprocess
from pathlib import Path

import gguf
import torch
import transformers

from enbanc.errors import ConfigError
from enbanc.lab.engines.cases import PASSES, Case


def convert(folder: Path, file: Path, precision: str) -> None:
    """Write a Llama's weights as GGUF. It is fit only for timing: it has no tokenizer, nor rotary order."""
    network = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    config, writer = network.config, gguf.GGUFWriter(file, "llama")
    if config.model_type != "llama":
        raise ConfigError(
            f"only a Llama can be converted for llama.cpp here, and this is {config.model_type}"
        )
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_block_count(config.num_hidden_layers)
    writer.add_head_count(config.num_attention_heads)
    writer.add_head_count_kv(config.num_key_value_heads)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)
    writer.add_vocab_size(config.vocab_size)
    writer.add_tokenizer_model("none")
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for name, weight in network.named_parameters():
        kind = gguf.GGMLQuantizationType[precision if weight.dim() == 2 else "F32"]
        content = gguf.quantize(weight.detach().numpy(), kind)
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]) or name, content, raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


class LlamaCpp:
    def __init__(self, program: Path, file: Path, threads: int) -> None:
        self._command = [str(program), "-m", str(file), "-t", str(threads), "--output-format", "jsonl"]

    def __call__(self, case: Case) -> float:
        """Flash attention is quicker in some cases and slower in others, so the better of the two counts."""
        sequences, tree = case.sessions * max(case.nodes, 1), case.nodes > 1
        room = case.prompt + sequences * PASSES if tree else sequences * (case.prompt + PASSES)
        options = [
            "-npp",
            case.prompt,
            "-ntg",
            PASSES,
            "-npl",
            sequences,
            "-c",
            room + 256,
            "-pps",
            *["-kvu"] * tree,
        ]
        times = []
        for flash in ("on", "off"):
            command = [*self._command, *map(str, options), "-fa", flash]
            lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
            [report] = [json.loads(line) for line in lines if line.startswith("{")]
            times.append(float(report["t_tg" if case.nodes else "t_pp"]))
        return min(times)
