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
from enbanc.models.card import load_tokenizer


def convert(folder: Path, file: Path, precision: str) -> None:
    """Write a Llama's weights as GGUF. Its tokenizer is taken to be of SmolLM2's kind."""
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
    writer.add_rope_freq_base(config.rope_parameters["rope_theta"])
    _add_tokenizer(writer, folder, config)
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for name, weight in network.named_parameters():
        if name.endswith(("q_proj.weight", "k_proj.weight")):  # It rotates neighbours, and not halves.
            weight = weight.unflatten(0, (-1, 2, config.head_dim // 2)).transpose(1, 2).flatten(0, 2)
        wider = precision == "Q4_0" and len(weight) == config.vocab_size  # as ours is
        kind = gguf.GGMLQuantizationType["F32" if weight.dim() == 1 else "Q8_0" if wider else precision]
        content = gguf.quantize(weight.detach().numpy(), kind)
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]) or name, content, raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def _add_tokenizer(writer: gguf.GGUFWriter, folder: Path, config: transformers.PreTrainedConfig) -> None:
    model = json.loads((folder / "tokenizer.json").read_bytes())["model"]
    names = {token: name for name, token in model["vocab"].items()}
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list([names.get(token, f"<{token}>") for token in range(config.vocab_size)])
    writer.add_token_merges([each if isinstance(each, str) else " ".join(each) for each in model["merges"]])
    writer.add_eos_token_id(load_tokenizer(folder).vocabulary.eos)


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
