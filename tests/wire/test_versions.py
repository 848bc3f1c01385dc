"""Reading, from the running release's status, which firms have servers of this one waiting."""

import pytest

from enbanc.wire import versions
from enbanc.wire.frames import VERSION

FIRMS = ["Abel, Baker", "Baker", "Cole. Upgrade the Ltd", "Dunn"]


@pytest.mark.parametrize("dialling", [[], FIRMS[:1], FIRMS[1:3], FIRMS])
def test_only_firms_that_dial_with_this_version_are_ready(
    monkeypatch: pytest.MonkeyPatch, dialling: list[str]
) -> None:
    monkeypatch.setattr(versions, "VERSION", VERSION - 1)
    problems = [versions.refusal(VERSION + 1, FIRMS), versions.refusal(VERSION, dialling), "Dunn is silent."]
    assert versions.waiting_firms(problems, FIRMS) == set(dialling)
