"""What simulated lawyers ask for. A seed fixes every request."""

import bisect
import itertools
import math
import os
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Any, Protocol

import msgspec
import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.domain.request import MAX_SEED, RequestError, SessionRequest, convert, parse_object
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.errors import Explained

USERS = 3000
LAWYERS = [f"lawyer-{rank:04d}" for rank in range(USERS)]
TEMPLATES = 1000
BLIND_MAX_TOKENS = 3200
RAMP_S = 10.0
"""The lanes of a built-in workload join evenly over this time."""
_TEMPLATE_CHARACTERS = 200
"""In a file, prompts that agree this far have the same template."""

LastOutput = Callable[[], Sequence[int]]
"""Gives the output tokens of the lane's previous request. It is called only once that has ended."""


class WorkloadError(Explained, ValueError):
    """A workload that cannot be played."""


class Unread(msgspec.Struct, frozen=True):
    """The tokens of a prompt that no cache can hold, since its user has never sent them."""

    start: int
    end: int
    sent_before: bool
    """Whether they only follow a text that she has sent. If not, the text is new or edited."""


class Request(msgspec.Struct, frozen=True):
    at_s: float
    user: str
    body: dict[str, Any]
    stop_at: int | None = None
    """The client cancels once it has this many tokens. The cluster is never told the number."""
    after_s: float = 0
    """How long its user thinks, once the lane's previous request has ended."""
    unread: Unread | None = None


def blinded(request: Request) -> Request:
    """The same request, with a `max_tokens` that says nothing about its length."""
    if request.stop_at is not None:
        return request
    length = request.body.get("max_tokens", Settings(seed=0).max_tokens)
    body = request.body | {"max_tokens": BLIND_MAX_TOKENS}
    return msgspec.structs.replace(request, body=body, stop_at=length)


class Workload(Protocol):
    @property
    def lanes(self) -> int: ...

    @property
    def users(self) -> Sequence[str]: ...

    @property
    def templates(self) -> Iterable[str]:
        """The texts with which different users' prompts begin, the commonest first."""

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterable[Request]:
        """The requests of one lane, which run one after another."""


@dataclass(frozen=True)
class Length:
    """A clipped log-normal number of tokens."""

    median: float
    sigma: float
    least: int
    most: int

    def draw(self, rng: random.Random) -> int:
        return min(max(round(rng.lognormvariate(math.log(self.median), self.sigma)), self.least), self.most)


@dataclass(frozen=True)
class Shape:
    lanes: int = 400
    prompt: Length = Length(300, 1.0, 1, 4000)
    output: Length = Length(300, 0.8, 100, 2700)
    temperature: float = 0.8
    burst_every_s: float | None = None
    """Lanes start each request together, at this interval, or when they are free."""


SHAPES = {
    "peak": Shape(),
    "single": Shape(lanes=1),
    "all-hands": Shape(lanes=3000),
    "bursts": Shape(burst_every_s=30),
    "short-clauses": Shape(output=Length(40, 0.5, 20, 100)),
    "long-precedents": Shape(prompt=Length(3000, 0.6, 1000, 12_000)),
    "low-temperature": Shape(temperature=0.2),
    "long-outputs": Shape(output=Length(4096, 0, 4096, 4096)),
}


class Precedents:
    """Held-out documents as one run of tokens. A template is a paragraph at which prompts begin."""

    def __init__(self, documents: Iterable[str], tokenizer: Tokenizer) -> None:
        tokens = tokenizer.encode("\n\n".join(documents))[len(tokenizer.opening) :]
        pieces = [tokenizer.pieces[token] for token in tokens]
        self.tokenizer, self._pieces = tokenizer, tokenizer.pieces
        self._tokens = np.array(tokens, np.int32)
        self._text = b"".join(pieces)
        self._offsets = np.cumsum([0, *map(len, pieces)])
        self._paragraphs = [
            index + 1
            for index, (piece, following) in enumerate(itertools.pairwise(pieces))
            if piece == b"\n" and following[:1].isupper()
        ]

    def starts(self, longest: int) -> list[int]:
        """The paragraphs that have at least `longest` tokens after their start."""
        return [start for start in self._paragraphs if start + longest < len(self._offsets)]

    def run(self, start: int, count: int) -> I32:
        """So many tokens from `start` on. The first document follows the last."""
        return self._tokens.take(np.arange(start, start + count), mode="wrap")

    def spell(self, tokens: Iterable[int]) -> str:
        return b"".join([self._pieces[token] for token in tokens]).decode(errors="ignore")

    def prompt(self, template: int, tokens: int) -> str:
        return self._text[self._offsets[template] : self._offsets[template + tokens]].decode(errors="ignore")


