"""Rule 4 under a constraint, between an engine and its firms."""

import itertools
import re
import string

import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.constraints.automaton import ACCEPTS, COUNTS, NOTHING, RETURNS, Edge, State, pack
from enbanc.decoding.select import select_rows
from enbanc.domain.constraints import Constraint
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import Work
from enbanc.worker.scorer import Scorer
from tests.engine.rig import VOCABULARY, MadeUp, Rig

LETTERS = [letter.encode() for letter in string.ascii_lowercase]
PIECES = [b"", b"", b"", *LETTERS, *b"( ) , () )) (a b) ab the is th list: li st st:".split()]
PIECES += [b":", *(b"%d" % number for number in range(VOCABULARY.size - len(PIECES) - 1))]


def spelling(text, first=0):
    """The states from number `first` on, which lead through a text to the one after them."""
    return [State([Edge(byte, byte, at + 1)]) for at, byte in enumerate(text, first)]


def _edge(character, target, callee=0):
    return Edge(ord(character[0]), ord(character[-1]), target, callee)


_INNER = [_edge("(", 7, 7), _edge(")", 9), _edge("az", 8)]
LISTS = Constraint(
    automaton=pack(
        [
            *spelling(b"list:"),
            State([_edge("(", 6, 7)]),
            State([], ACCEPTS),
            State(_INNER, deepest=3),
            State(_INNER, COUNTS, most=4),
            State([], RETURNS),
        ]
    )
)
"""The word "list:" and then brackets, at most three deep, of which each has at most four letters."""
PROMPT = [1, 7]


class Spelt(MadeUp):
    pieces = PIECES


def rig_of(models=None, **options):
    return Rig(models=models or [Spelt(firm) for firm in range(3)], pieces=PIECES, **options)


def guided(seed=0, constraint=LISTS, max_tokens=40, **settings):
    return Settings(seed=seed, max_tokens=max_tokens, constraint=constraint, rule=4, **settings)


def is_a_list(tokens):
    text = b"".join(PIECES[token] for token in tokens).decode()
    for _ in range(3):
        text = re.sub(r"\((?:_*[a-z]){0,4}_*\)", "_", text)
    return text == "list:_"


@pytest.mark.parametrize("mode", Reconstruction)
@pytest.mark.parametrize("policy", ["planner", "lockstep"])
def test_guided_and_other_sessions_get_the_references_tokens(mode, policy):
    rig, wanted = rig_of(drafter=MadeUp(9), max_entries=24, servers=2, probed=True, policy=policy), {}
    varied = itertools.product([0, 0.7, 1.5], [1, 0.6], [2, 20], [0, 1, -0.5])
    for seed, (temperature, top_p, k, penalty) in enumerate(varied):
        settings = guided(seed, temperature=temperature, top_p=top_p, k=k, reconstruction=mode)
        settings = replace(settings, presence_penalty=penalty, constraint=LISTS if seed % 5 else None)
        wanted[str(seed)] = rig.expected(prompt := [1, 3 + seed], settings)
        rig.engine.open(str(seed), prompt, 0, settings, 0)
    rig.run(steps=10)
    rig.restart(1, 24)
    rig.run()
    assert (rig.written, rig.halted) == (wanted, [])
    ended = [tokens for seed, tokens in wanted.items() if int(seed) % 5 and tokens[-1] == VOCABULARY.eos]
    assert len(ended) > 20
    assert all(map(is_a_list, ended))


def test_a_new_owner_goes_on_from_any_token():
    whole = rig_of().expected(PROMPT, settings := guided(3, max_tokens=14))
    for done in range(len(whole)):
        rig = rig_of()
        rig.written["s"] = whole[:done]
        rig.engine.open("s", [*PROMPT, *whole[:done]], done, settings, 0)
        rig.run()
        assert rig.written["s"] == whole


def test_forced_text_takes_one_round_and_discloses_nothing_but_needs_every_firm():
    fixed = Constraint(automaton=pack([*spelling(b"thelistisab" * 3), State([], ACCEPTS)]))
    rig = rig_of()
    rig.engine.open("s", PROMPT, 0, guided(constraint=fixed, max_tokens=16), 0)
    rig.run(links=[0, 1], steps=30)
    assert not rig.written["s"]
    rig.score(2), rig.deliver(2), rig.step()
    assert [PIECES[token] for token in rig.written["s"]] == [*b"the li st is ab".split() * 3, b""]
    assert rig.engine.counters["entries"] == 0
    assert [len(run.servers) for run in rig.decided] == [3 * 16]


class Blind(Spelt):
    """It gives all its mass to tokens that no list has."""

    def probabilities(self, handle, prefix):
        return np.eye(VOCABULARY.size, dtype=np.float32)[-1]


@pytest.mark.parametrize("mode", Reconstruction)
def test_where_no_firm_gives_an_allowed_token_any_mass_the_lowest_is_taken(mode):
    rig = rig_of([Blind(firm) for firm in range(3)])
    rig.engine.open("s", PROMPT, 0, settings := guided(max_tokens=9, top_p=0.9, reconstruction=mode), 0)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, settings)
    assert b"".join(PIECES[token] for token in rig.written["s"]) == b"list:(aaaa(aa"


