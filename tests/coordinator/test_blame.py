"""Which of a firm's three servers keep their seats when some of them score wrongly."""

from types import SimpleNamespace

import pytest

from enbanc.coordinator.firms.hearings import rule
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.domain.settings import Settings
from enbanc.models.probe import probe
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.hearing import Summons
from enbanc.wire.link import Hello, Offer
from enbanc.worker.testimony import give_testimony
from tests.engine.rig import MadeUp, Rig

SOUND, SKEWED, OTHERWISE = MadeUp(0), MadeUp(0, spread=3), MadeUp(0, spread=5)


class Subtle(MadeUp):
    """It is wrong only for the sessions, so it passes its probes."""

    def probabilities(self, handle, prefix):
        return (SKEWED if prefix[0] == 1 else SOUND).probabilities(handle, prefix)


async def unseated(court, serving, heard=None):
    """Before the hearings and after them. `heard` are the servers' models by then, if they have changed.

    Server 0 answers last, for sessions that it shares with either twin. The other firm holds them up.
    """
    rig, links = Rig((1, 1), servers=3), Links(court.links.trust, 60, lambda: None, lambda: None)
    vetting = Vetting(court.store, links)
    offer = Offer(SOUND.fingerprint, SOUND.vocabulary, SOUND.context, probe(SOUND))
    for number, model in enumerate(serving):
        rig.connect(number, model)
        name = ServerId("firm-0", number)

        def send(message, name=name):
            if isinstance(message, Summons):
                links.on_testimony(name, give_testimony((heard or serving)[name.number], message))

        hello = Hello(*name, [offer], 1000, True, "1.0", 1)
        links.servers[name] = SimpleNamespace(
            hello=hello,
            tell_doubts=lambda _: None,
            send=send,
            review=lambda: None,
        )
        links.probes[(*name, offer.model, offer.probe, "")] = True
    for seed in range(12):
        rig.engine.open(str(seed), [1, 7], 0, Settings(seed=seed, max_tokens=5), 0)
    rig.step()
    for link in (1, 2, 0):
        rig.score(link)
        rig.deliver(link)
    cases = len(rig.engine.disputes)
    links.hear_disputes(Panel(rig.roster, court.panel.tokenizer, rig.engine, rig.now))
    before = {server.number for server in links.disputed}
    for _ in range(cases):
        await vetting.hold_hearing()
        await vetting.review()
    return before, {server.number for server in links.disputed}


@pytest.mark.parametrize("faulty", [SKEWED, Subtle(0)])
async def test_only_the_faulty_server_stays_out(court, faulty):
    assert await unseated(court, [faulty, SOUND, SOUND]) == ({0, 1, 2}, {0})


@pytest.mark.parametrize("second", [SKEWED, OTHERWISE])
async def test_two_faulty_servers_do_not_outvote_the_sound_one(court, second):
    assert (await unseated(court, [SOUND, SKEWED, second]))[1] == {0, 1, 2}


async def test_a_fault_that_does_not_show_again_acquits_nobody(court):
    assert (await unseated(court, [SKEWED, SOUND, SOUND], [SOUND] * 3))[1] == {0, 1, 2}


def test_a_majority_is_of_all_the_firms_servers_and_both_parties_must_be_heard():
    a, b, c, d = (ServerId("a", number) for number in range(4))
    assert rule([a, b], {a: "x", b: "y", c: "y"}, 4) is None
    assert rule([a, b], {b: "y", c: "y", d: "y"}, 4) is None
    assert rule([a, b], {a: "x", b: "y", c: "y", d: "y"}, 4) == ({b}, {a})


async def test_a_server_is_trusted_again_only_once_all_its_disputes_are_settled(court):
    standings, server = Standings(court.store), ServerId("a", 0)
    for number in (1, 2):
        await standings.dispute(server, "it disagreed", number)
    await standings.acquit(server, 1)
    assert server in (await standings.read()).disputes
    await standings.acquit(server, 2)
    await standings.dispute(server, "late", 1)
    assert not (await standings.read()).disputes
