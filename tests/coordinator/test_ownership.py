"""Three coordinators' rounds, with the registry as a dict."""

from collections import Counter

from enbanc.coordinator.ownership import DEAD_ROUNDS, Ownership, Reach
from enbanc.store import Coordinator, Lease

WELL = Reach([], [])
CUT = Reach(["firm"], ["firm"])
SETTLE = 10


class Bench:
    def __init__(self) -> None:
        self.nodes = {name: Ownership(name) for name in "abc"}
        self.reach = dict.fromkeys(self.nodes, WELL)
        self.draining: set[str] = set()
        self.registry: dict[str, Coordinator] = {}
        self.owners: dict[str, str | None] = {f"s{n}": "a" for n in range(300)}
        self.rounds("abc", SETTLE)

    def rounds(self, names: str, count: int) -> Counter[str | None]:
        """Let these coordinators have rounds, and count the sessions of each owner."""
        for name in names * count:
            node, beats = self.nodes[name], self.registry[name].beats + 1 if name in self.registry else 1
            note = node.note({"roster": self.reach[name]})
            self.registry[name] = Coordinator(name, "", name in self.draining, beats, note)
            node.observe(list(self.registry.values()))
            leases = [Lease(session=s, owner=o, epoch=0, roster="roster") for s, o in self.owners.items()]
            self.owners |= {lease.session: name for lease in node.claims(leases)}
        return Counter(self.owners.values())


def test_a_dead_coordinators_sessions_are_shared_out_but_not_early() -> None:
    bench = Bench()
    assert bench.rounds("bc", DEAD_ROUNDS - 1) == {"a": 300}
    shares = bench.rounds("bc", 1)
    assert shares.keys() == {"b", "c"}
    assert min(shares.values()) > 120


def test_the_last_one_alive_takes_everything() -> None:
    assert Bench().rounds("c", DEAD_ROUNDS + 1) == {"c": 300}


def test_the_first_to_find_the_store_again_gives_the_others_time() -> None:
    bench = Bench()
    bench.nodes["b"].store_returned()
    assert bench.rounds("b", 2 * DEAD_ROUNDS) == {"a": 300}
    assert bench.rounds("b", SETTLE) == {"b": 300}


def test_sessions_leave_a_draining_coordinator_at_once_and_skip_one_that_lacks_a_firm() -> None:
    bench = Bench()
    bench.reach["c"] = CUT
    bench.draining.add("a")
    assert bench.rounds("acb", 1) == {"b": 300}


def test_sessions_leave_a_coordinator_cut_off_from_a_firm_and_do_not_bounce_back() -> None:
    bench = Bench()
    bench.reach["a"] = CUT
    assert "a" not in bench.rounds("abc", 1)
    bench.nodes["a"].lost_sessions()
    bench.reach |= {"a": WELL, "b": CUT, "c": CUT}
    assert "a" not in bench.rounds("abc", 2 * SETTLE)


def test_nothing_moves_when_a_firm_goes_and_returns_for_everyone_at_nearly_the_same_time() -> None:
    bench = Bench()
    bench.reach = {"a": CUT, "b": Reach([], ["firm"]), "c": Reach([], ["firm"])}
    assert bench.rounds("abc", 2) == {"a": 300}
    bench.reach = dict.fromkeys("abc", CUT)
    assert bench.rounds("abc", 240) == {"a": 300}
    bench.reach["b"] = WELL
    assert bench.rounds("abc", 4) == {"a": 300}


def test_sessions_of_nobody_or_of_an_unlisted_coordinator_are_taken() -> None:
    bench = Bench()
    bench.owners = {"x": None, "y": "long gone"}
    assert bench.rounds("abc", 1).keys() <= set("abc")


def test_a_gateways_word_saves_the_wait_and_lapses_with_the_next_heartbeat() -> None:
    bench = Bench()
    bench.rounds("a", 1)
    assert [bench.nodes[name].gone("a") for name in "abcc"] == [False, True, True, False]
    assert "a" not in bench.rounds("bc", 1)
    bench.owners = dict.fromkeys(bench.owners, "a")
    assert bench.rounds("abc", 1) == {"a": 300}


def test_a_note_from_the_end_of_a_stall_that_everyone_saw_moves_nothing() -> None:
    bench = Bench()
    bench.reach = {"a": CUT, "b": Reach([], ["firm"]), "c": Reach([], ["firm"])}
    bench.rounds("bca", 1)
    bench.reach = dict.fromkeys("abc", WELL)
    assert bench.rounds("bca", SETTLE) == {"a": 300}


def test_sessions_leave_a_coordinator_that_cannot_load_their_roster() -> None:
    bench = Bench()
    bench.registry["a"] = Coordinator("a", "", False, 999, bench.nodes["a"].note({}))
    assert "a" not in bench.rounds("bc", 1)


def test_overloaded_coordinators_stop_passing_sessions_back_and_forth() -> None:
    bench = Bench()
    bench.rounds("ab", SETTLE)
    busy, idle, moves = "a", "b", 0
    for _ in range(20):  # whoever has just taken the sessions misses 12 heartbeats
        if bench.rounds(idle, 12) == {busy: 300}:
            break
        bench.nodes[busy].lost_sessions()
        busy, idle, moves = idle, busy, moves + 1
    assert 1 <= moves <= 3
    bench.rounds("ab", 80)
    assert bench.rounds(idle, DEAD_ROUNDS + 1) == {idle: 300}


def test_coordinators_that_fail_in_turn_are_replaced_as_quickly_each_time() -> None:
    bench = Bench()
    failed, heir = "a", "b"
    bench.rounds("ab", SETTLE)
    for _ in range(6):
        assert bench.rounds(heir, DEAD_ROUNDS + 1) == {heir: 300}
        bench.rounds(heir, SETTLE)
        bench.rounds(failed, 1)
        bench.nodes[failed].lost_sessions()
        bench.rounds("ab", 1)
        failed, heir = heir, failed


def test_a_coordinator_that_freezes_long_after_sessions_bounced_is_replaced_as_quickly_as_ever() -> None:
    bench = Bench()
    for _ in range(2):  # b takes the sessions, and loses them at once
        bench.owners = dict.fromkeys(bench.owners, None)
        bench.rounds("b", 1)
        bench.nodes["b"].lost_sessions()
    bench.owners = dict.fromkeys(bench.owners, "a")
    assert bench.rounds("abc", 4 * SETTLE) == {"a": 300}
    assert bench.rounds("bc", DEAD_ROUNDS + 1).keys() == {"b", "c"}
