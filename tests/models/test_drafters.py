import threading

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.models.base import Model
from enbanc.models.drafters import Hurried
from enbanc.models.standins import standin_tokenizer


class Held(Model):
    """Guesses the prefix's last token, once it is let go."""

    fingerprint, vocabulary, context = "held", standin_tokenizer().vocabulary, 100

    def __init__(self):
        self.released, self.seen = threading.Event(), []

    def probabilities(self, handle, prefix):
        self.released.wait()
        return np.bincount(prefix[-1:], minlength=32000).astype(np.float32)

    def score(self, batch):
        self.released.wait()
        self.seen.append(batch.tokens.tolist())
        return super().score(batch)


def batch_of(*tokens):
    asks = np.zeros(1, ASK)
    asks["trunk_size"], asks["k"], asks["top_p"] = len(tokens), 1, 65536
    return Batch(np.array(tokens, np.int32), asks)


def test_a_guess_in_time_is_passed_on():
    model = Held()
    model.released.set()
    assert Hurried(model, 600).score(batch_of(1, 77)).entries[0] >> 16 == 77


def test_a_late_drafter_lists_nothing_finishes_its_work_and_gets_no_backlog():
    model, batch = Held(), batch_of(1, 77)
    drafter = Hurried(model, 0.01)
    answers = [drafter.score(batch), drafter.score(batch_of(1, 78))]
    batch.tokens[:] = 0
    model.released.set()
    drafter.probabilities(0, np.array([5]))
    assert [lists.ends.tolist() for lists in answers] == [[0, 0], [0, 0]]
    assert model.seen == [[1, 77]]


def test_a_drafter_that_fails_on_one_text_costs_only_that_guess():
    model = Held()
    model.released.set()
    drafter = Hurried(model, 600)
    assert drafter.score(batch_of(1, 32000)).ends.tolist() == [0, 0]
    assert drafter.score(batch_of(1, 77)).entries[0] >> 16 == 77
