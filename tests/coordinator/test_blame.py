"""Which of a firm's three servers lose their seats when one of them scores wrongly."""

import pytest

from enbanc.coordinator.links import Links
from enbanc.coordinator.panel import Panel
from enbanc.domain.settings import Settings
from tests.engine.rig import MadeUp, Rig


@pytest.fixture
def unseated(court):
    """Server 0 answers last, for sessions that it shares with either twin. The other firm holds them up."""
    rig = Rig((1, 1), servers=3)
    rig.connect(0, MadeUp(0, spread=3))
    for seed in range(12):
        rig.engine.open(str(seed), [1, 7], 0, Settings(seed=seed, max_tokens=5), 0)
    rig.step()
    for link in (1, 2, 0):
        rig.score(link)
        rig.deliver(link)
    links = Links(court.links.notary, 60, lambda: None, lambda: None)
    links.hear_disputes(Panel(rig.roster, court.panel.tokenizer, rig.engine, rig.now))
    return {server.number for server in links.disputed}


def test_the_faulty_server_is_unseated(unseated):
    assert 0 in unseated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="servers cannot vouch for each other")
def test_a_sound_server_is_left(unseated):
    assert {1, 2} - unseated
