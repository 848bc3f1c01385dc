import json
from pathlib import Path

import pytest

from enbanc.lab.conditions import Conditions, ConditionsError, Drafter, Firm, load_conditions, reference
from enbanc.lab.topology import node_names


def test_the_reference_conditions() -> None:
    conditions = reference()
    assert conditions.ingress_mbit_s == 1000
    assert len(conditions.firms) == 24
    assert [firm.rtt_ms for firm in conditions.firms[::11]] == [10, 24.3, 38.7]
    assert conditions.firms[23] == Firm(1, 40, 100, 20, 10, 0.01, (200, 800))


def test_a_file_with_a_bom_crlf_and_faults_reads_like_a_clean_one(tmp_path: Path) -> None:
    text = json.dumps({"firms": [{"weight": 2, "stalls_per_s": 0.5}], "faults": [{"any": "thing"}]}, indent=1)
    (tmp_path / "c.json").write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert load_conditions(tmp_path / "c.json").firms == (Firm(weight=2, stalls_per_s=0.5),)


@pytest.mark.parametrize(
    ("content", "named"),
    [
        (b'{"firms": []}', "firms"),
        (b'{"firms": [{"weight": 0}]}', "weight"),
        (b'{"firms": [{"rtt_ms": NaN}]}', "rtt_ms"),
        (b'{"firms": [{"rtt": 10}]}', "rtt"),
        (b'{"firms": [{"stall_ms": [800, 200]}]}', "stall_ms"),
        (b'{"firms": [{"servers": 0}]}', "servers"),
        (b'{"firms": [{}], "drafter": {"stall_rate": 1}}', "stall_rate"),
        (b'{"firms": [{}],}', "line 1"),
        ('{"firms": [{}]}'.encode("utf-16"), "UTF-8"),
    ],
)
def test_a_bad_file_names_its_fault(tmp_path: Path, content: bytes, named: str) -> None:
    (tmp_path / "c.json").write_bytes(content)
    with pytest.raises(ConditionsError) as raised:
        load_conditions(tmp_path / "c.json")
    assert named in str(raised.value).removeprefix(str(tmp_path))


def test_a_firms_own_number_of_servers_overrides_the_flag() -> None:
    conditions = Conditions((Firm(servers=1), Firm(), Firm(servers=3)))
    workers = [name.removeprefix("firm-") for name in node_names(conditions.servers(2)) if "/" in name]
    assert workers == ["00/0", "01/0", "01/1", "02/0", "02/1", "02/2"]


def test_the_conditions_with_a_drafter_that_takes_time() -> None:
    small, full, large = map(load_conditions, ("small-drafter", "full-drafter", "large-models"))
    assert small.firms == full.firms == reference().firms
    assert (small.drafter, full.drafter) == (Drafter("trigram", 6, 3), Drafter("public", 20, 10))
    assert large.drafter == small.drafter and large.second_drafter.model is None
    second = load_conditions("second-drafter")
    assert (second.firms, second.drafter) == (large.firms, large.drafter)
    assert second.second_drafter == Drafter("public", 20, 60)
    assert large.firms[23] == Firm(1, 40, 100, 20, 60, 0.01, (200, 800), servers=4)
