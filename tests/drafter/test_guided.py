"""A drafter guesses within a session's constraint, in line or by itself."""

import pytest

from enbanc.constraints.compiler import automaton_for
from enbanc.domain.constraints import Constraint, Job
from enbanc.drafter.pace import Pace, paced
from tests.drafter.rig import Ahead
from tests.engine.test_guided import PIECES, PROMPT, Spelt, guided, rig_of

LETTERS = Constraint(automaton=automaton_for(Job(Constraint(regex="(the[x-z]{3}){20}"))))


@pytest.mark.parametrize("by_itself", [False, True])
def test_a_drafter_that_knows_the_tokens_bytes_guesses_within_the_constraint(by_itself):
    def guesses(pieces):
        drafter, firms = Spelt(9, 0.02), [Spelt(firm, 0.02) for firm in range(2)]
        drafter.pieces = pieces
        if by_itself:
            rig = Ahead(paced(drafter, Pace(0, 1)), pieces=PIECES)
            rig.models = firms
            rig.connect(0), rig.connect(1)
        else:
            rig = rig_of(firms, weights=(1, 1), drafter=drafter)
        wanted = {str(seed): rig.expected(PROMPT, guided(seed, LETTERS)) for seed in range(6)}
        for seed in wanted:
            rig.engine.open(seed, PROMPT, 0, guided(int(seed), LETTERS), 0)
        rig.rounds() if by_itself else rig.run()
        assert rig.written == wanted
        rig.step()
        assert not (rig.drafter._model if by_itself else rig.engine._drafts._drafter)._followers
        return rig.engine.counters["accepted"]

    assert guesses(PIECES) > 1.3 * guesses(()) > 0
