"""The roster: which models, at which weights, a session is pinned to for life."""

import hashlib
import math
from fractions import Fraction

import msgspec

WEIGHT_UNITS = 1 << 22
MAX_FIRMS = 1024


class Vocabulary(msgspec.Struct, frozen=True, omit_defaults=True):
    """A tokenizer in brief. A session goes by its roster's, and a model reports its own folder's.

    Roster ids and model checksums hash this, and omit fields at their defaults so that old ones hold.
    """

    tokenizer: str
    """The tokenizer's fingerprint."""
    size: int
    eos: int
    banned: tuple[int, ...]
    """Control tokens that are never written."""
    more_eos: tuple[int, ...] = ()
    """Other tokens that end a text."""
    splitter: str = ""
    """The fingerprint of the tokenizer without its conventions, if it is not `tokenizer` itself."""
    chat: bool = False
    """Whether the tokenizer has a chat template."""

    @property
    def ends(self) -> tuple[int, ...]:
        return (self.eos, *self.more_eos)

    def shares_tokens(self, other: "Vocabulary") -> bool:
        """Whether models with the two vocabularies mean the same by each token, and so can blend."""
        return self.size == other.size and (self.splitter or self.tokenizer) == (
            other.splitter or other.tokenizer
        )


class Member(msgspec.Struct, frozen=True):
    """One firm's seat."""

    firm: str
    weight: float
    model: str
    """The model's fingerprint."""


class Roster(msgspec.Struct, frozen=True):
    """An immutable worker set, named by its content."""

    members: tuple[Member, ...]
    vocabulary: Vocabulary
    context: int
    """The smallest context length of the members' models, in tokens."""
    edition: int = 0
    """A roster is retired for good, so the same seats come back as its next edition."""

    def __post_init__(self) -> None:
        if not 1 <= len(self.members) <= MAX_FIRMS:
            raise ValueError(f"a roster has 1 to {MAX_FIRMS} firms, not {len(self.members)}")
        if len(set(self.firms)) != len(self.members):
            raise ValueError("a roster names each firm once")
        for member in self.members:
            if not (math.isfinite(member.weight) and member.weight > 0):
                raise ValueError(f"the weight of {member.firm} must be above 0, not {member.weight}")

    @property
    def id(self) -> str:
        seats = [(member.firm, float(member.weight), member.model) for member in self.members]
        vocabulary = list(msgspec.to_builtins(self.vocabulary).values())
        content = msgspec.msgpack.encode((seats, vocabulary, self.context, self.edition))
        return hashlib.sha256(content).hexdigest()[:16]

    @property
    def firms(self) -> list[str]:
        return [member.firm for member in self.members]

    def units(self) -> list[int]:
        """The integer weights that the blend uses. No firm rounds down to nothing."""
        total = sum(Fraction(member.weight) for member in self.members)
        return [max(1, Fraction(member.weight) * WEIGHT_UNITS // total) for member in self.members]
