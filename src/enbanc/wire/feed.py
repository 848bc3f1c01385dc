"""What coordinators and gateways tell each other. It only saves time: the store is the truth."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import Literal, NamedTuple

import msgspec

from enbanc.domain.evaluation import Stance
from enbanc.domain.events import Reading
from enbanc.wire.cells import Place
from enbanc.wire.costs import Costs
from enbanc.wire.evaluation import Passage, PassageLoss
from enbanc.wire.link import Offer, Revocations
from enbanc.wire.reuse import CacheUse
from enbanc.wire.twins import LinkFault

SILENCE_S = 2.0
"""How long a firm may be silent before sessions count as paused."""
STANDING_S = 5.0
"""A session stands once its next token has been owed for this long."""
RECENT_S = 5.0
"""The status judges what is slow by at least this much of the past."""
MAX_REQUEST = 1 << 20
"""The bytes in one message to a coordinator. A token takes up to five."""
_MOST_SPENDERS = 8
ServerName = tuple[str, int]
"""A firm and a number."""
ServerState = Literal["serving", "silent", "refused"]
Verdict = Literal["verified", "altered", "model_not_served", "firm_absent", "refused", "unavailable"]


class SavedTokens(msgspec.Struct, array_like=True, gc=False):
    """Tokens that the store has acknowledged as durable. Only a last commit may be empty."""

    session: str
    start: int
    tokens: list[int]
    ended: bool
    """Whether the same write finished or failed the session. The store says why."""


class Commits(msgspec.Struct, tag=1):
    """One group commit. A gateway can miss some, so it must check each `start`."""

    commits: list[SavedTokens]


class Delays(msgspec.Struct, frozen=True):
    """Where the time of a server's usual answer goes, summed over samples that are taken while it works."""

    samples: int = 0
    compute_s: float = 0.0
    link_s: float = 0.0
    distance_s: float = 0.0
    full: int = 0
    """The samples at which sessions waited for room at its firm."""
    behind: int = 0
    """The samples at which its passes left work over."""


class Spent(msgspec.Struct):
    """What a coordinator's samples add up to since it started, in seconds. A total of 0 is left out."""

    seconds: float = 0.0
    causes: dict[str, float] = {}
    firms: dict[str, float] = {}
    """These two are the sums of its sessions' accounts."""
    mute: dict[str, float] = {}
    """For each server, its silences that were longer than a heartbeat, while its link did not rest."""
    gateways: dict[str, float] = {}
    """For each gateway the same, and the time for which it was fully busy."""
    second_drafter: float = 0.0
    """For which that was late or dead."""


class ServerStatus(msgspec.Struct, gc=False):
    """One connected server, as one coordinator sees it."""

    firm: str
    server: int
    state: ServerState
    detail: str
    """Why it is refused."""
    models: list[str]
    bytes_in: int
    passes: int
    """This and the counts below are the server's own since it started, over all its coordinators."""
    scored: int
    read: int
    answers: int = 0
    """This and the next two are counted by the coordinator, since the server connected."""
    waited_s: float = 0.0
    """The time from being asked to next answering, summed over `answers`."""
    stalls: int = 0
    """The waits that were much longer than is usual for this server."""
    expires_at: float = 0.0
    """When its certificate does, in Unix time."""
    offers: list[Offer] = []
    cache: CacheUse = CacheUse()
    max_entries: int = 0
    """The most tokens that it discloses for one session and position."""
    evaluations: Stance = "blended"
    guided: bool = True
    """Whether it scores sessions that have a constraint."""
    delays: Delays = Delays()
    """Since the server connected."""
    taken: int = 0
    alarms: int = 0
    false_alarms: int = 0
    """These three are the server's own too."""
    release: str = ""
    token_s: float = 0.0
    """How much longer one more token makes its pass, or 0 if it has not measured that."""
    read_apart: int = 0
    """The part of `read` that was long texts."""
    twin_faults: dict[int, LinkFault] = {}
    guest: bool = False
    """Whether it is not of this coordinator's cell. It is new, or has moved and still has sessions here."""


FIGURES = frozenset(
    {"bytes_in", "passes", "scored", "read", "read_apart", "token_s", "answers", "waited_s", "stalls"}
    | {"cache", "delays", "taken", "alarms", "false_alarms", "twin_faults"}
)
"""The fields of a `ServerStatus` whose changes are no news. A gateway asks for them with a `Survey`."""


class ServerNews(msgspec.Struct, tag=21):
    """All of a coordinator's servers when a gateway connects, and from then on only what has changed."""

    changed: list[ServerStatus] = []
    gone: list[ServerName] = []
    """These go first, since a server that has connected again is in both."""


class Survey(msgspec.Struct, tag=22):
    """Somebody has asked this gateway for the status or the metrics, so send `ServerFigures`."""


class ServerFigures(msgspec.Struct, tag=23):
    servers: list[ServerStatus]
    earlier: list[ServerStatus]
    """The same, about RECENT_S ago."""


class FirmTotals(NamedTuple):
    """Fields of `ServerStatus`, summed over all the links that a coordinator has ever had to a firm."""

    bytes_in: int = 0
    answers: int = 0
    waited_ms: int = 0
    stalls: int = 0


