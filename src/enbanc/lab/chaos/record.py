"""All that clients sent and received in a run, and the faults that they met. Times are Unix times."""

import gzip
from pathlib import Path
from typing import Any

import msgspec

from enbanc.domain.roster import Roster
from enbanc.errors import Explained


class ChaosError(Explained):
    """A run cannot be made, or a record cannot be read."""


class _Event(msgspec.Struct, tag=True, array_like=True, gc=False):
    at: float


class RecordedCommit(_Event):
    start: int
    tokens: list[int]
    text: str


class Done(_Event):
    finish_reason: str
    count: int
    text: str


class Waiting(_Event):
    """A `paused` event or, with no firms, `resumed`."""

    firms: list[str]


class Call(_Event):
    """One request and how it began or failed. `status` is None if the connection broke."""

    gateway: int
    request: str
    status: int | None
    detail: str


class View(_Event):
    """The session as saved, asked for when the client had already been told of `told` tokens."""

    told: int
    tokens: list[int]
    text: str
    finish_reason: str | None


class RecordedSpan(msgspec.Struct, array_like=True, gc=False):
    start: int
    count: int
    workers: list[tuple[str, str, str, float]]
    """Firm, server, model and weight."""


class Story(msgspec.Struct, kw_only=True):
    """One session, from its client's side."""

    user: str
    body: dict[str, Any]
    submitted: float
    id: str | None = None
    events: list[RecordedCommit | Done | Waiting | Call | View] = []
    cancelled: float | None = None
    """When the client gave it up, at the end of the run."""
    spans: list[RecordedSpan] | None = None

    @property
    def commits(self) -> list[RecordedCommit]:
        return [event for event in self.events if isinstance(event, RecordedCommit)]

    @property
    def done(self) -> Done | None:
        return next((event for event in self.events if isinstance(event, Done)), None)

    @property
    def tokens(self) -> list[int]:
        return [token for commit in self.commits for token in commit.tokens]

    @property
    def text(self) -> str:
        """What the commits released, without what was held back until the end."""
        return "".join(commit.text for commit in self.commits)


class Diagnosis(msgspec.Struct):
    """What `enbanc status` said during a fault, above its tables."""

    took_s: float
    text: str


class Episode(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """One fault. Its injection `began`, and it was fully in force from `start` to `end`."""

    fault: str
    target: str = ""
    began: float
    start: float
    end: float
    outage: bool = False
    """Whether nothing can be written while it lasts. Its pause then counts from `end`."""
    silenced: list[str] = []
    """The servers that could not answer, such as `firm-07/0`."""
    away: list[str] = []
    """The firms of which no server could answer."""
    goal_s: float | None = None
    diagnosis: Diagnosis | None = None
    rejoined: float | None = None
    """When the cluster was whole again."""
    missing: str = ""
    """What had still not come back when the run gave up waiting."""


class Recording(msgspec.Struct, kw_only=True):
    roster: Roster
    stories: list[Story]
    histories: dict[str, list[str]]
    """For each user, the sessions that the cluster listed at the end."""
    episodes: list[Episode] = []

    def save(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(msgspec.json.encode(self), compresslevel=3))


def load_record(path: Path) -> Recording:
    try:
        return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=Recording)
    except (gzip.BadGzipFile, EOFError, msgspec.DecodeError) as error:
        raise ChaosError(f"{path} is not a record of enbanc chaos: {error}") from None


def load_episodes(path: Path) -> list[Episode]:
    try:
        return msgspec.json.Decoder(Episode).decode_lines(path.read_text(encoding="utf-8-sig"))
    except UnicodeDecodeError:
        raise ChaosError(f"{path} is not UTF-8 text") from None
    except msgspec.DecodeError as error:
        raise ChaosError(f"{path}: {error}. Each line is one fault, as a JSON object") from None
