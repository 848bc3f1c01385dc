"""A firm reads a contract once, holds no more ready than it may, and writes on while it reads."""

import itertools
import random
from collections import defaultdict

import numpy as np
import pytest

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.price import long_texts
from enbanc.domain.settings import Settings
from enbanc.forest.prefixes import shared_length
from enbanc.forest.work import Tagged
from enbanc.wire.feed import SILENCE_S
from enbanc.wire.reuse import handle_of
from enbanc.worker.cache import Bounds, Caches
from enbanc.worker.effort import Effort, injected, reading
from enbanc.worker.meter import Meter
from enbanc.worker.pool import Limits, Pooled
from enbanc.worker.scorer import Scorer
from tests.engine import test_twins
from tests.engine.rig import STEP_S, MadeUp, Rig
from tests.engine.test_long_texts import Thin

SIZE, SERVERS, ADA, BEN = 5000, 4, 7 << 28, 9 << 28


@pytest.fixture(autouse=True)
def long_context(monkeypatch):
    monkeypatch.setattr(MadeUp, "context", 1 << 17)


def text(seed, size=SIZE):
    return random.Random(seed).choices(range(3, 60), k=size)


class Counting(test_twins.Stateful):
    """It counts the states that it works out and is given whole, and the most that it has held."""

    read_tokens = 1024

    def __init__(self, style):
        super().__init__(style)
        self.computed = self.restored = self.most_held = 0
        self.drafts = defaultdict(set)

    def read(self, handle, prefix):
        held, states = self.caches[handle][: len(prefix)], self.states_of(prefix)
        known = shared_length(held, states)
        self.computed += len(new := set(enumerate(states[known:].tolist(), known)) - self.drafts[handle])
        self.drafts[handle] |= new
        super().read(handle, prefix)
        self.most_held = max(self.most_held, sum(map(len, self.caches.values())))

    def forget(self, handle):
        super().forget(handle)
        self.drafts.pop(handle, None)

    def restore(self, handle, prefix, states):
        super().restore(handle, prefix, states)
        self.restored += len(prefix)

    def extend(self, handle, prefix, start, states):
        super().extend(handle, prefix, start, states)
        self.restored -= len(prefix) * bool(start)