class Queued(msgspec.Struct, array_like=True, order=True, gc=False):
    """A session whose text the firms have yet to read. These sort into the order of the queue."""

    held_back: bool
    """Whether it waits because its user is over her share."""
    created_at: float
    tokens: int
    lacks_room: bool = False
    """Whether it awaits room at a firm, perhaps in mid-text."""


class Status(msgspec.Struct, tag=2):
    """Sent on connecting, four times a second, and at once when a firm comes or goes."""

    coordinator: str
    sessions: int
    absent: dict[str, list[str]]
    """For each roster served, the firms that could not answer right now."""
    silent: dict[str, list[str]]
    """For each roster served, the firms absent for SILENCE_S. Its sessions here are paused."""
    paused: dict[str, list[str]]
    """Sessions paused for a reason of their own, and the firms that each waits for."""
    counters: dict[str, int]
    """Monotonic since the coordinator started."""
    draining: bool = False
    fit: bool = True
    """False if it is cut off from the store, or is handing its sessions over."""
    lag_s: float = 0.0
    """How long work has lately waited for its event loop."""
    moved: dict[str, int] = {}
    """The sessions that it has taken over since it started, by what was wrong with their owners."""
    expires_at: float = 0.0
    """When its certificate does, in Unix time."""
    rosters: dict[str, int] = {}
    """How many of its sessions each roster has. One is left out if it says nothing about the firms: none is
    silent, and no session is being written. It has 0 if only other rosters' sessions await its firm."""
    gateways: list[str] = []
    """Those that it hears."""
    stranded: list[str] = []
    """The gateways that say they cannot reach the store."""
    other_versions: dict[str, int] = {}
    """The firms and gateways that dial it with another version of the protocol, and that version."""
    queue: dict[str, Queued] = {}
    spending: dict[int, int] = {}
    """What each active user's sessions here have lately cost the firms, in tokens."""
    spent: Spent = msgspec.field(default_factory=Spent)
    reading: dict[str, Reading] = {}
    """The sessions whose long prompts the firms are reading. They are not in `queue`."""
    standing: dict[str, int] = {}
    """For each firm, how many sessions stand for want of its answer."""
    cell: int = 0
    """It says nothing about the servers of other cells."""
    place: Place = Place()
    costs: Costs = Costs()
    firms: dict[str, FirmTotals] = {}


class View(NamedTuple):
    """All that a gateway has from one coordinator."""

    status: Status
    servers: Collection[ServerStatus] = ()
    earlier: Collection[ServerStatus] | None = None
    """As in `ServerFigures`. None if it has not just answered a survey, so that its figures are old."""


def by_cell(views: Iterable[View]) -> dict[int, list[View]]:
    cells: dict[int, list[View]] = {}
    for view in views:
        cells.setdefault(view.status.cell, []).append(view)
    return cells


class Nudge(msgspec.Struct, tag=3):
    """Take this session, which is in the store, if no live coordinator has it."""

    session: str


class Cancel(msgspec.Struct, tag=4):
    """This session was closed in the store, or sent back to the queue, so stop working on it."""

    session: str
    deleted: bool = False
    """Whether it was erased too, so that the firms are to keep nothing of it."""


class Audit(msgspec.Struct, tag=5):
    """Replay this session through the live firms."""

    session: str


class AuditResult(msgspec.Struct, tag=6):
    """The result of an audit. It holds no token, since the operator may read no session's text."""

    session: str
    verdict: Verdict
    """Only the first two say anything about the record."""
    detail: str
    checked: int = 0
    """How many tokens the firms reproduced. If a token is altered, that is its position."""
    firms: list[str] = []
    """The firms that kept the audit from finishing."""
    unknown: list[str] = []
    """Under `verified`, what no audit can tell of this session."""


class Gone(msgspec.Struct, tag=7):
    """Nothing listens at this coordinator's address any more, so there is no need to wait for its silence."""

    coordinator: str


class Stranded(msgspec.Struct, tag=8):
    """This gateway cannot reach the store. It says so four times a second, for the others' reports."""

    gateway: str


class Beat(msgspec.Struct, tag=20):
    """A gateway sends it four times a second, for the others' reports."""

    gateway: str
    busy: bool
    """Whether its event loop has had no time to spare since the last."""


class Spenders(msgspec.Struct, tag=9):
    """Every coordinator's `spending` together. A user who is alone at one may still hinder others."""

    users: int
    shares: dict[int, float]
    """Of the few who spend most."""
    total: int = 0
    """What they are shares of, in tokens."""

    @classmethod
    def of(cls, spendings: Iterable[Mapping[int, int]]) -> "Spenders":
        spent = Counter[int]()
        for spending in spendings:
            spent.update(spending)
        spent = +spent
        total = spent.total()
        shares = {user: tokens / total for user, tokens in spent.most_common(_MOST_SPENDERS)}
        return cls(len(spent), shares, total)


ToGateway = Commits | Status | ServerNews | ServerFigures | AuditResult | Revocations | PassageLoss
ToCoordinator = Nudge | Cancel | Audit | Gone | Stranded | Beat | Spenders | Survey | Passage
