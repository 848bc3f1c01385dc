"""What a coordinator and its drafter's process say to each other. A prefix is named by its node's digest."""

import struct

import msgspec
import numpy as np

from enbanc.domain.roster import Vocabulary

GUESSES = 6
"""How many tokens get a chance after each prefix."""
KINDS = 24
"""Of sampling: three bands of temperature, with and without `top_p`, long lists and a constraint."""
RATIOS = 64

SESSION = np.dtype(
    [
        ("handle", np.int64),
        ("digest", np.int64),  # of the trunk
        ("size", np.int64),  # of the trunk
        ("room", np.int64),
        ("key", np.int64),
        ("heat", np.int64),
        ("top_p", np.int64),
        ("frequency", np.int64),
        ("presence", np.int64),
        ("prompt", np.int64),
        ("kind", np.int64),
        ("horizon", np.int64),  # a prefix of this size or more needs no guess
        ("bar", np.float64),  # the least chance of a draft that goes to the firms
    ]
)
HINT = np.dtype(
    [
        ("digest", np.int64),
        ("handle", np.int64),
        ("guesses", np.int32, GUESSES),
        ("chances", np.float32, GUESSES),
    ]
)
"""The chances after a prefix, by what the coordinator knows. What they leave goes to the drafter's own."""
CURVE = np.dtype([("rival", np.float32, RATIOS), ("others", np.float32, RATIOS)])
"""The odds against the drafter's leader: of a rival, by its share of the leader's score; and of all tokens
that are not listed, by the share of the last one that is."""
GUESS = np.dtype(
    [
        ("digest", np.int64),
        ("handle", np.int64),
        ("entries", np.int64, GUESSES),
        ("chances", np.float32, GUESSES),
    ]
)
"""The drafter's list after a prefix. An entry of 0 is none."""

LENGTH = struct.Struct("<I")
"""Goes before each message on the socket."""


class Cost(msgspec.Struct, frozen=True):
    """The seconds that a pass was measured to take: a fixed part, and a part for each token."""

    pass_s: float
    token_s: float


class Hello(msgspec.Struct, frozen=True, tag=True):
    fingerprint: str
    vocabulary: Vocabulary
    context: int
    cost: Cost


class Failure(msgspec.Struct, frozen=True, tag=True):
    """In place of `Hello`."""

    reason: str


class Brief(msgspec.Struct, frozen=True, array_like=True):
    ended: list[int] = []
    """The handles of sessions to forget."""
    sessions: bytes = b""
    """A `SESSION` for each that is new or has changed."""
    tokens: bytes = b""
    """What each of those has added to its trunk, as 32-bit numbers."""
    hints: bytes = b""
    curves: bytes = b""
    """A `CURVE` for each of the first kinds. The others are as before."""
    weaker: bytes = b""
    """Each `GUESS` of the first drafter, for the second. It follows them until it has made its own."""
    stronger: bytes = b""
    """Each of the second, for the first. It follows them in place of its own."""
    guides: list[tuple[int, bytes, int]] = []
    """For each new session with a constraint: its handle, the automaton, and the length of its prompt."""


class Guesses(msgspec.Struct, frozen=True, array_like=True):
    heard: int
    """The bytes of all the briefs that the drafter had followed before it made these."""
    guesses: bytes
