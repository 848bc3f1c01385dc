"""Tunes a public network to pick the blend's tokens.

A lesson's seed gives the noise under which each of its tokens won. So the network learns to make the
same token win under that noise, which says far more of the blend's scores than the text alone does.
See journal/real-drafters.md.
"""

import math
import random
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import peft
import torch
import transformers

from enbanc.decoding.arrays import F32
from enbanc.decoding.codes import fixed
from enbanc.decoding.noise import boost, mix, session_key
from enbanc.domain.roster import Vocabulary
from enbanc.jit import kernel
from enbanc.memory import keep_freed_memory
from enbanc.models.distilled.lessons import TEMPERATURE, Lesson

_TOKENIZER_FILES = "tokenizer*", "special_tokens_map.json", "added_tokens.json", "chat_template.jinja"
_LESSONS_A_STEP = 2
_RANK = 16
_RATE = 2e-4
_SOFTNESS = 0.3
"""In nats: a token counts as having won once it leads by a few times this."""
_RIVALS = 32
"""Tokens that rank lower under the noise add nothing to the loss."""
_WARM_UP = 0.05
"""The share of the steps over which the rate rises. It then falls to nothing."""


@kernel
def _log_boosts(key: int, first: int, heat: int, out: F32) -> None:
    """Row `i` gets what the noise adds to each token's logarithm at position `first + i`."""
    for row in range(len(out)):
        position_key = mix(key, first + row)
        for token in range(out.shape[1]):
            out[row, token] = np.log(np.float32(boost(position_key, token, heat)))


def tune(
    base: Path,
    lessons: Sequence[Lesson],
    vocabulary: Vocabulary,
    out: Path,
    threads: int,
    progress: Callable[[str, int, int], None],
) -> None:
    """Write a whole model to `out`, with the size and so the cost of `base`. `vocabulary` is the roster's."""
    transformers.logging.disable_progress_bar()
    keep_freed_memory()
    torch.manual_seed(0)
    torch.set_num_threads(threads)
    network = transformers.AutoModelForCausalLM.from_pretrained(
        base, use_safetensors=True, trust_remote_code=False, local_files_only=True, dtype="auto"
    )
    stored = network.dtype
    config = peft.LoraConfig(r=_RANK, lora_alpha=2 * _RANK, target_modules="all-linear")
    network = peft.get_peft_model(network.to(_precision()), config).eval()
    trained = [each for each in network.parameters() if each.requires_grad]
    optimizer = torch.optim.AdamW(trained, lr=_RATE, fused=True)
    order = random.Random(0).sample(lessons, len(lessons))
    steps = math.ceil(len(order) / _LESSONS_A_STEP)
    schedule = transformers.get_linear_schedule_with_warmup(optimizer, int(steps * _WARM_UP), steps)
    for step in range(steps):
        for lesson in order[step * _LESSONS_A_STEP :][:_LESSONS_A_STEP]:
            _loss(network, lesson, vocabulary).backward()
        torch.nn.utils.clip_grad_norm_(trained, 1.0)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
        progress("Tuning the drafter", step + 1, steps)
    network.merge_and_unload().to(stored).save_pretrained(out)
    for path in out.glob("*.safetensors"):  # They are saved for their owner alone, unlike the rest.
        shutil.copymode(out / "config.json", path)
    for pattern in _TOKENIZER_FILES:  # saving them again could change how text is split
        for path in filter(Path.is_file, base.glob(pattern)):
            shutil.copyfile(path, out / path.name)


def _precision() -> Any:
    """Where the processor has bfloat16, it halves the time. The adapter itself is always float32."""
    return torch.bfloat16 if torch.cpu._is_avx512_bf16_supported() else torch.float32


def _loss(network: Any, lesson: Lesson, vocabulary: Vocabulary) -> Any:
    noise = np.empty((len(lesson.output), vocabulary.size), np.float32)
    _log_boosts(session_key(lesson.seed), len(lesson.prompt), fixed(TEMPERATURE), noise)
    noise[:, list(vocabulary.banned)] = -np.inf
    read = torch.tensor([lesson.prompt + lesson.output[:-1]])
    # Given a count in place of the positions, PyTorch would copy the whole output layer each time.
    positions = torch.arange(len(lesson.prompt) - 1, read.shape[1])
    logits = network(read, use_cache=False, logits_to_keep=positions).logits[0]
    boosts, winners = torch.from_numpy(noise), torch.tensor(lesson.output)[:, None]
    with torch.no_grad():
        rivals = (logits[:, : vocabulary.size] + boosts).scatter_(1, winners, -np.inf).topk(_RIVALS).indices
    contenders = torch.cat((winners, rivals), 1)
    scores = (logits.gather(1, contenders) + boosts.gather(1, contenders)) / _SOFTNESS
    return -scores.log_softmax(1)[:, 0].sum()
