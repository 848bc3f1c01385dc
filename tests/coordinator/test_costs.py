"""What a coordinator tells the gateways that its sessions cost."""

import itertools
from types import SimpleNamespace

import pytest

from enbanc.coordinator.costs import CostMeter, Own, Server
from enbanc.wire.costs import Costs
from enbanc.wire.link import Load, ServerReport


def server(firm: str, token_s: float = 6e-5, trip_s: float = 0.025, answer_s: float = 0.06) -> Server:
    report = ServerReport(
        quickest_s=trip_s + 0.02, round_trip_s=trip_s, pass_s=0.03, load=Load(token_s=token_s)
    )
    return Server(firm, report, SimpleNamespace(oldest=(1, 0), least_s=answer_s))


class Watched:
    def __init__(self) -> None:
        self._meter, self._seconds = CostMeter(), itertools.count(1)

    def over(
        self,
        seconds: int,
        servers: list[Server],
        *,
        right: float = 0.75,
        busy: float = 0.5,
        late: float = 0,
        lag_s: float = 0,
    ) -> Costs:
        """100 sessions write 1,000 tokens a second."""
        for now in itertools.islice(self._seconds, seconds):
            drafted = (1 - late) * 1000 * now
            counters = {"tokens": 1000 * now, "drafted": drafted, "accepted": right * drafted}
            costs = self._meter.note(now, servers, counters, Own(100, busy * now, lag_s))
        return costs


def test_the_firm_with_the_least_compute_sets_the_cost_and_one_far_firm_does_not() -> None:
    firms = [server("a")] * 30 + [server("b"), server("b", 0), server("b")] + [server("c", trip_s=0.3)] * 4
    costs = Watched().over(5, firms)
    assert costs.read_s == pytest.approx(1.2 * 6e-5 / 3)
    assert costs.idle_s == Watched().over(5, [server("a")]).idle_s


def test_a_shared_server_counts_for_its_part() -> None:
    assert Watched().over(1, [server("a")._replace(part=0.25)]).read_s == pytest.approx(1.2 * 6e-5 * 4)


def test_a_better_drafter_and_nearer_firms_make_an_idle_cluster_quicker() -> None:
    none, usual, good = (Watched().over(20, [server("a")], right=right).idle_s for right in (0, 0.75, 0.95))
    assert good < usual < Watched().over(20, [server("a", trip_s=0.1)]).idle_s < none


def test_a_drafter_that_is_short_of_processor_costs_no_seats_but_one_that_is_gone_does() -> None:
    well, starved, gone = (Watched().over(20, [server("a")], late=late).idle_s for late in (0, 0.5, 1))
    assert starved == pytest.approx(well)
    assert gone > 2 * well


def test_a_figure_stands_while_the_servers_are_unsure_and_through_a_brief_error() -> None:
    watched = Watched()
    assert watched.over(3, [server("a", 0)]) == Costs()
    known = watched.over(10, [server("a")])
    assert (
        watched.over(30, [server("a", 0)]).read_s == watched.over(4, [server("a", 1)]).read_s == known.read_s
    )


@pytest.mark.parametrize(("answer_s", "busy"), [(0.3, 0.5), (0.06, 1)], ids=["a link", "the coordinator"])
def test_only_what_is_saturated_for_ten_seconds_limits_the_output(answer_s: float, busy: float) -> None:
    assert not Watched().over(60, [server("a")]).carried
    watched, firms = Watched(), [server("a"), server("b", answer_s=answer_s)]
    assert not watched.over(9, firms, busy=busy).carried
    assert watched.over(9, firms, busy=busy).carried == pytest.approx(1000)


def test_answers_that_wait_for_a_crowded_machine_show_no_saturated_link() -> None:
    assert not Watched().over(60, [server("a", answer_s=0.3)], lag_s=0.1).carried
