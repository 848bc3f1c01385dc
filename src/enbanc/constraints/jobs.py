"""What a session's automaton is compiled from, and where it is kept."""

import functools
from collections.abc import Sequence

from msgspec.structs import replace

from enbanc.constraints.patterns import endings_after
from enbanc.domain.constraints import Job
from enbanc.domain.masks import Masking
from enbanc.domain.settings import Settings
from enbanc.domain.text import drops_space
from enbanc.domain.tokenizer import Tokenizer

_LONGEST_WORD = 400
"""In tokens: a bad word has up to 100 characters, of up to four bytes."""


def job_for(
    tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings, masking: Masking | None = None
) -> Job:
    assert settings.constraint
    space = drops_space(tokenizer, prompt, settings)
    words = () if settings.constraint.has_form else settings.constraint.bad_words
    last = tokenizer.decode(prompt[-_LONGEST_WORD:]) + " " * settings.space_in_prompt if words else ""
    job = Job(settings.constraint, _alphabet(tokenizer), space, settings.thought, endings_after(last, words))
    return replace(job, masks=masking.masks, sent=masking.literals) if masking else job


@functools.lru_cache(maxsize=4)
def _alphabet(tokenizer: Tokenizer) -> bytes:
    return b"".join(sorted({piece for piece in tokenizer.pieces if len(piece) == 1}))


def with_automaton(settings: Settings, automaton: bytes) -> Settings:
    assert settings.constraint
    return replace(settings, constraint=replace(settings.constraint, automaton=automaton))
