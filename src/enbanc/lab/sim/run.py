"""One simulated benchmark, and the account of where its time went."""

import hashlib
import math
import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from enbanc.decoding.arrays import U16
from enbanc.domain.request import MAX_SEED
from enbanc.domain.settings import Settings
from enbanc.files import build_once
from enbanc.jit import cache_home
from enbanc.lab.bench import builtin, prefill
from enbanc.lab.bench.gauges import Usage
from enbanc.lab.bench.load import Played
from enbanc.lab.bench.report import BenchReport, assemble, waits
from enbanc.lab.bench.workloads import Precedents, Workload
from enbanc.lab.sim.roofline import Roofline, roofline
from enbanc.lab.sim.trace import Opening, record
from enbanc.lab.sim.world import Scenario, World
from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, held_out_documents, standin_tokenizer

_OPENINGS, _TOKENS = 160, 400
_PARTS = {
    "scored": "scoring the token",
    "read": "reading prompts, and copies' text",
    "wasted": "scoring drafts that lose",
    "fixed": "the fixed time of passes",
    "context": "going over the texts that are held",
    "restored": "bringing texts back",
    "overrun": "real compute beyond the injected time",
    "stalled": "stalls",
    "idle": "waiting for batches",
}


@dataclass(frozen=True)
class Trial:
    workload: str
    lanes: int | None
    drafter: Path
    scenario: Scenario
    second_drafter: Path | None = None


@dataclass(frozen=True)
class Outcome:
    report: BenchReport
    account_s: dict[str, float]
    """A server's time for each token of each lane. The parts sum to the mean time of a token."""
    roofline: Roofline
    outage_pause_s: float
    """The longest of any session that an outage met, or 0."""


def recording(trial: Trial) -> U16:
    """The firms' scores for such requests, any second drafter's and the drafter's, kept in the cache."""
    weights = [firm.weight for firm in trial.scenario.conditions.firms]
    firms = [load_model(each) for each in build_standins(len(weights)).firms]
    drafters = [load_drafter(each) for each in (trial.second_drafter, trial.drafter) if each]
    workload, rng = builtin.generate(trial.workload, 0, precedents(), _OPENINGS), random.Random(0)
    openings = []
    for lane in range(_OPENINGS):
        body = next(iter(workload.requests(lane))).body
        sampling = {name: body[name] for name in ("temperature", "top_p") if name in body}
        settings = Settings(seed=rng.randint(0, MAX_SEED), **sampling)
        openings.append(Opening(standin_tokenizer().encode(body["prompt"]), settings))
    named = repr((weights, [model.fingerprint for model in (*firms, *drafters)], openings))

    def build(folder: Path) -> None:
        np.save(folder / "codes.npy", record(firms, weights, drafters, openings, _TOKENS))

    folder = build_once(cache_home() / "recordings" / hashlib.sha256(named.encode()).hexdigest()[:16], build)
    return np.asarray(np.load(folder / "codes.npy"))


def play(scenario: Scenario, codes: U16, workload: Workload) -> tuple[BenchReport, defaultdict[str, float]]:
    """Returns the report, and what was used inside the window."""
    records, used = World(scenario, codes, standin_tokenizer()).play(workload)
    usage, firms = Usage(scenario.timing.window_s), len(scenario.conditions.firms)
    usage.totals.update(used)
    used["written"] = sum(each.in_window for each in records)
    spans = np.clip([(each.submitted, each.ended or 0) for each in records], *scenario.timing.window)
    used["open_s"] = float(np.diff(spans).sum())
    report = assemble({"seed": scenario.seed}, firms, Played(records, 0), usage, 0, [])
    read = used["server_read"] / firms
    reading = prefill.measure(records, scenario.timing.window, read, scenario.conditions)
    return replace(report, reading=reading), used


def simulate(trial: Trial) -> Outcome:
    scenario, codes = trial.scenario, recording(trial)
    workload = builtin.generate(trial.workload, scenario.seed, precedents(), trial.lanes)
    report, used = play(scenario, codes, workload)

    written, firms = max(used["written"], 1), len(scenario.conditions.firms)
    servers = sum(scenario.conditions.servers(scenario.servers_per_firm))
    spent = {part: used[f"server_{part}_s"] / servers for part in _PARTS}
    spent["wasted"] = spent["scored"] * (1 - written * firms / max(used["server_scored"], 1))
    spent["scored"] -= spent["wasted"]
    spent["idle"] = scenario.timing.window_s - sum(spent.values())
    lanes = used["open_s"] / scenario.timing.window_s if report.reading else workload.lanes  # Some think.
    account = {part: seconds * lanes / written for part, seconds in spent.items()}
    read = min(used["server_read"] / firms, used["prompt_tokens"]) / written
    length = float(np.mean([session.length for session in report.sessions]))
    best = roofline(scenario, codes, math.ceil(lanes), read, length)
    return Outcome(report, account, best, used["outage_pause_s"])


def lines(outcomes: list[Outcome]) -> Iterator[str]:
    """Each run's main figures, and then the means of all."""
    reports = [outcome.report for outcome in outcomes]
    for report, outcome in zip(reports, outcomes, strict=True):
        yield (
            f"seed {report.setup['seed']}: slowest 1% {report.slowest_1pct:.1f}, median {report.median:.1f}, "
            f"first token p99 {report.first_token_s.p99:.2f} s, pause p99 {report.longest_pause_s.p99:.2f} s"
        )
        yield from (f"  {line}" for line in waits(report) if report.reading)
        if outcome.outage_pause_s:
            yield f"  longest pause of a session that the outage met: {outcome.outage_pause_s:.2f} s"
    best = Roofline(*np.mean([outcome.roofline for outcome in outcomes], axis=0))
    yield (
        f"roofline: {best.speed:.1f} tokens/s, from {1e3 * best.rounds_s:.1f} ms a token for rounds, "
        f"{1e3 * best.rollbacks_s:.1f} for rollbacks and {1e3 * best.ends_s:.1f} for a session's two ends"
    )
    yield "a server's time, in ms for each token of each lane:"
    account = {part: np.mean([outcome.account_s[part] for outcome in outcomes]) for part in _PARTS}
    yield from (f"  {1e3 * seconds:6.1f}  {_PARTS[part]}" for part, seconds in account.items())
    yield f"  {1e3 * sum(account.values()):6.1f}  in all, or {1 / sum(account.values()):.1f} tokens/s"
    yield f"median: {np.mean([report.median for report in reports]):.2f} tokens/s"
    yield f"slowest 1%: {np.mean([report.slowest_1pct for report in reports]):.2f} tokens/s"


def precedents() -> Precedents:
    return Precedents(held_out_documents(), standin_tokenizer())
