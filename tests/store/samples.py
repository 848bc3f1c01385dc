"""Small records for the store's tests."""

from typing import Any

from msgspec.structs import astuple

from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.domain.session import NewSession, Session, Transcript
from enbanc.domain.settings import Settings
from enbanc.store import Append, Committed, Lease, Receipt, Store

FIRMS = 3


def roster(model: str) -> Roster:
    members = tuple(Member(f"firm-{n:02}", n + 1.0, f"{model}{n}") for n in range(FIRMS))
    return Roster(members, Vocabulary("pieces", 32000, 2, (0, 1)), 4096)


ROSTER = roster("a")


def request(**fields: Any) -> NewSession:
    defaults = {"user": "ann", "roster": ROSTER.id, "prompt": [1, 5, 9], "settings": Settings(seed=2**53 - 1)}
    return NewSession(**defaults | fields)


async def create(store: Store, **fields: Any) -> Session:
    session, _ = await store.sessions.create(request(**fields), owner="first")
    return session


def append(session: Session, start: int, tokens: list[int], *, epoch: int = 0, **fields: Any) -> Append:
    return Append(session.id, epoch, start, tokens, **{"servers": bytes(FIRMS * len(tokens))} | fields)


def expected(committed: list[Append], refused: list[Append]) -> Receipt:
    return Receipt([Committed(*astuple(each)) for each in committed], refused)


async def accepts(store: Store, one: Append) -> bool:
    receipt = await store.ledger.append([one])
    assert receipt in (expected([one], []), expected([], [one]))
    return bool(receipt.committed)


async def tokens(store: Store, session: Session, after: int = 0) -> list[int]:
    transcript = await store.sessions.read(session.id, after)
    assert transcript is not None
    return transcript.tokens


async def claim(store: Store, owner: str, leases: list[Lease]) -> list[Transcript]:
    """Takes sessions over as a coordinator does, and returns those that it got."""
    await store.ledger.transfer(owner, leases)
    transcripts = await store.sessions.read_many([lease.session for lease in leases])
    return [each for each in transcripts if each.session.owner == owner]
