"""A server that is lastingly slow is sent fewer drafts, and one that stalls is not."""

import pytest

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.slowness import price_slow_servers
from enbanc.domain.settings import Settings
from enbanc.tuning import Tuning
from enbanc.wire.scores import Head
from tests.engine.rig import MadeUp, Rig


def price_after(lags_s, quickest_s=0.05, backlog_s=0.0):
    """The last of three servers' price, when its answers took these times and the others' 0.1 s."""
    sources = [Source(firm, quickest_s=0.05) for firm in range(3)]
    sources[-1].quickest_s = quickest_s
    for serial, lag_s in enumerate(lags_s):
        for source in sources:
            last = source is sources[-1]
            source.lag.asked(serial, serial)
            head = Head(0, serial, b"", serial, backlog_s=backlog_s * last)
            source.lag.answered(head, serial + (lag_s if last else 0.1))
        price_slow_servers(sources, 0.1, 0.1, Tuning())
    return sources[-1].price


def test_only_a_lasting_excess_of_work_has_a_price():
    assert price_after([0.1] * 10 + [0.9, 0.9, 0.1]) == 0
    assert price_after([0.4] * 80, quickest_s=0.35) == 0
    assert price_after([0.34] * 80) == pytest.approx(0.75, abs=0.01)
    assert price_after([0.1] * 80, backlog_s=0.24) == pytest.approx(0.75, abs=0.01)


def test_a_slow_firm_scores_few_drafts_that_lose_and_every_token_is_right():
    rig, scored = Rig((5, 5, 5, 1), drafter=MadeUp(9), answer_s=0.02), [0] * 4
    requests = {str(seed): Settings(seed=seed, max_tokens=300, ignore_eos=True) for seed in range(3)}
    for session, request in requests.items():
        rig.engine.open(session, [1, 7], 0, request, 0)
    for step in range(5000):
        rig.step()
        for link in range(4 if step % 8 == 0 else 3):
            before = rig.engine.counters["lists"]
            rig.deliver(link)
            rig.score(link)
            scored[link] += rig.engine.counters["lists"] - before
        if not rig.engine.sessions:
            break
    assert rig.written == {name: rig.expected([1, 7], each) for name, each in requests.items()}
    assert 900 <= scored[3] < scored[0] / 2
