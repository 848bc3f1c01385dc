"""The full blend, from whole rows. It is the definition that `exact` must reproduce."""

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64
from enbanc.decoding.blend import first_allowed
from enbanc.decoding.codes import UNIT, code_of, mass_of
from enbanc.decoding.noise import mix
from enbanc.decoding.nucleus import ban, new_head, nucleus
from enbanc.decoding.penalties import Penalty, add_times, drop, dropped_boost
from enbanc.jit import kernel


@kernel
def add_row(sums: I64, row: F32, units: int, banned: I32, top_p: int) -> None:
    ban(row, banned)
    if top_p >= UNIT:
        for token in range(len(row)):
            sums[token] += units * mass_of(code_of(row[token]))
        return
    head = new_head(len(row))
    for at in range(nucleus(head, row, np.arange(len(row), dtype=np.int32), top_p)):
        sums[head.tokens[at]] += units * mass_of(code_of(head.probabilities[at]))


@kernel
def winner(sums: I64, banned: I32, key: int, position: int, heat: int, penalty: Penalty) -> int:
    times = np.zeros(len(sums), np.int32)
    add_times(times, penalty.output, 1)
    position_key, best, best_score = mix(key, position), first_allowed(banned), 0.0
    for token in range(len(sums)):
        steps = drop(times[token], penalty.frequency, penalty.presence)
        score = sums[token] * dropped_boost(position_key, token, heat, steps)
        if score > best_score:
            best, best_score = token, score
    return best
