"""Servers say how much of each text they hold, and sessions go by their word."""

import numpy as np
import pytest

from enbanc.coordinator.placement.seating import Kept
from enbanc.forest import scores, varint
from enbanc.forest.errors import ProtocolError
from enbanc.forest.stock import MOST_KEPT, WHOLE, Stock
from tests.engine.rig import MadeUp
from tests.engine.test_contracts import ADA, BEN, SIZE, Firm, text
from tests.engine.test_copies import Busy
from tests.engine.test_homes import start
from tests.engine.test_twins import PROMPT, SESSIONS, Linked


@pytest.fixture(autouse=True)
def alike(monkeypatch):
    """These models take no time, so a measured cost would be noise, and could make a server seem slow."""
    monkeypatch.setattr("enbanc.worker.meter._measure", lambda *_: (0.02, 10, 1e-8, True))
    monkeypatch.setattr(MadeUp, "context", 1 << 17)


def test_a_server_says_nothing_of_texts_that_only_grow():
    rig = Busy()
    for _ in range(10):
        rig.step()
        for link in range(4):
            rig.score(link)
            assert [scores.decode(each)[0].stock for each in rig.up[link]] == [None] * len(rig.up[link])
            rig.deliver(link)
    texts = rig.engine._dispatch.seating.texts
    assert texts["held"][texts["role"] > 0].tolist() == [WHOLE] * 4 * len(rig.requests)


def test_a_late_word_about_a_slots_former_session_is_ignored():
    rig = Busy(1, 1)
    rig.engine.close("0")
    rig.run(steps=1)
    serial = rig.engine._editor.serial - 1
    start(rig, [1])
    rig.step()
    seating = rig.engine._dispatch.seating
    (slot,) = np.flatnonzero(seating.slots["size"])
    for of_serial, said in (serial, False), (serial + 1, True):
        seating.hear(0, 0, Stock(varint.pack(np.array([slot, 0]))), of_serial, rig.now)
        assert seating.texts[slot, 0, 0]["said"] == said


@pytest.mark.parametrize("words", [[1 << 20, 0], [0]], ids=["no such slot", "half a pair"])
def test_a_word_about_no_session_is_refused(words):
    rig = Busy()
    with pytest.raises(ProtocolError):
        rig.engine._dispatch.seating.hear(0, 0, Stock(varint.pack(np.array(words))), 1, rig.now)


def test_what_a_server_may_claim_to_keep_is_bounded():
    (kept := Kept()).hear(Stock(tagged=dict.fromkeys(range(MOST_KEPT), 1)))
    kept.hear(Stock(tagged={0: 0, -1: 1}))
    with pytest.raises(ProtocolError):
        kept.hear(Stock(tagged={-2: 1}))


@pytest.mark.parametrize("linked", [True, False])
def test_a_contract_goes_to_the_twin_that_holds_it_and_not_to_its_restarted_home(linked):
    firm, contract = Firm(), text(0, 2 * SIZE)
    if not linked:
        firm.link = lambda link: None
        for link in range(firm.servers):
            firm.engine.note_twins(link, ())
            for twin in range(firm.servers):
                firm.scorers[link].exchange.unlink(twin)
    firm.write(contract, max_tokens=60)
    for seed in range(3):
        name = firm.ask(contract + text(seed, 30), max_tokens=60)
        firm.rounds(4)
        (home,) = firm.rounds(4)[name]
        firm.write(text(9, 5), BEN, max_tokens=90)
        firm.crash(home)
        name, before = firm.ask(contract + text(seed + 9, 30), max_tokens=60), list(firm.reads)
        (heir,) = firm.rounds(4)[name]
        assert heir != home and firm.reads[heir] - before[heir] < 60
        firm.write(text(9, 5), BEN, max_tokens=90)
    firm.assert_ends_right()


def test_a_contract_is_found_at_a_server_with_no_share():
    firm, contract = Firm(), text(0)
    firm.write(contract)
    holder = int(np.argmax(firm.reads))
    firm.engine.assign([{number: float(number == (holder + 1) % 4) for number in range(4)}, {}])
    assert firm.write(contract + text(1, 30)) < 60


def test_many_questions_on_one_contract_spread_over_the_cell_and_it_is_read_once():
    firm, contract = Firm(servers=6), text(0)
    firm.write(contract)
    for seed in range(24):
        firm.ask(contract + text(seed, 5), max_tokens=2000, user=ADA + seed)
    began = firm.now
    while [scorer.homes for scorer in firm.scorers[:6]] != [4] * 6:
        firm.rounds(1)
        assert firm.now < began + 4
    assert len(firm.rounds(5)) == 24
    assert sum(firm.reads) < 2.2 * SIZE  # The second reading is of the session that is checked.


def test_servers_that_freeze_together_are_given_nothing_to_read():
    rig = Linked(4, sessions=2 * SESSIONS, max_tokens=400)
    rig.rounds(20)
    before = [set(scorer._mirrors[0].forest.slots["handle"].tolist()) for scorer in rig.scorers[:4]]
    for frozen in range(1, 5):  # So they are found overdue one after another.
        rig.rounds(4, without=range(frozen))
    rig.rounds(40, without=range(4))
    rig.rounds(6)
    after = [set(scorer._mirrors[0].forest.slots["handle"].tolist()) for scorer in rig.scorers[:4]]
    assert after == before
    assert sum(rig.reads) < 1.3 * 2 * SESSIONS * PROMPT
