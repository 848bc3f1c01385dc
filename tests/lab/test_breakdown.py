from collections import defaultdict

import pytest

from enbanc.lab.bench.breakdown import limit, links
from enbanc.lab.conditions import Conditions, Firm, plain

TOTALS = defaultdict(
    float, engine_tokens=1000, engine_prompt_tokens=1500, engine_cached_tokens=500, link_up=5e6, link_down=1e6
)


def test_the_limit_is_that_of_the_firm_with_least_for_each_session() -> None:
    conditions = Conditions((Firm(position_us=60), Firm(position_us=50)))
    assert limit(conditions, {0: 4, 1: 2}, 400, TOTALS) == pytest.approx(1 / (200 * 2 * 50e-6))
    assert limit(plain(2), {0: 4, 1: 2}, 400, TOTALS) is None


def test_only_links_with_a_cap_have_a_share() -> None:
    capped = Conditions((Firm(link_mbit_s=10), Firm(link_mbit_s=30)), ingress_mbit_s=8)
    assert links(capped, TOTALS, 10) == pytest.approx({"ingress": 0.5, "firms_up": 0.1, "firms_down": 0.02})
    assert links(plain(2), TOTALS, 10) == {}
