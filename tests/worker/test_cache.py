"""The prefix cache under a real engine, with a model whose answers depend on the states that it is given."""

import gc
import random
import weakref
import zlib

import numpy as np
import pytest

from enbanc.domain.settings import Settings
from enbanc.forest import varint
from enbanc.forest.work import Tagged
from enbanc.wire.reuse import IDLE_S, Erased, Published, handle_of
from enbanc.worker.cache import Bounds, Caches, run_chores
from enbanc.worker.scorer import Scorer
from tests.engine.rig import VOCABULARY, MadeUp, Rig

ADA, BOB = 1, 2


class Stateful(MadeUp):
    """A token's state is a checksum of its prefix. It counts every state that it has to work out."""

    state_bytes, read_tokens = 8, 64

    def __init__(self, style):
        super().__init__(style)
        self.held, self.computed = {}, 0

    def states(self, handle, prefix):
        held, states = self.held.setdefault(handle, {}), [0]
        for token in prefix.tolist():
            if (states[-1], token) not in held:
                held[states[-1], token] = zlib.crc32(np.int32(token).tobytes(), states[-1]) >> 1
                self.computed += 1
            states.append(held[states[-1], token])
        return states[1:]

    def probabilities(self, handle, prefix):
        return MadeUp.probabilities(self, handle, self.states(handle, prefix)[-1:])

    def read(self, handle, prefix):
        self.states(handle, prefix)

    def forget(self, handle):
        self.held.pop(handle, None)

    def save(self, handle, prefix, start):
        return np.array(self.states(handle, prefix)[start:], np.int64)

    def restore(self, handle, prefix, states):
        joined = np.concatenate(states).tolist()
        self.held[handle] = dict(zip(zip([0, *joined], prefix.tolist(), strict=False), joined, strict=True))


def text(seed, length):
    return random.Random(seed).choices(range(3, VOCABULARY.size), k=length)


