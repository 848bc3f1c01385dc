"""Coordinators' rounds, with the registry as a dict and the time as a number."""

import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from enbanc.coordinator.ownership.diagnosis import CUT_ROUNDS, OUTPACED_ROUNDS, SLOW_ROUNDS, Diagnosis
from enbanc.coordinator.ownership.notes import Note
from enbanc.coordinator.ownership.succession import DEAD_ROUNDS, MOST_CLAIMS, ROUND_S, Succession
from enbanc.coordinator.ownership.vitals import Vitals
from enbanc.store import Coordinator, Lease

SESSIONS = 60
LONG = 40
OVERDUE = 2
"""Rounds without an echo in which it is not yet late."""


class Node:
    def __init__(self, name: str) -> None:
        self.vitals = Vitals(0, 0, {}, 0, 0)
        self.diagnosis, self.succession = Diagnosis(self.vitals), Succession(name)
        self.echoes = {"north": -math.inf, "south": -math.inf}
        self.deaf_to: set[str] = set()
        self.starved = self.lag_s = self.pace_s = self.store_s = 0.0
        self.draining = self.after_gap = False
        self.loaded, self.cell = True, 0

    def probe(self, now: float) -> None:
        self.echoes = self.echoes | dict.fromkeys(self.echoes.keys() - self.deaf_to, now)
        starved_s = self.vitals.starved_s + self.starved * (now - self.vitals.at)
        echoes = {"roster": self.echoes} if self.loaded else {}
        self.vitals = Vitals(now, now, echoes, starved_s, self.lag_s, self.pace_s)


class Bench:
    def __init__(self, names: str = "abc", sessions: int = SESSIONS) -> None:
        self.nodes = {name: Node(name) for name in names}
        self.registry: dict[str, Coordinator] = {}
        self.owners: dict[str, str | None] = {f"s{n}": "a" for n in range(sessions)}
        self.moved: Counter[str] = Counter()
        self.now = 0.0
        self.rounds(names, LONG)

    def __getitem__(self, name: str) -> Node:
        return self.nodes[name]

    def deafen(self, names: str, *firms: str) -> None:
        for name in names:
            self[name].deaf_to = set(firms)

    def rounds(self, names: str, count: int) -> Counter[str | None]:
        """Let these coordinators have rounds, and count the sessions of each owner."""
        for _ in range(count):
            self.now += ROUND_S
            for name in names:
                self._round(name, self[name])
        return Counter(self.owners.values())

    def _round(self, name: str, node: Node) -> None:
        node.probe(self.now)
        beats = self.registry[name].beats + 1 if name in self.registry else 1
        note = replace(node.diagnosis.note(node.vitals, self.now), address=name, cell=node.cell).encode()
        self.registry[name] = Coordinator(name, "", node.draining, beats, note)
        leases = [Lease(session, owner, 0, "roster") for session, owner in self.owners.items()]
        others = node.succession.observe(
            list(self.registry.values()), after_gap=node.after_gap, store_s=node.store_s
        )
        node.after_gap = False
        owned = {"roster"} if name in self.owners.values() else set()
        node.diagnosis.review(node.vitals, others, owned, node.cell)
        for lease, reason in node.succession.claims(leases):
            self.owners[lease.session] = name
            self.moved[reason] += 1
            node.diagnosis.restraint.took_over()


def test_a_dead_coordinators_sessions_are_shared_out_but_not_early() -> None:
    bench = Bench()
    assert bench.rounds("bc", DEAD_ROUNDS - 1) == {"a": SESSIONS}
    shares = bench.rounds("bc", 1)
    assert shares.keys() == {"b", "c"}
    assert min(shares.values()) > 0.4 * SESSIONS
    assert bench.moved == {"silent": SESSIONS}


def test_the_last_one_alive_takes_everything_at_a_bounded_rate_and_the_oldest_first() -> None:
    bench = Bench(sessions=3 * MOST_CLAIMS)
    assert bench.rounds("c", DEAD_ROUNDS + 1)["c"] == 2 * MOST_CLAIMS
    assert list(bench.owners.values()) == ["c"] * 2 * MOST_CLAIMS + ["a"] * MOST_CLAIMS
    assert bench.rounds("c", 1).keys() == {"c"}


