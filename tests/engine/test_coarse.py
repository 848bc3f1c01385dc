"""Coarse lists save bytes, and change no token."""

import itertools
import random
from unittest import mock

import numpy as np
import pytest

from enbanc.coordinator.placement import homes
from enbanc.coordinator.policy.candidates import HEARD
from enbanc.coordinator.trees import FORMERS
from enbanc.coordinator.verify.states import FOLLOWED_UP
from enbanc.decoding.coarse import COARSE, FINE
from enbanc.decoding.codes import MAX_CODE, least_bits
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.forest import scores
from enbanc.forest.errors import ProtocolError
from enbanc.tuning import Tuning
from tests.engine.rig import VOCABULARY, MadeUp, Rig

ALWAYS = Tuning(coarse_from=0)
PROMPT = [1, 7, 9]


class Near(MadeUp):
    """A few tokens share one step of the coarse scale, or straddle two, and some of them are equal."""

    def probabilities(self, handle, prefix):
        shared = np.random.default_rng([len(prefix), int(prefix[-1])])
        own = np.random.default_rng([len(prefix), int(prefix[-1]), self.style])
        codes = MAX_CODE - 4096 + shared.choice([0, 64, 126]) + own.choice([0, 0, 1, 2, 60], 5)
        row = np.full(VOCABULARY.size, 1e-4, np.float32)
        row[shared.choice(range(3, 60), 5, replace=False)] = np.int32(least_bits(codes)).view(np.float32)
        row[VOCABULARY.banned[0]] += 1 - row.sum()
        return row


class Tapped(Rig):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, probed=True, **options)
        self.answers = []

    def deliver(self, link):
        self.answers += [(link, len(payload), *scores.decode(payload)) for payload in self.up[link]]
        super().deliver(link)

    def play(self, requests, seed=0):
        for number, settings in enumerate(requests):
            self.engine.open(str(number), PROMPT, 0, settings, 0)
        self.run(seed)
        assert not (self.halted or self.engine.disputes)
        assert [self.written[str(at)] for at in range(len(requests))] == [
            self.expected(PROMPT, each) for each in requests
        ]


@pytest.mark.parametrize("model", [MadeUp, Near])
@pytest.mark.parametrize("seed", range(4))
def test_every_token_is_the_references_under_all_reconstructions_with_penalties_and_ties(model, seed):
    choose = random.Random(seed)
    weights = choose.choice([(1, 1, 1), (1, 2, 5), (1,), (1000, 1)])
    models = [model(firm) for firm in range(len(weights))]
    rig = Tapped(
        weights, models=models, servers=1 + seed % 2, drafter=MadeUp(9), tuning=ALWAYS, max_entries=40
    )
    kinds = itertools.product(Reconstruction, (0, 0.05, 1, 2), (0, 0, 0.7, -0.4))
    rig.play(
        [
            Settings(
                seed=choose.getrandbits(50),
                max_tokens=16,
                reconstruction=reconstruction,
                temperature=temperature,
                frequency_penalty=penalty,
                k=choose.choice([2, 8, 50]),
                top_p=choose.choice([1, 0.8]),
            )
            for reconstruction, temperature, penalty in kinds
        ],
        seed,
    )
    assert any((columns.levels == COARSE).any() for *_, columns, _ in rig.answers)
    assert rig.engine.counters["refined"]


