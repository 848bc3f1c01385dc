"""A firm that is lastingly slow is sent fewer drafts, and one that stalls is not."""

import pytest

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.slowness import Slowness
from enbanc.domain.settings import Settings
from enbanc.forest.scores import Head
from enbanc.tuning import Tuning
from tests.engine.rig import MadeUp, Rig


def prices_after(rounds, quickest_s=0.05, backlog_s=0.0, servers=1, part=None):
    """The servers' prices at three firms. A round gives each one's time for an answer, or the last one's."""
    sources = [
        Source(firm, quickest_s=0.05, part=part or 1 / servers) for firm in range(3) for _ in range(servers)
    ]
    sources[-1].quickest_s, slowness = quickest_s, Slowness(3, Tuning())
    for serial, lags_s in enumerate(rounds):
        for source, lag_s in zip(sources, lags_s if servers > 1 else (0.1, 0.1, lags_s), strict=True):
            source.lag.asked(serial, serial)
            head = Head(0, serial, b"", serial, backlog_s=backlog_s * (source is sources[-1]))
            source.lag.answered(head, serial + lag_s)
        slowness.review(sources, 0.1, 0.1)
    return [source.price for source in sources]


def test_only_a_lasting_excess_of_work_has_a_price():
    assert prices_after([0.4] * 80, quickest_s=0.35) == [0, 0, 0]
    assert prices_after([0.365] * 80) == pytest.approx([0, 0, 0.75], abs=0.01)
    assert prices_after([0.1] * 80, backlog_s=0.265) == pytest.approx([0, 0, 0.75], abs=0.01)


def test_neither_the_backlog_of_a_stall_nor_the_usual_spread_has_a_price():
    assert prices_after([0.1] * 10 + [0.9, 0.6, 0.5, 0.4, 0.3, 0.3, 0.2, 0.2, 0.15]) == [0, 0, 0]
    assert prices_after([0.1] * 10 + [0.9, 0.9, 0.1]) == [0, 0, 0]
    assert prices_after([0.12] * 80) == [0, 0, 0]


def test_a_huge_backlog_that_soon_goes_leaves_no_high_price():
    assert 0 < prices_after([0.3] * 14 + [6] * 3 + [0.1] * 3)[-1] < 0.6


def test_a_slow_server_raises_its_firms_price_only_while_no_twin_scores_its_sessions_too():
    rounds = [(0.1,) * 5 + (0.8,)] * 80
    assert prices_after(rounds, servers=2)[-1] > 0.5
    assert prices_after(rounds, servers=2, part=1) == [0] * 6


def test_a_group_that_is_busy_at_every_firm_makes_no_firm_slow():
    assert prices_after([(0.1, 0.5) * 3] * 80, servers=2) == [0] * 6


def scored_beside_a_slow_firm(answer_s):
    """Each firm's lists for 900 tokens, all of which are right. The last firm answers one round in eight."""
    rig, scored = Rig((5, 5, 5, 1), drafter=MadeUp(9), answer_s=answer_s), [0] * 4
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
    return scored


def test_a_slow_firm_scores_under_half_as_much_as_firms_that_have_time_for_wide_trees():
    scored = scored_beside_a_slow_firm(answer_s=0.04)
    assert 900 <= scored[3] < scored[0] / 2


def test_a_slow_firm_scores_few_drafts_that_lose_and_every_token_is_right():
    lost = [count - 900 for count in scored_beside_a_slow_firm(answer_s=0.02)]
    assert 0 <= lost[3] < 0.4 * lost[0] < 600
