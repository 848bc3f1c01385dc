"""A model that fails on one prefix ends only the session whose text has that prefix."""

import numpy as np
import pytest

from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import MadeUp, Rig

BAD = [1, 33, 33]


class Faulty(MadeUp):
    """It fails, in the way that `fault` names, on every prefix for which `is_bad` holds."""

    def __init__(self, style, is_bad, fault="raises"):
        super().__init__(style)
        self.is_bad, self.fault, self.failures = is_bad, fault, 0
        self.poisoned = set()

    def probabilities(self, handle, prefix):
        row = super().probabilities(handle, prefix)
        if not (handle in self.poisoned or self.is_bad(list(prefix))):
            return row
        self.failures += 1
        if self.fault == "raises":
            raise RuntimeError("out of memory")
        if self.fault == "poisons its cache":
            self.poisoned.add(handle)
        return {"too short": row[1:], "negative": -row}.get(self.fault, row * np.float32("nan"))

    def forget(self, handle):
        self.poisoned.discard(handle)


def starts_badly(prefix):
    return prefix[: len(BAD)] == BAD


def run_beside_others(model, prompt):
    rig = Rig((1, 1, 1), models=[MadeUp(0), model, MadeUp(2)], drafter=MadeUp(9))
    good = {f"good {seed}": Settings(seed=seed, max_tokens=20) for seed in range(4)}
    for name, request in good.items():
        rig.engine.open(name, [1, 7], 0, request, 0)
    rig.engine.open("bad", prompt, 0, Settings(seed=1, max_tokens=20), 0)
    rig.run(steps=1000)
    assert not rig.engine.sessions
    assert all(
        rig.written[name] == Rig((1, 1, 1)).expected([1, 7], request) for name, request in good.items()
    )
    return rig


@pytest.mark.parametrize("fault", ["raises", "nan", "too short", "negative"])
def test_only_that_session_fails_and_the_firm_is_named(fault):
    rig = run_beside_others(Faulty(1, starts_badly, fault), BAD)
    assert (rig.halted, rig.written["bad"]) == ([("bad", 1, "model_failed")], [])


def test_a_malformed_list_counts_as_a_failure_and_is_never_sent():
    class Overflowing(MadeUp):
        def score(self, batch):
            lists = super().score(batch)
            lists.cutoffs[[starts_badly(list(batch.prefix(at))) for at in range(len(batch.asks))]] = np.nan
            return lists

    assert run_beside_others(Overflowing(1), BAD).halted == [("bad", 1, "model_failed")]


@pytest.mark.parametrize("step", ["read", "forget"])
def test_a_failure_of_the_cache_alone_fails_nobody(step):
    def fail(*arguments):
        calls.append(arguments)
        raise RuntimeError("out of memory")

    model, calls = MadeUp(1), []
    model.read_tokens = 16
    setattr(model, step, fail)
    rig = run_beside_others(model, [1] * 200)
    assert calls
    assert rig.written["bad"] == Rig((1, 1, 1)).expected([1] * 200, Settings(seed=1, max_tokens=20))


@pytest.mark.parametrize("reconstruction", Reconstruction)
@pytest.mark.parametrize("fault", ["raises", "poisons its cache"])
@pytest.mark.parametrize("good_tokens", [30, 12])
def test_a_failure_counts_only_on_the_final_text(reconstruction, fault, good_tokens):
    """The model fails on every wrong draft, and perhaps on the right text from some token on."""
    request = Settings(seed=2, max_tokens=30, k=8, reconstruction=reconstruction)
    text = [1, 7, *Rig().expected([1, 7], request)]
    right = text[: 2 + good_tokens - 1]
    model = Faulty(0, lambda prefix: prefix[0] == 1 and prefix != right[: len(prefix)], fault)
    rig = Rig(models=[model, MadeUp(1), MadeUp(2)], drafter=MadeUp(9, spread=2))
    rig.engine.open("s", [1, 7], 0, request, 0)
    rig.run()
    assert model.failures > 10
    assert rig.written["s"] == text[2:][:good_tokens]
    assert rig.halted == [("s", 0, "model_failed")] * (good_tokens < 30)


