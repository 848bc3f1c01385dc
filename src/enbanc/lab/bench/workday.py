"""The `workday` workload: lawyers who start from a template and then redraft."""

import datetime
import itertools
import random
from collections.abc import Iterator

from enbanc.domain.request import MAX_SEED
from enbanc.lab.bench.workloads import (
    LAWYERS,
    RAMP_S,
    LastOutput,
    Length,
    Precedents,
    Request,
    Zipf,
    blinded,
)

TEMPLATES = 200
_TEMPLATE = Length(300, 0.7, 1, 4000)
_PRECEDENT = Length(400, 1.2, 1, 8000)
_OUTPUT = Length(200, 0.9, 40, 2700)
_TEMPERATURES = 0.4, 0.7, 1.0
_NUCLEUS_SHARE = 0.2
_NEW_WORDS = 5
_FIRST_DAY = datetime.date(2001, 1, 1)
_DAYS = 10_000


def draw_sampling(rng: random.Random) -> dict[str, float]:
    """A visit's settings."""
    sampling = {"temperature": rng.choice(_TEMPERATURES), "ignore_eos": True}
    return sampling | {"top_p": 0.9} if rng.random() < _NUCLEUS_SHARE else sampling


def draw_output(rng: random.Random) -> dict[str, int]:
    """A request's own settings."""
    return {"max_tokens": _OUTPUT.draw(rng), "seed": rng.randrange(MAX_SEED + 1)}


class Workday:
    """An endless workload, always blind. The n-th visit depends only on the seed and on what it writes."""

    def __init__(self, seed: int, precedents: Precedents, lanes: int = 400) -> None:
        self._seed = seed
        self._precedents = precedents
        rng = random.Random(f"templates {seed}")
        starts = rng.sample(precedents.starts(_TEMPLATE.most), TEMPLATES)
        self.templates = [precedents.prompt(start, _TEMPLATE.draw(rng)).rstrip() for start in starts]
        self._starts = precedents.starts(_PRECEDENT.most)
        self._user_ranks, self._template_ranks = Zipf(len(LAWYERS)), Zipf(TEMPLATES)
        self.lanes = lanes
        self.users = LAWYERS

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterator[Request]:
        for number in itertools.count(lane, self.lanes):
            yield from self.visit(number, RAMP_S * lane / self.lanes, last_output)

    def visit(
        self, number: int, at_s: float, last_output: LastOutput, length: Length = _PRECEDENT
    ) -> Iterator[Request]:
        """One lawyer's drafts from one prompt."""
        rng, precedents = random.Random(f"visit {self._seed} {number}"), self._precedents
        user = self.users[self._user_ranks.draw(rng)]
        template = self.templates[self._template_ranks.draw(rng)]
        own = precedents.prompt(rng.choice(self._starts), length.draw(rng))
        prompt = f"{template}\n{self._parties(number, rng)}\n{own}"
        sampling = draw_sampling(rng)
        while True:
            output = draw_output(rng)
            yield blinded(Request(at_s, user, {"prompt": prompt, **output, **sampling}))
            if rng.random() < 0.5:
                return
            if rng.random() < 0.5:
                kept = precedents.spell(last_output()[: rng.randint(0, output["max_tokens"])])
                prompt = f"{prompt}{kept}".rstrip() + " " + " ".join(self._words(rng, _NEW_WORDS))

    def _parties(self, number: int, rng: random.Random) -> str:
        """The visit's number is in the line, so no other visit has it."""
        first, second = (" ".join(self._words(rng, 2)).title() for _ in range(2))
        day = _FIRST_DAY + datetime.timedelta(rng.randrange(_DAYS))
        return f"{first} Ltd and {second} LLP, file {number}, dated {day.day} {day:%B %Y}"

    def _words(self, rng: random.Random, count: int) -> list[str]:
        return self._precedents.prompt(rng.choice(self._starts), 20 * count).split()[:count]
