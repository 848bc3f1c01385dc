"""Which part the status calls slow, from scripted statuses."""

from collections.abc import Callable
from typing import Any

import pytest

from enbanc.coordinator.firms.delays import with_sample
from enbanc.coordinator.placement.lag import Lag
from enbanc.domain.health import Pace, Slow
from enbanc.gateway.status.pace import Recent, pace, slow_parts
from enbanc.wire.feed import Delays, ServerStatus, Spent, View
from enbanc.wire.link import ServerReport
from enbanc.wire.twins import LinkFault
from tests.gateway.test_status import server, status


def worked(
    samples: int, answer_s: float = 0.05, backlog_s: float = 0, *, full: bool = False, **told: float
) -> Delays:
    """By default, a round trip of 20 ms and passes of 20 ms."""
    lag, delays = Lag(), Delays()
    lag.answer_s, lag.usual_s = answer_s, answer_s + backlog_s
    for _ in range(samples):
        delays = with_sample(
            delays, lag, ServerReport(**{"round_trip_s": 0.02, "pass_s": 0.02} | told), full=full
        )
    return delays


def moment(seconds: int, servers: list[ServerStatus], firms: dict[str, float], **causes: float) -> View:
    """`firms` and `causes` are shares of one session's time. Rounds take the rest."""
    found, causes["rounds"] = status(*servers), 1 - sum((firms | causes).values())
    found.status.spent = Spent(
        seconds, *({name: seconds * share for name, share in x.items()} for x in (causes, firms))
    )
    return found


def between(first: list[View], last: list[View], **silent_s: float) -> Recent:
    views = [now._replace(earlier=then.servers) for then, now in zip(first, last, strict=True)]
    return Recent([[view.status for view in first]], views, silent_s)


def judged(at: Callable[[int], View], first: int = 10, last: int = 20) -> tuple[Pace | None, list[Slow]]:
    recent = between([at(first)], [at(last)])
    return pace(recent, "ab"), list(slow_parts(recent, "ab"))


@pytest.mark.parametrize(
    ("share", "plight", "limit"),
    [
        (0.1, {}, None),
        (0.2, {"answer_s": 0.065, "round_trip_s": 0.035}, None),
        (0.6, {"answer_s": 0.12, "pass_s": 0.1}, "compute"),
        (0.6, {"answer_s": 0.22, "pass_s": 0.1}, "compute"),
        (0.6, {"backlog_s": 0.3}, "compute"),
        (0.6, {"answer_s": 0.2}, "link"),
        (0.6, {"answer_s": 0.5, "round_trip_s": 0.15}, "link"),
        (0.6, {"answer_s": 0.2, "round_trip_s": 0.15}, "distance"),
        (0.87, {}, "stalls"),
        (0.1, {"full": True}, "space"),
    ],
)
def test_the_firm_that_sets_the_pace_is_named_with_its_limit(
    share: float, plight: dict[str, Any], limit: str | None
) -> None:
    def at(n: int) -> View:
        servers = [server("a", delays=worked(n)), server("b", delays=worked(n, **plight))]
        return moment(n, servers, {"b": share})

    found, others = judged(at)
    assert (found and (found.firm, found.limit), others) == (limit and ("b", limit), [])
    assert judged(at, 20, 20) == (None, []), "nothing was written lately"
    assert judged(at, 20, 10) == (None, []), "the coordinator has restarted"


def test_one_slow_server_is_not_hidden_by_its_firms_others() -> None:
    def at(n: int) -> View:
        quick = [server(firm, number, delays=worked(n)) for firm in "ab" for number in range(3)]
        return moment(n, [*quick, server("a", 3, delays=worked(n, 0.11, round_trip_s=0.08))], {"a": 0.4})

    found, _ = judged(at)
    assert found is not None
    assert found.detail == (
        "Sessions waited for it 40% of the time. "
        "The answers of a/3 take 110 ms, and the other firms' 50 ms. Of that, 80 ms is the round trip."
    )


@pytest.mark.parametrize(("twin_s", "firm", "servers"), [(0.05, None, ["a/1"]), (0.3, "a", [])])
def test_a_slow_server_is_named_in_place_of_its_firm_if_a_twin_is_sound(
    twin_s: float, firm: str | None, servers: list[str]
) -> None:
    def at(n: int) -> View:
        own = [server("a", delays=worked(n, twin_s)), server("a", 1, delays=worked(n, 1.5))]
        return moment(n, [*own, server("b", delays=worked(n))], {"a": 0.7})

    found, others = judged(at)
    assert (found and found.firm, [each.name for each in others]) == (firm, servers)


