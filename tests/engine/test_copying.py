"""With no setting and no drafter, a session guesses from its own text."""

import time

import numpy as np
import pytest

from enbanc.domain.settings import Settings
from enbanc.tuning import Tuning
from tests.engine.rig import MadeUp, Rig

PASSAGE = np.random.default_rng(0).integers(3, 60, 150).tolist()
PROMPT, SETTINGS = [1, *PASSAGE, *PASSAGE[:4]], Settings(seed=1, max_tokens=140)


class Reviser(MadeUp):
    """Writes the passage again, but for every 25th token."""

    def probabilities(self, handle, prefix):
        row, at = super().probabilities(handle, prefix), len(prefix) - 1 - len(PASSAGE)
        if at % 25:
            row *= 0.001
            row[PASSAGE[at]] += 0.999
        return row


def rounds(model, **options):
    rig = Rig([1, 1], models=[model(0, 0.02), model(1, 0.02)], answer_s=0.04, **options)
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    count = 0
    while rig.engine.sessions:
        rig.step()
        for link in range(2):
            rig.score(link)
            rig.deliver(link)
        count += 1
    assert rig.written["s"] == rig.expected(PROMPT, SETTINGS)
    return count


@pytest.mark.parametrize("drafter", [None, MadeUp(9)])
def test_a_revision_takes_few_rounds_with_no_drafter_or_one_that_cannot_copy(drafter):
    assert rounds(Reviser, drafter=drafter) < 45
    assert rounds(Reviser, drafter=drafter, tuning=Tuning(longest_match=0)) > 90


def test_copying_takes_nothing_from_a_good_drafter_where_the_text_is_new():
    drafter = MadeUp(9, 0.02)
    assert (
        rounds(MadeUp, drafter=drafter) <= rounds(MadeUp, drafter=drafter, tuning=Tuning(longest_match=0)) + 1
    )


def test_no_guess_is_made_with_draft_tokens_at_0():
    assert rounds(Reviser, draft_tokens=0) > 140


def test_a_text_of_one_token_costs_no_more_to_search_than_an_ordinary_one():
    def cost(prompt):
        model = MadeUp(0)
        model.context = 20_000
        rig = Rig([1], models=[model], answer_s=0.04)
        for seed in range(20):
            rig.engine.open(str(seed), prompt, 0, Settings(seed=seed, temperature=0, max_tokens=200), 0)
        spent = 0.0
        while not rig.written:
            began = time.thread_time()
            rig.step()
            spent += time.thread_time() - began
            rig.score(0)
            rig.deliver(0)
        return spent / rig.engine.counters["nodes"]

    ordinary = np.random.default_rng(0).integers(3, 60, 200).tolist() * 80
    assert min(cost([7] * 16_000) for _ in range(3)) < 3 * min(cost(ordinary) for _ in range(3))


def test_a_passage_is_copied_as_well_from_deep_in_a_long_text():
    class Quoter(MadeUp):
        context = 131_072

        def probabilities(self, handle, prefix):
            row = np.full(self.vocabulary.size, 1e-5, np.float32)
            row[PASSAGE[4 + len(prefix) - len(prompt)]] = 0.999
            return row

    before, after = np.split(np.random.default_rng(1).integers(3, 20, 125_000), [110_000])
    prompt = [1, *before.tolist(), *PASSAGE, *after.tolist(), *PASSAGE[:4]]
    rig = Rig([1], models=[Quoter(0)], answer_s=0.04)
    rig.engine.open("s", prompt, 0, SETTINGS, 0)
    while rig.engine.sessions:
        rig.step()
        rig.score(0)
        rig.deliver(0)
    assert rig.written["s"] == PASSAGE[4:144]
    assert len(rig.decided) < 30
