"""Whatever a server is sent, its model stays within `open_tokens`."""

import copy

import numpy as np
import pytest

from enbanc.domain.settings import Settings
from enbanc.forest import varint
from enbanc.models.bans import with_bans
from enbanc.wire.reuse import Published, handle_of
from enbanc.worker.cache import Caches
from enbanc.worker.holdings import Holdings
from enbanc.worker.scorer import Scorer
from tests.engine.rig import Rig
from tests.worker.pooled import Fixed


def served(model, *, planned=True):
    """Unless the room is `planned`, only the guard at the model's door keeps to it."""
    holdings = Holdings({"folder": model})
    rig = Rig((1,), models=[Fixed(0, None)])
    rig.scorers[0] = Scorer(
        max_entries=1000, audits=True, caches=Caches(pool=holdings.pool) if planned else None
    )
    rig.connect(0, pooled := holdings.models[model.fingerprint])
    return rig, pooled


def begin(rig, name, size, max_tokens=5):
    request = [1, *[7 + len(name)] * (size - 1)], Settings(seed=1, max_tokens=max_tokens, ignore_eos=True)
    rig.engine.open(name, request[0], 0, request[1], rig.now)
    return request


@pytest.mark.parametrize(("planned", "budget"), [(False, 500), (True, 600)])
def test_a_coordinator_that_sends_too_much_gets_the_right_text_from_a_model_within_its_budget(
    planned, budget
):
    rig, _ = served(model := Fixed(0, budget), planned=planned)
    requests = {name: begin(rig, name, 200) for name in ("a", "bb", "ccc", "dddd", "eeeee")}
    rig.run()
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}
    assert 400 <= model.peak <= 500
    assert model.computed.total() < 1500 or not planned, "sessions pushed each other out"


def test_fingerprints_and_bans_share_one_budget():
    model = Fixed(0, 500)
    model.formers = [copy.copy(model)]
    model.formers[0].fingerprint = "former"
    models = Holdings({"folder": model}).models
    for handle, each in enumerate([*models.values(), with_bans(models["former"], (5,))]):
        each.read(handle, np.ones(200, np.int32))
    assert model.held == {1: 200, 2: 200}


def test_a_former_fingerprint_with_wider_states_keeps_to_its_own_budget():
    model, former = Fixed(0, 1000), Fixed(0, 500)
    model.formers, former.fingerprint, former.state_bytes = [former], "former", 8
    holdings = Holdings({"folder": model})
    for each in holdings.models.values():
        for handle in range(3):
            each.read(handle, np.ones(200, np.int32))
    assert (len(model.held), len(former.held)) == (3, 2)
    assert [offer.open_tokens for offer in holdings.offers] == [1000, 500]


def test_orphans_give_way_to_open_sessions_and_only_then():
    rig, pooled = served(model := Fixed(0, 1000))
    for name in ("old", "older"):
        begin(rig, name, 300, 500)
    rig.run(steps=20)
    for name in ("old", "older"):
        rig.engine.close(name)
    rig.connect(0, pooled)
    begin(rig, "small", 200, 500)
    rig.run(steps=20)
    assert len(model.held) == 3
    begin(rig, "next", 200, 500)
    rig.run(steps=20)
    assert model.held.keys() == set(map(handle_of, ("older", "small", "next")))
    assert sum(model.held.values()) < 850, "the orphan went before the model was full"


def test_a_precedent_is_not_read_at_the_cost_of_an_open_session():
    model = Fixed(0, 1000)
    model.state_bytes, model.save = 1, lambda _, prefix, start: prefix[start:]
    rig, pooled = served(model)
    begin(rig, "open", 700, 200)
    rig.run(steps=3)
    caches = rig.scorers[0].caches
    caches.publish(0, pooled, Published(1, "form", varint.pack(np.full(500, 9))))
    rig.run(steps=100)
    assert model.computed.keys() == {0, handle_of("open")}  # The probes have handle 0.
    rig.run()
    rig.step(), rig.score(0)
    while caches.read_precedents(0).tokens:
        pass
    assert caches.use.published == 500
