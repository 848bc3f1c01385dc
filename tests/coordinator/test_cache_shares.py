"""What one user's flood leaves of the others' cached text, from a coordinator's tags to a server's shelf."""

import itertools

import numpy as np
import pytest

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.prefix_cache.sharing import Sharing
from enbanc.domain.roster import Member, Roster
from enbanc.domain.session import Session
from enbanc.domain.settings import Settings
from enbanc.forest.prefixes import Prefixes
from enbanc.worker.cache.shelf import Bounds, Entry, Shelf
from tests.coordinator.court import TOKENIZER

ROSTER = Roster((Member("a", 1, "model-a"),), TOKENIZER.vocabulary, 16_384)


class _Model:
    state_bytes = 4


def text(number, length):
    return [number] * length


class Consortium:
    """Three coordinators take sessions in turn, and one server keeps each as it was last told to."""

    def __init__(self):
        self.model, self.shelf, self.names = _Model(), Shelf(Bounds(), []), itertools.count()
        self.panel = Panel(ROSTER, TOKENIZER, Engine(ROSTER, None), 0)
        self.coordinators = [Sharing() for _ in range(3)]
        for each in self.coordinators:
            each.set_common({ROSTER.id: Prefixes()})

    def write(self, user, prompt, length=0):
        number, output = next(self.names), []
        sharing = self.coordinators[number % len(self.coordinators)]
        session = Session(
            id=str(number),
            user=user,
            roster=ROSTER.id,
            prompt=prompt,
            settings=Settings(seed=1),
            created_at=0,
        )
        self.panel.engine.open(session.id, [1], 0, session.settings, 0)
        sharing.opened(session, self.panel, output)
        while len(output) < length:
            output += text(number, 50)
            sharing.grew(session.id)
        told, tokens = (
            self.panel.engine.states.entries[session.id].tagged,
            np.array(prompt + output, np.int32),
        )
        entry = Entry(self.model, told.handle, tokens, frozenset(told.tags), expendable=told.expendable)
        self.shelf.keep(entry)
        return entry

    def holds(self, entry):
        return self.shelf.longest(self.model, entry.tokens, entry.tags)[0] == len(entry.tokens)


@pytest.mark.parametrize(
    ("sessions", "prompt", "length"),
    [
        (33 * 128, lambda number: text(number // 128, 300), 0),
        (5000, lambda number: text(number, 130), 0),
        (100, lambda number: text(number, 14_500), 0),
        (200, lambda number: text(number // 2, 14_500), 0),
        (340, lambda number: text(number, 130), 8000),
    ],
    ids=["completions with n 128", "short prompts", "long prompts", "each twice", "long outputs"],
)
def test_a_flood_leaves_the_others_text_and_her_own_latest(sessions, prompt, length):
    consortium = Consortium()
    theirs = [consortium.write(f"lawyer {number}", text(-number, 3000)) for number in range(1, 101)]
    hers = [consortium.write("heavy", prompt(number), length) for number in range(sessions)]
    assert all(map(consortium.holds, theirs))
    assert all(map(consortium.holds, hers[-3:]))


def test_a_bulk_job_takes_only_a_part_of_a_full_cache():
    consortium = Consortium()
    theirs = [consortium.write(f"lawyer {number}", text(-number, 2500)) for number in range(1, 201)]
    hers = [consortium.write("heavy", text(number, 2500)) for number in range(1000)]
    assert all(map(consortium.holds, theirs[80:] + hers[-20:]))


def test_the_busiest_ordinary_user_is_never_expendable():
    consortium = Consortium()
    users = ["busiest" if number % 8 == 0 else f"lawyer {number % 50}" for number in range(1000)]
    assert not any(consortium.write(user, text(at, 3000), 500).expendable for at, user in enumerate(users))


def test_a_share_returns_with_time():
    consortium = Consortium()
    assert [consortium.write("heavy", text(number, 14_500)) for number in range(9)][-1].expendable
    for sharing, now in itertools.product(consortium.coordinators, (1000, 1060)):
        sharing.shares.tick(now)
    assert not consortium.write("heavy", text(9, 14_500)).expendable
