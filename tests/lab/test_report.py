from typing import Any

import pytest

from enbanc.domain.masks import RULE, Mask, Masking, Terms
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.gauges import Usage
from enbanc.lab.bench.load import Played, Timing
from enbanc.lab.bench.report import assemble, lines
from enbanc.lab.bench.sessions import summarize
from enbanc.lab.bench.verify import difference


def record(**fields: Any) -> Attempt:
    usual = {"submitted": 10, "first": 11, "last": 20, "ended": 21, "outcome": "finished", "text": ["ab"]}
    body = {"prompt": "p", "max_tokens": 400}
    return Attempt(lane=0, user="u", body=body, **{**usual, "tokens": list(range(100)), **fields})


def test_speed_runs_from_submitting_to_the_last_token() -> None:
    session = summarize(record())
    assert (session.speed, session.first_token) == (10, 1)


def test_an_unfinished_session_pays_for_its_last_silence() -> None:
    session = summarize(record(outcome="unfinished", ended=30))
    assert (session.speed, session.longest_pause, session.length) == (5, 10, 400)


def test_a_blind_session_counts_only_what_it_wanted_and_is_compared_as_far_as_it_got() -> None:
    session = summarize(record(stop_at=90))
    assert (session.speed, session.length, session.tokens) == (9, 90, 90)
    assert summarize(record(stop_at=150, outcome="unfinished")).length == 150
    assert difference(record(stop_at=90), list(range(100)), "abc") is None
    assert "token 99" in str(difference(record(stop_at=90), [*range(99), 0], "abc"))


@pytest.mark.parametrize("outcome", ["refused", "failed", "wrong"])
def test_a_session_that_was_not_served_counts_as_zero(outcome: str) -> None:
    records = [record(outcome=outcome)] * 2 + [record()] * 148
    report = assemble({}, 24, Played(records, 0), Usage(), 0, [])
    assert list(lines(report))[-1] == "slowest 1%: 0.00 tokens/s"
    assert report.median == 10
    assert len(report.wrong) == (2 if outcome == "wrong" else 0)


def test_a_refusal_is_an_endless_wait_for_the_first_token() -> None:
    records = [record(outcome="refused", first=None)] * 2 + [record()] * 148
    report = assemble({}, 24, Played(records, 0), Usage(), 0, [])
    assert "first token: p50 1.00 s, p99 inf s" in lines(report)


def test_every_session_alive_in_the_window_counts() -> None:
    lives = [(0, 19), (0, 21), (0, None), (109, 500), (111, 112)]
    counted = [Timing(20, 90).counts(record(submitted=start, ended=end)) for start, end in lives]
    assert counted == [False, True, True, True, False]


def test_a_masked_session_is_compared_with_the_real_words_put_back() -> None:
    masking, tokens = Masking("p", (), (Mask("[Party 1]", "Quillon"),), Terms(), rule=RULE), list(range(100))
    assert difference(record(masking=masking, text=["Quillon pays"]), tokens, "[Party 1] pays") is None
    assert "text" in str(
        difference(record(masking=masking, text=["[Party 1] pays"]), tokens, "[Party 1] pays")
    )
    assert "token 99" in str(difference(record(masking=masking), [*tokens[:99], 0], "ab"))


def test_any_difference_from_the_reference_is_found() -> None:
    tokens = list(range(100))
    assert difference(record(), tokens, "ab") is None
    assert difference(record(outcome="unfinished"), tokens, "abc") is None
    assert "text" in str(difference(record(), tokens, "abc"))
    assert "token 99" in str(difference(record(), [*tokens[:99], 0], "ab"))
    assert "token 100" in str(difference(record(), [*tokens, 0], "ab"))
