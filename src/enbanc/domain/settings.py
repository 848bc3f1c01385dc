"""The settings that, with the prompt and the roster, define a session's text."""

import datetime
import enum

import msgspec

from enbanc.domain.constraints import Constraint
from enbanc.domain.thought import Thought
from enbanc.domain.turn import TemplateKwargs

SEAM_RULE, CHAT_RULE = 3, 4
RULES = (1, 2, SEAM_RULE, CHAT_RULE)
"""The versions of the decoding rule in docs/decoding.md. The second adds the penalties, the third a first
token that starts with the prompt's last space, and the fourth conversations and constraints."""


class Reconstruction(enum.StrEnum):
    """How the coordinator rebuilds a firm's distribution from its list."""

    EXACT = "exact"
    RENORMALIZE = "renormalize"
    UNIFORM = "uniform"


DEFAULT_RECONSTRUCTION = Reconstruction.EXACT
DEFAULT_K = 64


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """A session's settings after validation, with every default filled in."""

    seed: int
    max_tokens: int = 512
    temperature: float = 0.7
    top_p: float = 1.0
    frequency_penalty: float = 0.0
    presence_penalty: float = 0.0
    k: int = DEFAULT_K
    reconstruction: Reconstruction = DEFAULT_RECONSTRUCTION
    stop: tuple[str, ...] = ()
    stop_at_clause_end: bool = False
    ignore_eos: bool = False
    date: datetime.date | None = None
    """The day that the chat template was told of, if the prompt came from messages."""
    chat_template_kwargs: TemplateKwargs = msgspec.field(default_factory=dict)
    rule: int = 1
    space_in_prompt: bool = False
    """Whether the prompt's text ends in a space that its tokens lack. The output's text then omits
    its own first space, so that the two read as one."""
    thought: Thought | None = None
    """Set if the output may start with a thought, which is then no part of the text."""
    constraint: Constraint | None = None
