"""The messages on a firm's link. Requests and scores travel beside them, as payloads on lanes."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from enbanc.domain.evaluation import Stance
from enbanc.domain.outline import Outline
from enbanc.domain.roster import Vocabulary
from enbanc.forest.work import LAST_TURN, Int64
from enbanc.wire.cells import Cell
from enbanc.wire.evaluation import Evaluate, Evaluated
from enbanc.wire.fleet import Allotted, Apply, Leaving, Marks
from enbanc.wire.frames import LANES
from enbanc.wire.hearing import Summons, Testimony
from enbanc.wire.reuse import CacheNews, CacheUse, Reused
from enbanc.wire.texts import Found, Part, Sought
from enbanc.wire.twins import Doubt, LinkFault, Twin

MAX_MESSAGE = 1 << 20
MAX_REQUEST = 1 << 30
MAX_ANSWER = 1 << 28
MAX_MODELS = 16
MAX_QUEUE = 1 << 30
MAX_ROOMLESS = 1024

_Name = Annotated[str, Meta(min_length=1, max_length=256)]
_Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]
_Server = Annotated[int, Meta(ge=0, le=255)]
_Seconds = Annotated[float, Meta(ge=0, le=3600)]
_Lane = Annotated[int, Meta(ge=LANES[0], le=LANES[-1])]


class Offer(msgspec.Struct, frozen=True):
    """A model that a server holds."""

    model: _Name
    vocabulary: Vocabulary
    context: _Count
    probe: _Name
    """A digest of its scores for fixed prefixes."""
    open_tokens: _Count | None = None
    """The model's room for open sessions, if it has a limit. All lanes share it, in the order of tickets."""
    successor: Annotated[str, Meta(max_length=256)] = ""
    """The model's present fingerprint, if `model` is its former one, which serves only older rosters."""
    bare_probe: Annotated[str, Meta(max_length=256)] = ""
    """As `probe` but with no token banned, if an edit to the folder's conventions could change the bans."""
    unportable: Annotated[str, Meta(max_length=1024)] = ""
    """Why other processors would give other scores, if so. It then enters no roster for the first time."""
    earlier_probes: Annotated[tuple[_Name, ...], Meta(max_length=64)] = ()
    """What `probe` was while fewer tokens ended a text, in case a release with no `bare_probe` pinned it."""


_Offers = Annotated[list[Offer], Meta(max_length=2 * MAX_MODELS)]


class Accused(msgspec.Struct, tag=42, frozen=True):
    """A server of this firm is in a dispute. Its servers hold this until it is settled, and pass it on."""

    server: _Server
    dispute: _Count
    """Chosen at random by the coordinator that found it."""


class Hello(msgspec.Struct, tag=1):
    """A server's first message."""

    firm: _Name
    server: _Server
    offers: _Offers
    max_entries: Annotated[int, Meta(ge=1, le=2**31 - 1)]
    audits: bool
    release: _Name
    """Of enbanc."""
    process: Annotated[int, Meta(ge=1, le=2**63 - 1)]
    """Chosen at random when it starts. Only one process at a time is seated under a server's number."""
    evaluations: Stance = "blended"
    guided: bool = True
    """Whether it scores sessions that have a constraint."""
    accused: tuple[Accused, ...] = ()
    """Those that it holds. They come with it, so that it is not seated first."""
    linked: tuple[_Name, ...] = ()
    """The coordinators that it already has. Behind a balancer it cannot know whom it is dialling."""
    doubts: frozenset[Doubt] = frozenset()
    has_served: bool = False
    """Whether any coordinator has seated this process."""
    marks: Marks = ()


class Welcome(msgspec.Struct, tag=50):
    """The first answer to `Hello`."""

    firms_root: bytes
    """The certificate by which a firm's servers know each other."""


class Linked(msgspec.Struct, tag=57):
    """The twins that this server can now exchange state with, and watches."""

    twins: frozenset[Twin]


class Frozen(msgspec.Struct, tag=58):
    """This twin has missed a beat. It shows that it is not frozen by answering."""

    twin: Twin


class Load(msgspec.Struct, frozen=True, array_like=True):
    """What a server's answers say of its load, for the coordinators that ask it nothing."""

    homes: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    """How many sessions have their home there."""
    token_s: _Seconds = 0.0
    leaving: bool = False
    held: _Count = 0
    """The tokens of those sessions."""
    reading_s: _Seconds = 0.0
    """The reading that it has yet to do."""
    pair_s: _Seconds = 0.0
    """How much longer a token takes for each token before it."""
    diverted: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """The share of its work that has lately gone to long texts, whatever the drafts: reading, going over and
    bringing back."""
    last_turn: Annotated[int, Meta(ge=0, le=LAST_TURN)] = 0
    """The highest in any session's ticket. A coordinator gives higher ones, so no clocks are compared."""
    roomless: Annotated[tuple[Int64, ...], Meta(max_length=MAX_ROOMLESS)] = ()
    """The handles of the homes for which lower tickets leave no room."""


