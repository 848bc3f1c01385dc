"""Asks a compiled constraint about whole texts, and has it write some at random."""

import functools
import json
import random

import numpy as np

from enbanc.constraints.compiler import automaton_for
from enbanc.constraints.guide import START, Guide, Speller
from enbanc.domain.constraints import Constraint, Job

END = 256
BYTES = Speller([*(bytes([byte]) for byte in range(256)), b""], (END,), ())
_CLOSERS = b'"]}'


def guide_for(schema=None, job=None, speller=BYTES, **asked) -> Guide:
    constraint = Constraint(schema="" if schema is None else json.dumps(schema), **asked)
    return Guide(automaton_for(Job(constraint, **job or {})), speller)


def members(guide: Guide, cursor: bytes) -> list[int]:
    return np.flatnonzero(np.unpackbits(guide.allowed(cursor).bits, bitorder="little")).tolist()


def fits(guide: Guide, text: str) -> bool:
    return END in members(guide, guide.after(START, np.array(list(text.encode()), np.int32)))


def fits_json(guide: Guide, value: object) -> bool:
    return fits(guide, json.dumps(value, ensure_ascii=False))


@functools.cache
def _closing(pieces: tuple[bytes, ...]) -> np.ndarray:
    return np.array([not piece or any(byte in _CLOSERS for byte in piece) for piece in pieces])


def wander(guide: Guide, choose: random.Random, pieces=None, most: int = 400) -> list[int]:
    """Any allowed tokens, with a liking for those that end things. It never meets a dead end."""
    closing = _closing(pieces or (*(bytes([byte]) for byte in range(256)), b""))
    cursor, tokens, haste = START, [], choose.choice([0.05, 0.3, 0.6])
    while len(tokens) < most and not (tokens and tokens[-1] in guide.speller.ends):
        allowed = np.flatnonzero(np.unpackbits(guide.allowed(cursor).bits, bitorder="little"))
        assert len(allowed), tokens
        liked = allowed[closing[allowed]] if choose.random() < haste else allowed[allowed < 400]
        tokens.append(int(choose.choice(liked if len(liked) and choose.random() < 0.8 else allowed)))
        cursor = guide.after(cursor, np.array(tokens[-1:], np.int32))
    return tokens


def samples(guide: Guide, count: int = 60, seed: int = 0) -> list[str]:
    """The whole texts among so many wanderings over single bytes."""
    choose = random.Random(seed)
    written = (wander(guide, choose) for _ in range(count))
    return [bytes(tokens[:-1]).decode() for tokens in written if tokens[-1] == END]
