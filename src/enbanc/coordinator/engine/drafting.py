"""Grows a chain of the drafter's guesses from each root."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from enbanc.coordinator.engine.trees import Editor, Trees, sprout
from enbanc.decoding.arrays import I64, Batch, Lists
from enbanc.decoding.codes import entry_token
from enbanc.jit import kernel
from enbanc.models.base import Model

_THREADS = min(4, os.cpu_count() or 1)
_THREAD_SHARE = 32
_pool = ThreadPoolExecutor(_THREADS, "draft")


@kernel
def _extend(trees: Trees, tips: I64, guesses: Lists) -> None:
    for index in range(len(tips)):
        listed = guesses.ends[index + 1] > guesses.ends[index]
        token = entry_token(guesses.entries[guesses.ends[index]]) if listed else 0
        trees.marks[tips[index]]["guess"] = token
        tips[index] = sprout(trees, tips[index], token)


def _score(drafter: Model, batch: Batch) -> list[Lists]:
    """Every firm waits while the drafter runs, so a large batch is split between threads."""
    threads = min(_THREADS, len(batch.asks) // _THREAD_SHARE) if drafter.thread_safe else 1
    first, *rest = (Batch(batch.tokens, asks) for asks in np.array_split(batch.asks, max(threads, 1)))
    others = _pool.map(drafter.score, rest)
    return [drafter.score(first), *others]


def draft(editor: Editor, drafter: Model, depth: int, window: int) -> None:
    """Draft up to `depth` tokens for each session, within its even share of `window` entries."""
    slots = np.flatnonzero(editor.forest.slots["size"])
    rows, plans = editor.forest.slots[slots], editor.plans[slots]
    room = np.minimum(rows["room"], drafter.context) - rows["size"] - 1
    depths = np.minimum(room, window // (len(slots) * rows["k"]) - 1) * (1 - rows["audit"])
    depths[editor.forest.nodes["child"][rows["root"]] >= 0] = 0
    tips = rows["root"].copy()
    for level in range(depth):
        going = depths > level
        tips, depths, plans = tips[going], depths[going], plans[going]
        if not len(tips):
            break
        batch = editor.forest.batch(tips)
        batch.asks["k"], batch.asks["key"], batch.asks["heat"] = 1, plans["key"], plans["heat"]
        trees, done = editor.trees(len(tips)), 0
        for guesses in _score(drafter, batch):
            _extend(trees, tips[done : done + len(guesses.cutoffs)], guesses)
            done += len(guesses.cutoffs)
