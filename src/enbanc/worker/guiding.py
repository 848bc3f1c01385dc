"""Gives each guided session of a mirror its own follower. No set of tokens is ever taken on trust."""

import numpy as np
import structlog

from enbanc.constraints import guide
from enbanc.constraints.guide import Follower, Guide, Speller
from enbanc.decoding.allowed import Allowed, TokenSet
from enbanc.decoding.arrays import ASK, Batch
from enbanc.forest.trees import Forest
from enbanc.forest.work import Guidance, Work
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.worker import containment

_log = structlog.get_logger()


def follow_guides(forest: Forest, work: Work, model: Model) -> None:
    """Call it once the work's opens and edits are made. A session that gets no follower is never scored."""
    followers, sizes = forest.followers, forest.slots["size"]
    if guided := [opening for opening in work.opens if opening.terms.guide]:
        guides = {each.guide.digest: each.guide for each in followers.values()}
        guides |= {new.digest: new for each in work.guides if (new := _guide(each, model))}
        for opening in guided:
            if its_guide := guides.get(opening.terms.guide):
                followers[opening.slot] = Follower(its_guide, opening.terms.prompt)
            else:
                _log.error("a session's constraint does not fit this model's tokens", model=model.fingerprint)
    for slot in [slot for slot in followers if not sizes[slot]]:
        del followers[slot]


def _guide(guidance: Guidance, model: Model) -> Guide | None:
    try:
        return Guide.of(guidance.automaton, Speller.of(model.pieces, guidance.ends, model.vocabulary.banned))
    except ValueError:
        return None


def warm() -> None:
    guide.warm()
    model, batch = FlatModel(), Batch(np.ones(1, np.int32), np.ones(1, ASK))
    containment.score(
        model, batch, Allowed.of([(TokenSet(np.ones(1, np.int32), model.vocabulary.size), 0, 0)])
    )