def lose_servers_that_owe_fine_lists(seed):
    """Returns how many were lost between a coarse list and the fine one. Some had just gone wrong."""
    choose = random.Random(seed)
    weights, servers = choose.choice([(1, 1, 1), (1, 2, 5), (1,), (1000, 1)]), choose.choice([1, 2, 3])
    models, drafter = [Near(firm) for firm in range(len(weights))], choose.choice([None, Near(9)])
    rig = Rig(weights, models=models, servers=servers, drafter=drafter, tuning=ALWAYS, probed=True)
    requests = [
        Settings(seed=choose.getrandbits(50), max_tokens=20, temperature=choose.choice([0, 0.05, 1]))
        for _ in range(choose.choice([2, 20]))
    ]
    for number, settings in enumerate(requests):
        rig.engine.open(str(number), PROMPT, 0, settings, 0)
    lost = 0
    for _ in range(60):
        rig.run(choose.random(), steps=1)
        editor, link = rig.engine._editor, choose.randrange(len(rig.scorers))
        cells = editor.cells[editor.forest.nodes["size"] > 0, link // servers]
        owed = (
            (cells["state"] == FOLLOWED_UP) & (cells["level"] == COARSE) & (cells["server"] == link % servers)
        )
        if owed.any() and choose.random() < 0.5:
            if choose.random() < 0.5:
                with mock.patch.object(models[link // servers], "style", 77):
                    rig.score(link)
                rig.deliver(link)
            rig.restart(link, choose.choice([40, 1000]))
            lost += 1
    rig.run(seed)
    assert not (rig.halted or rig.engine.disputes or rig.engine.sessions)
    assert [rig.written[str(at)] for at in range(len(requests))] == [
        rig.expected(PROMPT, x) for x in requests
    ]
    return lost


@pytest.mark.heavy
def test_a_server_that_is_lost_between_a_coarse_list_and_the_fine_one_changes_no_token():
    assert sum(map(lose_servers_that_owe_fine_lists, range(12))) > 12


def test_fine_lists_come_without_scoring_again_and_only_once_vouched_for():
    class Counted(Near):
        scored = 0

        def rows(self, batch):
            self.scored += len(batch.asks)
            return super().rows(batch)

    rig = Tapped((1,), models=[model := Counted(0)], tuning=ALWAYS, draft_tokens=0)
    rig.engine.open("s", PROMPT, 0, settings := Settings(seed=1, max_tokens=40, temperature=0), 0)
    rig.run()
    assert model.scored == rig.engine.counters["lists"]
    assert rig.written["s"] == rig.expected(PROMPT, settings)
    assert rig.engine.counters["refined"] > 10
    for *_, head, own, refinement in rig.answers:
        if refinement and refinement.serial == head.serial:
            assert not np.intersect1d(own.nodes, refinement.scores.nodes).size


def test_fine_lists_guide_the_drafts_as_if_they_had_come_first():
    def heard(tuning):
        """For each prefix, each token's score once all that had been asked for there had come."""
        rig, found = Rig((1, 2), models=[Near(0), Near(1)], tuning=tuning, probed=True, draft_tokens=0), {}
        rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=30, temperature=0), 0)
        drafts, editor = rig.engine._drafts, rig.engine._editor

        def note(decided, learn=drafts.learn):
            for node in decided[(editor.cells["level"][decided] == FINE).all(axis=1)]:
                tokens, sums = drafts._evidence.tokens[node], drafts._evidence.scores[node, HEARD]
                found[editor.forest.nodes["digest"][node]] = dict(zip(tokens.tolist(), sums, strict=True))
            learn(decided)

        with mock.patch.object(drafts, "learn", note):
            rig.run()
        return found

    refined, fine = heard(ALWAYS), heard(Tuning())
    assert len(refined) > 5
    for digest, sums in refined.items():
        assert sums == pytest.approx(fine[digest], rel=1e-5)


def test_coarse_lists_take_fewer_bytes_and_a_lone_session_has_none():
    def played(sessions, tuning=None):
        rig = Tapped(drafter=MadeUp(9), tuning=tuning)
        rig.play([Settings(seed=seed, max_tokens=30) for seed in range(sessions)])
        levels = np.concatenate([columns.levels for *_, columns, _ in rig.answers])
        return sum(size for _, size, *_ in rig.answers) / len(levels), levels.min()

    (coarse, _), (fine, _) = played(60), played(60, Tuning(coarse_from=1000))
    assert coarse < 0.7 * fine
    assert played(1)[1] == FINE


def test_coarse_and_fine_lists_together_keep_within_the_cap():
    rig = Tapped((1, 1), models=[Near(0), Near(1)], tuning=ALWAYS, max_entries=8, draft_tokens=0)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=30, temperature=0), 0)
    disclosed = {}
    while rig.engine.sessions:
        rig.run(steps=1, seed=len(rig.answers) + round(rig.now * 100))
        nodes = rig.scorers[0]._mirrors[0].forest.nodes if rig.scorers[0]._mirrors else None
        for link, _, _, own, refinement in rig.answers:
            for each in [own, *([refinement.scores] if refinement else [])] * (link == 0):
                for node, entries in zip(
                    each.nodes, np.split(each.lists.entries, each.lists.ends[1:]), strict=False
                ):
                    disclosed.setdefault(int(nodes[node]["digest"]), set()).update(entries >> 16)
        rig.answers.clear()
    assert rig.engine.counters["refined"] and 4 < max(map(len, disclosed.values())) <= 8


def test_a_twin_that_errs_in_the_last_bit_of_a_code_is_found_in_a_checked_session():
    class Slightly(MadeUp):
        """Wrong only after a session's first token, which is never coarse, and never by a coarse step."""

        def select(self, batch, banned):
            lists = super().select(batch, banned)
            for at, ask in enumerate(batch.asks):
                lists.entries[lists.ends[at] : lists.ends[at + 1]] ^= ask["trunk_size"] + ask[
                    "branch_size"
                ] > len(PROMPT)
            return lists

    rig = Rig((1,), servers=2, probed=True)
    rig.connect(1, Slightly(0))
    for seed in range(8 * homes.FEWEST_SESSIONS):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=300, ignore_eos=True), 0)
    for _ in range(30):
        rig.step()
        for link in range(2):
            rig.score(link)
            rig.deliver(link)
    assert rig.engine.sessions > homes.FEWEST_SESSIONS and rig.engine.disputes


@pytest.mark.parametrize("forgotten", [False, True])
def test_a_late_answer_is_checked_against_the_nodes_that_it_meant_or_else_refused(forgotten):
    rig = Rig((1,))
    for life in range(4):
        rig.engine.open("s", [*PROMPT, 3 + life], 0, Settings(seed=1, max_tokens=9), 0)
        rig.step()
        rig.score(0)
        rig.engine.close("s")
        rig.step()
    head, columns, _ = scores.decode(late := rig.up[0][0])
    with pytest.raises(ProtocolError, match="other prefixes"):
        rig.engine.receive(0, scores.encode(head, columns._replace(seal=columns.seal ^ 1)), 0)
    if forgotten:
        rig.engine._editor._position["formers"] += FORMERS
        with pytest.raises(ProtocolError, match="too late"):
            rig.engine.receive(0, late, 0)
    else:
        rig.deliver(0)
        assert rig.engine.counters["stale"] == rig.engine.counters["lists"] > 1
