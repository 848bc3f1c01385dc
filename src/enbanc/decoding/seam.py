"""Rule 3: the first token after a prompt that ends in a space.

A word's token carries the space before it, so the models get the prompt without its space. The first token
must then bring one, or the text would not read as its tokens do. It is drawn again until it does. Each draw
is an ordinary token to the firms. journal/tidying.md has the other ways.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from enbanc.domain.settings import CHAT_RULE, SEAM_RULE, Settings

REDRAWS = 8
_SEEDS = 2**53
"""No session has a seed this high, so a redraw's noise is its own."""


def has_seam(settings: Settings, done: int) -> bool:
    """Whether the token after `done` written ones goes by this module. A constraint has the space in it."""
    return not (done or settings.constraint) and (
        settings.rule == SEAM_RULE or (settings.rule == CHAT_RULE and settings.space_in_prompt)
    )


def redrawn(settings: Settings, redraws: int) -> Settings:
    """The settings of a draw. The temperature rises, or a greedy session would draw one token for ever."""
    if not redraws:
        return settings
    seed = (settings.seed if settings.temperature else 0) + redraws * _SEEDS
    return replace(
        settings, seed=seed, temperature=max(settings.temperature, redraws / REDRAWS), max_tokens=1
    )


def first_token(drawn: int, redraws: int, pieces: Sequence[bytes]) -> int | None:
    """None if it must be drawn again. After the last draw it is a space alone, as the user typed it."""
    if pieces[drawn].startswith(b" "):
        return drawn
    if redraws < REDRAWS:
        return None
    return max((token for token, piece in enumerate(pieces) if piece == b" "), default=drawn)
