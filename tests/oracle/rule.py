"""The rule of docs/decoding.md in plain Python, written from that page alone. It imports nothing of ours."""

import hashlib
import math
import struct
from collections.abc import Collection, Sequence
from fractions import Fraction

Row = Sequence[float]


def code(probability: float) -> int:
    (bits,) = struct.unpack("<I", struct.pack("<f", probability))
    return min(max(((bits + 0x1000) >> 13) - 87 * 1024, 0), 40960)


def mass(probability: float) -> int:
    rounded = code(probability)
    return ((1024 + rounded % 1024) << (rounded // 1024)) >> 10 if rounded else 0


def key(seed: int) -> int:
    digest = hashlib.sha256(b"enbanc noise 1" + seed.to_bytes(8, "little")).digest()
    return int.from_bytes(digest[:8], "little")


def position_key(seed: int, position: int) -> int:
    x = (key(seed) + (position + 1) * 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ (x >> 27)) * 0x94D049BB133111EB % 2**64
    return x ^ (x >> 31)


def draw(here: int, token: int) -> int:
    high, low = divmod(here, 2**32)
    x = (token * 0x9E3779B1 + low) % 2**32
    x = ((x ^ (x >> 16)) + high) * 0x21F0AAAD % 2**32
    x = (x ^ (x >> 15)) * 0x735A2D97 % 2**32
    return x >> 1


def drop(count: int, frequency_penalty: float, presence_penalty: float) -> int:
    nats = count * _fixed(frequency_penalty) + _fixed(presence_penalty) if count else 0
    return min(max((nats * 378194) >> 22, -131072), 131072)


def boost(drawn: int, temperature: float, dropped: int = 0) -> float:
    odd = 2 * drawn + 1
    e = odd.bit_length() - 1
    u = (((odd * 1024) >> e) + 0.5) * 2.0 ** (e - 42)
    gumbel = round(-4096 * math.log2(-math.log1p(-u)))
    steps = min(((gumbel * _fixed(temperature)) >> 16) - dropped, 286720)
    return round(2 ** (23 + (steps % 4096) / 4096)) * 2.0 ** ((steps >> 12) - 23)


def units(weights: Sequence[float]) -> list[int]:
    total = sum(map(Fraction, weights))
    return [max(1, math.floor(Fraction(weight) * 2**22 / total)) for weight in weights]


def rounded_row(row: Row, banned: Collection[int], top_p: float) -> list[int]:
    masses = [0 if token in banned else mass(probability) for token, probability in enumerate(row)]
    if _fixed(top_p) >= 65536:
        return masses
    head, kept, total = set(), 0, sum(masses)
    for token in _ranked(masses):
        head.add(token)
        kept += masses[token]
        if kept * 65536 >= _fixed(top_p) * total:
            break
    return [mass(masses[token] / kept) if token in head else 0 for token in range(len(row))]


def rebuilt_row(masses: Sequence[int], allowed: int, k: int, reconstruction: str) -> list[int]:
    if reconstruction == "exact":
        return list(masses)
    listed = {token for token in _ranked(masses)[:k] if masses[token]}
    kept = sum(masses[token] for token in listed)
    missing = 0 if kept == sum(masses) else max(2**40 - kept, 0)
    if reconstruction == "renormalize":
        scale = (kept + missing) / kept
        return [math.floor(each * scale) if token in listed else 0 for token, each in enumerate(masses)]
    assert reconstruction == "uniform"
    share = missing and missing // (allowed - len(listed))
    return [each if token in listed else share for token, each in enumerate(masses)]


def next_token(
    rows: Sequence[Row],
    weights: Sequence[float],
    banned: Collection[int],
    position: int,
    *,
    seed: int,
    k: int,
    reconstruction: str,
    temperature: float,
    top_p: float,
    frequency_penalty: float = 0,
    presence_penalty: float = 0,
    output: Sequence[int] = (),
) -> int:
    allowed = [token for token in range(len(rows[0])) if token not in banned]
    rebuilt = [rebuilt_row(rounded_row(row, banned, top_p), len(allowed), k, reconstruction) for row in rows]
    here, shares = position_key(seed, position), units(weights)

    def score(token: int) -> tuple[float, int]:
        blend = sum(share * row[token] for share, row in zip(shares, rebuilt, strict=True))
        dropped = drop(output.count(token), frequency_penalty, presence_penalty)
        return float(blend) * boost(draw(here, token), temperature, dropped), -token

    return max(allowed, key=score)


def _fixed(value: float) -> int:
    return math.floor(value * 65536 + 0.5)


def _ranked(masses: Sequence[int]) -> list[int]:
    return sorted(range(len(masses)), key=lambda token: (-masses[token], token))
