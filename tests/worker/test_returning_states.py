"""States that come back from parking, the prefix cache or a twin are those that the model gave."""

import msgspec
import numpy as np

from enbanc.models.base import Stretches
from enbanc.wire.twins import Beat
from enbanc.worker.cache import Bounds, run_chores
from enbanc.worker.cache.shelf import Entry, Shelf
from enbanc.worker.holdings import Holdings
from enbanc.worker.pool import Limits
from tests.engine import test_twins
from tests.worker.summing import Summing

TEXT = np.arange(3, 43, dtype=np.int32)
RIGHT = Summing().probabilities(1, TEXT).tolist()


def parked():
    holdings = Holdings({"folder": (model := Summing())}, Limits(50, 1000, 1 << 20))
    served = holdings.models[model.fingerprint]
    for handle in 1, 2:
        served.probabilities(handle, TEXT)
    assert model.caches.keys() == {2}
    model.computed = 0
    return model, served, holdings.pool(model.fingerprint)


def test_parked_lent_and_absorbed_states_all_come_back_in_the_form_that_they_left_in():
    model, served, _ = parked()
    served.restore(3, TEXT, [served.save(1, TEXT[:10], 0), served.save(2, TEXT, 10)])
    served.absorb(Stretches.one(4, TEXT, 0), served.export(Stretches.one(2, TEXT, 0)))
    assert [served.probabilities(handle, TEXT).tolist() for handle in (1, 3, 4)] == [RIGHT] * 3
    assert model.computed == 0


def test_a_text_whose_parked_states_have_changed_is_read_again():
    model, served, pool = parked()
    pool._parked[1].parts[0].opened()[7] ^= 1 << 24
    assert (served.probabilities(1, TEXT).tolist(), model.computed) == (RIGHT, len(TEXT))


def test_the_prefix_cache_lends_no_states_that_have_changed():
    model, shelf = Summing(), Shelf(Bounds(), chores := [])
    saved, save = model.save(1, TEXT, 0), model.save
    model.save = lambda *_: saved
    shelf.keep(entry := Entry(model, 1, TEXT))
    run_chores([chores.pop()])
    saved[7], model.save = 0, save
    shelf.lend(entry, len(TEXT), 2, 0)
    run_chores(chores)
    assert (model.probabilities(2, TEXT).tolist(), shelf.longest(model, TEXT)) == (RIGHT, (0, None))


def linked(monkeypatch, exported, change):
    """What each server took from its twin, in beats that went through the wire's form."""
    taken = []

    class Twin(test_twins.Stateful):
        def export(self, stretches):
            return super().export(stretches).view(exported)

        def extend(self, handle, prefix, start, states):
            assert states.dtype == exported
            taken.append(np.array_equal(states.view(np.int64), self.states_of(prefix)[start:]))

    def carry(beat):
        for parcel in beat.parcels:
            parcel.states = change(parcel.states)
        return msgspec.msgpack.decode(msgspec.msgpack.encode(beat), type=Beat)

    monkeypatch.setattr(test_twins, "Stateful", Twin)
    rig = test_twins.Linked(max_tokens=30)
    rig.tamper = carry
    rig.rounds(6)
    return taken


def test_no_model_is_given_states_that_changed_on_their_way_from_a_twin(monkeypatch):
    assert set(linked(monkeypatch, np.int64, bytes)) == {True}
    assert linked(monkeypatch, np.int64, lambda states: states[::-1]) == []


def test_twins_exchange_states_that_are_no_plain_numbers(monkeypatch):
    assert set(linked(monkeypatch, np.dtype([("keys", "f2", 2), ("values", "f2", 2)]), bytes)) == {True}
