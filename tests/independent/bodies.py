"""What the clients ask for."""

import math
import random

from tests.independent.record import Entry

PARTIES = [
    "The Licensee",
    "Either party",
    "Müller & Søn GmbH",
    "The Supplier",
    "株式会社 Aoi",
    "No contributor",
]
DUTIES = [
    "shall not sublicense",
    "may copy and distribute",
    "must return",
    "agrees to keep secret",
    "warrants",
]
THINGS = [
    "the Software",
    "all “Derived Works”",
    "the fee of €5,000",
    "this notice",
    "the source code under § 4",
]
TERMS = ["within thirty days.", "without warranty of any kind.", "as the law allows.\n\n", "on termination."]


def make_requests(rng: random.Random, count: int, median_tokens: int) -> list[Entry]:
    """Session bodies. Clients share this pool, so that every session can be compared with the reference."""
    variations: list[Entry] = [
        {"reconstruction": "renormalize", "k": 8},
        {"reconstruction": "uniform", "k": 32},
        {"k": 1},
        {"top_p": 0.9},
        {"temperature": 0},
        {"temperature": 1.5},
        {"stop": ["the terms", "Agreement.", "; and"]},
        {"ignore_eos": False},
    ]
    bodies = []
    for index in range(count):
        clauses = min(250, 1 + int(rng.lognormvariate(math.log(median_tokens / 16), 1)))
        words = [rng.choice(part) for _ in range(clauses) for part in (PARTIES, DUTIES, THINGS, TERMS)]
        body = {
            "prompt": " ".join([*words, rng.choice(PARTIES)]),
            "max_tokens": min(3200, 20 + int(rng.lognormvariate(math.log(median_tokens), 0.8))),
            "seed": rng.randrange(2**53),
            "temperature": 0.8,
            "ignore_eos": True,
        }
        bodies.append(body | (variations[index // 3 % len(variations)] if index % 3 == 0 else {}))
    bodies[1]["max_tokens"] = min(3200, 11 * median_tokens)  # 2,000 words at full size
    return bodies
