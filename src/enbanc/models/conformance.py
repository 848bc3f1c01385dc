"""Holds the lists that a back end selects itself to those that the decoding rule draws from its rows."""

import numpy as np

from enbanc.decoding.arrays import Batch, Lists
from enbanc.decoding.codes import UNIT
from enbanc.models.bans import with_bans
from enbanc.models.base import Model

_PASSES = 24
_SETTINGS = {
    "k": (1, 2, 32, 32, 257, 4096),
    "top_p": (UNIT, UNIT, UNIT * 9 // 10, UNIT // 4),
    "heat": (0, UNIT * 7 // 10, UNIT, 2 * UNIT),
    "reach": (0, 15),
    "frequency": (0, 0, UNIT // 2, -UNIT // 4),
    "presence": (0, 0, UNIT, -UNIT),
}


def require_rule(model: Model, batch: Batch) -> None:
    """Raise ValueError unless these positions get the right lists under many settings, and other bans."""
    random, size = np.random.default_rng(0), model.vocabulary.size
    likeliest = {int(np.argmax(row)) for row in model.rows(batch)}
    bans = [model.vocabulary.banned, tuple(sorted({*model.vocabulary.banned[1:], *likeliest}))]
    for number in range(_PASSES):
        asks, banned = batch.asks.copy(), bans[number % 2]
        for name, values in _SETTINGS.items():
            asks[name] = random.choice(values, len(asks))
        asks["k"], asks["key"] = (
            np.minimum(asks["k"], size),
            random.integers(-1 << 63, 1 << 63, size=len(asks)),
        )
        asks["prompt"] = asks["trunk_size"] // 2
        varied = Batch(batch.tokens, asks)
        own, right = (
            with_bans(model, banned).score(varied),
            Model.select(model, varied, np.array(banned, np.int32)),
        )
        for at, ask in enumerate(asks):
            if wrong := _difference(own, right, at):
                settings = ", ".join(f"{name} {ask[name]}" for name in _SETTINGS)
                whose = "a roster's" if number % 2 else "its own"
                raise ValueError(f"a list has the wrong {wrong} under {whose} bans, with {settings}")


def _difference(own: Lists, right: Lists, at: int) -> str:
    given, wanted = (each.entries[each.ends[at] : each.ends[at + 1]] for each in (own, right))
    if not np.array_equal(given, wanted):
        return "codes" if np.array_equal(given >> 16, wanted >> 16) else "tokens"
    return "" if own.cutoffs[at] == right.cutoffs[at] else "cut-off"
