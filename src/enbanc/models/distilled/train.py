"""From sampled text to a drafter's folder."""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I32, I64, U16
from enbanc.domain.tokenizer import Tokenizer
from enbanc.jit import kernel, kernel_threads
from enbanc.models.distilled.count import SHARDS, count_shard
from enbanc.models.distilled.fit import fit
from enbanc.models.distilled.folder import write_drafter
from enbanc.models.ngram.prefix import cache_share

PROMPT_TOKENS, OUTPUT_TOKENS = 300, 1000
"""The shape of every sample. The prompt's BOS is counted."""
LOT_SAMPLES = 1000
"""Samples are digested this many at a time."""
DEFAULT_TOKENS = 320_000_000
ROOM = 7_150_000
"""Bytes for the rows. With the stand-ins' tokenizer the whole folder is then within 7.7 MB."""

_AMPLE = 100_000_000
"""With this many tokens a gram that was seen twice is never worth its bytes, so it is not counted."""
_MOST_THREADS = 16
"""Each holds a shard of the text, at 16 bytes a token."""


class Text(NamedTuple):
    """What training needs of some samples. No prompt is part of it."""

    outputs: U16
    """End to end. The three grams across each seam are wrong, and too rare to be kept."""
    counts: I64
    from_cache: F64
    """How often the cache term is expected to have written each token."""


def draw_prompts(public: I32, opening: Sequence[int], count: int, number: int) -> I32:
    """Stretches of `public`, read as a ring, with `opening` over their starts. `number` seeds them."""
    starts = np.random.default_rng(number).integers(len(public), size=(count, 1))
    prompts: I32 = public.take(starts + np.arange(PROMPT_TOKENS), mode="wrap")
    prompts[:, : len(opening)] = opening
    return prompts


@kernel
def digest(samples: I32, vocabulary_size: int) -> Text:
    """Each line of `samples` is a prompt and its output."""
    length = samples.shape[1]
    later = np.zeros(length)
    for at in range(length - 2, 0, -1):
        later[at] = later[at + 1] + (cache_share(at) if at + 1 >= PROMPT_TOKENS else 0)
    counts, from_cache = np.zeros(vocabulary_size, np.int64), np.zeros(vocabulary_size)
    outputs, written = np.empty(len(samples) * (length - PROMPT_TOKENS), np.uint16), 0
    for sample in samples:
        for at in range(length):
            from_cache[sample[at]] += later[at]
            if at >= PROMPT_TOKENS:
                outputs[written], written = sample[at], written + 1
                counts[sample[at]] += 1
    return Text(outputs, counts, from_cache)


def train_drafter(
    texts: Iterable[Text],
    tokenizer: Tokenizer,
    folder: Path,
    progress: Callable[[str, int, int], None],
    room: int = ROOM,
) -> None:
    size = tokenizer.vocabulary.size
    outputs, counts, from_cache = [], np.zeros(size, np.int64), np.zeros(size)
    for text in texts:
        outputs.append(text.outputs)
        counts += text.counts
        from_cache += text.from_cache
    tokens = int(counts.sum())
    least = 3 if tokens >= _AMPLE else 2
    with ThreadPoolExecutor(min(_MOST_THREADS, kernel_threads())) as pool:
        counted = []
        for levels in pool.map(lambda shard: count_shard(outputs, shard, least), range(SHARDS)):
            counted.append(levels)
            progress("Training the drafter", len(counted), SHARDS + 1)
        outputs.clear()
        write_drafter(folder, tokenizer, fit(counted, counts, from_cache, room, pool), tokens)
    progress("Training the drafter", SHARDS + 1, SHARDS + 1)
