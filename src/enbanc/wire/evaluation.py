"""The messages that measure the blend's loss, one passage at a time."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from enbanc.decoding.codes import MAX_CODE
from enbanc.wire.frames import LANES

PASSAGE_TOKENS = 512
"""The longest passage. Its first token is given, and each of the others is predicted."""

_Token = Annotated[int, Meta(ge=0, lt=1 << 31)]
_Tokens = Annotated[list[_Token], Meta(min_length=2, max_length=PASSAGE_TOKENS)]
Refusal = Literal["refused", "model_failed", "firm_unavailable"]


class Passage(msgspec.Struct, tag=30):
    """From a gateway: what is this roster's loss on these tokens?"""

    number: int
    roster: str
    tokens: _Tokens


class Evaluate(msgspec.Struct, tag=31):
    """To a firm's server: how likely is each of these tokens, to this lane's model?"""

    number: int
    lane: Annotated[int, Meta(ge=LANES[0], le=LANES[-1])]
    tokens: _Tokens


class Evaluated(msgspec.Struct, tag=32):
    """A server's answer: one code for each predicted token, or none and the reason."""

    number: int
    codes: Annotated[list[Annotated[int, Meta(ge=0, le=MAX_CODE)]], Meta(max_length=PASSAGE_TOKENS)] = []
    refusal: Refusal | None = None


class PassageLoss(msgspec.Struct, tag=33):
    """A coordinator's answer. No firm's own scores, and no single token's, leave the coordinator."""

    number: int
    loss: float = 0.0
    """Summed over the passage, in nats."""
    refusal: Refusal | None = None
    firms: list[str] = []
    """Those that refused, or could not answer."""
