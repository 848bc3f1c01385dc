import itertools
import statistics
from collections import Counter
from pathlib import Path

import pytest

from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents, Recorded, WorkloadError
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
