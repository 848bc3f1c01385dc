"""Each candidate's chance of being a node's token, learnt from verdicts as they come.

Two steps, each a table of running figures that holds no text:

1. A candidate's final score is forecast from what the firms heard so far suggest, corrected by how far the
   drafter disagrees. The table has the mean correction and the usual error for each degree of disagreement.
2. A rival's distance from the leader, in units of that error, gives its odds. The table has how often rivals
   at each distance have won, and how often the token was none of the guesses.

There is a table for each kind of sampling and each share of the weight that is missing. So a drafter that is
better than half of the firms is trusted over them, and a poor one is ignored as soon as any has answered.
Nodes that a second drafter has checked have tables of their own.
"""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.policy.candidates import CANDIDATES, DRAFTED, EARLIER, HEARD, LOUDEST
from enbanc.coordinator.policy.copying import learn_copy, new_copies, weigh_copy
from enbanc.coordinator.policy.evidence import Evidence
from enbanc.decoding.arrays import F32, I32, I64, Records
from enbanc.decoding.noise import mix
from enbanc.drafter.messages import CURVE, GUESSES, KINDS, RATIOS
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel

_BANDS, _SIDE, _DISTANCES, _TAILS = 14, 8, 24, 8
_DEGREES = 2 * _SIDE + 1
_CONTENDER = 0.2
"""Only candidates with this share of the best score teach the forecast. Short lists blur the others."""
_MEMORY = 1000
"""About how many verdicts each figure remembers."""

_TABLE = np.dtype(
    [
        ("correction", np.float64, _DEGREES),
        ("error", np.float64, _DEGREES),
        ("forecasts", np.float64, _DEGREES),
        ("rivals", np.float64, (_DISTANCES, 2)),  # how often such a rival won, and how often the leader did
        ("others", np.float64, (_TAILS, 2)),  # the same for no guess, by how close the last guess was
    ]
)
_FORECAST = np.dtype([("score", np.float64), ("scale", np.float64), ("degree", np.int64), ("cell", np.int64)])


class Odds(NamedTuple):
    tables: Records
    copies: Records
    forecasts: Records
    """Working memory from here on: a forecast for each candidate, and one more for none of them."""
    order: I32
    suggested: F32


def new_odds() -> Odds:
    """Before any verdict, the drafter counts for little once most of the weight has answered."""
    tables = np.zeros((2 * KINDS, _BANDS), _TABLE)
    missing = np.minimum(2 ** ((0.5 - np.arange(_BANDS)) / 2), 1)[:, None]
    degrees = np.linspace(-1, 1, _DEGREES)
    tables["correction"], tables["error"] = missing**2 * degrees * abs(degrees), 0.2 * np.sqrt(missing)
    tables["forecasts"] = tables["rivals"] = tables["others"] = 4
    tables["rivals"][..., 0] *= 2 ** (-0.75 * np.arange(_DISTANCES))
    tables["others"][..., 0] *= 0.01 * missing
    order, suggested = np.zeros(GUESSES, np.int32), np.zeros(CANDIDATES, np.float32)
    return Odds(tables, new_copies(), np.zeros(CANDIDATES + 1, _FORECAST), order, suggested)


@lean_kernel
def _table(odds: Odds, kind: int, missing: float) -> np.void:
    table: np.void = odds.tables[kind, 0 if missing == 1 else min(1 + int(-2 * np.log2(missing)), _BANDS - 1)]
    return table


@lean_kernel
def _distance(lead: float, error: float) -> int:
    return min(int(4 * np.log2(1 + lead / error)), _DISTANCES - 1)


@kernel
def curves(odds: Odds, second: bool) -> Records:
    """The odds that `weigh` gives before any firm has answered, for the first drafter or the second."""
    drawn = np.empty(KINDS, CURVE)
    for kind in range(KINDS):
        table = _table(odds, kind + KINDS * second, 1.0)
        for step in range(RATIOS):
            ratio = (step + 0.5) / RATIOS
            lead = (1 - ratio) * max(1 + table["correction"][_SIDE], 1e-3)
            rivals = table["rivals"][_distance(lead, table["error"][_SIDE] * np.sqrt(1 + ratio**2))]
            others = table["others"][int(ratio * _TAILS)]
            drawn[kind]["rival"][step], drawn[kind]["others"][step] = (
                rivals[0] / rivals[1],
                others[0] / others[1],
            )
    return drawn


@lean_kernel
def _rank(odds: Odds, table: np.void, suggested: F32, drafted: F32) -> int:
    """Forecast the candidates, and put the best in `order` with their table cells. Returns how many."""
    forecasts, order, count = odds.forecasts, odds.order, 0
    for place in range(CANDIDATES):
        forecast, scale = forecasts[place], max(suggested[place], drafted[place])
        forecast["scale"] = scale
        if scale == 0:
            continue
        gap = (drafted[place] - suggested[place]) / scale
        forecast["degree"] = _SIDE + int(np.copysign(np.sqrt(abs(gap)) * _SIDE + 0.5, gap))
        forecast["score"] = max(
            suggested[place] + scale * table["correction"][forecast["degree"]], scale / 1e3
        )
        rank, count = count, min(count + 1, GUESSES)
        while rank and forecasts[order[rank - 1]]["score"] < forecast["score"]:
            if rank < GUESSES:
                order[rank] = order[rank - 1]
            rank -= 1
        if rank < GUESSES:
            order[rank] = place
    leader = forecasts[order[0]]
    for rank in range(1, count):
        rival = forecasts[order[rank]]
        ours, theirs = table["error"][leader["degree"]], table["error"][rival["degree"]]
        error = np.sqrt((leader["scale"] * ours) ** 2 + (rival["scale"] * theirs) ** 2)
        rival["cell"] = _distance(leader["score"] - rival["score"], error)
    closeness = forecasts[order[-1]]["score"] / leader["score"] if count == GUESSES else 0
    forecasts[CANDIDATES]["cell"] = min(int(closeness * _TAILS), _TAILS - 1)
    return count


