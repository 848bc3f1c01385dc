"""Long texts for tests."""

import functools
import random

from enbanc.models.standins import held_out_documents


@functools.cache
def _words() -> list[str]:
    return " ".join(held_out_documents()).split()


def contract(words: int, seed: int = 0) -> str:
    """Numbered clauses of legal phrases. No two are alike."""
    chance, source, clauses = random.Random(seed), _words(), []
    while words > 0:
        starts = [chance.randrange(len(source) - 8) for _ in range(chance.randint(2, 20))]
        clauses.append(f"{len(clauses) + 1}. " + " ".join(" ".join(source[at : at + 8]) for at in starts))
        words -= 1 + 8 * len(starts)
    return "\n\n".join(clauses) + "\n\n"