def test_the_first_to_find_the_store_again_gives_the_others_time() -> None:
    bench = Bench()
    bench["b"].after_gap = True
    assert bench.rounds("b", 2 * DEAD_ROUNDS) == {"a": SESSIONS}
    assert bench.rounds("b", 10) == {"b": SESSIONS}


def test_a_store_that_keeps_our_heartbeats_waiting_may_do_so_to_anothers() -> None:
    bench = Bench()
    bench["b"].store_s = bench["c"].store_s = 1.0
    bench.rounds("abc", 1)
    assert bench.rounds("bc", 2 * DEAD_ROUNDS) == {"a": SESSIONS}
    assert bench.rounds("bc", DEAD_ROUNDS).keys() == {"b", "c"}


def test_one_that_died_with_the_stores_primary_is_not_waited_for_once_most_are_back() -> None:
    bench = Bench()
    bench["b"].after_gap = bench["c"].after_gap = True
    assert bench.rounds("bc", DEAD_ROUNDS) == {"a": SESSIONS}
    assert bench.rounds("bc", 2).keys() == {"b", "c"}


def test_coordinators_that_freeze_in_turn_are_replaced_as_quickly_each_time() -> None:
    """The one that has just thawed is an heir, so it must not take its own gap for the store's."""
    bench = Bench()
    for frozen in "abcabc":
        awake = "abc".replace(frozen, "")
        assert bench.rounds(awake, DEAD_ROUNDS + 1).keys() == set(awake)
        bench.rounds(awake, 4)
        bench[frozen].after_gap = True


def test_a_thawed_heir_that_lists_the_others_before_its_late_heartbeat_still_claims_in_time() -> None:
    bench = Bench()
    bench.rounds("ac", LONG)
    bench["b"].succession.observe(list(bench.registry.values()))
    bench["b"].after_gap = True
    assert bench.rounds("bc", DEAD_ROUNDS + 1).keys() == {"b", "c"}


def test_sessions_leave_a_draining_coordinator_at_once_and_skip_one_that_lacks_a_firm() -> None:
    bench = Bench()
    bench.deafen("c", "north")
    bench.rounds("abc", OVERDUE + 2)
    bench["a"].draining = True
    assert bench.rounds("acb", 1) == {"b": SESSIONS}
    assert bench.moved == {"draining": SESSIONS}


def test_a_dead_coordinators_sessions_are_taken_even_if_every_heir_ails() -> None:
    bench = Bench()
    bench.deafen("b", "north")
    bench.deafen("c", "south")
    bench.rounds("abc", LONG)
    assert "a" not in bench.rounds("bc", DEAD_ROUNDS)


def deserted() -> Bench:
    """Coordinator `a` has lost a firm, and therefore all its sessions."""
    bench = Bench()
    bench.deafen("a", "north")
    assert "a" not in bench.rounds("abc", OVERDUE + CUT_ROUNDS + 1)
    return bench


@pytest.mark.parametrize(
    ("its_losses", "their_losses"),
    [([], []), (["north"], []), (["north"], ["north"]), (["north"], ["south"])],
)
@pytest.mark.parametrize("healed_for", [0, 1, CUT_ROUNDS, LONG])
def test_sessions_leave_a_coordinator_cut_off_from_a_firm_and_do_not_bounce_back(
    its_losses: list[str], their_losses: list[str], healed_for: int
) -> None:
    bench = deserted()
    bench.deafen("a")
    assert "a" not in bench.rounds("abc", healed_for)
    bench.deafen("a", *its_losses)
    bench.deafen("bc", *their_losses)
    assert "a" not in bench.rounds("abc", LONG)
    assert bench.moved == {"cut_off": SESSIONS}


@pytest.mark.parametrize("well_for", range(1, OVERDUE + 1))
def test_nor_do_they_when_it_heals_for_a_moment_just_as_the_others_are_cut_off(well_for: int) -> None:
    bench = deserted()
    bench.deafen("bc", "north")
    for _ in range(5):
        bench.deafen("a")
        bench.rounds("abc", well_for)
        bench.deafen("a", "north")
        bench.rounds("abc", 2 * CUT_ROUNDS)
    assert bench.moved == {"cut_off": SESSIONS}


