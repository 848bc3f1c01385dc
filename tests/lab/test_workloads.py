import itertools
import statistics
from collections import Counter
from pathlib import Path

import pytest

from enbanc.lab.bench.rush import Rush
from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents, Recorded, WorkloadError, blinded
from enbanc.models.standins import held_out_documents, standin_tokenizer


@pytest.fixture(scope="module")
def precedents() -> Precedents:
    return Precedents(held_out_documents(), standin_tokenizer())


def test_peak_has_its_documented_shape(precedents: Precedents) -> None:
    peak = Generated(SHAPES["peak"], 1, precedents)
    requests = [request for lane in range(400) for request in itertools.islice(peak.requests(lane), 5)]
    encode = standin_tokenizer().encode
    prompts = statistics.quantiles([len(encode(request.body["prompt"])) for request in requests], n=100)
    outputs = [request.body["max_tokens"] for request in requests]
    assert (peak.lanes, len(peak.users)) == (400, 3000)
    assert prompts[49] == pytest.approx(300, rel=0.1)
    assert prompts[83] == pytest.approx(815, rel=0.1)
    assert statistics.median(outputs) == pytest.approx(300, rel=0.1)
    assert (min(outputs), max(outputs)) == (100, 2700)
    busiest = Counter(request.user for request in requests).most_common(1)[0][1]
    assert busiest / len(requests) == pytest.approx(0.116, abs=0.025)


def test_the_seed_fixes_the_requests_however_many_lanes_play_them(precedents: Precedents) -> None:
    single = itertools.islice(Generated(SHAPES["single"], 7, precedents).requests(0), 20)
    crowd, other = Generated(SHAPES["all-hands"], 7, precedents), Generated(SHAPES["peak"], 8, precedents)
    bodies = [next(crowd.requests(lane)).body for lane in range(20)]
    assert [request.body for request in single] == bodies
    assert next(other.requests(0)).body != bodies[0]


def test_a_blind_request_keeps_its_length_to_itself(precedents: Precedents) -> None:
    told = next(Generated(SHAPES["peak"], 1, precedents).requests(0))
    blind = blinded(told)
    assert (blind.body, blind.stop_at) == (told.body | {"max_tokens": 3200}, told.body["max_tokens"])
    assert blinded(blind) == blind


def test_workday_has_its_documented_shape(precedents: Precedents) -> None:
    workday, encode = Workday(1, precedents), standin_tokenizer().encode
    output = encode("tick " * 2700)[1:]
    visits = [list(workday.visit(number, 0, lambda: output)) for number in range(2000)]
    drafts = [draft for visit in visits for draft in visit]
    assert len(drafts) / len(visits) == pytest.approx(2, abs=0.1)
    assert {draft.body["max_tokens"] for draft in drafts} == {3200}
    assert len({draft.body["seed"] for draft in drafts}) == len(drafts)
    lengths = [draft.stop_at or 0 for draft in drafts]
    assert (min(lengths), statistics.median(lengths), max(lengths)) == (40, pytest.approx(200, rel=0.1), 2700)
    assert all(len({(draft.user, draft.body["temperature"]) for draft in visit}) == 1 for visit in visits)
    assert statistics.mean("top_p" in visit[0].body for visit in visits) == pytest.approx(0.2, abs=0.03)

    assert statistics.median(len(encode(text)) for text in workday.templates) == pytest.approx(300, rel=0.15)
    prompts = [visit[0].body["prompt"] for visit in visits]
    starts = [max(filter(prompt.startswith, workday.templates), key=len) for prompt in prompts]
    assert starts.count(workday.templates[0]) / len(visits) == pytest.approx(0.17, abs=0.03)
    rests = [prompt[len(start) + 1 :].split("\n", 1) for prompt, start in zip(prompts, starts, strict=True)]
    assert len({line for line, _ in rests}) == len(visits)
    assert statistics.median(len(encode(own)) for _, own in rests) == pytest.approx(400, rel=0.1)

    steps = [(a.body["prompt"], b.body["prompt"]) for visit in visits for a, b in itertools.pairwise(visit)]
    assert all(after.startswith(before.rstrip()) for before, after in steps)
    added = [after[len(before.rstrip()) :].split() for before, after in steps if after != before]
    assert len(added) / len(steps) == pytest.approx(0.5, abs=0.05)
    assert statistics.median(len(words) - words.count("tick") for words in added) == 5
    assert statistics.median(words.count("tick") for words in added) == pytest.approx(90, rel=0.25)


def test_a_rush_triples_the_arrivals_of_workday_visits_for_15_seconds(precedents: Precedents) -> None:
    rush = Rush(1, precedents, lanes=4000)
    spells = Counter((at_s >= 40) + (at_s >= 55) for at_s in rush.arrivals)
    assert [spells[0] / 40, spells[1] / 15, spells[2] / 95] == pytest.approx([80, 240, 80], rel=0.06)
    assert list(rush.requests(7)) == list(Workday(1, precedents).visit(7, rush.arrivals[7], tuple))


def test_a_file_groups_requests_by_lane(tmp_path: Path) -> None:
    text = """{"at_s": 0, "lane": 1, "user": 5, "prompt": "a"}
{"at_s": 2, "lane": null, "user": "b", "prompt": "b"}

{"at_s": 3, "lane": null, "user": "b", "prompt": "c"}
{"at_s": 0, "lane": 1, "user": 5, "prompt": "d", "k": 8}
"""
    (tmp_path / "w.jsonl").write_text(text, encoding="utf-8-sig", newline="\r\n")
    workload = Recorded(tmp_path / "w.jsonl")
    prompts = [[request.body["prompt"] for request in workload.requests(lane)] for lane in range(3)]
    assert (workload.lanes, workload.users, prompts) == (3, ["5", "b"], [["a", "d"], ["b"], ["c"]])


def test_a_bad_request_names_its_line_and_field(tmp_path: Path) -> None:
    (tmp_path / "w.jsonl").write_text('{"prompt": "a"}\n{"prompt": "a", "temperature": 9}\n')
    with pytest.raises(WorkloadError, match="line 2: temperature"):
        Recorded(tmp_path / "w.jsonl")
