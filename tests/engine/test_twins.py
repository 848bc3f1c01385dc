"""Servers that hand each other state read each text once, and never use another text's states."""

import random
from collections import defaultdict, deque

import numpy as np
import pytest

from enbanc.coordinator.placement import homes
from enbanc.domain.settings import Settings
from enbanc.wire.twins import RUN, records
from enbanc.worker.cache import run_chores
from enbanc.worker.scorer import Scorer
from enbanc.worker.twins.port import Port
from tests.engine.rig import STEP_S, MadeUp, Rig

PROMPT, SESSIONS = 200, homes.FEWEST_SESSIONS + 2


class Stateful(MadeUp):
    """A token's state depends on all before it. The model checks each that it is given."""

    state_bytes = 8

    def __init__(self, style):
        super().__init__(style)
        self.caches = defaultdict(lambda: np.zeros(0, np.int64))

    def states_of(self, prefix):
        return np.cumsum(np.asarray(prefix, np.int64) * np.arange(1, len(prefix) + 1))

    def read(self, handle, prefix):
        right, held = self.states_of(prefix), self.caches[handle]
        known = int(np.argmin(np.append(held[: len(right)] == right[: len(held)], False)))
        self.caches[handle] = right if known < len(right) else held

    def probabilities(self, handle, prefix):
        self.read(handle, prefix)
        return super().probabilities(handle, prefix)

    def forget(self, handle):
        self.caches.pop(handle, None)

    def save(self, handle, prefix, start):
        self.read(handle, prefix)
        return self.caches[handle][start : len(prefix)].copy()

    def restore(self, handle, prefix, states):
        if not np.array_equal(joined := np.concatenate(states), self.states_of(prefix)):
            raise ValueError("these are the states of another text")
        self.caches[handle] = joined


