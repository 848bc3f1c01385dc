"""The vector instructions of `credit`, against the same rule in plain Python."""

import random

import numpy as np

from enbanc.coordinator.policy.candidates import CANDIDATES, DRAFTED, EARLIER, HEARD, LOUDEST, ROWS, credit
from enbanc.jit import lean_kernel


@lean_kernel
def credited(tokens, scores, node, token, drafted, heard):
    credit(tokens, scores, node, token, np.float32(drafted), np.float32(heard))


def plainly(tokens, scores, token, drafted, heard):
    if token not in tokens:
        weakest = np.argmin(scores[DRAFTED] + scores[HEARD])
        if drafted + heard <= scores[DRAFTED, weakest] + scores[HEARD, weakest]:
            return
        tokens[weakest], scores[:, weakest] = token, 0
    place = tokens.tolist().index(token)
    scores[DRAFTED, place] += drafted
    scores[HEARD, place] += heard
    scores[LOUDEST, place] = max(scores[LOUDEST, place], heard)


def test_a_score_goes_to_its_token_or_displaces_only_a_weaker_one() -> None:
    choose = random.Random(0)
    tokens, scores = np.full((3, CANDIDATES), -1, np.int32), np.zeros((3, ROWS, CANDIDATES), np.float32)
    scores[:, EARLIER] = 7
    due_tokens, due_scores = tokens.copy(), scores.copy()
    for step in range(3000):
        node, token, score = choose.randrange(3), choose.randrange(40), float(choose.randrange(1 + step // 4))
        drafted, heard = choose.choice([(score, 0.0), (0.0, score)])
        credited(tokens, scores, node, token, drafted, heard)
        plainly(due_tokens[node], due_scores[node], token, drafted, heard)
        assert (tokens == due_tokens).all()
        assert (scores == due_scores).all()
    assert not scores[:, EARLIER].any()
