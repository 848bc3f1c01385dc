"""The session logic without sockets, under thousands of seeded schedules."""

import itertools
import os
import re
import subprocess
import sys
from collections import Counter
from dataclasses import replace

import pytest

from enbanc.coordinator.placement import homes
from enbanc.coordinator.placement.roles import Roles
from enbanc.coordinator.trees import Editor
from enbanc.forest.work import STAND_IN
from tests.sabotage import builds
from tests.simulation.schedules import (
    CRASHES,
    Fault,
    beside_a_capped_twin,
    crash_at,
    storm,
    while_servers_go_wrong,
    while_the_generous_twin_restarts,
)

SHARD = 250
STRIDE = 6


def storms(seeds: range) -> Counter[str]:
    seen: Counter[str] = Counter()
    for seed in seeds:
        try:
            seen += storm(seed)
        except Exception as error:
            error.add_note(f"to repeat it: tests.simulation.schedules.storm({seed})")
            raise
    return seen


def test_a_few_storms_reach_every_kind_of_refusal_and_every_limit() -> None:
    refusals = {"refused", "work refused", "answer refused", "in doubt", "stale receipt"}
    limits = {"held back", "waited for room", "capped"}
    assert storms(range(60)).keys() - {"awaited a server"} == {"tokens", *refusals, *limits}


@pytest.mark.heavy
def test_storms_with_only_fine_lists_as_at_a_quiet_coordinator(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Editor, "allow_coarse", lambda *_, coarse: None)
    assert storms(range(60))["tokens"] > 60


@pytest.mark.heavy
def test_a_seed_fixes_a_run() -> None:
    code = f"from {__name__} import storm; print([sorted(storm(seed).items()) for seed in range(40)])"
    first, second = (
        subprocess.check_output([sys.executable, "-c", code], env=os.environ | {"PYTHONHASHSEED": hashes})
        for hashes in "12"
    )
    assert first.splitlines()[-1] == second.splitlines()[-1]


def test_no_session_fails_while_a_server_that_could_prove_its_token_is_away() -> None:
    seen = sum(map(while_the_generous_twin_restarts, range(25)), Counter[str]())
    assert seen["awaited a server"]
    assert not seen["capped"]


def test_a_server_that_goes_wrong_between_a_pass_and_its_probe_changes_no_token() -> None:
    seen = sum(map(while_servers_go_wrong, range(60)), Counter[str]())
    assert min(seen["failed a probe"], seen["tokens"]) > 60


def test_a_build_that_awaits_no_probe_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    builds.coordinator_awaits_no_probe(monkeypatch.setattr)
    with pytest.raises(AssertionError, match=r"differs from the reference|honest firm was blamed"):
        list(map(while_servers_go_wrong, range(60)))


def test_work_that_is_lost_on_its_way_to_an_idle_server_gets_no_firm_blamed() -> None:
    assert storms(range(1209, 1210))["work refused"]


@pytest.mark.heavy
@pytest.mark.parametrize("first", range(1000, 3000, SHARD))
def test_no_schedule_of_faults_changes_or_loses_a_token(first: int) -> None:
    assert storms(range(first, first + SHARD))["tokens"] > SHARD


@pytest.mark.heavy
@pytest.mark.parametrize("keepers", [3, 0], ids=["copies", "homes alone"])
@pytest.mark.parametrize("first", range(3000, 4000, SHARD))
def test_nor_does_any_when_servers_share_the_sessions(
    monkeypatch: pytest.MonkeyPatch, first: int, keepers: int
) -> None:
    monkeypatch.setattr(homes, "FEWEST_SESSIONS", 1)
    review, shared = homes.Homes.review, []

    def counted(self: homes.Homes) -> Roles:
        self._tuning = replace(self._tuning, keepers=keepers)
        roles, sources = review(self)
        spared = (roles < STAND_IN) & self._seating.servers["present"][:, :, None] & roles.any(axis=(0, 1))
        shared.append(bool(spared.any()))
        return Roles(roles, sources)

    monkeypatch.setattr(homes.Homes, "review", counted)
    assert storms(range(first, first + SHARD))["tokens"] > SHARD
    assert sum(shared) > len(shared) / 5


def twins(monkeypatch: pytest.MonkeyPatch) -> None:
    """With no copies, so that a session has only its home. To withhold a list is not to omit it."""
    review = homes.Homes.review

    def without_copies(self: homes.Homes) -> Roles:
        self._tuning = replace(self._tuning, keepers=0)
        return review(self)

    def evict(*_: object) -> None:
        raise AssertionError("an honest server was taken for faulty")

    monkeypatch.setattr(homes, "FEWEST_SESSIONS", 1)
    monkeypatch.setattr(homes.Homes, "review", without_copies)
    monkeypatch.setattr(homes.Homes, "evict", evict)
    for seed in range(25):
        assert beside_a_capped_twin(seed)["tokens"]


def test_a_capped_server_fails_no_session_that_its_twin_can_serve(monkeypatch: pytest.MonkeyPatch) -> None:
    twins(monkeypatch)


@pytest.mark.parametrize(
    ("build", "complaint"),
    [("lets_a_capped_twin_withhold", "discloses everything"), ("refers_no_session", "taken for faulty")],
)
def test_a_build_that_mishandles_a_capped_server_is_caught(
    monkeypatch: pytest.MonkeyPatch, build: str, complaint: str
) -> None:
    getattr(builds, f"coordinator_{build}")(monkeypatch.setattr)
    with pytest.raises(AssertionError, match=complaint):
        twins(monkeypatch)


@pytest.mark.heavy
@pytest.mark.parametrize("crash", CRASHES)
@pytest.mark.parametrize(("seeds", "fewest"), [((1, 2), 200), ((5,), 100)])
@pytest.mark.parametrize("first", range(STRIDE))
def test_a_crash_at_every_step(crash: Fault, seeds: tuple[int, ...], fewest: int, first: int) -> None:
    """Seed 5 is a world with three firms, two coordinators and a drafter. The cases take steps in turn."""
    steps = sum(
        next(step for step in itertools.count(first, STRIDE) if not crash_at(seed, step, crash))
        for seed in seeds
    )
    assert steps > fewest


@pytest.mark.parametrize(
    ("build", "complaint"),
    [
        ("acknowledges_before_the_write", "told of unsaved tokens"),
        ("blends_one_firm_too_few", "without a firm|differs from the reference"),
        ("is_not_fenced", "former owner has committed"),
        ("accepts_stale_answers", "without a firm|differs from the reference"),
        ("settles_an_append_without_its_epoch", "another epoch's tokens"),
        ("heeds_stale_receipts", "stale receipt dropped"),
    ],
)
def test_a_broken_build_is_caught(monkeypatch: pytest.MonkeyPatch, build: str, complaint: str) -> None:
    getattr(builds, f"coordinator_{build}")(monkeypatch.setattr)
    for seed in range(300):
        try:
            storm(seed)
        except AssertionError as error:
            if re.search(complaint, str(error)):
                return
    pytest.fail("no schedule caught it")
