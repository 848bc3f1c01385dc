"""What each store node tells the others, and anyone else with a certificate."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from aiohttp import web
from cryptography import x509

from enbanc.config import ConfigError
from enbanc.replica.archive.state import ArchiveState, OffsiteState
from enbanc.replica.config import Port, endpoint
from enbanc.replica.election.members import CONFIGURED, Members, Origin
from enbanc.replica.election.rules import EMPTY, Position, Vote
from enbanc.replica.health.pulse import DiskState
from enbanc.replica.integrity.outcomes import Seal
from enbanc.store import StoreError
from enbanc.store.postgres import moves
from enbanc.store.postgres.servers import parse_address, tls
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.identity.credentials import Credentials, folder_stamp

POLL_S = 0.1
_IDENTITY_S = 0.5

Role = Literal["starting", "waiting", "copying", "catching up", "standby", "voting", "promoting", "primary"]
IN_SERVICE = "primary", "standby"
Action = Callable[[Identity, bytes], Awaitable[bool]]
"""Takes a caller and its request, and says whether that was carried out."""


class Status(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    """Under which it confirms commits. It differs from that of any machine that it has replaced."""
    role: Role = "starting"
    position: Position = EMPTY
    proven: bool = False
    """Whether it has caught up with a primary since it started."""
    marks: dict[int, str] = {}
    """As primary, those of its history."""
    ticket: str = ""
    """New each time the node starts to wait for a place in etcd."""
    founders: tuple[str, ...] = ()
    """Every voter's ticket, if the node has helped to found an etcd cluster with this one."""
    address: str = ""
    members: Members | None = None
    """As its disk has them."""
    origin: Origin | None = None
    """Set while its disk belongs to other members. Those above are then only its settings."""
    recorded: bool = False
    """Whether those members are on its disk, and not only in its settings."""
    trouble: str = ""
    """What only its operator can mend, if anything. It names no address."""
    stray_seats: int = 0
    """How many seats in its etcd cluster belong to none of those."""
    guest: bool = False
    """Whether it is a newcomer that uses the others' etcd, having no seat yet."""
    leads: str = ""
    """The term in which it is a working primary."""
    unchecked: bool = False
    """Whether it has taken office and not yet checked its pages. Nobody copies it meanwhile."""
    reprieved: bool = False
    """Whether it serves with a lost page, since an election could not do without it."""
    seal: Seal | None = None
    """Of its record of transactions, so that a node that cannot check its own can compare."""
    unverified: bool = False
    """Whether nothing has verified that record, so that it does not take office."""
    suspects: str = ""
    """The term whose primary it wants replaced."""
    disk: DiskState = "sound"
    edition: str = ""
    """Names its database's files, until a copy or a rewind replaces them."""
    bad_editions: tuple[str, ...] = ()
    """Those of any node in which, as far as it has heard, a copy met a bad checksum."""
    flush_s: float = 0.0
    """How long its disk has lately taken to flush one byte."""
    hears: tuple[int, ...] = ()
    """The other nodes whose status reaches it."""
    reaches: dict[int, bool] | None = None
    """For each other node of which it knows, whether it can connect to all four ports."""
    resent: dict[int, float] = {}
    """For each other node, the share of segments that it has lately had to send again."""
    callers: tuple[str, ...] | None = None
    """The roles, such as gateway, of the clients that its PostgreSQL hears from. None if that is not up."""
    seekers: tuple[str, ...] = ()
    """As a standby, the roles of callers that stay. A client does so only while it lacks a primary."""
    vote: Vote | None = None
    promised: int = 0
    """The highest timeline that its disk knows of."""
    expires_at: float = 0.0
    """When the certificate that it started with runs out."""
    grant: tuple[str, str] | None = None
    """That certificate's name, and its grant in hexadecimal."""
    archive: ArchiveState | None = None
    offsite: OffsiteState | None = None


def https(identity: Path, timeout_s: float) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=tls(identity))
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(timeout_s))


async def survey(nodes: Sequence[str], identity: Path) -> list[Status | None]:
    """Each node's status, or None if it does not answer."""
    async with https(identity, 2) as client:
        return await asyncio.gather(*(_ask(client, node) for node in nodes))


def newest_members(statuses: Iterable[Status | None], known: Members) -> Members:
    heard = (status.members for status in statuses if status and status.members)
    return max([known, *heard], key=lambda members: members.version)


async def discover(store: str) -> tuple[Members, dict[int, Status]]:
    """The present members of the store with this address, and the status of each that answers."""
    configured, identity = parse_address(store)
    members, heard = await _follow(moves.recall(configured, identity), identity)
    if not heard and set(configured) - set(members.nodes.values()):
        members, heard = await _follow(configured, identity)
    if heard and members.version != CONFIGURED:
        await asyncio.to_thread(moves.remember, configured, identity, list(members.nodes.values()))
    return members, heard


