"""The worker's cap holds whatever a coordinator asks for."""

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.constraints.automaton import ACCEPTS, Edge, State, pack
from enbanc.constraints.guide import Speller, digest_of
from enbanc.decoding.blend import RENORMALIZE, UNIFORM
from enbanc.decoding.codes import UNIT
from enbanc.forest import scores
from enbanc.forest.work import LEVELS, MAX_NAMED, FollowUp, Guidance, Open, Terms, Work
from enbanc.worker.scorer import Scorer
from tests.engine.test_exact import SHAPES, Hostile

SIZE = 3000
CAP = WorkerConfig(firm="", identity="", models=[], coordinators=[]).max_entries
GREEDY = Terms(handle=1, room=10, k=SIZE, top_p=UNIT, key=5, heat=UNIT, reach=1 << 30, audit=0)


def ask(scorer, terms, follow_ups=(), model=None, guides=()):
    """Connect anew, and return the answer for one position."""
    scorer.attach(0, model or Hostile(0, "tied", SIZE))
    opening = Open.of(0, 0, terms, np.array([1, 7]))
    scorer.receive(0, Work(0, 1, 1, 1, [opening], follow_ups=list(follow_ups), guides=list(guides)).encode())
    (answer,) = scorer.next_pass().run()
    scorer.detach(0)
    return scores.decode(answer.payload)[1]


@pytest.mark.parametrize(
    "terms",
    [
        GREEDY,
        replace(GREEDY, audit=1),
        replace(GREEDY, rebuild=RENORMALIZE, top_k=1024),
        replace(GREEDY, rebuild=UNIFORM, top_k=1024),
        replace(GREEDY, reach=0, k=128),
    ],
)
def test_asking_for_every_token_by_name_over_many_connections_gets_128(terms):
    scorer = Scorer(max_entries=CAP, audits=True)
    disclosed = set(ask(scorer, terms).lists.entries >> 16)
    for first in range(2, SIZE - MAX_NAMED, MAX_NAMED):
        question = FollowUp(0, 2 + first // MAX_NAMED % (LEVELS - 1), list(range(first, first + MAX_NAMED)))
        disclosed.update(ask(scorer, terms, [question]).lists.entries >> 16)
    assert len(disclosed) == 128


class Counted(Hostile):
    calls = 0

    def select(self, batch, banned):
        self.calls += 1
        return super().select(batch, banned)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("penalty", [0, UNIT, -UNIT])
def test_a_follow_up_takes_one_call_and_has_the_list_that_the_model_would_give(shape, penalty):
    scorer, model = Scorer(max_entries=CAP, audits=True), Counted(0, shape, SIZE)
    terms, named = replace(GREEDY, frequency=penalty, prompt=1), [SIZE - 2, SIZE - 1]
    answer = ask(scorer, terms, [FollowUp(0, 2, named)], model).lists
    assert model.calls == 1
    plain = ask(scorer, terms, [FollowUp(0, 2, [])], model).lists
    assert set(answer.entries >> 16) == {*plain.entries >> 16, *named}
    assert set(plain.entries) <= set(answer.entries)
    assert answer.cutoffs.tolist() == plain.cutoffs.tolist()


def test_rows_beyond_what_one_batch_may_hold_take_further_calls():
    scorer, model, slots = Scorer(max_entries=8, audits=True), Counted(0, "tied", SIZE), range(40)
    scorer.attach(0, model)
    opens = [Open.of(at, at, replace(GREEDY, handle=at + 1), np.array([1, 7])) for at in slots]
    scorer.receive(0, Work(0, 1, 40, 40, opens, follow_ups=[FollowUp(at, 2, [9]) for at in slots]).encode())
    (answer,) = (work := scorer.next_pass()).run()
    lists = scores.decode(answer.payload)[1].lists.entries.reshape(40, -1)
    assert (model.calls, work.scored) == (2, 48)
    assert (lists == lists[0]).all()
    assert 9 in lists[0] >> 16


def test_a_token_that_was_named_before_is_given_again_when_the_reserve_is_spent():
    scorer = Scorer(max_entries=8, audits=True)
    answers = [ask(scorer, GREEDY, [FollowUp(0, 2, named)]) for named in ([10, 11], [12, 11])]
    assert [{10, 11, 12} & set(answer.lists.entries >> 16) for answer in answers] == [{10, 11}, {11}]


@pytest.mark.parametrize("terms", [replace(GREEDY, reach=0, k=CAP + 1), replace(GREEDY, audit=1)])
def test_what_is_withheld_has_no_entry_and_no_cut_off(terms):
    answer = ask(Scorer(max_entries=CAP, audits=False), terms)
    assert (answer.remarks.tolist(), len(answer.lists.entries)) == ([(scores.CAPPED, 0)], 0)
    assert answer.lists.cutoffs.tolist() == [0]


def test_an_audit_shares_the_reserve_of_the_session_that_it_replays():
    """It has a handle of its own, and room for only the tokens that were written."""
    scorer, disclosed = Scorer(max_entries=CAP, audits=True), set()
    for number, terms in enumerate([GREEDY, *(replace(GREEDY, audit=1, handle=n, room=n) for n in (5, 6))]):
        named = list(range(100 * number + 2, 100 * number + 2 + MAX_NAMED))
        disclosed.update(ask(scorer, terms, [FollowUp(0, LEVELS, named)]).lists.entries >> 16)
    assert len(disclosed) == CAP


def test_a_session_with_another_seed_has_a_reserve_of_its_own():
    scorer = Scorer(max_entries=8, audits=True)
    for key, named in (5, [10, 11]), (6, [12, 13]):
        answer = ask(scorer, replace(GREEDY, key=key), [FollowUp(0, 2, named)])
        assert set(named) <= set(answer.lists.entries >> 16)


def test_under_a_constraint_the_lower_cap_holds_and_another_constraint_has_its_own_reserve():
    scorer, model = Scorer(max_entries=CAP, audits=True, guided_entries=16), Hostile(0, "tied", SIZE)
    vocabulary, model.pieces = model.vocabulary, [b"%d" % token for token in range(SIZE)]
    for last, start in (b"9", 2), (b"8", 1000):
        packed = pack([State([Edge(ord("0"), ord(last), 0)], ACCEPTS)])
        digest = digest_of(packed, Speller(model.pieces, vocabulary.ends, vocabulary.banned))
        terms, guides, disclosed = (
            replace(GREEDY, prompt=2, guide=digest),
            [Guidance(packed, vocabulary.ends)],
            set(),
        )
        for first in range(start, start + 5 * MAX_NAMED, MAX_NAMED):
            question = FollowUp(0, 2, list(range(first, first + MAX_NAMED)))
            disclosed.update(ask(scorer, terms, [question], model, guides).lists.entries >> 16)
        assert len(disclosed) == 16
        assert len(disclosed & set(range(start, start + MAX_NAMED))) >= 4
