"""Holds the lists that a back end selects itself to those that the decoding rule draws from its rows."""

import numpy as np

from enbanc.decoding.allowed import UNGUIDED, Allowed, TokenSet
from enbanc.decoding.arrays import Batch, Lists
from enbanc.decoding.blend import EXACT, RENORMALIZE, UNIFORM
from enbanc.decoding.codes import UNIT
from enbanc.models.bans import with_bans
from enbanc.models.base import Model, score_within

_PASSES, _GUIDED_PASSES = 24, 8
_SETTINGS = {
    "k": (1, 2, 32, 32, 257, 4096),
    "top_p": (UNIT, UNIT, UNIT * 9 // 10, UNIT // 4),
    "heat": (0, UNIT * 7 // 10, UNIT, 2 * UNIT),
    "reach": (0, 15),
    "frequency": (0, 0, UNIT // 2, -UNIT // 4),
    "presence": (0, 0, UNIT, -UNIT),
}


def require_rule(model: Model, batch: Batch) -> None:
    """Raise ValueError unless they get the right lists under many settings, bans and constraints."""
    random, size = np.random.default_rng(0), model.vocabulary.size
    likeliest = {int(np.argmax(row)) for row in model.rows(batch)}
    bans = [model.vocabulary.banned, tuple(sorted({*model.vocabulary.banned[1:], *likeliest}))]
    for number in range(_PASSES + _GUIDED_PASSES):
        asks, banned = batch.asks.copy(), bans[number % 2]
        for name, values in _SETTINGS.items():
            asks[name] = random.choice(values, len(asks))
        asks["k"], asks["key"] = (
            np.minimum(asks["k"], size),
            random.integers(-1 << 63, 1 << 63, size=len(asks)),
        )
        asks["prompt"] = asks["trunk_size"] // 2
        allowed = _allowed(random, size, banned) if number >= _PASSES else UNGUIDED
        asks["allowed"] = random.integers(len(allowed.rules), size=len(asks))
        varied = Batch(batch.tokens, asks)
        own = score_within(with_bans(model, banned), varied, allowed)
        right = Model.select_allowed(model, varied, np.array(banned, np.int32), allowed)
        for at, ask in enumerate(asks):
            if wrong := _difference(own, right, at):
                settings = ", ".join(f"{name} {ask[name]}" for name in _SETTINGS)
                whose = "a roster's" if number % 2 else "its own"
                whose += " bans and a constraint" if ask["allowed"] else " bans"
                raise ValueError(f"a list has the wrong {wrong} under {whose}, with {settings}")


def _allowed(random: np.random.Generator, size: int, banned: tuple[int, ...]) -> Allowed:
    """From one token to nearly all, under each reconstruction."""
    tokens = random.permutation(np.setdiff1d(np.arange(size, dtype=np.int32), banned))
    sets = [TokenSet(tokens[:count], size) for count in (1, 3, size // 10 + 1, size * 9 // 10)]
    return Allowed.of([(each, mode, 2) for each in sets for mode in (EXACT, EXACT, RENORMALIZE, UNIFORM)])


def _difference(own: Lists, right: Lists, at: int) -> str:
    given, wanted = (each.entries[each.ends[at] : each.ends[at + 1]] for each in (own, right))
    if not np.array_equal(given, wanted):
        return "codes" if np.array_equal(given >> 16, wanted >> 16) else "tokens"
    return "" if own.cutoffs[at] == right.cutoffs[at] else "cut-off"
