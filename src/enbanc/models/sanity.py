"""Whether a model predicts ordinary legal text at all. A garbled one can be perfectly repeatable."""

import math
from typing import NamedTuple

import numpy as np

from enbanc.decoding.loss import blended_loss
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import Model
from enbanc.models.likelihood import codes
from enbanc.models.passages import cut

TEXT = (
    "The Tenant shall pay the rent on the first day of each month, and shall keep the premises in good "
    "repair. If any sum is not paid within fourteen days after it falls due, the Landlord may give written "
    "notice to the Tenant, and may charge interest on that sum until it is paid in full.",
    "Each party shall keep the other party's information confidential, and shall not use it for any purpose "
    "other than the performance of this Agreement. This obligation does not apply to information that is "
    "already available to the public, or that must be disclosed by law or by the order of a court.",
    "The software is provided without any warranty, whether express or implied. Neither party shall be "
    "liable to the other for any loss of profit or for any indirect damages. If any provision of this "
    "Agreement is held to be invalid, the remaining provisions shall continue in full force and effect.",
)
_ABSURD = math.log(10)
"""How far a loss must exceed that of a blind guess. journal/model-folders.md has the measurements."""


class Loss(NamedTuple):
    """In nats a token."""

    own: float
    blind: float
    """That of giving every token the same probability."""

    @property
    def absurd(self) -> bool:
        return self.own > self.blind + _ABSURD

    @property
    def poor(self) -> bool:
        return self.own > 0.75 * self.blind

    def __str__(self) -> str:
        perplexities = f"perplexity {math.exp(self.own):,.1f}; a blind guess has {math.exp(self.blind):,.0f}"
        return f"{self.own:.2f} nats a token ({perplexities})"


def built_in_loss(model: Model, tokenizer: Tokenizer) -> Loss:
    passages, found = cut(TEXT, tokenizer, model.context), []
    for passage in passages.tokens:
        found += codes(model, 0, passage, 1, len(passage))
        model.forget(0)
    return Loss(blended_loss(np.array([found]), [1]) / passages.predicted, math.log(model.vocabulary.size))