def test_a_server_that_can_score_nothing_stops_and_fails_no_session():
    rig, request = Rig((1,), servers=2), Settings(seed=1, max_tokens=10)
    rig.connect(0, Faulty(0, lambda _: True))
    rig.engine.open("s", [1, 7], 0, request, 0)
    rig.step()
    with pytest.raises(RuntimeError):
        rig.score(0)
    rig.run(links=[1])
    assert rig.written["s"] == rig.expected([1, 7], request)


def twins(*faulty):
    """The first firm has three servers, and those numbered `faulty` fail on one prompt."""
    rig = Rig((1, 1), servers=3)
    for link in faulty:
        rig.engine.detach(link)
        rig.connect(link, Faulty(0, starts_badly))
    for seed in range(6):
        rig.engine.open(str(seed), BAD, 0, Settings(seed=seed, max_tokens=4), 0)
    return rig


@pytest.mark.parametrize("faulty", [(0,), (0, 1), (1, 2)])
def test_a_session_that_one_server_fails_on_goes_to_another(faulty):
    rig = twins(*faulty)
    rig.run()
    assert not rig.halted
    assert rig.written == {str(n): rig.expected(BAD, Settings(seed=n, max_tokens=4)) for n in range(6)}


@pytest.mark.parametrize(("servers", "reason"), [(3, "model_failed"), (4, "server_away")])
def test_it_fails_once_every_server_of_the_firm_has(servers, reason):
    rig = twins(0, 1, 2)
    rig.engine.count_on([(0, (1000, 1000))] * servers)
    rig.run()
    assert sorted(rig.halted) == [(str(seed), 0, reason) for seed in range(6)]


@pytest.mark.parametrize("reconstruction", Reconstruction)
@pytest.mark.parametrize("cap", [48, 24])
@pytest.mark.parametrize("faulty", [(0,), (1,), (0, 1)], ids=["generous", "lesser", "both"])
def test_a_twin_with_a_lower_cap_is_tried_before_a_session_fails(faulty, cap, reconstruction):
    rig = Rig((1, 1), servers=2, drafter=MadeUp(9))
    rig.restart(1, cap)
    for link in faulty:
        rig.engine.detach(link)
        rig.connect(link, Faulty(0, starts_badly), max_entries=cap if link else None)
    k = 2 if reconstruction is Reconstruction.EXACT else 30  # for follow-ups, or a refusal
    requests = {str(n): Settings(seed=n, max_tokens=12, k=k, reconstruction=reconstruction) for n in range(3)}
    for name, request in requests.items():
        rig.engine.open(name, BAD, 0, request, 0)
    rig.run(steps=2000)
    if len(faulty) == 2:
        assert sorted(rig.halted) == [(name, 0, "model_failed") for name in requests]
    else:
        assert not rig.halted
        assert rig.written == {name: rig.expected(BAD, request) for name, request in requests.items()}


@pytest.mark.parametrize(
    ("away", "reason"), [(1000, "server_away"), (100, "server_away"), (1, "disclosure_cap")]
)
def test_a_server_that_has_failed_does_not_stand_for_a_sound_one_that_is_away(away, reason):
    rig = Rig((1, 1), servers=2)
    rig.restart(1, 1)
    rig.engine.detach(0)
    rig.connect(0, Faulty(0, starts_badly), max_entries=1000)
    rig.engine.count_on([(0, (cap, cap)) for cap in (1000, 1, away)])
    rig.engine.open("s", BAD, 0, Settings(seed=1, max_tokens=100), 0)
    rig.run(steps=2000)
    assert rig.halted == [("s", 0, reason)]