def test_they_return_only_once_it_has_proved_that_it_alone_hears_the_firm_and_then_stay() -> None:
    bench = deserted()
    bench.deafen("a")
    bench.deafen("bc", "north")
    assert "a" not in bench.rounds("abc", OVERDUE + CUT_ROUNDS)
    assert bench.rounds("bca", 1) == {"a": SESSIONS}
    bench.deafen("bc")
    assert bench.rounds("abc", LONG) == {"a": SESSIONS}
    assert bench.moved == {"cut_off": 2 * SESSIONS}


def test_a_witness_counts_although_its_heartbeats_fall_now_before_ours_and_now_after() -> None:
    bench = Bench("ab")
    bench.deafen("a", "north")
    for order in ["ab", "ba"] * CUT_ROUNDS:
        bench.rounds(order, 1)
    assert bench.moved == {"cut_off": SESSIONS}


@pytest.mark.parametrize("cell", [0, 1])
def test_a_busy_witness_that_vouches_in_two_rounds_of_three_is_enough_in_any_cell(cell: int) -> None:
    bench = Bench("ab")
    bench["b"].cell = cell
    bench.deafen("a", "north")
    for _ in range(LONG):
        bench.deafen("b", "north")
        bench.rounds("ab", 2)  # Its last echo still vouches in the first.
        bench.deafen("b")
        bench.rounds("ab", 1)
    assert bench.moved == {"cut_off": SESSIONS}


@pytest.mark.parametrize("cell", [0, 1])
def test_one_that_has_lost_a_firms_last_link_gives_way_to_one_whose_echoes_are_only_late(cell: int) -> None:
    bench = Bench("ab")
    bench["b"].cell = cell
    bench.deafen("ab", "north")
    assert bench.rounds("ab", LONG) == {"a": SESSIONS}
    bench["a"].echoes["north"] = -math.inf
    assert bench.rounds("ab", 24) == {"b": SESSIONS}


@pytest.mark.parametrize("head_start", [0, 1, 2])
@pytest.mark.parametrize("first_back", ["a", "b"])
def test_nothing_moves_when_a_firm_goes_and_returns_for_everyone_at_nearly_the_same_time(
    head_start: int, first_back: str
) -> None:
    bench = Bench()
    bench.deafen("a", "north")
    bench.rounds("abc", head_start)
    bench.deafen("abc", "north")
    bench.rounds("abc", 240)
    bench.deafen(first_back)
    bench.rounds("abc", 8)
    bench.deafen("abc")
    assert bench.rounds("abc", LONG) == {"a": SESSIONS}


def test_nothing_moves_when_a_slow_firm_answers_its_coordinators_in_turn() -> None:
    bench = Bench(names := "abcdefgh")
    for heard in names * 5:
        bench.deafen(names, "north")
        bench.deafen(heard)
        bench.rounds(names, 1)
    assert not bench.moved


def test_sessions_leave_a_coordinator_that_a_firm_does_not_return_to() -> None:
    bench = Bench()
    bench.deafen("abc", "north")
    bench.rounds("abc", 240)
    bench.deafen("bc")
    assert "a" not in bench.rounds("abc", 16)


def test_sessions_of_nobody_or_of_an_unlisted_coordinator_are_taken() -> None:
    bench = Bench()
    bench.owners = {"x": None, "y": "long gone"}
    assert bench.rounds("abc", 1).keys() <= set("abc")


def test_a_gateways_word_saves_the_wait_and_lapses_with_the_next_heartbeat() -> None:
    bench = Bench()
    bench.rounds("a", 1)
    assert [bench[name].succession.gone("a") for name in "abcc"] == [False, True, True, False]
    assert "a" not in bench.rounds("bc", 1)
    bench.owners = dict.fromkeys(bench.owners, "a")
    assert bench.rounds("abc", 1) == {"a": SESSIONS}


def test_sessions_leave_a_coordinator_that_cannot_load_their_roster() -> None:
    bench = Bench()
    bench["a"].loaded = False
    assert "a" not in bench.rounds("abc", 2)


