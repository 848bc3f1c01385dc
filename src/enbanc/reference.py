"""The single-machine reference: one token at a time, with no drafter, network or store."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.blend import SPAN, decide, new_blend
from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import Model

_handles = itertools.count()


class Generated(NamedTuple):
    tokens: list[int]
    text: str
    finish_reason: str


def tokens(
    models: Sequence[Model], roster: Roster, prompt: Sequence[int], settings: Settings
) -> Iterator[int]:
    """The `max_tokens` tokens that the rule defines after `prompt`, whatever they spell."""
    if [model.fingerprint for model in models] != [member.model for member in roster.members]:
        raise ValueError(f"these are not the models of roster {roster.id}")
    rule = Rule.of(settings, roster.vocabulary.size)
    blend, sweep = new_blend(roster)
    text = np.array([*prompt, *[0] * settings.max_tokens], np.int32)
    asks, spans, handle = np.zeros(1, ASK), np.zeros(len(models), SPAN), next(_handles)
    asks["handle"], asks["k"], asks["top_p"] = handle, rule.k, rule.top_p
    try:
        for position in range(len(prompt), len(text)):
            asks["trunk_size"] = position
            lists = [model.score(Batch(text, asks)) for model in models]
            spans["count"] = [answer.ends[1] for answer in lists]
            spans["start"] = np.cumsum(spans["count"]) - spans["count"]
            spans["cutoff"] = [answer.cutoffs[0] for answer in lists]
            entries = np.concatenate([answer.entries[: answer.ends[1]] for answer in lists])
            text[position], _ = decide(blend, sweep, entries, spans, rule.mode, rule.key, position, rule.heat)
            yield int(text[position])
    finally:
        for model in models:
            model.forget(handle)


def generate(
    models: Sequence[Model], roster: Roster, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings
) -> Generated:
    """What a session with this prompt and these settings writes."""
    stream = TextStream(tokenizer, prompt, settings)
    output, text = [], ""
    for token in tokens(models, roster, prompt, settings):
        output.append(token)
        text += stream.feed([token])[1]
        if stream.finish_reason:
            break
    return Generated(output, text + stream.held, stream.finish_reason or "length")
