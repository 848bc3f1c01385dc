"""The legal text behind the stand-ins, and who gets which part of it.

The text is the ScanCode LicenseDB (nexB Inc. and others, CC BY 4.0), read from the package
`licensedcode-data`.
"""

import hashlib
import heapq
import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, I64
from enbanc.documents.document import unwrap
from enbanc.models.card import ModelError

HELD_OUT_PERCENT = 4
PUBLIC_PERCENT = 30

_SHINGLE_TOKENS = 8
_SHINGLES_SAMPLED_ONE_IN = 8
_OWNER = re.compile(r"^owner: *(.*)$", re.MULTILINE)


class Document(NamedTuple):
    name: str
    owner: str
    text: str


class Split(NamedTuple):
    """Indexes of documents."""

    held_out: list[int]
    public: list[int]
    private: list[int]


def read_licences(folder: Path) -> list[Document]:
    """The licences that have a text, in order of name."""
    documents = []
    for name in sorted(path.name for path in folder.glob("*.LICENSE")):
        header, _, body = (folder / name).read_text(encoding="utf-8").partition("\n---\n")
        owner = _OWNER.search(header)
        if text := unwrap(body):
            documents.append(Document(name, owner[1] if owner else "", text))
    return documents


def split(documents: Sequence[Document], tokens: Sequence[I32]) -> Split:
    """Hold out whole clusters of near-copies, then draw the public documents from the rest."""
    total = sum(map(len, tokens))
    clusters = defaultdict(list)
    shuffled = sorted(range(len(documents)), key=lambda index: _lot(documents[index].name))
    labels = near_copies(tokens)
    for index in shuffled:
        clusters[labels[index]].append(index)
    # By the lot of a single member, so that a cluster's size does not change its chance.
    drawn = [clusters[index] for index in shuffled if index in clusters]
    held_out = _fill(drawn, tokens, total * HELD_OUT_PERCENT // 100)
    rest = sorted(set(shuffled) - set(held_out), key=lambda index: _lot("public " + documents[index].name))
    public = _fill([[index] for index in rest], tokens, total * PUBLIC_PERCENT // 100)
    return Split(sorted(held_out), sorted(public), sorted(set(rest) - set(public)))


def deal(documents: Sequence[tuple[str, I32]], firms: int) -> list[list[I32]]:
    """Give each owner's documents to one firm: the largest owner left to the firm that has least."""
    owners = defaultdict(list)
    for owner, tokens in documents:
        owners[owner].append(tokens)
    if not 1 <= firms <= len(owners):
        raise ModelError(f"the corpus has text for 1 to {len(owners)} firms, not {firms}")
    sizes = {owner: sum(map(len, owned)) for owner, owned in owners.items()}
    hands: list[list[I32]] = [[] for _ in range(firms)]
    loads = [(0, firm) for firm in range(firms)]
    for owner in sorted(owners, key=lambda owner: (-sizes[owner], owner)):
        load, firm = loads[0]
        hands[firm] += owners[owner]
        heapq.heapreplace(loads, (load + sizes[owner], firm))
    return hands


def near_copies(tokens: Sequence[I32]) -> I64:
    """For each document, the first document of its cluster.

    Two documents are near-copies if half of the shorter one's runs of 8 tokens are in the other.
    A cluster is whatever a chain of near-copies connects.
    """
    shingles = [_shingles(document) for document in tokens]
    sizes = np.array([len(own) for own in shingles])
    everyones = np.concatenate(shingles)
    order = np.argsort(everyones, kind="stable")
    holders = np.repeat(np.arange(len(tokens)), sizes)[order]
    _, starts, counts = np.unique(everyones[order], return_index=True, return_counts=True)
    shared = np.zeros((len(tokens), len(tokens)), np.int32)
    for start, count in zip(starts[counts > 1], counts[counts > 1], strict=True):
        group = holders[start : start + count]
        shared[group[:, None], group] += 1

    these, those = np.nonzero(2 * shared >= np.maximum(np.minimum.outer(sizes, sizes), 1))
    labels = np.arange(len(tokens))
    while (labels[these] != labels[those]).any():
        np.minimum.at(labels, these, labels[those])
    return labels


def _shingles(document: I32) -> I64:
    """A sample of the hashes of the document's runs of tokens. Whether one is sampled depends on it alone."""
    hashes = np.zeros(max(0, len(document) - _SHINGLE_TOKENS + 1), np.uint64)
    for offset in range(_SHINGLE_TOKENS):
        hashes += document[offset : offset + len(hashes)].astype(np.uint64)
        hashes *= np.uint64(0x9E3779B97F4A7C15)
    return np.unique(hashes[hashes < 2**64 // _SHINGLES_SAMPLED_ONE_IN].astype(np.int64))


def _lot(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()


def _fill(groups: Sequence[list[int]], tokens: Sequence[I32], room: int) -> list[int]:
    """The documents of each group in turn that still fits whole into `room` tokens."""
    taken = []
    for group in groups:
        size = sum(len(tokens[index]) for index in group)
        if size <= room:
            taken += group
            room -= size
    return taken