class ServerReport(msgspec.Struct, tag=2):
    """A server's work since it started."""

    passes: _Count = 0
    scored: _Count = 0
    read: _Count = 0
    sent_at: float = 0.0
    """On the server's own clock."""
    quickest_s: _Seconds | None = None
    """Its shortest round trip on this link plus its shortest pass: what an empty round would take."""
    cache: CacheUse = CacheUse()
    round_trip_s: _Seconds = 0.0
    """The shortest on this link. Like the next, it is known once `quickest_s` is."""
    pass_s: _Seconds = 0.0
    """The median length of its latest passes."""
    load: Load = Load()
    taken: _Count = 0
    """The tokens whose states it got from its twins."""
    alarms: _Count = 0
    false_alarms: _Count = 0
    """How often it reported a twin as frozen, and how often it then heard from that one within 0.1 s."""
    asks_cover: bool = False
    read_apart: _Count = 0
    """The part of `read` that had passes of its own."""
    unread: dict[Int64, tuple[_Count, _Seconds]] = {}
    """By handle, for this coordinator's long reads: the tokens that are read, and the time left, or 0."""
    in_long_pass: bool = False
    """Whether it is in a pass that it expected to be long, and that is not overdue."""
    twin_faults: dict[Twin, LinkFault] = {}
    """What is wrong now with its links to its twins."""
    hung: bool = False
    """Whether its pass is overdue. A coordinator that has asked it nothing could not tell."""
    doubts: frozenset[Doubt] = frozenset()
    """Those that it has heard of since it last said. It sends a report for them at once."""


class Serve(msgspec.Struct, tag=3):
    """Answer the requests on this lane with this model. A connection never uses a lane twice."""

    lane: _Lane
    model: _Name
    banned: tuple[_Count, ...] | None = None
    """The roster's bans, if they are not those that the model's offer gave."""


class Release(msgspec.Struct, tag=4):
    """Nothing more will come on this lane."""

    lane: _Lane


class MayLeave(msgspec.Struct, tag=51):
    """To a server that is leaving: its twins have read all of this lane's sessions, or it has no twin."""

    lane: _Lane


class Notice(msgspec.Struct, tag=5):
    """Why a server is not being used, for the firm's own log."""

    reason: str
    successors: dict[_Name, _Name] = {}
    """Where several of its models have one former fingerprint, the present one of the model that is meant."""
    spent: bool = False
    """This process has been in dispute and is never seated again. A new one would be."""
    taken: bool = False
    """Another process has its number. If that was allotted, a new process would get another."""


class Enrol(msgspec.Struct, tag=6):
    """The only message of a kit's holder: certify this public key for the kit's firm."""

    public_key: bytes


class Certificate(msgspec.Struct, tag=7):
    """A firm's first or renewed certificate."""

    pem: bytes


class Revocations(msgspec.Struct, tag=8):
    """The consortium's signed revocation list, passed on."""

    pem: bytes


Cover = Literal["covered", "room", "cap", "alone"]
"""Whether a firm's other servers could take over from one, or else what they lack. The worst is last."""


class Echo(msgspec.Struct, tag=9):
    """The answer to a report, by which a server times its link."""

    sent_at: float
    cover: Cover | None = None
    """If the report asked for it."""
    clock: Annotated[float, Meta(ge=0, le=1e12)] = 0.0
    """The coordinator's Unix time, by which the firms keep their turns in step."""


class Doubts(msgspec.Struct, tag=13):
    """The firm's that this server may not know of. They are sent at once, and so before any further work."""

    doubts: frozenset[Doubt]


class Offers(msgspec.Struct, tag=10):
    """The models that a server holds now, in place of those in its `Hello`."""

    offers: _Offers


class Describe(msgspec.Struct, tag=11):
    """In place of `Hello`: a firm asks only for a `Description`."""


class Description(msgspec.Struct, tag=12):
    tokenizer: Outline | None
    """The current roster's, if there is one."""
    cell: Cell | None = None


class Needed(msgspec.Struct, tag=19):
    """The firm's models that some roster still uses, as the store has just said. No other may be needed."""

    models: frozenset[str]


class Settled(msgspec.Struct, tag=43):
    """A hearing or the operator has ended this dispute, so no server need hold it."""

    accused: Accused


FromWorker = (
    Hello
    | Apply
    | Leaving
    | Offers
    | Describe
    | ServerReport
    | Enrol
    | Reused
    | Evaluated
    | Accused
    | Found
    | Testimony
    | Linked
    | Frozen
)
ToWorker = (
    Description
    | Welcome
    | Cell
    | Allotted
    | Leaving
    | Serve
    | Release
    | MayLeave
    | Sought
    | Part
    | Summons
    | Needed
    | Notice
    | Certificate
    | Revocations
    | Echo
    | Doubts
    | CacheNews
    | Evaluate
    | Accused
    | Settled
)
