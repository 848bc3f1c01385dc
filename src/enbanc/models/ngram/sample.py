"""Draws text from the equal blend of n-gram models that share a base, without scoring anything.

At temperature 1 the blend is a mixture of mixtures, so a token is drawn by choosing one term at each
step: the prefix or a table, a firm, then a row on the way down its back-off. That has the distribution
of a session with `top_p` 1 and `ignore_eos`, and costs a few look-ups a token.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I32, I64, Records
from enbanc.decoding.noise import mix
from enbanc.jit import kernel, lean_kernel, prefetch
from enbanc.models.ngram.folder import read_model
from enbanc.models.ngram.mixture import context_keys
from enbanc.models.ngram.prefix import cache_share
from enbanc.models.ngram.table import SLOT, find, home_slot

_ENTRY = np.dtype([("below", "<f4"), ("token", "<u2")])
"""`below` is the sum of the shares of the row's entries up to and with this one."""
_ABREAST = 32
"""Texts that advance together, so that their waits for memory overlap."""


class BlendTables(NamedTuple):
    """The firms' tables and then the base's, end to end."""

    slots: Records
    edges: I64
    """Table `t` is `slots[edges[t] : edges[t + 1]]`."""
    entries: Records
    unigram_below: F64
    banned: I32
    eos: int


def read_blend(folders: Sequence[Path]) -> BlendTables:
    models = [read_model(folder) for folder in folders]
    card, base, _ = models[0]
    tables = [(arrays.own_slots, arrays.own_entries) for _, arrays, _ in models]
    tables.append((base.public_slots, base.public_entries))
    edges = np.cumsum([0, *(len(slots) for slots, _ in tables)])
    slots, entries = np.zeros(edges[-1], SLOT), np.zeros(sum(len(seen) for _, seen in tables), _ENTRY)
    start = 0
    for edge, (rows, seen) in zip(edges, tables, strict=False):
        _accumulate(rows, seen, entries[start:])
        slots[edge : edge + len(rows)] = rows
        slots["start"][edge : edge + len(rows)] += start
        start += len(seen)
    below, banned = np.cumsum(base.unigram, dtype=np.float64), np.array(card.vocabulary.banned, np.int32)
    return BlendTables(slots, edges, entries, below / below[-1], banned, card.vocabulary.eos)


@lean_kernel
def _accumulate(slots: Records, seen: Records, out: Records) -> None:
    for row in slots:
        below = 0.0
        for at in range(row["start"], row["start"] + row["size"]):
            below += seen[at]["share"]
            out[at]["below"], out[at]["token"] = below, seen[at]["token"]


@lean_kernel
def _uniform(key: int, number: int) -> float:
    return (mix(key, number) >> 11 & (1 << 53) - 1) / (1 << 53)


@lean_kernel
def _from_row(entries: Records, start: int, size: int, draw: float) -> int:
    while size > 1:
        half = size // 2
        start, size = start + half * (entries[start + half - 1]["below"] <= draw), size - half
    return int(entries[start]["token"])


@lean_kernel
def _walk(blend: BlendTables, firm: int, keys: I64, key: int, found: Records) -> None:
    """Back off from the table of `firm` until a row gives the token. No row leaves `size` at 0."""
    step, base = 2, len(blend.edges) - 2
    for table in (firm, base):
        slots = blend.slots[blend.edges[table] : blend.edges[table + 1]]
        for order in range(3 * (table >= 0)):
            row, draw = slots[find(slots, keys[2 - order])], _uniform(key, step)
            step += 1
            if draw < 1 - row["backoff"]:
                found["start"], found["size"], found["draw"] = row["start"], row["size"], draw
                return
    found["size"], found["draw"] = 0, _uniform(key, step)


_WALK = np.dtype([("keys", "i8", 3), ("firm", "i8"), ("start", "i8"), ("size", "i8"), ("draw", "f8")])
_CACHED = -2
_BASE_ONLY = -1


@kernel
def write_on(blend: BlendTables, texts: I32, prompt_size: int, key: int) -> None:
    """Fill each line of `texts` after its prompt, which starts with BOS and has no other control token."""
    firms, walks = len(blend.edges) - 2, np.zeros(_ABREAST, _WALK)
    for first in range(0, len(texts), _ABREAST):
        for size in range(prompt_size, texts.shape[1]):
            _step(blend, texts[first : first + _ABREAST], size, mix(mix(key, first), size), firms, walks)


@lean_kernel
def _step(blend: BlendTables, texts: I32, size: int, key: int, firms: int, walks: Records) -> None:
    cached, vocabulary_size = cache_share(size - 1) * (size - 1), len(blend.unigram_below)
    for line in range(len(texts)):
        text, walk, own = texts[line], walks[line], mix(key, line)
        if _uniform(own, 0) < cached:
            text[size], walk["firm"] = text[1 + int(_uniform(own, 1) * (size - 1))], _CACHED
            continue
        walk["firm"] = max(int(_uniform(own, 1) * 2 * firms) - firms, _BASE_ONLY)
        keys = walk["keys"]
        keys[0], keys[1], keys[2] = context_keys(
            text[:size], text[:0], blend.banned, blend.eos, vocabulary_size
        )
        for table in (walk["firm"], firms):
            edge, slots = blend.edges[table], blend.edges[table + 1] - blend.edges[table]
            for order in range(3 * (table >= 0)):
                prefetch(blend.slots, edge + home_slot(keys[order], slots))
    for line in range(len(texts)):
        walk = walks[line]
        if walk["firm"] != _CACHED:
            _walk(blend, walk["firm"], walk["keys"], mix(key, line), walk)
            prefetch(blend.entries, walk["start"] + walk["size"] // 2)
    for line in range(len(texts)):
        walk = walks[line]
        if walk["firm"] != _CACHED and walk["size"]:
            texts[line, size] = _from_row(blend.entries, walk["start"], walk["size"], walk["draw"])
        elif walk["firm"] != _CACHED:
            texts[line, size] = np.searchsorted(blend.unigram_below, walk["draw"], "right")
