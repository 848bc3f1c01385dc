"""Long texts cross a thin link behind everything else, and only once."""

from collections import deque

import msgspec
import pytest

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.placement.carrier import Carrier
from enbanc.coordinator.prefix_cache.publisher import Publisher
from enbanc.domain.settings import Settings
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import Work
from enbanc.wire.reuse import Erased, Published, handle_of
from enbanc.wire.texts import Part, Sought
from enbanc.wire.window import Window
from enbanc.worker.texts import Texts
from tests.engine.rig import STEP_S, MadeUp, Rig

SIZE, SESSIONS, BYTES_A_STEP = 3000, 12, 1000
PING = None


def text_in(message):
    if isinstance(message, bytes):
        return sum(len(opening.prefix) for opening in Work.decode(message).opens)
    return len(message.data) if isinstance(message, Part) else 0


class Long(MadeUp):
    context = 10 * SIZE


class Thin(Rig):
    """Link 0 carries `BYTES_A_STEP` towards its server, first come, first served."""

    def __init__(self):
        self.carried, self.longest_queue, self.most_text = 0, 0, 0
        super().__init__((1, 1), models=[Long(0), Long(1)])
        self.requests = {}

    def connect(self, link):
        super().connect(link)
        if link == 0:
            self.wire, self.credit, self.window = deque(), 0, Window(500, 2000, 1 << 20, STEP_S)
            self.carrier = Carrier(self.window, 1, self.put)
            self.engine.attach(0, 0, 0, max_entries=1000, audits=True, carrier=self.carrier)
            self.ping()

    def open(self, session, size=SIZE, max_tokens=20):
        prompt = [1, 3 + len(self.requests), *([7, 9, 11] * size)[: size - 2]]
        self.requests[session] = prompt, Settings(seed=1, max_tokens=max_tokens, ignore_eos=True)
        self.engine.open(session, prompt, 0, self.requests[session][1], self.now)

    def ping(self):
        self.window.mark(self.now)
        self.wire.append((1, PING))

    def put(self, message):
        size = len(message if isinstance(message, bytes) else msgspec.msgpack.encode(message))
        self.wire.append((size, message))
        self.longest_queue = max(self.longest_queue, sum(size for size, _ in self.wire))
        self.most_text = max(self.most_text, sum(text_in(each) for _, each in self.wire))
        if self.window.wants_mark:
            self.ping()

    def turn(self):
        self.step()
        while self.down[0]:
            self.put(self.down[0].popleft())
        self.credit, arrived, scorer = self.credit + BYTES_A_STEP, [], self.scorers[0]
        while self.wire and self.wire[0][0] <= self.credit:
            size, message = self.wire.popleft()
            self.credit, self.carried = self.credit - size, self.carried + size
            arrived.append(message)
        self.credit *= bool(self.wire)
        for message in arrived:
            if message is PING:
                self.window.acknowledge(self.now + STEP_S)
            elif isinstance(message, Sought):
                self.carrier.hear(scorer.texts.seek(0, message))
            elif isinstance(message, Part):
                scorer.texts.add(0, message)
            elif isinstance(message, Erased):
                scorer.texts.erase(message.handles, set())
            else:
                scorer.receive(0, message)
        if self.carrier.carry():
            self.engine.want_batch()
        for link in (0, 1):
            self.score(link)
            self.deliver(link)

    def finish(self, between=lambda turn: None):
        for turn in range(2000):
            self.turn()
            if not self.engine.sessions:
                break
            between(turn)
        assert not self.halted
        assert self.written == {name: self.expected(*request) for name, request in self.requests.items()}


def test_a_session_writes_on_while_long_texts_cross_its_link():
    rig = Thin()
    rig.open("under way", 3, max_tokens=1000)
    for number in range(SESSIONS):
        rig.open(str(number))
    while len(rig.written) <= SESSIONS:
        before = len(rig.written["under way"])
        for _ in range(15):
            rig.turn()
        assert len(rig.written["under way"]) > before
    rig.engine.close("under way")
    del rig.requests["under way"], rig.written["under way"]
    rig.finish()
    assert rig.most_text <= 2000
    assert rig.longest_queue <= 4100


def test_a_link_that_fails_sooner_than_one_text_could_cross_it_makes_progress():
    rig = Thin()
    rig.open("long", 20 * BYTES_A_STEP, max_tokens=3)
    rig.finish(lambda turn: turn % 6 == 5 and rig.connect(0))


