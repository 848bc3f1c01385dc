"""The `contracts` workload: lawyers who ask for clause after clause of a whole contract."""

import itertools
import random
import re
from collections.abc import Iterator

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.forest.prefixes import shared_length
from enbanc.lab.bench.workday import draw_output, draw_sampling
from enbanc.lab.bench.workloads import LAWYERS, LastOutput, Length, Precedents, Request, Unread, blinded

RAMP_S = 120.0
_CONTRACT = Length(8000, 1.0, 1000, 100_000)
_REQUESTS, _THINKING_S = (3, 6), (5, 20)
_ASKED_TOKENS = 30
_EDITED_SHARE, _EDITED_WORDS = 0.1, 5
_WORD = re.compile(rb" \w")


class Contracts:
    """An endless workload, always blind. The n-th visit depends only on the seed.

    A contract is kept as tokens, so that what is new in each request is known without tokenizing it.
    """

    templates = ()

    def __init__(self, seed: int, precedents: Precedents, lanes: int = 150) -> None:
        self._seed, self._precedents = seed, precedents
        self._starts = precedents.starts(_ASKED_TOKENS)
        self._begins_word = np.array([bool(_WORD.match(piece)) for piece in precedents.tokenizer.pieces])
        self.lanes = lanes
        self.users = LAWYERS

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterator[Request]:
        for number in itertools.count(lane, self.lanes):
            yield from self.visit(number, RAMP_S * lane / self.lanes)

    def visit(self, number: int, at_s: float) -> Iterator[Request]:
        """One lawyer's requests about one contract. Its first line is no other visit's, with any seed."""
        rng, precedents = random.Random(f"contract {self._seed} {number}"), self._precedents
        user, sampling = self.users[number % len(self.users)], draw_sampling(rng)
        heading = f"{number}/{self._seed} Agreement\n"
        opening = len(precedents.tokenizer.encode(heading))
        contract = precedents.run(rng.choice(self._starts), _CONTRACT.draw(rng) - opening)
        before = contract[:0]
        for later, start in enumerate(rng.sample(self._starts, rng.randint(*_REQUESTS))):
            if edited := bool(later) and rng.random() < _EDITED_SHARE:
                contract = self._edit(contract, rng)
            asked = precedents.run(start - 1, _ASKED_TOKENS)  # with the line break before the paragraph
            tokens = np.concatenate([contract, asked])
            same = opening + shared_length(before, tokens) if later else 0
            unread = Unread(same, opening + len(tokens), sent_before=bool(later) and not edited)
            body = {"prompt": heading + precedents.spell(tokens.tolist()), **draw_output(rng), **sampling}
            thinking_s = rng.uniform(*_THINKING_S) if later else 0
            yield blinded(Request(at_s, user, body, after_s=thinking_s, unread=unread))
            before = tokens

    def _edit(self, contract: I32, rng: random.Random) -> I32:
        place = self._words(contract, rng)
        while True:
            other = self._precedents.run(rng.choice(self._starts), _CONTRACT.least)
            if (words := other[self._words(other, rng)])[0] != contract[place.start]:
                return np.concatenate([contract[: place.start], words, contract[place.stop :]])

    def _words(self, tokens: I32, rng: random.Random) -> slice:
        """Five words in a row, at a random place."""
        begins = np.flatnonzero(self._begins_word[tokens])
        first = rng.randrange(len(begins) - _EDITED_WORDS)
        return slice(begins[first], begins[first + _EDITED_WORDS])