def test_a_starved_coordinator_hands_over_and_inherits_nothing_until_it_is_well() -> None:
    bench = Bench()
    bench["a"].starved = 0.6
    assert bench.rounds("abc", SLOW_ROUNDS) == {"a": SESSIONS}
    assert "a" not in bench.rounds("abc", 1)
    assert bench.moved == {"slow": SESSIONS}
    assert bench.rounds("ab", DEAD_ROUNDS + 1) == {"b": SESSIONS}
    bench["a"].starved = 0
    bench.rounds("ab", LONG)
    assert not Note.decode(bench.registry["a"].note).slow


def test_sessions_of_the_dead_settle_before_an_heir_that_has_recovered_takes_them() -> None:
    bench = Bench("abcde")
    bench["b"].starved = bench["c"].starved = 0.6
    bench.rounds("abcde", LONG)
    assert bench.rounds("bc", DEAD_ROUNDS + 1).keys() == {"b", "c"}
    bench["c"].starved = 0
    bench.rounds("bc", int(8 / ROUND_S))
    assert bench.moved == {"silent": SESSIONS}
    assert bench.rounds("bc", LONG) == {"c": SESSIONS}


def test_nothing_moves_when_all_are_starved_alike_or_one_is_for_a_moment() -> None:
    bench = Bench()
    for node, starved in zip(bench.nodes.values(), (0.8, 0.6, 0.7), strict=True):
        node.starved = starved
    bench.rounds("abc", LONG)
    for starved in [0.0, 0.0, 1.0] * LONG:
        bench["a"].starved, bench["b"].starved, bench["c"].starved = starved, 0, 0
        bench.rounds("abc", 1)
    assert not bench.moved


def crowd(bench: Bench, names: str, sign: str, rounds: int) -> None:
    """These coordinators' machines are short of time, which shows only while they compute."""
    for _ in range(rounds):
        for name, node in bench.nodes.items():
            robbed = name in names and (name in bench.owners.values() or node.diagnosis.on_trial)
            node.starved = 0.6 * (robbed and sign == "starved")
            node.pace_s, node.lag_s = (3e-5, 0.04) if robbed and sign == "outpaced" else (1e-5, 0.002)
        bench.rounds("".join(bench.nodes), 1)


@pytest.mark.parametrize("names", ["ab", "abcd"])
@pytest.mark.parametrize("sign", ["starved", "outpaced"])
def test_nothing_moves_to_a_coordinator_that_does_better_only_because_it_is_idle(
    sign: str, names: str
) -> None:
    bench = Bench(names)
    crowd(bench, names, sign, 10 * LONG)
    assert not bench.moved
    crowd(bench, "", sign, 2 * LONG)
    assert not any(node.diagnosis.on_trial for node in bench.nodes.values())


@pytest.mark.parametrize(("sign", "rounds"), [("starved", SLOW_ROUNDS), ("outpaced", OUTPACED_ROUNDS)])
def test_the_trial_of_an_idle_coordinator_on_a_better_machine_delays_no_move(sign: str, rounds: int) -> None:
    bench = Bench("ab")
    crowd(bench, "", sign, 1)
    crowd(bench, "a", sign, rounds + 1)
    assert bench.moved == {"slow": SESSIONS}
    crowd(bench, "a", sign, LONG)
    assert [name for name, node in bench.nodes.items() if node.diagnosis.on_trial] == ["a"]


def test_no_verdict_comes_before_an_idle_coordinator_has_been_tried() -> None:
    bench = Bench("ab")
    bench["a"].starved = 0.6
    for _ in range(LONG):
        bench.rounds("a", 1)
        idle = bench.registry["b"]
        bench.registry["b"] = Coordinator("b", "", False, idle.beats + 1, idle.note)
    assert not Note.decode(bench.registry["a"].note).slow
    assert bench.rounds("ab", SLOW_ROUNDS) == {"b": SESSIONS}


def test_a_better_pace_moves_nothing_to_a_coordinator_that_starves_as_much() -> None:
    bench = Bench("ab")
    bench["a"].starved, bench["a"].lag_s, bench["a"].pace_s = 0.6, 0.09, 2e-4
    bench["b"].starved, bench["b"].lag_s, bench["b"].pace_s = 0.67, 0.003, 1e-4
    assert bench.rounds("ab", LONG) == {"a": SESSIONS}


