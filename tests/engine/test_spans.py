"""Each coordinator keeps to a few of every firm's servers, and together they load all alike."""

import random

import numpy as np
import pytest

from enbanc.coordinator.placement.homes import CHECK_EVERY
from enbanc.coordinator.placement.loads import Loads, fit_span
from enbanc.domain.settings import Settings
from enbanc.forest.work import Tagged, Work
from enbanc.wire.link import Load
from enbanc.wire.reuse import handle_of
from enbanc.wire.spans import Affinity, Bid, Span, choose, span_of
from tests.engine.rig import Rig
from tests.engine.test_copies import PROMPT
from tests.engine.test_homes import NO_COPIES, held, table


class Consortium:
    """A gateway and its coordinators, of which only the choices are real."""

    def __init__(self, servers, lags):
        self.servers, self.lags = table(servers), lags
        self.sessions, self.open = np.zeros(self.servers.shape), []

    def start(self, affinity):
        counts = {str(n): sum(owner == n for owner, _ in self.open) for n in range(len(self.lags))}
        spans = [span_of(name, counts) for name in counts]
        fitted = [fit_span(self.servers, span) for span in spans]
        owner = choose([*map(Bid, counts.values(), self.lags, fitted)], affinity)
        homes = Loads(self.servers, self.sessions, spans[owner]).choose(*affinity)
        self.open.append((owner, homes))
        return homes.tolist()

    def play(self, rng, sessions=400):
        for _ in range(4 * sessions):
            if len(self.open) == sessions:
                self.sessions[np.arange(len(self.servers)), self.open.pop(0)[1]] -= 1
            self.start(Affinity(rng.random(), rng.choice([0, 0.05, 0.3])))


@pytest.mark.parametrize("servers", [(4, 4), (2, 2), (3, 4)])
@pytest.mark.parametrize("lags", [[0], [0] * 3, [0] * 6, [0.01, *[0] * 5], [0] * 13], ids=str)
def test_coordinators_keep_to_few_servers_load_all_alike_and_bring_a_retry_back(servers, lags):
    consortium, rng = Consortium(servers, lags), random.Random(0)
    consortium.play(rng)
    for firm, count in enumerate(servers):
        loads = consortium.sessions[firm, :count]
        assert loads.max() <= 1.15 * loads.mean()
        links = {(owner, homes[firm]) for owner, homes in consortium.open}
        assert len(links) <= 1.25 * (len(lags) + count)
    for position in np.arange(0.01, 1, 0.05):
        assert consortium.start(Affinity(position, 0.3)) == [int(position * count) for count in servers]


def test_a_coordinator_that_lags_gets_fewer_sessions_even_of_those_at_its_own_servers():
    consortium = Consortium((4,), [0.01, 0, 0, 0])
    consortium.play(random.Random(0))
    assert sum(owner == 0 for owner, _ in consortium.open) < 60


def test_a_session_leaves_the_span_only_at_a_firm_whose_server_there_is_slow_or_full():
    sessions = np.array([[50.0, 0, 0, 0]] * 3)
    loads = Loads(table([4, 4, 4], token_s=(60e-6, 20e-6, 20e-6, 20e-6)), sessions, Span(0, 0.25))
    takers = np.ones((3, 4), np.bool_)
    takers[2, 0] = False
    assert (loads.choose(0.9, 0.3, takers) == 0).tolist() == [False, True, False]


def start(rig, seeds, length=40):
    requests = {str(seed): Settings(seed=seed, max_tokens=length, ignore_eos=True) for seed in seeds}
    for session, request in requests.items():
        rig.engine.open(session, PROMPT, 0, request, rig.now)
        rig.engine.tag(session, Tagged(handle_of(session), [1 << 31 | 1 << 30]))
    return requests


def test_a_server_is_sent_nothing_while_it_holds_no_session_and_only_the_tags_of_its_own():
    rig = Rig((1, 2), servers=4, tuning=NO_COPIES)
    requests = {}
    for span, links in (Span(0.75, 1), {3, 7}), (Span(0, 0.25), {0, 4}):
        rig.engine.keep_to(span)
        requests |= start(rig, range(len(requests), len(requests) + 6))
        rig.run(steps=6)
        assert {link for link in range(8) if held(rig, link)} == {3, 7} | links
    assert not any(rig.down[link] for link in (1, 2, 5, 6))
    rig.step()
    rig.engine.tag("4", late := Tagged(handle_of("4"), [5], expendable=True))
    rig.engine.close("4")
    rig.run(steps=16, links=())
    assert {link for link in range(8) for x in rig.down[link] if late in Work.decode(x).tags} == {3, 7}
    assert not any(rig.down[link] for link in (1, 2, 5, 6))
    rig.run()
    del requests["4"], rig.written["4"]
    assert rig.written == {name: rig.expected(PROMPT, each) for name, each in requests.items()}


def test_a_server_that_is_asked_nothing_can_still_say_that_it_is_leaving():
    rig = Rig((1,), servers=2, tuning=NO_COPIES)
    rig.run(steps=3)
    rig.engine.overhear(1, Load(leaving=True))
    start(rig, range(6))
    rig.step()
    rig.score(0)
    assert len(held(rig, 0)) == 6


def test_every_firm_checks_one_session_in_a_hundred():
    rig, checks = Rig((1,) * 7, servers=2, tuning=NO_COPIES), np.zeros(7)
    for seed in range(2 * CHECK_EVERY):
        start(rig, [seed])
        rig.step()
        for link in range(14):
            rig.score(link)
            rig.deliver(link)
        checks += [len(held(rig, 2 * firm) & held(rig, 2 * firm + 1)) for firm in range(7)]
        rig.engine.close(str(seed))
        rig.run(steps=1)
    assert checks.tolist() == [2] * 7
