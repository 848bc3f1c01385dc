"""Transformers' own forward pass, as far as the logits. A tree is scored in one call, under its own mask."""

from pathlib import Path
from typing import Any

import torch
import transformers

from enbanc.lab.engines.cases import PASSES, TREE, Case, seconds


class Transformers:
    def __init__(self, folder: Path, threads: int, precision: str) -> None:
        self._threads = threads
        self._network = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=precision)

    def __call__(self, case: Case) -> float:
        torch.set_num_threads(self._threads)
        texts = torch.from_numpy(case.texts(self._network.config.vocab_size)).long()
        with torch.inference_mode():
            if not case.nodes:
                return seconds(lambda: self._network(texts[:, : case.prompt], logits_to_keep=1))
            # What the caches hold does not affect the time, so one reading serves all sessions.
            cache = self._network(texts[:1, : case.prompt], logits_to_keep=1).past_key_values
            cache.batch_repeat_interleave(case.sessions)
            return seconds(
                lambda: [self._pass(texts, case.prompt + done, case.nodes, cache) for done in range(PASSES)]
            )

    def _pass(self, texts: Any, known: int, nodes: int, cache: Any) -> Any:
        tokens, tree = texts[:, known : known + nodes], TREE[:nodes]
        if nodes == 1:
            return self._network(tokens, cache=cache)
        sees = torch.tensor(
            [[True] * known + [path[: len(other)] == other for other in tree] for path in tree]
        )
        positions = torch.tensor([[known + len(path) for path in tree]])
        mask = sees.expand(len(texts), 1, -1, -1)
        scored = self._network(tokens, attention_mask=mask, position_ids=positions, cache=cache)
        cache.crop(1 - nodes)
        return scored