class Zipf:
    """Rank r, from 0, in proportion to 1 / (r + 1)."""

    def __init__(self, ranks: int) -> None:
        self._bounds = list(itertools.accumulate(1 / rank for rank in range(1, ranks + 1)))

    def draw(self, rng: random.Random) -> int:
        return bisect.bisect_left(self._bounds, rng.random() * self._bounds[-1])


class Generated:
    """An endless workload. The n-th request depends only on the seed, and lanes take them in turn."""

    def __init__(self, shape: Shape, seed: int, precedents: Precedents, lanes: int | None = None) -> None:
        self._shape = shape if lanes is None else replace(shape, lanes=lanes)
        self._seed = seed
        self._precedents = precedents
        starts = precedents.starts(shape.prompt.most)
        self._templates = random.Random(f"templates {seed}").choices(starts, k=TEMPLATES)
        self._user_ranks, self._template_ranks = Zipf(USERS), Zipf(TEMPLATES)
        self.lanes = self._shape.lanes
        self.users = LAWYERS

    @property
    def templates(self) -> Iterator[str]:
        return (self._precedents.prompt(start, self._shape.prompt.most) for start in self._templates)

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterator[Request]:
        for number in itertools.count(lane, self.lanes):
            rng = random.Random(f"request {self._seed} {number}")
            template = self._templates[self._template_ranks.draw(rng)]
            body = {
                "prompt": self._precedents.prompt(template, self._shape.prompt.draw(rng)),
                "max_tokens": self._shape.output.draw(rng),
                "seed": rng.randrange(MAX_SEED + 1),
                "temperature": self._shape.temperature,
                "ignore_eos": True,
            }
            every = self._shape.burst_every_s
            at_s = RAMP_S * lane / self.lanes if every is None else every * (number // self.lanes)
            yield Request(at_s, self.users[self._user_ranks.draw(rng)], body)


class _Placement(msgspec.Struct):
    at_s: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0
    lane: int | str | None = None
    user: int | str = "lawyer"


class Recorded:
    """A JSON Lines file. A request with no lane is a lane of its own."""

    def __init__(self, path: Path) -> None:
        try:
            lines = path.read_bytes().splitlines()
        except OSError as error:
            raise WorkloadError(
                f"{path}: {error.strerror}. `bench --help` names the built-in workloads"
            ) from None
        lanes: dict[object, list[Request]] = {}
        for number, line in enumerate(lines, 1):
            if not line.strip():
                continue
            try:
                body = parse_object(line)
                given = {key: body.pop(key) for key in _Placement.__struct_fields__ if key in body}
                place = convert(given, _Placement)
                convert(body, SessionRequest)
            except RequestError as error:
                raise WorkloadError(f"{path}, line {number}: {error}") from None
            lane = object() if place.lane is None else place.lane
            lanes.setdefault(lane, []).append(Request(place.at_s, str(place.user), body))
        if not lanes:
            raise WorkloadError(f"{path} holds no request")
        self._lanes = list(lanes.values())
        self.lanes = len(lanes)
        self.users = sorted({request.user for lane in self._lanes for request in lane})

    @property
    def templates(self) -> list[str]:
        alike: dict[str, list[Request]] = {}
        for request in itertools.chain(*self._lanes):
            if isinstance(prompt := request.body["prompt"], str) and len(prompt) >= _TEMPLATE_CHARACTERS:
                alike.setdefault(prompt[:_TEMPLATE_CHARACTERS], []).append(request)
        groups = (group for group in alike.values() if len({request.user for request in group}) > 1)
        return [
            os.path.commonprefix([request.body["prompt"] for request in group])  # noqa: RUF071
            for group in sorted(groups, key=len, reverse=True)
        ]

    def requests(self, lane: int, last_output: LastOutput = tuple) -> list[Request]:
        return self._lanes[lane]