class Flat(Spelt):
    def probabilities(self, handle, prefix):
        return np.full(VOCABULARY.size, 1 / VOCABULARY.size, np.float32)


@pytest.mark.parametrize("mode", Reconstruction)
def test_ties_among_allowed_tokens_are_proven_under_a_low_cap(mode):
    rig = rig_of([Flat(firm) for firm in range(3)], max_entries=4)
    settings = guided(max_tokens=10, temperature=0, k=3, reconstruction=mode)
    rig.engine.open("s", PROMPT, 0, settings, 0)
    rig.run()
    assert (rig.written["s"], rig.halted) == (rig.expected(PROMPT, settings), [])


def test_a_firm_that_refuses_guided_sessions_stops_them_and_no_other():
    rig = rig_of()
    rig.scorers[1] = Scorer(max_entries=1000, audits=True, guided_entries=0)
    rig.connect(1)
    rig.engine.open("guided", PROMPT, 0, guided(), 0)
    rig.engine.open("other", PROMPT, 0, other := guided(constraint=None), 0)
    rig.run()
    assert rig.halted == [("guided", 1, "disclosure_cap")]
    assert rig.written == {"other": rig.expected(PROMPT, other)}


def test_a_lower_cap_for_guided_sessions_shortens_their_lists_and_changes_no_token():
    rig = rig_of([Flat(firm) for firm in range(3)])
    for link in range(3):
        rig.scorers[link] = Scorer(max_entries=1000, audits=True, guided_entries=8)
        rig.connect(link)
    longest, take = [], rig.engine._answers.take
    rig.engine._answers.take = lambda *each: longest.append(taken := take(*each)) or taken
    rig.engine.open("s", PROMPT, 0, settings := guided(temperature=0.3), 0)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, settings)
    assert 6 <= max(np.diff(each.scores.lists.ends).max(initial=0) for each in longest) <= 8


class OwnSelect(Spelt):
    """A firm's own back end, from before there were constraints."""

    def select(self, batch, banned):
        return select_rows(self.rows(batch), batch, banned, VOCABULARY.size)


class Careless(OwnSelect):
    def select_allowed(self, batch, banned, allowed):
        return self.select(batch, banned)


class OtherBytes(Spelt):
    pieces = (*PIECES[:-1], b"other")


def test_a_back_end_with_its_own_select_cannot_miss_the_constraint():
    rig = rig_of([OwnSelect(firm) for firm in range(3)])
    rig.engine.open("s", PROMPT, 0, guided(), 0)
    rig.run()
    assert rig.written["s"] == rig_of().expected(PROMPT, guided())


@pytest.mark.parametrize("faulty", [Careless, OtherBytes])
def test_a_firm_that_does_not_follow_the_constraint_is_never_blended(faulty):
    rig = rig_of([Spelt(0), Spelt(1), faulty(2)])
    rig.engine.open("s", PROMPT, 0, guided(), 0)
    rig.run()
    assert (rig.written, rig.halted) == ({}, [("s", 2, "model_failed")])


def test_a_coordinator_refuses_an_answer_with_a_forbidden_token(monkeypatch):
    monkeypatch.setattr("enbanc.worker.containment.lists_forbidden", lambda *_: False)
    rig = rig_of([Spelt(0), Spelt(1), Careless(2)])
    rig.engine.open("s", PROMPT, 0, guided(), 0)
    with pytest.raises(ProtocolError, match="constraint forbids"):
        rig.run()


UNUSABLE = {"empty": NOTHING, "none": b"", "cut": LISTS.automaton[:-9], "newer": b"\2" + LISTS.automaton[1:]}


@pytest.mark.parametrize("automaton", UNUSABLE.values(), ids=UNUSABLE)
def test_a_constraint_that_cannot_be_followed_fails_only_its_session(automaton):
    rig = rig_of()
    rig.engine.open("s", PROMPT, 0, guided(constraint=Constraint(automaton=automaton)), 0)
    rig.engine.open("other", PROMPT, 0, guided(), 0)
    rig.run()
    assert [(each.session, each.reason) for each in rig.halted] == [("s", "model_failed")]
    assert rig.written == {"other": rig.expected(PROMPT, guided())}


def test_a_mirror_gets_a_constraint_once_and_keeps_it_only_while_a_session_has_it():
    rig, sent = rig_of(), []
    for seed in range(5):
        rig.engine.open(str(seed), PROMPT, 0, guided(seed, max_tokens=300), 0)
        rig.step()
        sent += [guide for payload in rig.down[0] for guide in Work.decode(payload).guides]
        for link in range(3):
            rig.score(link), rig.deliver(link)
    forest = rig.scorers[0]._mirrors[0].forest
    assert (len(sent), len(forest.followers)) == (1, 5)
    for seed in range(5):
        rig.engine.close(str(seed))
    for _ in range(10):
        rig.step(), rig.score(0)
    assert not forest.followers