def overloaded() -> Bench:
    bench = Bench()
    for node in bench.nodes.values():
        node.lag_s = 0.3
    bench.rounds("abc", LONG)
    return bench


def test_echoes_that_overload_delays_move_nothing_but_a_real_cut_does() -> None:
    bench = overloaded()
    for _ in range(5):
        bench.deafen("a", "north")
        bench.rounds("abc", 8)
        bench.deafen("a")
        bench.rounds("abc", 1)
    assert not bench.moved
    bench.deafen("a", "north")
    assert "a" not in bench.rounds("abc", 14)


def test_heartbeats_that_overload_delays_move_nothing_but_a_death_does() -> None:
    bench = overloaded()
    for _ in range(5):
        bench.rounds("bc", DEAD_ROUNDS + 2)
        bench.rounds("abc", 1)
    assert not bench.moved
    assert "a" not in bench.rounds("bc", 2 * DEAD_ROUNDS)


def circle(trouble: str, rounds: int, names: str) -> Bench:
    """`b` inherits from `a`. Whoever takes sessions seems in trouble for so many rounds, or until they go."""
    bench, held = Bench(f"a{names}"), Counter[str]()
    bench.rounds("b", DEAD_ROUNDS)
    del bench.registry["a"]  # Or the calm after a death would outlast the shortest trouble.
    for _ in range(2400):
        for name in names:
            held[name] = held[name] + 1 if name in bench.owners.values() else 0
            burdened = 0 < held[name] <= rounds
            bench.deafen(name, *["north"] * (burdened and trouble == "cut_off"))
            bench[name].starved = 0.6 * (burdened and trouble == "slow")
        bench.rounds(names, 1)
    return bench


@pytest.mark.parametrize("names", ["bc", "bcde"])
@pytest.mark.parametrize("trouble", ["cut_off", "slow"])
@pytest.mark.parametrize(("rounds", "moves"), [(20, 2), (100, 4), (400, 6)])
def test_sessions_whose_move_is_the_trouble_do_not_circle(trouble, rounds, moves, names) -> None:
    assert SESSIONS <= circle(trouble, rounds, names).moved[trouble] <= moves * SESSIONS


def test_one_that_keeps_its_sessions_to_end_a_circle_gives_them_up_when_it_loses_the_link() -> None:
    bench = circle("cut_off", 2400, "bc")
    owner = bench.owners["s0"]
    assert bench[owner].diagnosis.restraint.holds
    bench[owner].echoes["north"] = -math.inf
    assert owner not in bench.rounds("bc", 3)


def test_real_cuts_in_turn_move_the_sessions_as_quickly_each_time() -> None:
    bench = Bench("ab")
    for cut in "ababab":
        bench.deafen(cut, "north")
        assert cut not in bench.rounds("ab", OVERDUE + CUT_ROUNDS + 2)
        bench.deafen(cut)
        bench.rounds("ab", LONG)


def stutter(bench: Bench, rounds: int) -> None:
    """Every coordinator stands still for 1 to 2 s, every 4 s or so."""
    chance, asleep = random.Random(rounds), Counter[str]()
    for _ in range(rounds):
        for name in bench.nodes:
            asleep[name] = (
                asleep[name] - 1 if asleep[name] else chance.randint(4, 8) * (chance.random() < 0.1)
            )
        bench.rounds("".join(name for name in bench.nodes if not asleep[name]), 1)


def test_coordinators_that_all_stutter_leave_each_other_their_sessions_but_not_a_dead_ones() -> None:
    bench = Bench()
    stutter(bench, 120)
    bench.moved.clear()
    stutter(bench, 1200)
    assert bench.moved["silent"] <= 2 * SESSIONS
    bench.owners = dict.fromkeys(bench.owners, "a")
    assert "a" not in bench.rounds("bc", 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-20: silence passes for death")
def test_a_coordinator_that_overload_silences_for_over_four_seconds_keeps_its_sessions() -> None:
    bench = Bench()
    stutter(bench, 120)
    bench.rounds("abc", 1)
    bench.owners = dict.fromkeys(bench.owners, "a")
    bench.rounds("bc", int(4.5 / ROUND_S))
    assert bench.rounds("abc", 1) == {"a": SESSIONS}
