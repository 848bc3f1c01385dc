"""Loads every kernel of the engine before the first session needs it."""

import numpy as np

from enbanc.coordinator.engine.core import Engine
from enbanc.decoding.arrays import Lists
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.memory import keep_freed_memory
from enbanc.models.flat import FlatModel
from enbanc.wire import scores
from enbanc.wire.work import Work


def warm() -> None:
    keep_freed_memory()
    model = FlatModel()
    engine = Engine(Roster((Member("firm", 1, model.fingerprint),), model.vocabulary, model.context), model)
    engine.attach(0, 0, 0, max_entries=1, audits=False)
    engine.open("warm", [1], 0, Settings(seed=0, max_tokens=4), 0)
    ((_, payload),) = engine.step(0).sends
    head = scores.Head(Work.decode(payload).mirror or 0, 0, scores.model_tag(model.fingerprint), 1)
    none = np.zeros(0, np.int64)
    lists = Lists(np.zeros(1, np.int64), none, np.zeros(0))
    nothing = scores.Columns(none, none, none, lists, np.zeros(0, scores.REMARK))
    engine.receive(0, scores.encode(head, nothing), 0)
    engine.owed_since(0)
    engine.close("warm")
    engine.step(1)
