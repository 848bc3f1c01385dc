"""The simulator, on small clusters whose speed can be worked out by hand."""

from dataclasses import replace

import numpy as np
import pytest

from enbanc.decoding.codes import code_of
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.sessions import summarize
from enbanc.lab.bench.workloads import Request
from enbanc.lab.conditions import Conditions, Drafter, Firm, reference
from enbanc.lab.sim import run
from enbanc.lab.sim.nodes import Costs
from enbanc.lab.sim.outages import Outage
from enbanc.lab.sim.roofline import roofline
from enbanc.lab.sim.trace import CANDIDATES
from enbanc.lab.sim.world import Scenario, World
from enbanc.models.standins import standin_tokenizer, trigram_drafter

FREE = Costs(**dict.fromkeys(Costs.__dataclass_fields__, 0))
FIRM = Firm(rtt_ms=30, pass_ms=20, position_us=100)


class Same:
    """Every lane asks for 100 tokens, again and again."""

    users = ("a",)

    def __init__(self, lanes):
        self.lanes = lanes

    def requests(self, lane, last_output):
        while True:
            yield Request(0, str(lane), {"prompt": "", "max_tokens": 100})


def certain(firms):
    """A recording in which the firms and the drafter always agree."""
    codes = np.zeros((firms + 1, 512, CANDIDATES), np.uint16)
    codes[..., 0] = code_of(0.5)
    return codes


def speeds(lanes=1, firm=FIRM, codes=None, drafter=None, **options):
    conditions = Conditions((firm,) * 3, drafter=drafter or Drafter())
    scenario = Scenario(conditions, Timing(3, 6, 9), coordinators=1, costs=FREE, speed_floor=0, **options)
    records, _ = World(scenario, certain(3) if codes is None else codes, standin_tokenizer()).play(
        Same(lanes)
    )
    return np.array([summarize(record).speed for record in records if record.outcome == "finished"])


def test_lockstep_takes_a_round_trip_a_pass_and_a_probe_for_each_chain():
    round_s = 0.03 + 0.02 + 5 * 100e-6 + 0.02 + 3 * 100e-6
    assert speeds(policy="lockstep", draft_tokens=4) == pytest.approx(5 / round_s, rel=0.01)


def test_a_wrong_drafter_learns_nothing_from_the_order_of_the_candidates():
    codes = certain(3)
    codes[-1, :, :2] = code_of(0.1), code_of(0.5)
    assert speeds(codes=codes, policy="lockstep", draft_tokens=4) == pytest.approx(1 / 0.0708, rel=0.01)


def test_the_planner_keeps_the_firms_nearly_full_and_stays_under_the_roofline():
    best = roofline(Scenario(Conditions((FIRM,) * 3), costs=FREE), certain(3), 40, 0, 100).speed
    assert best < 1 / (40 * 100e-6)
    assert 0.75 * best < np.median(speeds(40)) < 1 / (40 * 100e-6)


def test_the_roofline_has_copies_read_only_what_their_port_cannot_carry():
    def best(servers, **options):
        firm = Firm(rtt_ms=30, pass_ms=20, position_us=100, servers=servers, **options)
        return roofline(Scenario(Conditions((firm,) * 3), costs=FREE), certain(3), 40 * servers, 1, 100).speed

    stalls = {"stalls_per_s": 0.1, "stall_ms": (8000, 9000)}
    none, slow, quick = (best(2, lan_gbit_s=rate, **stalls) for rate in (0, 5, 25))
    assert 1.2 * none < slow < quick / 1.2
    assert quick == pytest.approx(best(1))


def test_the_same_seed_gives_the_same_run_and_stalls_slow_it():
    firm = Firm(rtt_ms=30, pass_ms=20, stall_rate=0.05, stall_ms=(200, 800))
    first, again, other = (speeds(4, firm, seed=seed).tolist() for seed in (1, 1, 2))
    assert first == again != other
    assert min(first) < min(speeds(4, Firm(rtt_ms=30, pass_ms=20))) / 2


