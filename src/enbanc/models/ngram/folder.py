"""An n-gram model on disk: a card, a tokenizer and five little-endian arrays."""

import hashlib
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from enbanc.decoding.arrays import F32, I32, Records
from enbanc.domain.roster import Vocabulary
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import CARD, TOKENIZER, Card, ModelError, read_json, write_card
from enbanc.models.ngram.estimate import Base, kneser_ney
from enbanc.models.ngram.table import MAX_VOCABULARY, SLOT, Table, entry_type, hashed

BACKEND = "ngram"
CONTEXT = 131_072
ARITHMETIC = 1
"""Part of the fingerprint. It goes up whenever the same files would give other probabilities."""


class NgramCard(Card, frozen=True):
    vocabulary: Vocabulary
    context: int
    checksum: str


class Arrays(NamedTuple):
    """Each is the file of that name. The first three are the public base."""

    unigram: F32
    public_slots: Records
    public_entries: Records
    own_slots: Records
    own_entries: Records


_BASE, _OWN = Arrays._fields[:3], Arrays._fields[3:]


def write_model(folder: Path, tokenizer: Tokenizer, base: Base, own: Table) -> None:
    folder.mkdir(parents=True)
    (folder / TOKENIZER).write_bytes(tokenizer.to_bytes())
    for name, array in zip(_BASE, (base.unigram, *base.table), strict=True):
        (folder / name).write_bytes(array.tobytes())
    _finish(folder, tokenizer.vocabulary, own)


def write_public(folder: Path, tokenizer: Tokenizer, documents: Sequence[I32], order: int) -> None:
    """Write a model that is only a base, of grams of up to `order` tokens."""
    if (size := tokenizer.vocabulary.size) > MAX_VOCABULARY:
        raise ModelError(f"an n-gram holds at most {MAX_VOCABULARY:,} tokens, and the tokenizer has {size:,}")
    if sum(map(len, documents)) < order:
        raise ModelError(f"the documents have fewer than {order} tokens in all")
    write_model(folder, tokenizer, kneser_ney(documents, order, tokenizer.vocabulary), hashed([], size))


def write_adapted(folder: Path, source: Path, vocabulary: Vocabulary, own: Table) -> None:
    """Write a model with the base of the one in `source`. On one disk the two share its files."""
    folder.mkdir(parents=True)
    for name in (TOKENIZER, *_BASE):
        try:
            os.link(source / name, folder / name)
        except OSError:
            shutil.copyfile(source / name, folder / name)
    _finish(folder, vocabulary, own)


def read_model(folder: Path) -> tuple[NgramCard, Arrays, str]:
    """Read the model into memory. The last result is its fingerprint."""
    card = read_json(folder / CARD, NgramCard)
    entry = entry_type(card.vocabulary.size)
    dtypes = np.dtype("<f4"), SLOT, entry, SLOT, entry
    arrays = read_arrays(folder, Arrays._fields, dtypes, card.vocabulary, card.checksum)
    fingerprint = hashlib.sha256(f"{BACKEND} {ARITHMETIC} {card.checksum}".encode()).hexdigest()[:16]
    return card, Arrays(*arrays), fingerprint


def read_arrays(
    folder: Path, names: Sequence[str], dtypes: Sequence[DTypeLike], vocabulary: Vocabulary, checksum: str
) -> list[Any]:
    """The files `names` as arrays, if they match `checksum`."""
    files = _read_files(folder, names)
    if _checksum(files, vocabulary) != checksum:
        raise ModelError(f"the files in {folder} do not match its checksum: copy or build the model again")
    return [np.frombuffer(file, dtype) for file, dtype in zip(files, dtypes, strict=True)]


def checksum_of(folder: Path, names: Sequence[str], vocabulary: Vocabulary) -> str:
    return _checksum(_read_files(folder, names), vocabulary)


def _finish(folder: Path, vocabulary: Vocabulary, own: Table) -> None:
    for name, array in zip(_OWN, own, strict=True):
        (folder / name).write_bytes(array.tobytes())
    write_card(
        folder, NgramCard(BACKEND, vocabulary, CONTEXT, checksum_of(folder, Arrays._fields, vocabulary))
    )


def _read_files(folder: Path, names: Sequence[str]) -> list[bytes]:
    """Copies, since a mapped file would follow whatever is written to it after its checksum was taken."""
    files = []
    for path in (folder / name for name in names):
        try:
            files.append(path.read_bytes())
        except OSError as error:
            raise ModelError(f"cannot read {path} ({error.strerror}): copy the model again") from None
    return files


def _checksum(files: list[bytes], vocabulary: Vocabulary) -> str:
    digests = [hashlib.sha256(file).digest() for file in files]
    return hashlib.sha256(b"".join([*digests, msgspec.json.encode(vocabulary)])).hexdigest()