class Firms(Rig):
    """Two firms. `charged` is the tokens for which the first server's passes were made to last."""

    def __init__(self, bounds=None, model=Stateful, **options):
        self.bounds, self.charged, self.asked, self.reused = bounds or Bounds(), 0, {}, {}
        super().__init__((1, 2), models=[model(0), model(1)], drafter=MadeUp(9), draft_tokens=1, **options)
        for link in range(len(self.scorers)):
            self.crash(link)

    @property
    def caches(self):
        return self.scorers[0].caches

    def crash(self, link):
        self.engine.detach(link)
        self.scorers[link] = Scorer(max_entries=self.max_entries, audits=True, caches=Caches(self.bounds))
        self.connect(link)

    def tell(self, news):
        for scorer in self.scorers:
            scorer.caches.hear(news)

    def publish(self, name, tokens):
        news = Published(0, name, varint.pack(np.array(tokens, np.int64)))
        for link, scorer in enumerate(self.scorers):
            scorer.caches.publish(0, self.models[link // self.servers], news)

    def start(self, name, prompt, user=ADA, length=6):
        self.asked[name] = prompt, Settings(seed=len(self.asked), max_tokens=length, ignore_eos=True)
        self.engine.open(name, prompt, 0, self.asked[name][1], self.now)
        self.engine.tag(name, Tagged(handle_of(name), [user]))

    def write(self, name, prompt, user=ADA, length=6):
        """Run a session to its end, and return the tokens that it reused."""
        self.start(name, prompt, user, length)
        self.settle()
        return self.reused.get(handle_of(name), 0)

    def score(self, link):
        """As a worker's loop does: a pass if there is one, or else the cache's own work."""
        scorer = self.scorers[link]
        while self.down[link]:
            scorer.receive(0, self.down[link].popleft())
        if work := scorer.next_pass():
            tokens = work.tokens
            self.up[link] += [answer.payload for answer in work.finish(work.run())]
        else:
            tokens = scorer.caches.read_precedents(0).tokens
            run_chores(scorer.caches.take_chores())
        if link == 0:
            self.charged += tokens
            self.reused |= scorer.caches.take_reused().get(0, {})
            assert scorer.caches.use.kept <= self.bounds.tokens
            assert not scorer.caches.check()

    def settle(self):
        self.run()
        for _ in range(30):
            self.step()
            for link in range(len(self.scorers)):
                self.score(link)
                self.deliver(link)

    def check(self):
        """Every token is the reference's, and no time was waived for a token that had to be worked out."""
        assert getattr(self.models[0], "computed", 0) <= self.charged or self.servers > 1
        self.models = [type(model)(model.style) for model in self.models]
        for name, (prompt, settings) in self.asked.items():
            assert self.written[name] == self.expected(prompt, settings)[: len(self.written[name])]


def test_a_retry_and_a_continuation_read_only_what_is_new():
    firms, prompt = Firms(), text(1, 200)
    assert firms.write("first", prompt, length=40) == 0
    before = firms.models[0].computed
    assert firms.write("retry", prompt) == 199
    assert firms.write("edit", prompt + firms.written["first"][:30] + [0, 0, 0]) == 230
    assert firms.write("shorter", prompt[:90]) == 89
    assert firms.models[0].computed - before < 150
    assert firms.models[0].held == {}
    assert [len(tokens) for tokens in firms.written.values()] == [40, 6, 6, 6]
    firms.check()


def test_another_user_pays_the_same_whether_or_not_the_text_is_cached():
    costs = []
    for earlier in text(1, 200), text(2, 200):
        firms = Firms()
        firms.write("hers", earlier)
        before, kept = firms.charged, firms.caches.use.kept
        assert firms.write("his", text(1, 200), BOB) == 0
        costs.append((firms.caches.use.kept - kept, firms.charged - before >= 200))
    assert costs == [(205, True)] * 2


def test_alternatives_that_arrive_together_are_read_once():
    firms = Firms()
    for name in "abc":
        firms.start(name, text(1, 300))
    firms.settle()
    assert sum(firms.reused.values()) == 2 * 299
    assert firms.charged - firms.engine.counters["nodes"] < 310
    firms.check()


@pytest.mark.parametrize("order", ["still open", "closed in the same step", "closed before"])
def test_a_cancelled_session_is_reused_however_its_end_and_the_next_start_fall(order):
    firms = Firms()
    firms.start("first", text(1, 200), length=50)
    while len(firms.written["first"]) < 30:
        firms.run(steps=5)
    if order != "still open":
        firms.engine.close("first")
    if order == "closed before":
        firms.settle()
    assert firms.write("next", text(1, 200) + firms.written["first"][:20] + [0]) == 220
    firms.check()


@pytest.mark.parametrize("bounds", [Bounds(tokens=450), Bounds(state_bytes=450 * 8)])
def test_a_shared_start_counts_once_and_the_idlest_session_makes_room(bounds):
    firms = Firms(bounds)
    for name in "abc":
        firms.write(name, text(1, 200), length=1)
    firms.write("d", text(2, 200), length=1)
    assert firms.caches.use.kept == 400
    assert firms.write("e", text(1, 200), length=1) == 199
    firms.write("f", text(3, 200), length=1)
    assert firms.write("g", text(1, 200), length=1) == 199
    assert firms.write("h", text(2, 200), length=1) == 0
    firms.check()


def test_expendable_sessions_make_room_before_idler_ones():
    firms = Firms(Bounds(tokens=450))
    firms.write("his", text(1, 200), BOB, length=1)
    for number in range(2, 6):
        firms.start(name := str(number), text(number, 200), length=1)
        firms.engine.tag(name, Tagged(handle_of(name), [ADA], expendable=True))
        firms.settle()
    assert firms.write("her last again", text(5, 200), length=1) == 199
    assert firms.write("his again", text(1, 200), BOB, length=1) == 199
    firms.check()


def test_deleting_a_session_drops_what_no_other_session_has():
    firms = Firms()
    firms.write("a", text(1, 100) + [0] * 100, length=1)
    firms.write("b", text(1, 100) + [1] * 50, length=1)
    firms.tell(Erased([handle_of("a")]))
    assert firms.caches.use.kept == 150
    firms.start("c", text(1, 100) + [0] * 100, length=150)
    firms.run(steps=20)
    assert firms.reused[handle_of("c")] == 100
    firms.tell(Erased([handle_of("b"), handle_of("c")]))
    firms.tell(Tagged(handle_of("c"), [ADA]))
    firms.engine.close("c")
    firms.settle()
    assert (firms.caches.use.kept, firms.models[0].held) == (0, {})
    firms.check()


def test_an_entry_expires_once_it_has_been_idle():
    firms = Firms()
    firms.write("a", text(1, 100), length=1)
    firms.caches.tick(IDLE_S - 1)
    firms.write("b", text(2, 60), length=1)
    assert firms.caches.use.kept == 160
    firms.caches.tick(IDLE_S)
    assert firms.caches.use.kept == 60


def test_published_texts_are_warm_for_everybody_and_never_evicted():
    firms = Firms(Bounds(tokens=300))
    firms.publish("lease", text(1, 150))
    firms.publish("long lease", text(1, 200))
    firms.publish("no room", text(2, 150))
    firms.settle()
    assert firms.charged == 200
    assert firms.write("a", text(2, 150)) == 0
    assert firms.write("b", text(2, 150), BOB) == 0
    assert firms.write("c", text(1, 200) + [0] * 150, BOB) == 200
    assert firms.write("d", text(1, 120) + [0] * 30) == 120
    use = firms.caches.use
    assert (use.published, use.warm_precedents, use.cold_precedents) == (200, 2, 1)
    firms.publish("long lease", [])
    firms.settle()
    assert firms.write("e", text(1, 200), 3) == 150
    assert firms.write("f", [*text(2, 150), 0], 3) == 150
    firms.check()


def test_a_dispute_has_the_published_texts_read_again():
    firms = Firms()
    sound = firms.models[0].save
    firms.models[0].save = lambda *arguments: sound(*arguments) + 1
    firms.publish("lease", text(1, 150))
    firms.settle()
    firms.models[0].save = sound
    firms.caches.forget_sessions()
    firms.settle()
    assert firms.write("a", text(1, 160)) == 150
    firms.check()


def test_a_busy_server_still_reads_the_published_texts():
    firms = Firms()
    firms.start("busy", text(1, 20), length=120)
    firms.publish("lease", text(2, 20))
    while firms.engine.sessions:
        firms.step()
        for link in range(2):
            Rig.score(firms, link)
            firms.deliver(link)
    assert firms.caches.use.warm_precedents == 1


def test_a_model_that_the_server_has_dropped_is_not_kept_alive():
    firms = Firms()
    firms.publish("lease", text(1, 50))
    firms.write("ended", text(2, 50))
    firms.start("open", text(2, 60), length=100)
    firms.run(steps=5)
    firms.scorers[0].detach(0)
    caches, model = firms.caches, weakref.ref(firms.models[0])
    del firms
    caches.keep_only(set())
    caches.tick(60)
    run_chores(caches.take_chores())
    gc.collect()
    assert (model(), caches.use.kept) == (None, 0)


def test_nothing_is_waived_for_a_model_that_cannot_share():
    firms = Firms(model=MadeUp)
    firms.publish("lease", text(1, 200))
    assert [firms.write(name, text(1, 200)) for name in "ab"] == [0, 0]
    assert (firms.charged > 400, firms.caches.use.kept) == (True, 0)
    firms.check()


def test_nothing_is_waived_for_states_that_could_not_be_saved():
    class Forgetful(Stateful):
        def save(self, handle, prefix, start):
            raise MemoryError

    firms = Firms(model=Forgetful)
    assert [firms.write(name, text(1, 200)) for name in "ab"] == [0, 0]
    firms.check()


@pytest.mark.parametrize(("seed", "servers"), [(0, 1), (1, 1), (2, 2)])
def test_hits_misses_evictions_and_crashes_change_no_token(seed, servers):
    rng, firms = random.Random(seed), Firms(Bounds(tokens=300), servers=servers)
    texts = [text(1, 80), text(1, 40) + text(2, 40), text(3, 80)]
    for number in range(40):
        prompt = rng.choice(texts)[:250]
        firms.start(
            name := str(number), [*prompt[: rng.randint(30, len(prompt))], 0], rng.choice([ADA, BOB]), 12
        )
        firms.run(seed=number, steps=rng.choice([0, 3, 30]))
        texts.append(firms.asked[name][0] + firms.written[name])
        match rng.randrange(9):
            case 0:
                firms.crash(rng.randrange(len(firms.scorers)))
            case 1:
                firms.engine.detach(link := rng.randrange(len(firms.scorers)))
                firms.connect(link)
            case 2:
                firms.engine.close(name)
            case 3:
                firms.tell(Erased([handle_of(rng.choice(list(firms.asked)))]))
            case 4:
                firms.publish(rng.choice("pq"), rng.choice([[], *texts[:3]]))
    firms.settle()
    assert len(firms.reused) > 10
    assert sum(len(tokens) == 12 for tokens in firms.written.values()) > 30
    firms.check()