def test_a_coordinator_that_takes_over_sends_no_text_that_the_server_has():
    rig = Thin()
    for number in range(SESSIONS):
        rig.open(str(number), max_tokens=90)
    while len(rig.written) < SESSIONS:
        rig.turn()
    rig.engine, rig.carried = Engine(rig.roster, None), 0
    for link in (0, 1):
        rig.connect(link)
    for session, (prompt, settings) in rig.requests.items():
        rig.engine.open(session, prompt + rig.written[session], len(rig.written[session]), settings, rig.now)
    before = {session: len(tokens) for session, tokens in rig.written.items()}
    while any(len(rig.written[session]) == count < 90 for session, count in before.items()):
        rig.turn()
    assert rig.carried < SIZE
    rig.finish()


def test_another_text_under_the_same_handle_is_not_taken_for_its_start():
    rig = Thin()
    rig.open("long")
    rig.step()
    (handle,) = next(message for _, message in rig.wire if isinstance(message, Sought)).sizes
    rig.scorers[0].texts.keep(None, handle, bytes([5]) * 500)
    rig.finish()


def half_sent():
    rig = Thin()
    rig.open("long", 20 * BYTES_A_STEP, max_tokens=3)
    while rig.carried < 5 * BYTES_A_STEP:
        rig.turn()
    return rig


def kept(rig):
    return rig.scorers[0].texts.seek(9, Sought(1, {handle_of("long"): 1})).starts[handle_of("long")][0]


@pytest.mark.parametrize("closed", [True, False])
def test_a_deletion_in_the_middle_of_a_text_does_not_break_the_link(closed):
    """A pong comes before the next batch. The session stays open if its gateway's word is lost."""
    rig = half_sent()
    rig.put(Erased([handle_of("long")]))
    rig.carrier.erase([handle_of("long")])
    if closed:
        rig.engine.close("long")
        del rig.requests["long"]
        rig.open("next")
    rig.window.size += BYTES_A_STEP
    rig.carrier.carry()
    rig.finish()
    assert not kept(rig)


def test_a_text_that_waits_for_minutes_goes_on_where_it_was():
    rig = half_sent()
    rig.scorers[0].texts.tick(1000)
    rig.finish()
    assert rig.carried < 22 * BYTES_A_STEP


@pytest.mark.parametrize("end", [lambda rig: rig.engine.close("long"), lambda rig: rig.connect(0)])
def test_a_text_that_nobody_finishes_is_not_kept_for_ever(end):
    rig = half_sent()
    end(rig)
    rig.engine.close("long")
    for _ in range(20):
        rig.turn()
    rig.scorers[0].texts.tick(1000)
    assert not kept(rig)


def test_precedents_keep_within_the_window_and_arrive_whole_and_in_order():
    window, wire, texts, heard = (
        Window(2000, 2000, 2000, STEP_S),
        [],
        Texts(lambda _: iter(()), lambda *_: iter(())),
        [],
    )
    news = [Published(1, "a", bytes(range(256)) * 50), Published(1, "a"), Published(1, "b", b"short")]
    publisher = Publisher(window, wire.append)
    publisher.add(news)
    while wire:
        assert sum(len(each.data if isinstance(each, Part) else each.tokens) for each in wire) <= 2000
        for message in wire:
            if isinstance(message, Part):
                texts.add(0, message)
            else:
                heard.append(texts.complete_precedent(0, message))
        wire.clear()
        window.mark(0)
        window.acknowledge(STEP_S)
        publisher.carry()
    assert heard == news


def test_a_kept_text_goes_when_its_session_is_deleted_or_does_not_return():
    texts = Texts(lambda _: iter(()), lambda *_: iter(()))
    for handle in (1, 2, 3):
        texts.keep(None, handle, b"text")
    texts.erase([1], set())
    assert [texts.seek(0, Sought(1, {handle: 9})).starts[handle][0] for handle in (1, 2)] == [0, 4]
    texts.leave(0)
    texts.tick(121)
    assert [texts.seek(0, Sought(1, {handle: 9})).starts[handle][0] for handle in (2, 3)] == [0, 0]
    with pytest.raises(ProtocolError, match="missing"):
        texts.add(0, Part(1, 2, 4, b"more"))