@pytest.mark.heavy
def test_a_recording_of_the_stand_ins_replays_with_the_drafters_real_acceptance():
    scenario = Scenario(reference(3), Timing(10, 5, 2), coordinators=2)
    outcome = run.simulate(run.Trial("peak", 40, trigram_drafter(), scenario))
    assert outcome.report.acceptance == pytest.approx(0.72, abs=0.03)
    assert min(outcome.account_s.values()) >= 0
    assert 1 / sum(outcome.account_s.values()) == pytest.approx(outcome.report.total_tokens_s / 40)
    assert list(run.lines([outcome]))[-1].startswith("slowest 1%: ")


def test_a_drafter_adds_a_token_for_each_pass_while_the_firms_verify():
    assert 0.8 / 0.01 < np.median(speeds(drafter=Drafter(pass_ms=10))) < 1 / 0.01


def test_a_drafter_that_is_slower_than_the_firms_costs_nothing():
    assert np.median(speeds(drafter=Drafter(pass_ms=300))) > 0.99 * np.median(speeds(draft_tokens=0))


class Crowd:
    """Sixteen sessions come at once, after the first `earlier` lanes have each had one."""

    users, lanes, at_s = ("a",), 16, 40

    def __init__(self, earlier):
        self.earlier = earlier

    def requests(self, lane, last_output):
        for at_s in (0, self.at_s) if lane < self.earlier else (self.at_s,):
            yield Request(at_s + lane * 0.005, str(lane), {"prompt": "", "max_tokens": 80})


@pytest.mark.parametrize("earlier", [0, 1, 16], ids=["new", "after a lone session", "after an idle spell"])
@pytest.mark.parametrize(("pass_ms", "position_us"), [(40, 6000), (20, 500)])
def test_a_sure_but_useless_drafter_costs_under_a_tenth(earlier, pass_ms, position_us):
    codes, firm = certain(2), Firm(rtt_ms=30, pass_ms=pass_ms, position_us=position_us)
    codes[-1, :, :5] = [0, *map(code_of, (0.4, 0.2, 0.1, 0.05))]

    def slowest(**options):
        scenario = Scenario(
            Conditions((firm,) * 2), Timing(Crowd.at_s, 1, 60), coordinators=1, speed_floor=0, **options
        )
        records, _ = World(scenario, codes, standin_tokenizer()).play(Crowd(earlier))
        return min(summarize(record).speed for record in records)

    assert slowest() > 0.9 * slowest(draft_tokens=0)


def test_a_large_cluster_is_played_as_cells_whose_servers_all_work_alike():
    firm = Firm(rtt_ms=30, pass_ms=20, position_us=100, servers=6)
    scenario = Scenario(Conditions((firm,)), Timing(1, 4, 0), coordinators=4, costs=FREE, draft_tokens=1)
    world = World(scenario, certain(1), standin_tokenizer())
    world.play(Same(96))
    one, other = {frozenset(each.servers) for each in world.coordinators}
    assert (len(one), len(other), one | other) == (3, 3, set(range(6)))
    scored = [server.totals["scored"] for server in world.servers]
    assert min(scored) > 0.75 * max(scored)


class Contracts(Same):
    def requests(self, lane, last_output):
        yield Request(
            0, str(lane), {"prompt": f"{lane} " + "the " * 1000 * (1 + lane % 3), "max_tokens": 9000}
        )


def outage_pause_s(*outage, **options):
    """Of 18 sessions, whose texts a firm's three servers together read in 1.4 s."""
    firm = Firm(rtt_ms=30, pass_ms=20, position_us=100, servers=3)
    scenario = Scenario(Conditions((firm,)), Timing(0, 15, 0), coordinators=2, costs=FREE, draft_tokens=1)
    world = World(replace(scenario, outage=Outage(*outage, **options)), certain(1), standin_tokenizer())
    return world.play(Contracts(18))[1]["outage_pause_s"]


@pytest.mark.parametrize("kind", ["kill", "freeze"])
def test_a_lost_server_pauses_nobody_for_long_and_a_lost_firm_everybody(kind):
    assert 0 < outage_pause_s(kind, 5, 5, servers=1) < 1
    assert outage_pause_s(kind, 5, 5) > 5