class Firm(test_twins.Linked):
    """`passes` has each server's, for the first firm."""

    def __init__(self, open_tokens=None, servers=SERVERS, bounds=None):
        self.bounds, self.passes, self.all_models = bounds or Bounds(), [], []
        self.limits = Limits(open_tokens, *self.bounds)
        super().__init__(servers, sessions=0)

    def connect(self, link, **options):
        model = Counting(link // self.servers)
        pool = self.limits.pool(model) if link < self.servers else None
        self.scorers[link] = scorer = Scorer(
            max_entries=1000, audits=True, caches=Caches(self.bounds, lambda _: pool)
        )
        Rig.connect(self, link, Pooled(model, pool) if pool else model, **options)
        if link < self.servers:
            self.all_models.append(model)
            scorer.next_pass = lambda now, plan=scorer.next_pass: self.noted(link, plan(now))

    def noted(self, link, work):
        self.passes += [(link, work)] if work else []
        return work

    def score(self, link):
        super().score(link)
        self.scorers[link].inventory.survey()
        assert not self.scorers[link].caches.check()
        self.engine.overhear(link, self.scorers[link].load, self.scorers[link].progress([0]))

    def crash(self, link):
        self.engine.detach(link)
        self.rounds(1, without=[link])
        self.connect(link)
        self.link(link)

    def ask(self, prompt, tag=ADA, max_tokens=20, user=None):
        name = str(len(self.requests))
        self.requests[name] = (
            prompt,
            Settings(seed=len(self.requests), max_tokens=max_tokens, ignore_eos=True),
        )
        self.engine.open(name, prompt, 0, self.requests[name][1], self.now, user=user or tag)
        self.engine.tag(name, Tagged(handle_of(name), [tag]))
        return name

    def write(self, *asked, **options):
        """Returns what the first firm read for one session."""
        before = sum(self.reads)
        self.ask(*asked, **options)
        while self.engine.sessions:
            self.rounds(1)
        self.rounds(10)
        return sum(self.reads) - before

    def charged(self):
        return Effort(*np.sum([work.effort for _, work in self.passes], axis=0))


@pytest.mark.parametrize("open_tokens", [None, 3 * SIZE])
def test_a_contract_is_read_once_and_after_an_edit_only_what_follows(open_tokens):
    firm, contract = Firm(open_tokens), text(0)
    assert SIZE <= firm.write(contract + text(1, 30)) < SIZE + 60
    for seed in range(2, 6):
        assert firm.write(contract + text(seed, 30)) < 60
    contract[3000] = 2
    assert SIZE - 3000 <= firm.write(contract + text(6, 30)) < SIZE - 3000 + 60
    assert firm.write(contract, BEN) >= SIZE - 1
    firm.assert_ends_right()


def test_a_contract_comes_back_from_a_twins_cache():
    firm = Firm(servers=2)
    firm.write(text(0, 4 * SIZE))
    for link in range(2):
        firm.crash(link)
        assert firm.write(text(0, 4 * SIZE) + text(link, 30), max_tokens=60) <= 2 * Counting.read_tokens + 60
    firm.assert_ends_right()


@pytest.mark.parametrize("rounds", [0, 3, 40])
def test_a_draft_shares_the_reading_that_is_under_way_and_her_short_one_does_not_wait(rounds):
    firm, contract = Firm(), text(0, 20 * SIZE)
    first = firm.ask(contract, max_tokens=1)
    firm.rounds(rounds)
    short = firm.ask(text(1, 40), ADA + 1, max_tokens=2, user=ADA)
    while len(firm.written[short]) < 2:
        firm.rounds(1)
    second = firm.ask(contract + text(2, 30))
    firm.rounds(5)
    assert firm.engine.reading().keys() == {first, second}
    firm.assert_ends_right()
    assert sum(firm.reads) < len(contract) + 200


def test_a_lost_home_costs_no_reading():
    firm = Firm(3 * SIZE)
    name = firm.ask(text(0), max_tokens=150)
    while len(firm.written[name]) < 30:
        firm.rounds(1)
    firm.crash(int(np.argmax(firm.reads)))
    firm.assert_ends_right()
    assert sum(firm.reads) < SIZE + 100


@pytest.mark.parametrize("seed", range(6))
def test_a_model_holds_no_more_than_it_may_and_does_nothing_that_is_not_charged(seed):
    firm, rng = Firm(open_tokens := 12_000, servers=2), random.Random(seed)
    for number in itertools.count():
        if number >= 14 and sum(model.restored for model in firm.all_models) > 5 * open_tokens:
            break
        user = rng.randrange(7)
        firm.ask(text(user, 2000 + 900 * user) + text(number, 30), user << 29, rng.randrange(5, 40))
        firm.run(seed, steps=rng.randrange(12))
        if number == 9:
            firm.crash(rng.randrange(2))
    firm.assert_ends_right(seed=seed)
    assert max(model.most_held for model in firm.all_models) <= open_tokens
    computed, restored = np.sum([(model.computed, model.restored) for model in firm.all_models], axis=0)
    charged, each_s = firm.charged(), injected(60, 0, 0, 5)
    assert computed <= charged.tokens and restored > 5 * open_tokens
    # A few tokens of a text that gave way are brought back, but charged as read.
    assert Effort(computed, 0, 0, restored).lasts_s(each_s) <= charged.lasts_s(each_s)


def test_a_text_that_waits_for_another_firm_gives_up_its_room():
    """That firm may hold the second text, and have no room for the first."""
    firm = Firm(5 * SIZE, servers=1)
    firm.ask(text(0, 3 * SIZE))
    firm.rounds(40, without=[1])
    firm.ask(text(1, 3 * SIZE), BEN)
    firm.rounds(int(5 / STEP_S), without=[1])
    assert sum(firm.reads) >= 6 * SIZE - 2
    firm.assert_ends_right()
    assert firm.all_models[0].most_held <= 5 * SIZE


def test_a_text_without_room_takes_turns_with_a_writer_after_30_s_or_at_once_if_it_is_under_way():
    firm = Firm(4 * SIZE + 500, servers=1)
    writer = firm.ask(text(0), BEN, max_tokens=8000)
    firm.rounds(40)
    reader = firm.ask(text(1, 4 * SIZE), max_tokens=4000)
    assert firm.rounds(int(30 / STEP_S)).keys() == {writer}
    for _ in range(2):
        assert all(writer in firm.rounds(int(1.5 / STEP_S)) for _ in range(3))
        assert firm.rounds(int(1.5 / STEP_S)).keys() == {writer, reader}
        firm.crash(0)
    assert max(model.most_held for model in firm.all_models) <= 4 * SIZE + 500


def test_a_short_draft_does_not_put_off_a_contract_that_fits_beside_it():
    firm = Firm(3 * SIZE, servers=1)
    writer = firm.ask(text(0, 50), BEN, max_tokens=8000)
    firm.rounds(5)
    reader = firm.ask(text(1, 2 * SIZE), max_tokens=400)
    assert firm.rounds(int(3 / STEP_S)).keys() == {writer, reader}
    assert firm.all_models[0].most_held <= 3 * SIZE


def test_a_contract_that_is_put_off_is_told_how_long_that_can_last():
    firm = Firm(2 * SIZE, servers=1)
    firm.ask(text(0), BEN, max_tokens=8000)
    firm.rounds(40)
    reader = firm.ask(text(1), max_tokens=400)
    firm.rounds(int(2 / STEP_S))
    assert not firm.written[reader]
    assert 27 < firm.engine.reading()[reader].wait_s < 33


def test_a_pass_is_charged_for_every_token_before_those_that_it_reads_and_scores():
    firm = Firm(servers=1)
    firm.scorers[0].batcher.budget.most_tokens = Counting.read_tokens
    firm.write(text(0), max_tokens=1)
    assert firm.charged() == (SIZE, 1024 * (1 + 2 + 3 + 4) + SIZE - 1, SIZE * (SIZE - 1) // 2, 0)
    firm.passes.clear()
    firm.write(text(0) + text(1, 30), max_tokens=1)
    assert firm.charged() == (30, SIZE, sum(range(SIZE, SIZE + 30)), SIZE)


def test_a_session_has_every_second_pass_while_a_contract_is_read_and_the_reader_sees_how_far():
    firm = Firm(servers=1)
    firm.scorers[0].batcher.budget.most_tokens = Counting.read_tokens
    writer = firm.ask(text(1, 50), BEN, max_tokens=400)
    firm.rounds(5)
    reader, seen = firm.ask(text(0, 8 * SIZE)), []
    firm.passes.clear()
    while not firm.written[reader]:
        firm.rounds(1)
        seen += [each for name, each in firm.engine.reading().items() if name == reader]
    kinds = "".join("w" if work.writes else "r" for _, work in firm.passes)
    assert (
        kinds.count("r") == -(-8 * SIZE // Counting.read_tokens)
        and "rrr" not in kinds
        and len(firm.written[writer]) > 39
    )
    assert [each.read for each in seen] == sorted(each.read for each in seen)
    assert len({each.read for each in seen}) > 30 and {each.total for each in seen} == {8 * SIZE}
    firm.assert_ends_right()
    assert not firm.engine.reading()


def test_a_writer_sees_how_far_her_contract_has_been_read_again():
    firm = Firm(servers=1)
    writer, seen = firm.ask(text(0, 20 * SIZE), max_tokens=400), []
    while not firm.written[writer]:
        firm.rounds(1)
    firm.crash(0)
    for _ in range(300):
        firm.rounds(1)
        seen += firm.engine.reading().values()
    assert [each.read for each in seen] == sorted(each.read for each in seen)
    assert len({each.read for each in seen}) > 10 and seen[-1].total > 20 * SIZE
    assert not firm.engine.reading()
    firm.assert_ends_right()


def test_a_writer_leaves_a_server_that_has_much_to_read(monkeypatch):
    """These models take no time, so a measured cost would be noise, and could make a server seem slow."""
    monkeypatch.setattr("enbanc.worker.meter._measure", lambda *_: (0.02, 10, 1e-8, True))
    firm = Firm(servers=2)
    writers = [firm.ask(text(user), user << 31, max_tokens=1500) for user in range(2)]
    assert {server for servers in firm.rounds(80).values() for server in servers} == {0, 1}
    before, reader = np.array(firm.reads), firm.ask(text(2, 24 * SIZE), BEN)
    firm.rounds(60)
    givers, busy = firm.rounds(10), int(np.argmax(firm.reads - before))
    assert not firm.written[reader] and [givers[name] for name in writers] == [{1 - busy}] * 2
    assert (firm.reads - before)[1 - busy] < 100


def test_a_slow_model_reads_in_passes_too_short_to_look_silent():
    firm, clock_s, lengths = Firm(servers=1), 0.0, []
    plan = firm.scorers[0].next_pass

    def slowly(_):
        nonlocal clock_s
        if work := plan(clock_s):
            lengths.append(0.01 + work.effort.lasts_s(Effort(0.02, 0, 5e-6, 0)))
            clock_s += lengths[-1]
        return work

    firm.scorers[0].next_pass = slowly
    firm.write(text(0), max_tokens=1)
    reads = [each for each, (_, work) in zip(lengths, firm.passes, strict=True) if not work.writes]
    assert 0.4 < np.median(reads) <= max(reads) < 0.6 * SILENCE_S


def test_the_costs_of_long_texts_are_learnt_from_passes_despite_stalls():
    meter, rng, each_s = Meter(4096), np.random.default_rng(0), injected(60, 75, 2.5, 5)
    for number in range(300):
        start, nodes, held = rng.integers(60_000), rng.integers(20, 300), rng.integers(100_000, 400_000)
        writing = Effort(nodes, held, nodes * held / 20, start * (number % 8 == 0))
        effort = reading(start, start + rng.integers(500, 2000)) if number % 2 else writing
        meter.record(effort, 0.02 + effort.lasts_s(each_s) + rng.uniform(0, 2e-3) + 0.5 * (number % 25 == 3))
    assert (meter.token_s, *meter.each_s[1:]) == pytest.approx(each_s, rel=0.1)
    source = Source(0, token_s=meter.token_s, pair_s=meter.each_s.pairs)
    short, long = long_texts([source], np.array([0, 96_000]))[1]
    assert long / short == pytest.approx(5, rel=0.1)


def test_a_contract_crosses_a_firms_link_once():
    rig, contract = Thin(), text(0, 4 * SIZE)
    rig.models[0] = Counting(0)
    rig.connect(0)

    def carried(name, prompt, tag=ADA):
        before, rig.requests[name] = rig.carried, (prompt, Settings(seed=1, max_tokens=3, ignore_eos=True))
        rig.engine.open(name, prompt, 0, rig.requests[name][1], rig.now)
        rig.engine.tag(name, Tagged(handle_of(name), [tag]))
        rig.finish()
        return rig.carried - before

    assert carried("first", contract + text(1, 30)) > 4 * SIZE
    assert carried("again", contract + text(2, 30)) < 2000
    assert SIZE < carried("edited", [*contract[: 3 * SIZE], 2, *contract[3 * SIZE :]]) < SIZE + 2500
    assert carried("another user's", contract, BEN) > 4 * SIZE


@pytest.mark.parametrize(("sizes", "takes_turns"), [([3000], False), ([5000], True), ([2500, 2500], True)])
def test_reading_gets_passes_of_its_own_once_it_is_long_in_all(sizes, takes_turns):
    firm = Firm(servers=1)
    for user in range(1, 6):
        firm.ask(text(user, 10), user)
    firm.rounds(3)
    for user, size in enumerate(sizes):
        firm.ask(text(user, size), BEN + user)
    firm.rounds(3)
    assert any(not work.writes for _, work in firm.passes) == takes_turns


def test_an_idle_copy_takes_none_of_the_prefix_caches_room():
    """OTHER-66."""
    firm = Firm(servers=2, bounds=Bounds(2 * SIZE + 200))
    firm.write(text(0), ADA)
    firm.write(text(1), BEN)
    firm.ask(text(0) + text(2, 30), ADA, max_tokens=400)
    firm.rounds(10)
    for scorer in firm.scorers[:2]:
        scorer.caches.tick(firm.now)
    assert [scorer.caches.use.kept > 1.5 * SIZE for scorer in firm.scorers[:2]] == [True, True]


@pytest.mark.parametrize("open_tokens", [None, 3 * SIZE])
def test_a_firm_whose_caches_are_four_fifths_full_of_contracts_reads_none_again(open_tokens, monkeypatch):
    monkeypatch.setattr(Meter, "record", lambda *_: None)  # On this clock one server would seem slow.
    firm, users = Firm(open_tokens, servers=2, bounds=Bounds(5 * (SIZE + 200))), range(8)
    for user in users:
        firm.write(text(user), user << 29, max_tokens=60)
    assert max(firm.write(text(user) + text(9, 30), user << 29) for user in users) < 100
    firm.assert_ends_right()


def test_a_copy_gives_up_its_room_for_contracts_that_were_just_used_and_gets_it_back_later():
    firm = Firm(3 * SIZE, servers=2, bounds=Bounds(2 * SIZE + 500))
    for user in range(4):
        firm.write(text(user), user << 30, max_tokens=60)
    firm.ask(text(0) + text(9, 30), 0, max_tokens=4000)

    def held(after_s):
        for scorer in firm.scorers[:2]:
            scorer.caches.tick(after_s)
        firm.rounds(20)
        return sorted(bool(scorer.holds(0).any()) for scorer in firm.scorers[:2])

    assert [held(1), held(60)] == [[False, True], [True, True]]
