"""Loads every kernel of the engine before the first session needs it."""

import itertools

import msgspec
import numpy as np

from enbanc.constraints.guide import ANYTHING
from enbanc.coordinator.engine.core import Engine
from enbanc.coordinator.policy import POLICIES
from enbanc.coordinator.policy.drafting import Drafter
from enbanc.coordinator.timing import charging
from enbanc.domain.constraints import Constraint
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.drafter.messages import GUESS, Cost, Guesses, Hello
from enbanc.drafter.remote import Remote
from enbanc.forest import scores, varint
from enbanc.forest.stock import Stock
from enbanc.forest.trees import Forest
from enbanc.forest.work import Work
from enbanc.memory import keep_freed_memory
from enbanc.models.flat import FlatModel


def warm(second_drafter: bool = False) -> None:
    keep_freed_memory()
    charging.warm()
    model = FlatModel()
    roster = Roster((Member("firm", 1, model.fingerprint),), model.vocabulary, model.context)
    remote = Remote(Hello(model.fingerprint, model.vocabulary, model.context, Cost(1, 1)), lambda _: None)
    drafters: list[Drafter] = [model, remote]
    for policy, drafter in itertools.product(POLICIES, drafters):
        engine = Engine(roster, drafter, policy=policy, pieces=[b"", b"", b"a", b"b"])
        if second_drafter:
            engine.use_second_drafter(remote)
        remote.receive(msgspec.msgpack.encode(Guesses(0, np.ones(1, GUESS).tobytes())))
        remote.take_unguessed()
        engine.attach(0, 0, 0, max_entries=64, audits=False)
        engine.limit(0, 1000)
        engine.open("warm", [1], 0, Settings(seed=0, max_tokens=4), 0)
        guided = Settings(seed=0, max_tokens=4, constraint=Constraint(automaton=ANYTHING))
        engine.open("guided", [1], 0, guided, 0)
        ((_, payload),) = engine.step(0.0).sends
        engine.receive(0, _first_answer(model, Work.decode(payload)), 0.0)
        engine.owed_since(0)
        engine.step(1.0)
        engine.attach(1, 0, 1, max_entries=64, audits=False)
        engine.step(1.5)
        engine.detach(0)
        engine.step(2.0)
        engine.close("warm")
        engine.step(3.0)


def _first_answer(model: FlatModel, snapshot: Work) -> bytes:
    forest, opening = Forest(), snapshot.opens[0]
    forest.widen(snapshot.nodes, snapshot.slots)
    forest.open(opening.slot, opening.root, opening.terms, varint.unpack(opening.prefix))
    root = np.array([opening.root])
    lists, remarks = model.score(forest.batch(root)), np.zeros(1, scores.REMARK)
    head = scores.Head(
        snapshot.mirror or 0, snapshot.serial, scores.model_tag(model.fingerprint), 1, stock=Stock(bytes(2))
    )
    columns = scores.Columns(
        root, scores.seal_of(root, forest.nodes["digest"][root]), np.ones(1, np.int64), lists, remarks
    )
    return scores.with_refinement(scores.encode(head, columns), scores.Refinement(head.serial, columns))