def test_a_slow_twin_that_nobody_waits_for_sets_no_pace_and_its_backlog_is_no_answers_time() -> None:
    def at(n: int) -> View:
        quick = [server(firm, delays=worked(n)) for firm in "ab"]
        return moment(n, [*quick, server("a", 1, delays=worked(n, 1.5, 52.5))], {"a": 0.1})

    detail = "The answers of a/1 take 1,500 ms, and a twin's 50 ms."
    assert judged(at) == (None, [Slow("server", "a/1", detail)])


def test_prompts_that_are_being_read_neither_blame_a_firm_nor_hide_one() -> None:
    assert judged(lambda n: moment(n, [], {}, reading=1)) == (None, [])
    found, _ = judged(lambda n: moment(n, [], {"b": 0.15}, reading=0.8))
    assert found is not None
    assert found.firm == "b"


@pytest.mark.parametrize(
    ("reads", "is_named"),
    [({}, True), ({"read": 100}, True), ({"read": 9000}, False), ({"read_apart": 9}, False)],
)
def test_sessions_that_stand_are_put_to_a_firm_unless_it_is_reading(
    reads: dict[str, int], is_named: bool
) -> None:
    def at(n: int) -> View:
        counts = {name: n * rate for name, rate in reads.items()}
        found = moment(n, [server("a"), server("b", token_s=60e-6, **counts)], {}, reading=1)
        found.status.standing = {"b": 19}
        return found

    said = [each.detail.partition(",")[0] for each in judged(at)[1]]
    assert said == ["19 sessions have waited over 5 s for b"] * is_named


def test_a_firm_that_reads_a_contract_again_is_not_said_to_stall() -> None:
    found, _ = judged(lambda n: moment(n, [server("a"), server("b", read_apart=n)], {"b": 0.9}))
    assert found and (found.firm, found.limit) == ("b", "compute")


@pytest.mark.parametrize(
    ("views", "said"),
    [
        ([(0.9, True), (0, True)], ""),
        ([(0.9, True), (0.8, True)], "80%"),
        ([(0.9, True), (0, False)], "90%"),
    ],
)
def test_a_server_is_mute_only_if_no_coordinator_that_listens_hears_it(
    views: list[tuple[float, bool]], said: str
) -> None:
    """A view is a share of silence, and whether there is a link."""

    def seen(n: int, number: int, share: float, is_linked: bool) -> View:
        found = moment(n, [server("a"), *[server("a", 1)] * is_linked], {})
        found.status.coordinator, found.status.spent.mute = f"c{number}", {"a/1": n * share} if share else {}
        return found

    recent = between(*([seen(n, number, *view) for number, view in enumerate(views)] for n in (10, 20)))
    details = [each.detail for each in slow_parts(recent, "a")]
    assert details == [f"Nothing came from a/1 for {said} of the time."] * bool(said)


@pytest.mark.parametrize(
    ("fault", "twin", "said"),
    [
        ("slow", "well", "The link between a/0 and a/1 is slow or full"),
        ("cut", "well", "The link between a/0 and a/1 is down"),
        ("cut", "gone", ""),
        ("cut", "new", ""),
        ("slow", "mute", "Nothing came from a/1 for 100% of the time"),
        ("slow", "slow", "The answers of a/1 take 500 ms, and a twin's 50 ms"),
    ],
)
def test_a_link_between_twins_is_blamed_only_if_both_are_well(fault: LinkFault, twin: str, said: str) -> None:
    def at(n: int) -> View:
        servers = [server("a", delays=worked(n), twin_faults={1: fault})]
        if twin != "gone" and (twin, n) != ("new", 10):
            servers.append(server("a", 1, delays=worked(n, 0.5 if twin == "slow" else 0.05)))
        found = moment(n, servers, {})
        found.status.spent.mute = {"a/1": n * (twin == "mute")}
        return found

    assert [each.detail.partition(".")[0] for each in judged(at)[1]] == [said] * bool(said)


def test_a_store_that_saves_nothing_is_not_just_called_slow() -> None:
    _, [found] = judged(lambda n: moment(n, [server(firm, delays=worked(n)) for firm in "ab"], {}, store=1))
    assert found.detail == "The store is slow or cannot write: text waited to be saved 100% of the time."