@lean_kernel
def weigh(evidence: Evidence, odds: Odds, node: int, acting: bool) -> None:
    """Set a node's guesses and their chances. Only the moments of `acting` on them are learnt from."""
    belief, scores, suggested = evidence.beliefs[node], evidence.scores[node], odds.suggested
    missing = belief["missing"]
    for place in range(CANDIDATES):
        # A token that one firm favours is mostly its house style, which the missing ones will not repeat.
        heard, loudest = scores[HEARD, place], scores[LOUDEST, place]
        suggested[place] = heard + missing * (heard - loudest) / max(1 - missing, 1e-6)
    if missing == 0:
        count, odds.order[0] = 1, np.argmax(suggested)
        belief["chances"][0] = total = 1.0
    else:
        table = _table(odds, belief["kind"], missing)
        count = _rank(odds, table, suggested if missing < 1 else scores[DRAFTED], scores[DRAFTED])
        others = table["others"][odds.forecasts[CANDIDATES]["cell"]]
        belief["chances"][0], total = 1, 1 + others[0] / others[1]
        for rank in range(1, count):
            rivals = table["rivals"][odds.forecasts[odds.order[rank]]["cell"]]
            belief["chances"][rank] = min(rivals[0] / rivals[1], belief["chances"][rank - 1])
            total += belief["chances"][rank]
    for rank in range(GUESSES):
        belief["guesses"][rank] = evidence.tokens[node, odds.order[rank]] if rank < count else NONE
        belief["chances"][rank] = belief["chances"][rank] / total if belief["guesses"][rank] != NONE else 0
    if missing == 1 and belief["copied"] >= 0:
        weigh_copy(belief, odds.copies)
    belief["stale"] = not acting
    if acting and 0 < missing < 1:  # Each such moment is equally likely to be the one that is learnt from.
        belief["weighings"] += 1
        if mix(belief["digest"], belief["weighings"]) % belief["weighings"] == 0:
            belief["earlier"] = missing
            for place in range(CANDIDATES):
                scores[EARLIER, place] = suggested[place]


@lean_kernel
def _count(wins: F32, won: bool, leader_won: bool) -> None:
    fading = 1 - 1 / _MEMORY
    wins[0], wins[1] = max(wins[0] * fading, 1e-6) + won, max(wins[1] * fading, 1) + leader_won


@lean_kernel
def _learn(odds: Odds, table: np.void, suggested: F32, scores: F32, tokens: I32, verdict: int) -> None:
    count = _rank(odds, table, suggested, scores[DRAFTED])
    if count == 0:
        return
    forecasts, order = odds.forecasts, odds.order
    guessed = leader_won = tokens[order[0]] == verdict
    for rank in range(1, count):
        guessed |= tokens[order[rank]] == verdict
        _count(table["rivals"][forecasts[order[rank]]["cell"]], tokens[order[rank]] == verdict, leader_won)
    _count(table["others"][forecasts[CANDIDATES]["cell"]], not guessed, leader_won)
    for place in order[:count]:
        forecast = forecasts[place]
        if forecast["scale"] >= _CONTENDER * forecasts[order[0]]["scale"]:
            degree, miss = forecast["degree"], (scores[HEARD, place] - forecast["score"]) / forecast["scale"]
            table["forecasts"][degree] = seen = min(table["forecasts"][degree] + 1, _MEMORY)
            error = table["error"][degree]  # A wild miss moves the correction no more than a usual one.
            table["correction"][degree] += min(max(miss, -error), error) / seen
            table["error"][degree] = max(error + (min(abs(miss), 1) - error) / seen, 1e-4)


@lean_kernel
def learn(evidence: Evidence, odds: Odds, decided: I64, verdicts: I32) -> tuple[int, int]:
    """Learn from these nodes' verdicts. Returns how many the drafter guessed at, and how many rightly."""
    drafted = accepted = 0
    for index in range(len(decided)):
        node, verdict = decided[index], verdicts[index]
        belief, scores, tokens = evidence.beliefs[node], evidence.scores[node], evidence.tokens[node]
        if belief["guess"] != NONE:
            drafted, accepted = drafted + 1, accepted + int(belief["guess"] == verdict)
            _learn(odds, _table(odds, belief["kind"], 1.0), scores[DRAFTED], scores, tokens, verdict)
        if belief["copy_cell"] != NONE:
            learn_copy(belief, odds.copies, verdict)
        if belief["weighings"]:
            _learn(
                odds,
                _table(odds, belief["kind"], belief["earlier"]),
                scores[EARLIER],
                scores,
                tokens,
                verdict,
            )
    return drafted, accepted
