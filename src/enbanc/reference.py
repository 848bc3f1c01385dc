"""The single-machine reference: one token at a time, with no drafter, network or store."""

import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.constraints.compiler import automaton_for
from enbanc.constraints.guide import Follower, Guide, Speller
from enbanc.constraints.jobs import job_for, with_automaton
from enbanc.decoding.allowed import Allowed, restrict
from enbanc.decoding.arrays import ASK, I32, Batch
from enbanc.decoding.blend import EXACT, SPAN, decide, new_blend
from enbanc.decoding.codes import UNIT
from enbanc.decoding.full import add_row, winner
from enbanc.decoding.nucleus import checked
from enbanc.decoding.penalties import Penalty
from enbanc.decoding.rule import Rule
from enbanc.decoding.seam import first_token, has_seam, redrawn
from enbanc.decoding.select import new_scratch
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream, ThoughtStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import Model

_automaton_for = functools.lru_cache(maxsize=64)(automaton_for)
_handles = itertools.count()
_Choose = Callable[[I32, Penalty], int]


class Generated(NamedTuple):
    tokens: list[int]
    text: str
    finish_reason: str
    thought: str = ""


def _from_rows(models: Sequence[Model], roster: Roster, rule: Rule, handle: int) -> _Choose:
    """`exact` is the blend of whole rows. It knows nothing of lists or proofs."""
    size, banned, units = roster.vocabulary.size, np.array(roster.vocabulary.banned, np.int32), roster.units()

    def choose(prefix: I32, penalty: Penalty) -> int:
        sums = np.zeros(size, np.int64)
        for model, weight in zip(models, units, strict=True):
            add_row(sums, checked(model.probabilities(handle, prefix), size), weight, banned, rule.top_p)
        return winner(sums, banned, rule.key, len(prefix), rule.heat, penalty)

    return choose


def _from_lists(models: Sequence[Model], roster: Roster, rule: Rule, handle: int) -> _Choose:
    blend, sweep = new_blend(roster)
    asks, spans = np.zeros(1, ASK), np.zeros(len(models), SPAN)
    asks["handle"], asks["k"], asks["top_p"] = handle, rule.k, rule.top_p

    def choose(prefix: I32, penalty: Penalty) -> int:
        asks["trunk_size"] = len(prefix)
        lists = [model.score(Batch(prefix, asks)) for model in models]
        spans["count"] = [answer.ends[1] for answer in lists]
        spans["start"] = np.cumsum(spans["count"]) - spans["count"]
        spans["cutoff"] = [answer.cutoffs[0] for answer in lists]
        entries = np.concatenate([answer.entries[: answer.ends[1]] for answer in lists])
        return decide(blend, sweep, entries, spans, rule.mode, rule.key, len(prefix), rule.heat, penalty)[0]

    return choose


def _within(models: Sequence[Model], roster: Roster, rule: Rule, handle: int, follower: Follower) -> _Choose:
    """Under a constraint each firm rebuilds its own row, so every reconstruction blends whole rows."""
    size, banned, units = roster.vocabulary.size, np.array(roster.vocabulary.banned, np.int32), roster.units()
    scratch = new_scratch(size)

    def choose(prefix: I32, penalty: Penalty) -> int:
        tokens, sums = follower.guide.allowed(follower.at(prefix)), np.zeros(size, np.int64)
        if not tokens.count:
            raise ValueError("the constraint allows no token")
        allowed = Allowed.of([(tokens, rule.mode, rule.k)])
        for model, weight in zip(models, units, strict=True) if tokens.count > 1 else ():
            restrict(
                row := checked(model.probabilities(handle, prefix), size), allowed, 1, rule.top_p, scratch
            )
            add_row(sums, row, weight, banned, UNIT)
        return (
            winner(sums, banned, rule.key, len(prefix), rule.heat, penalty) if sums.any() else tokens.lowest
        )

    return choose


def tokens(
    models: Sequence[Model],
    roster: Roster,
    prompt: Sequence[int],
    settings: Settings,
    pieces: Sequence[bytes] = (),
) -> Iterator[int]:
    """The `max_tokens` tokens that the rule defines after `prompt`. Rules 3 and 4 need their `pieces`."""
    if [model.fingerprint for model in models] != [member.model for member in roster.members]:
        raise ValueError(f"these are not the models of roster {roster.id}")
    rule, handle = Rule.of(settings, roster.vocabulary.size), next(_handles)
    chooser = _from_rows if rule.mode == EXACT else _from_lists
    choose = chooser(models, roster, rule, handle)
    if settings.constraint:
        speller = Speller.of(pieces, roster.vocabulary.ends, roster.vocabulary.banned)
        follower = Follower(Guide.of(settings.constraint.automaton, speller), len(prompt))
        choose = _within(models, roster, rule, handle, follower)

    def after_space(prefix: I32, penalty: Penalty) -> int:
        token, redraws = first_token(choose(prefix, penalty), 0, pieces), 0
        while token is None:
            redraws += 1
            again = chooser(
                models, roster, Rule.of(redrawn(settings, redraws), roster.vocabulary.size), handle
            )
            token = first_token(again(prefix, penalty), redraws, pieces)
        return token

    text = np.array([*prompt, *[0] * settings.max_tokens], np.int32)
    try:
        for done, position in enumerate(range(len(prompt), len(text))):
            penalty = Penalty(rule.frequency, rule.presence, text[len(prompt) : position])
            text[position] = (after_space if has_seam(settings, done) else choose)(text[:position], penalty)
            yield int(text[position])
    finally:
        for model in models:
            model.forget(handle)


def compiled(tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings) -> Settings:
    """With the automaton of its constraint, if that lacks one. Raises ValueError."""
    if not settings.constraint or settings.constraint.automaton:
        return settings
    return with_automaton(settings, _automaton_for(job_for(tokenizer, prompt, settings)))


def generate(
    models: Sequence[Model], roster: Roster, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings
) -> Generated:
    """What a session with this prompt and these settings writes."""
    settings = compiled(tokenizer, prompt, settings)
    stream = TextStream(tokenizer, prompt, settings)
    output, text = [], ""
    for token in tokens(models, roster, prompt, settings, tokenizer.pieces):
        output.append(token)
        text += stream.feed([token])[1]
        if stream.finish_reason:
            break
    thought = ""
    if settings.thought:
        thought = ThoughtStream(TextStream(tokenizer, prompt, settings)).read(output, whole=True).text
    return Generated(output, text + stream.held, stream.finish_reason or "length", thought)
