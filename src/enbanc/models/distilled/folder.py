"""A distilled drafter on disk: a card, a tokenizer, and rows of three bytes an entry.

A row belongs to a context of up to three tokens, and lists the tokens that are likelier after it than
its back-off makes them, likeliest first. A context is stored as 32 bits of a hash, half of which are
implied by its place. So about one unseen context in 10,000 reads as another, which costs a guess.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I64, U8, U16
from enbanc.decoding.noise import mix
from enbanc.domain.roster import Vocabulary
from enbanc.domain.tokenizer import Tokenizer
from enbanc.jit import kernel
from enbanc.models.card import CARD, TOKENIZER, Card, read_json, write_card
from enbanc.models.distilled.count import Keys
from enbanc.models.ngram.folder import checksum_of, read_arrays

BACKEND = "distilled"
MAX_VOCABULARY = (1 << 16) - 1
BUCKETS = 1 << 16
ENTRY_BYTES, ROW_BYTES = 3, 5
TOP_CODE = 255
PROBABILITIES: F32 = ((np.arange(TOP_CODE + 1) / TOP_CODE) ** 4).astype(np.float32)
"""What each byte stands for. Steps are 1.6% at the top, where an error changes the most guesses."""


class DistilledCard(Card, frozen=True):
    vocabulary: Vocabulary
    sampled_tokens: int
    checksum: str


class Rows(NamedTuple):
    """Each is the file of that name. Rows are in order of hash, and the empty context has one too."""

    buckets: U8
    """How many rows have each value of the hash's upper half."""
    marks: U16
    """The lower half of each row's hash."""
    backoffs: U8
    sizes: U16
    tokens: U16
    codes: U8


class Unsorted(NamedTuple):
    """Some rows as training finds them. The last two columns are by entry."""

    hashes: I64
    backoffs: F32
    sizes: I64
    tokens: U16
    probabilities: F32


_DTYPES = ("u1", "<u2", "u1", "<u2", "<u2", "u1")


@kernel
def context_hash(context: int, length: int) -> int:
    """`context` holds that many tokens, 16 bits each, with the latest highest."""
    return mix(context, length) & 0xFFFFFFFF


@kernel
def row_hashes(contexts: Keys, length: int) -> I64:
    hashes = np.empty(len(contexts), np.int64)
    for at in range(len(contexts)):
        hashes[at] = context_hash(int(np.int64(contexts[at])), length)
    return hashes


def bytes_of(rows: int, entries: int) -> int:
    return BUCKETS + ROW_BYTES * rows + ENTRY_BYTES * entries


def _encoded(probabilities: F32) -> I64:
    codes: I64 = np.rint(TOP_CODE * np.sqrt(np.sqrt(probabilities))).clip(1, TOP_CODE).astype(np.int64)
    return codes


def packed(parts: Sequence[Unsorted]) -> Rows:
    hashes, backoffs, sizes, tokens, probabilities = map(np.concatenate, zip(*parts, strict=True))
    order = np.argsort(hashes, kind="stable")
    entries = np.sort(
        np.repeat(np.argsort(order), sizes) << 24 | TOP_CODE - _encoded(probabilities) << 16 | tokens
    )
    buckets = np.bincount(hashes >> 16, minlength=BUCKETS)
    columns = buckets, hashes[order], _encoded(backoffs[order]), sizes[order], entries, ~entries >> 16
    return Rows(*(column.astype(dtype) for column, dtype in zip(columns, _DTYPES, strict=True)))


def write_drafter(folder: Path, tokenizer: Tokenizer, rows: Rows, sampled_tokens: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / TOKENIZER).write_bytes(tokenizer.to_bytes())
    for name, array in rows._asdict().items():
        (folder / name).write_bytes(array.tobytes())
    checksum = checksum_of(folder, Rows._fields, tokenizer.vocabulary)
    write_card(folder, DistilledCard(BACKEND, tokenizer.vocabulary, sampled_tokens, checksum))


def read_drafter(folder: Path) -> tuple[DistilledCard, Rows]:
    card = read_json(folder / CARD, DistilledCard)
    return card, Rows(*read_arrays(folder, Rows._fields, _DTYPES, card.vocabulary, card.checksum))
