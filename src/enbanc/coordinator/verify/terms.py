"""What the firms are asked for a session, and how their lists are to be blended."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from enbanc.constraints.automaton import NOTHING
from enbanc.constraints.guide import Guide, Speller
from enbanc.coordinator.trees import PLAN
from enbanc.decoding.arrays import I64, Records
from enbanc.decoding.blend import EXACT
from enbanc.decoding.rule import Rule
from enbanc.forest.work import Terms
from enbanc.wire.reuse import handle_of

FIRST_LIST, REACH = 32, 15
"""Where tokens are proven, a first list is at most this long, and within this factor of its best scores."""


class Arrival(NamedTuple):
    """All that `Editor.open` needs."""

    terms: Terms
    prefix: I64
    plan: Records
    guide: Guide | None = None


def arrive(session: str, prefix: I64, done: int, max_tokens: int, rule: Rule, *, audit: bool) -> Arrival:
    """`prefix` is the prompt and the `done` tokens already written."""
    prompt, plan = len(prefix) - done, np.zeros((), PLAN)
    plan["mode"], plan["key"], plan["heat"], plan["prompt"] = rule.mode, rule.key, rule.heat, prompt
    terms = Terms(
        handle_of(session), prompt + max_tokens, rule.k, rule.top_p, key=0, heat=0, reach=0, audit=int(audit)
    )
    if rule.frequency or rule.presence:
        terms = replace(terms, frequency=rule.frequency, presence=rule.presence, prompt=prompt)
    return Arrival(_proven(terms, plan) if rule.mode == EXACT else terms, prefix, plan)


def with_proofs(arrival: Arrival) -> Arrival:
    """A plain session, asked so that its top K need not leave the firms. Its tokens stay the same.

    Each firm rebuilds its own row from its top K, and the winner of those rows is proven as under `exact`.
    """
    plain, prefix, plan = arrival.terms, arrival.prefix, arrival.plan.copy()
    terms = replace(_proven(plain, plan), rebuild=int(plan["mode"]), top_k=plain.k)
    plan["mode"] = EXACT
    return Arrival(terms, prefix, plan)


def under_constraint(arrival: Arrival, automaton: bytes, speller: Speller) -> Arrival:
    """Its tokens are always proven, since only a firm can rebuild a row that keeps its allowed mass."""
    try:
        guide = Guide.of(automaton, speller)
    except ValueError:  # No firm will score it, so the session fails.
        guide = Guide.of(NOTHING, speller)
    terms, prefix, plan, _ = arrival if arrival.terms.reach else with_proofs(arrival)
    return Arrival(replace(terms, prompt=int(plan["prompt"]), guide=guide.digest), prefix, plan, guide)


def _proven(terms: Terms, plan: Records) -> Terms:
    return replace(
        terms, k=min(terms.k, FIRST_LIST), key=int(plan["key"]), heat=int(plan["heat"]), reach=REACH
    )