async def _follow(nodes: Sequence[str], identity: Path) -> tuple[Members, dict[int, Status]]:
    members = Members.of(nodes)
    while True:
        statuses = await survey(list(members.nodes.values()), identity)
        if members == (members := newest_members(statuses, members)):
            return members, {index: each for index, each in zip(members.nodes, statuses, strict=True) if each}


class Peers:
    """The latest word from each member but `own`. One whose certificate is revoked is not heard."""

    def __init__(
        self,
        client: aiohttp.ClientSession,
        identity: Path,
        members: Members,
        stale_after_s: float,
        own: str = "",
    ) -> None:
        self.members = members
        self.nodes: dict[int, str] = {}
        self._own = own
        self.every_s = POLL_S
        self._client = client
        self._identity = identity
        self._stamp, self._tls = folder_stamp(identity), tls(identity)
        self._stale_after_s = stale_after_s
        self._heard: dict[int, tuple[float, Status]] = {}
        self.follow(members)

    def follow(self, members: Members) -> None:
        self._heard = {n: word for n, word in self._heard.items() if members.nodes.get(n) == self.nodes[n]}
        self.members = members
        self.nodes.clear()
        self.nodes |= {index: node for index, node in members.nodes.items() if node != self._own}

    async def tell(self, node: str, path: str, body: object) -> bool:
        return await tell(self._client, node, path, body, self._tls)

    async def ask(self, node: str) -> Status | None:
        return await _ask(self._client, node, self._tls)

    def current(self) -> dict[int, Status]:
        oldest = time.monotonic() - self._stale_after_s
        return {index: status for index, (at, status) in self._heard.items() if at > oldest}

    def led_at(self, index: int, term: str) -> float:
        """When the node was last heard, if it then led the term."""
        at, status = self._heard.get(index, (0.0, None))
        return at if status and status.leads == term else 0.0

    async def poll(self) -> None:
        polls: dict[tuple[int, str], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_identity())
            while True:
                for peer in self.nodes.items():
                    if peer not in polls or polls[peer].done():
                        polls[peer] = tasks.create_task(self._poll(*peer))
                await asyncio.sleep(POLL_S)

    async def _follow_identity(self) -> None:
        """A new context means new connections, which show our renewal and check theirs against the list."""
        while True:
            await asyncio.sleep(_IDENTITY_S)
            with contextlib.suppress(OSError, StoreError):  # Its files may be half copied.
                if (stamp := folder_stamp(self._identity)) != self._stamp:
                    self._stamp, self._tls = stamp, tls(self._identity)

    async def _poll(self, index: int, node: str) -> None:
        while True:
            status = await _ask(self._client, node, self._tls)
            if self.nodes.get(index) != node:
                return
            if status:
                self._heard[index] = time.monotonic(), status
            else:
                self._heard.pop(index, None)
            await asyncio.sleep(self.every_s)


@contextlib.asynccontextmanager
async def publishing(
    status: Callable[[], Status],
    host: str,
    port: int,
    credentials: Credentials,
    actions: Mapping[str, Action] = {},
) -> AsyncIterator[None]:
    async def answer(request: web.BaseRequest) -> web.Response:
        link = request.get_extra_info("ssl_object")
        caller = link and Identity.of(x509.load_der_x509_certificate(link.getpeercert(binary_form=True)))
        if not caller or credentials.objection(caller):
            return web.Response(status=403)
        if request.method == "POST":
            try:
                done = request.path in actions and await actions[request.path](caller, await request.read())
            except (msgspec.DecodeError, ConfigError) as error:
                return web.Response(status=400, text=str(error))
            return web.Response(status=204 if done else 409)
        return web.Response(body=msgspec.json.encode(status()), content_type="application/json")

    runner = web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = tls(credentials.folder, ssl.Purpose.CLIENT_AUTH)
        await web.TCPSite(runner, host, port, ssl_context=context).start()
        yield
    finally:
        await runner.cleanup()


async def tell(
    client: aiohttp.ClientSession, node: str, path: str, body: object, context: ssl.SSLContext | bool = True
) -> bool:
    """Whether the node is known to have carried out the action."""
    url = f"https://{endpoint(node, Port.STATUS)}{path}"
    try:
        async with client.post(url, data=msgspec.json.encode(body), ssl=context) as response:
            return response.status == 204
    except (aiohttp.ClientError, OSError):
        return False


async def _ask(
    client: aiohttp.ClientSession, node: str, context: ssl.SSLContext | bool = True
) -> Status | None:
    try:
        async with client.get(f"https://{endpoint(node, Port.STATUS)}/", ssl=context) as response:
            return msgspec.json.decode(await response.read(), type=Status)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
