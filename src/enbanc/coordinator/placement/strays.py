"""Sessions that live outside their coordinator's span, as after a takeover, and which can come into it.

Each adds a server of every firm to every batch. Where firms have many servers, a few strays double the
coordinator's work. See journal/five-times.md.
"""

import numpy as np

from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.loads import has_many
from enbanc.decoding.arrays import I64, Flags, Records
from enbanc.forest.trees import NONE


def astray(places: Records, servers: Records, ours: Flags) -> Flags:
    """By slot and firm: the settled homes outside our span, of sessions that have mostly such homes.

    One that is outside at only a few firms went there for a reason.
    """
    many = has_many(servers)
    outside = many & (places["home"] != NONE) & ~ours[np.arange(len(ours)), places["home"]]
    settled = (places["proven"] > places["since"]) & (places["former"] == NONE)
    free = outside & settled & (places["omissions"] == 0) & (places["least_cap"] == 0)
    return np.asarray(free & (2 * free.sum(axis=1, keepdims=True) > many.sum()))


def can_take_over(servers: Records, homes: I64, heirs: I64) -> Flags:
    """By firm, whether the heir would get the text's state from the home, and discloses as much."""
    old, new = (servers[np.arange(len(servers)), numbers] for numbers in (homes, heirs))
    linked = (heirs != NONE) & (new["linked"] >> homes.clip(0, 63) & 1 == 1)
    return np.asarray(linked & (new["health"] <= Health.STALLED) & (new["caps"] >= old["caps"]).all(axis=1))
