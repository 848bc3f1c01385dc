"""The engine and the scorers, without sockets, against the reference."""

import pytest

from enbanc.domain.settings import Reconstruction, Settings
from enbanc.forest import scores
from enbanc.forest.errors import ProtocolError
from tests.engine.rig import MadeUp, Rig

PROMPT = [1, 7, 9, 30]
PLAIN = Settings(seed=5, max_tokens=30, k=8, reconstruction=Reconstruction.RENORMALIZE)


@pytest.mark.parametrize("reconstruction", Reconstruction)
@pytest.mark.parametrize(("drafter", "depth", "servers"), [(None, 8, 1), (9, 1, 1), (9, 8, 2), (0, 20, 1)])
def test_the_text_is_the_references_whatever_the_drafts(reconstruction, drafter, depth, servers):
    rig = Rig(servers=servers, drafter=None if drafter is None else MadeUp(drafter), draft_tokens=depth)
    cases = [(1, 0, 1, 1), (1, 1, 1, 25), (4, 2, 1, 25), (8, 0.8, 0.7, 25), (60, 1, 1, 25), (2, 0.3, 1, 2)]
    sessions = {
        f"s{seed}": Settings(
            seed=seed, k=k, temperature=heat, top_p=top_p, max_tokens=size, reconstruction=reconstruction
        )
        for seed, (k, heat, top_p, size) in enumerate(cases)
    }
    for name, settings in sessions.items():
        rig.engine.open(name, PROMPT, 0, settings, 0)
    rig.run()
    assert rig.written == {name: rig.expected(PROMPT, settings) for name, settings in sessions.items()}


def test_nothing_is_decided_while_one_firm_is_silent():
    rig = Rig((1000, 1000, 1), drafter=MadeUp(9))
    rig.engine.open("s", PROMPT, 0, PLAIN, 0)
    rig.run(links=[0, 1], steps=200)
    assert not rig.decided
    assert rig.engine.owed_since(2) == pytest.approx(0.05)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, PLAIN)


def test_provenance_names_the_server_that_answered():
    rig = Rig(servers=2)
    rig.engine.open("s", PROMPT, 0, PLAIN, 0)
    rig.run(links=[1, 2, 5])
    assert b"".join(run.servers for run in rig.decided) == bytes([1, 0, 1]) * PLAIN.max_tokens


def test_a_reconnected_server_does_not_read_the_prompt_again():
    rig, prompt = Rig(), [1] + [5] * 200
    rig.engine.open("s", prompt, 0, PLAIN, 0)
    rig.run(steps=12)
    rig.connect(1)
    rig.run()
    assert rig.written["s"] == rig.expected(prompt, PLAIN)
    assert 3 * 200 <= rig.read < 4 * 200


def test_a_second_server_that_disagrees_halts_the_session():
    rig, impostor = Rig(servers=2), MadeUp(7)
    impostor.fingerprint = rig.models[0].fingerprint
    rig.connect(1, impostor)
    rig.engine.open("s", PROMPT, 0, PLAIN, 0)
    rig.run(links=[0, 1], steps=50)
    assert (rig.halted, rig.decided) == ([("s", 0, "contradiction")], [])


@pytest.mark.parametrize(
    "damage",
    [
        lambda head, body: (head._replace(model=b"another!"), body),
        lambda head, body: (head._replace(number=2), body),
        lambda head, body: (head._replace(mirror=2), body),
        lambda head, body: (head._replace(serial=99), body),
        lambda head, body: (head, body._replace(seal=body.seal ^ 1)),
        lambda head, body: (head, body._replace(levels=body.levels + 1)),
        lambda head, body: (head, body._replace(nodes=body.nodes + 10**6)),
        lambda head, body: (
            head,
            body._replace(lists=body.lists._replace(entries=body.lists.entries | 0xFFFF)),
        ),
        lambda head, body: (
            head,
            body._replace(lists=body.lists._replace(entries=body.lists.entries + (60 << 16))),
        ),
    ],
)
def test_a_damaged_answer_is_refused_whole(damage):
    rig = Rig((1,))
    rig.engine.open("s", PROMPT, 0, PLAIN, 0)
    rig.step()
    rig.score(0)
    with pytest.raises(ProtocolError):
        rig.engine.receive(0, scores.encode(*damage(*scores.decode(rig.up[0][0])[:2])), 0)
    rig.step()
    assert not rig.decided


def test_an_answer_for_a_node_that_was_reused_is_not_blended():
    rig = Rig((1,))
    rig.engine.open("old", [1, 3], 0, PLAIN, 0)
    rig.step()
    rig.score(0)
    rig.engine.close("old")
    rig.step()
    rig.engine.open("new", PROMPT, 0, PLAIN, 0)
    rig.step()
    rig.deliver(0)
    rig.run()
    assert rig.engine.counters["stale"] == 1
    assert rig.written == {"new": rig.expected(PROMPT, PLAIN)}
