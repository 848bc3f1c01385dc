"""When two spellings name one firm or one user."""

from enbanc.domain.normal_forms import decomposed
from enbanc.domain.prompts import tidy


def fold(text: str) -> str:
    """What a firm's name, or a user's name or email, is compared by. Case and spacing do not count."""
    return " ".join(decomposed(tidy(text)).casefold().replace("’", "'").split())