class Linked(Rig):
    """The first firm's servers are links 0 and up. `tamper` may change or drop each beat between them."""

    def __init__(self, servers=2, state_s=0.0, sessions=SESSIONS, max_tokens=110):
        self.own = {}
        super().__init__((1, 9), servers=servers, drafter=MadeUp(9), draft_tokens=2, answer_s=0.02)
        self.ports = [Port(state_s) for _ in range(servers)]
        self.beats, self.tamper, self.reads = defaultdict(deque), lambda beat: beat, [0] * servers
        for link in range(servers):
            self.link(link)
        self.requests = {}
        for seed in range(sessions):
            prompt = [1, *random.Random(seed).choices(range(3, 60), k=PROMPT - 1)]
            self.requests[str(seed)] = prompt, Settings(seed=seed, max_tokens=max_tokens, ignore_eos=True)
            self.engine.open(str(seed), prompt, 0, self.requests[str(seed)][1], 0)

    def connect(self, link, **options):
        self.own[link] = Stateful(link // self.servers)
        super().connect(link, self.own[link], **options)

    def link(self, link):
        for other in set(range(self.servers)) - {link}:
            for one, two in (link, other), (other, link):
                self.scorers[one].exchange.unlink(two)
                self.scorers[one].exchange.link(two)
                self.ports[one].forget(two)
                self.beats[one] = deque(each for each in self.beats[one] if each[0] != two)
                self.engine.note_twins(one, self.scorers[one].exchange.linked)

    def score(self, link):
        if link >= self.servers:
            return super().score(link)
        scorer, port = self.scorers[link], self.ports[link]
        while self.down[link]:
            scorer.receive(0, self.down[link].popleft())
        while self.beats[link]:
            scorer.exchange.hear(*(heard := self.beats[link].popleft()), self.now)
            port.receive(*heard, self.now)
        for arrived in port.arrived(self.now):
            scorer.exchange.deliver(*arrived)
        if work := scorer.next_pass(self.now):
            self.reads[link] += work.read
            self.up[link] += [answer.payload for answer in work.finish(work.run())]
        run_chores(scorer.caches.take_chores())
        for twin, beat in scorer.exchange.beats(self.now, STEP_S, (link + 1) % self.servers):
            port.send(beat, self.now)
            if beat := self.tamper(beat):
                self.beats[twin].append((link, beat))
        return None

    def rounds(self, count, without=()):
        """For each session that moved, the first firm's servers that gave its tokens."""
        self.decided.clear()
        for _ in range(count):
            self.step()
            for link in set(range(len(self.scorers))) - set(without):
                self.score(link)
                self.deliver(link)
        givers = defaultdict(set)
        for run in self.decided:
            givers[run.session].update(run.servers[::2])
        return givers

    def freeze(self, link):
        self.engine.alarm((link + 1) % self.servers, link)

    def assert_ends_right(self, **options):
        self.run(**options)
        assert not self.halted
        assert self.written == {name: self.expected(*request) for name, request in self.requests.items()}


@pytest.mark.parametrize("servers", [2, 4])
def test_a_firm_reads_each_text_once_and_its_copies_answer_nothing(servers):
    rig = Linked(servers)
    givers = rig.rounds(25)
    assert sum(rig.reads) == SESSIONS * (PROMPT - 1)
    assert [len(servers) for servers in givers.values()] == [1] * SESSIONS
    assert sum(scorer.exchange.taken for scorer in rig.scorers) > SESSIONS * PROMPT
    rig.assert_ends_right()


@pytest.mark.parametrize("fault", ["frozen", "gone"])
def test_a_copy_takes_over_at_once_with_next_to_nothing_to_read(fault):
    rig = Linked()
    rig.rounds(20)
    read = rig.reads[1]
    assert sum(len(states) >= PROMPT for states in rig.own[1].caches.values()) == SESSIONS
    rig.freeze(0) if fault == "frozen" else rig.engine.detach(0)
    rig.rounds(2, without=[0])
    assert list(rig.rounds(2, without=[0]).values()) == [{1}] * SESSIONS
    assert rig.reads[1] - read < SESSIONS * PROMPT / 8
    rig.assert_ends_right(links=[1, 2, 3])


def test_a_home_that_is_only_late_is_not_stood_in_for():
    rig = Linked()
    rig.rounds(20)
    rig.rounds(2, without=[0])
    assert len(rig.rounds(8, without=[0])) == SESSIONS / 2
    assert len(rig.rounds(20, without=[0])) == SESSIONS  # by now it is overdue, with no alarm
    rig.assert_ends_right()


def test_a_home_that_wakes_gets_what_it_missed_and_takes_its_sessions_back():
    rig = Linked(max_tokens=190)
    rig.rounds(10)
    rig.freeze(0)
    rig.rounds(18, without=[0])
    read = rig.reads[0]
    rig.rounds(8)
    assert sum(servers == {0} for servers in rig.rounds(3).values()) == SESSIONS / 2
    assert rig.reads[0] - read < SESSIONS * 12
    rig.assert_ends_right()


def test_a_false_alarm_ends_with_the_next_answer():
    rig = Linked()
    rig.rounds(20)
    rig.freeze(0)
    rig.rounds(5)
    assert sum(servers == {0} for servers in rig.rounds(3).values()) == SESSIONS / 2


def test_a_server_that_returns_empty_is_filled_by_state():
    rig = Linked(max_tokens=190)
    rig.rounds(10)
    rig.restart(0, 1000)
    rig.link(0)
    read = rig.reads[0]
    for _ in range(8):
        assert len(rig.rounds(4)) == SESSIONS
    assert rig.scorers[0].sessions == SESSIONS
    assert rig.scorers[0].homes > 0
    assert rig.reads[0] - read < SESSIONS * PROMPT / 8
    rig.assert_ends_right()


def test_a_twin_with_room_for_three_sessions_reads_their_texts_and_serves_all_in_turns():
    rig = Linked(max_tokens=30)
    rig.engine.limit(1, 1200)
    rig.rounds(4)
    assert rig.scorers[1].sessions <= 3
    rig.engine.detach(0)
    rig.assert_ends_right(links=[1, 2, 3])
    assert rig.reads[1] >= (SESSIONS - 3) * (PROMPT - 1)


def test_with_few_sessions_both_score_and_so_each_reads_for_itself():
    rig = Linked(sessions=3)
    rig.rounds(10)
    assert rig.reads == [3 * (PROMPT - 1)] * 2
    assert len(rig.rounds(2, without=[0])) == len(rig.rounds(2, without=[1])) == 3
    rig.assert_ends_right()


def test_a_checked_session_is_read_by_both():
    rig = Linked()
    rig.step()
    rig.engine._dispatch.seating.places["checked"] = True
    rig.engine.want_batch()
    rig.rounds(10)
    assert min(rig.reads) >= SESSIONS * (PROMPT - 1) / 2 + 1
    rig.assert_ends_right()


def of_another_text(beat):
    for parcel in beat.parcels:
        runs = records(parcel.runs, RUN)
        runs["digest"] += 1
        parcel.runs, parcel.states = runs.tobytes(), bytes(len(parcel.states))
    return beat


def of_another_model(beat):
    for parcel in beat.parcels:
        parcel.model, parcel.states = "another", bytes(len(parcel.states))
    return beat


def spoilt(beat):
    for parcel in beat.parcels:
        parcel.states = bytes(len(parcel.states))
    return beat


def of_another_size(beat):
    for parcel in beat.parcels:
        parcel.shape, parcel.states = (*parcel.shape, 2), parcel.states * 2
    return beat


@pytest.mark.parametrize(
    "tamper", [of_another_text, of_another_model, spoilt, of_another_size, lambda _: None]
)
def test_a_copy_reads_what_its_twin_sends_wrongly_or_not_at_all(tamper):
    rig = Linked(max_tokens=190)
    rig.tamper = tamper
    rig.rounds(50)
    assert min(rig.reads) >= SESSIONS * (PROMPT - 1)
    assert tamper is spoilt or not any(scorer.exchange.taken for scorer in rig.scorers)
    rig.assert_ends_right()


def test_a_copy_reads_what_a_slow_network_cannot_bring_in_time():
    rig = Linked(state_s=0.01, max_tokens=190)
    rig.rounds(50)
    rig.freeze(0)
    read = rig.reads[1]
    assert sum(len(states) >= PROMPT for states in rig.own[1].caches.values()) == SESSIONS
    rig.rounds(3, without=[0])
    assert rig.reads[1] - read < SESSIONS * PROMPT / 4
    rig.assert_ends_right()


@pytest.mark.parametrize("seed", range(6))
def test_every_text_is_right_through_any_mixture_of_faults(seed):
    rng = random.Random(seed)
    rig = Linked(rng.choice([2, 3]), rng.choice([0, 1e-4, 1e-3]), max_tokens=60)
    for _ in range(12):
        link, fault = (
            rng.randrange(rig.servers),
            rng.choice(["freeze", "alarm", "restart", "relink", "dispute"]),
        )
        rig.tamper = rng.choice([lambda beat: beat] * 3 + [of_another_text, spoilt])
        if fault in ("freeze", "alarm"):
            rig.freeze(link)
        elif fault == "dispute":
            rig.scorers[link].caches.forget_sessions()
        else:
            if fault == "restart":
                rig.restart(link, 1000)
            rig.link(link)
        rig.rounds(rng.randrange(1, 8), without=[link] * (fault == "freeze"))
    rig.assert_ends_right(seed=seed)


def test_a_server_with_no_twin_linked_reads_as_before():
    rig = Linked()
    for link in range(2):
        rig.scorers[link] = Scorer(max_entries=1000, audits=True)
        rig.connect(link)
        rig.engine.note_twins(link, ())
    rig.rounds(10)
    assert min(rig.reads) >= SESSIONS * (PROMPT - 1)


def test_a_long_filling_keeps_its_patience_as_the_backlog_shrinks():
    rig = Linked()
    rig.rounds(10)
    rig.restart(0, 1000)
    rig.link(0)
    rig.step()
    rig.scorers[0].receive(0, rig.down[0].popleft())
    exchange, (mirror,) = rig.scorers[0].exchange, rig.scorers[0]._mirrors.values()
    for _ in range(2):
        exchange.take(rig.now, 1e-3)  # Reading all would take about 4 s.
    mirror.forest.slots["read"][1:] = mirror.forest.slots["size"][1:] - 1
    for later_s, waits in (4, True), (5, True), (12, False):
        exchange.take(rig.now + later_s, 1e-3)
        assert mirror.waits[0] == waits


def test_a_window_goes_in_several_parcels_so_that_the_port_need_not_wait_for_acknowledgements():
    rig, beats = Linked(sessions=48), []
    rig.rounds(10)
    rig.restart(0, 1000)
    rig.link(0)
    rig.tamper = lambda beat: beats.append([parcel.shape[0] for parcel in beat.parcels]) or beat
    rig.rounds(8)
    first = next(filter(None, beats))
    assert sum(first) > 40 * PROMPT
    assert max(first) <= sum(first) / 4


def test_a_crowded_servers_sessions_spread_over_the_cell_without_being_read_again(monkeypatch):
    """These models take no time, so a measured cost would be noise, and could make a server seem slow."""
    monkeypatch.setattr("enbanc.worker.meter._measure", lambda *_: (0.02, 10, 1e-8, True))
    monkeypatch.setattr(MadeUp, "context", 700)
    rig = Linked(6, max_tokens=450)
    rig.engine.assign([{0: 1} | dict.fromkeys(range(1, 6), 0)] * 2)
    assert list(rig.rounds(20).values()) == [{0}] * SESSIONS
    read = sum(rig.reads)
    rig.rounds(round(2.5 / STEP_S))
    assert [scorer.homes for scorer in rig.scorers[:6]] == pytest.approx([SESSIONS / 6] * 6, abs=1)
    assert sum(rig.reads) - read < SESSIONS * PROMPT / 4
    rig.assert_ends_right()
