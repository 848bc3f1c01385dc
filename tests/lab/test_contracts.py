import itertools
import math
import statistics

import numpy as np
import pytest

from enbanc.forest.prefixes import shared_length
from enbanc.lab.bench import prefill
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.contracts import Contracts
from enbanc.lab.bench.gauges import Usage
from enbanc.lab.bench.load import Played, Timing
from enbanc.lab.bench.report import assemble, waits
from enbanc.lab.bench.workloads import Unread
from enbanc.lab.conditions import Conditions, Firm
from enbanc.lab.sim import run
from enbanc.lab.sim.world import Scenario
from enbanc.models.standins import standin_tokenizer
from tests.lab.test_sim import certain


@pytest.fixture(scope="module")
def precedents():
    return run.precedents()


def test_it_has_its_documented_shape(precedents):
    contracts = Contracts(1, precedents)
    visits = [list(contracts.visit(number, 0)) for number in range(600)]
    firsts, later = [visit[0] for visit in visits], [each for visit in visits for each in visit[1:]]
    assert [next(contracts.requests(lane)).at_s for lane in (0, 75, contracts.lanes - 1)] == [0, 60, 119.2]
    sizes = [first.unread.end - 30 for first in firsts]
    assert statistics.median(sizes) == pytest.approx(8000, rel=0.12)
    assert statistics.stdev(map(math.log, sizes)) == pytest.approx(1, abs=0.1)
    assert (min(sizes), max(sizes)) == (1000, 100_000)
    assert {len(visit) for visit in visits} == {3, 4, 5, 6}
    assert len({first.user for first in firsts}) == len({first.body["prompt"][:8] for first in firsts}) == 600
    assert {first.after_s for first in firsts} == {0}
    assert np.percentile([x.after_s for x in later], [0, 50, 100]) == pytest.approx([5, 12.5, 20], abs=0.5)
    assert statistics.mean(not each.unread.sent_before for each in later) == pytest.approx(0.1, abs=0.02)
    assert {each.body["max_tokens"] for each in later} == {3200}
    assert statistics.median(each.stop_at for each in later) == pytest.approx(200, rel=0.1)


def test_what_it_calls_unread_is_what_the_tokenizer_finds_new(precedents):
    contracts, edits = Contracts(2, precedents), 0
    for number in range(30):
        before = np.zeros(0, np.int32)
        for request in contracts.visit(number, 0):
            unread, prompt = request.unread, request.body["prompt"]
            if unread.end > 10_000:
                break
            tokens = np.array(standin_tokenizer().encode(prompt), np.int32)
            found = shared_length(before, tokens), len(tokens)
            assert (unread.start, unread.end) == pytest.approx(found, abs=2)
            assert not unread.sent_before or 0 < unread.end - unread.start < 30
            edits += len(before) > 0 and not unread.sent_before
            before = tokens
    assert edits >= 3


def attempt(submitted, first, unread, outcome="finished"):
    times = {"submitted": submitted, "first": first, "last": first, "ended": 30}
    return Attempt(lane=0, user="her", body={"prompt": ""}, outcome=outcome, unread=unread, **times)


def test_reading_is_judged_by_the_slowest_firm_and_over_the_window_alone():
    conditions = Conditions((Firm(position_us=10), Firm(position_us=60, pair_ns=2.5)))
    whole, edited = Unread(0, 100_001, False), Unread(80_000, 100_001, False)
    assert prefill.own_reading_s(whole, conditions) == pytest.approx(6 + 12.5, rel=1e-4)
    assert prefill.own_reading_s(edited, conditions) == pytest.approx(1.2 + 4.5, rel=1e-4)
    again = attempt(12, 12.5, Unread(100_000, 100_031, True))
    records = [attempt(0.25, 19.75, whole), attempt(10, 22.4, edited), again]
    found = prefill.measure(records, (10, 25), 77_033, conditions)
    assert list(prefill.lines(found)) == [
        "  text sent before (1): p50 0.50 s, p90 0.50 s, p99 0.50 s",
        "  text new or edited (2): p50 19.50 s, p90 19.50 s, p99 19.50 s",
        "  new or edited, less 1 s, over its own reading: p50 2.00, p90 2.00",
        "tokens read by a firm: 77,033, or 1.100 times the fewest possible (70,030)",
    ]
    refused = prefill.measure([attempt(11, None, whole, "refused")], (10, 25), 0, conditions)
    assert (refused.new_s.p50, refused.fewest) == (math.inf, 0)


def test_the_longest_pauses_are_shown_with_their_times():
    record = attempt(0, None, None)
    for now in 1, 2, 4.5, 5:
        record.receive([7], now, (0, 30))
    report = assemble({"killed": "firm-00/1", "killed_at_s": 2.1}, 3, Played([record], 0), Usage(), 0, [])
    assert list(waits(report))[-2:] == ["  longest of all: 2.50 s at 2.0", "  killed: firm-00/1 at 2.1"]


def test_a_simulated_lawyer_thinks_between_requests_and_her_contract_is_read_once(precedents):
    scenario = Scenario(Conditions((Firm(pass_ms=20, position_us=60),) * 3), Timing(0, 45, 5), coordinators=1)
    workload = Contracts(1, precedents, lanes=1)
    report, _ = run.play(scenario, certain(3), workload)
    first, second = report.sessions[:2]
    thought_s = second.submitted - first.submitted - first.tokens / first.speed
    assert thought_s == pytest.approx(next(itertools.islice(workload.requests(0), 1, None)).after_s)
    assert report.reading.read == pytest.approx(report.reading.fewest, rel=0.03)
