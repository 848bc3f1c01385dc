"""Connecting to PostgreSQL and finding its primary, and the address of the replicated store."""

import abc
import asyncio
import contextlib
import math
import socket
import ssl
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qs, quote

import asyncpg
import structlog
from cryptography import x509

from enbanc.sockets import keep_alive, open_socket, round_trip_s
from enbanc.store.errors import StoreError
from enbanc.store.postgres import moves
from enbanc.wire import address
from enbanc.wire.identity.certificates import revoked_grants
from enbanc.wire.identity.credentials import CERTIFICATE, KEY, REVOCATIONS, TRUST

Connection = Any
"""asyncpg has no type annotations."""

LOST = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)
"""Everything that talking to a server can raise."""
TIMELINE = "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"
"""SQL for a primary's timeline, which every promotion raises."""
CROWDED_S = 1.0
"""How often a node looks for room on a crowded server."""
NODES_SETTING = "enbanc.nodes"
"""In which each node of the replicated store lists the members, once they have changed."""

_POLL_S = 0.1
_CONNECT_S = 3.0
_FORGOTTEN_S = 3.0
"""How long the remembered nodes may all be silent before those of the address are tried."""
_SPARED_S = 2.0
"""A search leaves the primary in use alone for so long. It is mostly just busy, and if every node dialled it
then, it would have to start a hundred processes as well."""
_SETTINGS = {
    "application_name": "enbanc",
    "synchronous_commit": "on",
    "statement_timeout": "0",
    # Otherwise the server keeps for hours each connection that we gave up while the network was cut.
    "tcp_keepalives_idle": "2",
    "tcp_keepalives_interval": "1",
    "tcp_keepalives_count": "8",
    "tcp_user_timeout": "10000",
    # What the statements assume, whatever defaults a server's owner has chosen.
    "search_path": "enbanc",
    "default_transaction_isolation": "read committed",
    "lock_timeout": "0",
    "client_min_messages": "warning",
    # Every statement is a look-up by key. Plans must stay so when a table grows after being analysed.
    "enable_seqscan": "off",
    "enable_indexonlyscan": "off",  # An index still lists the rows of a blank page.
    "jit": "off",
}


def postgres_address(nodes: Sequence[str], identity: Path) -> str:
    return f"postgres://{','.join(nodes)}?identity={quote(str(identity))}"


def parse_address(text: str) -> tuple[list[str], Path]:
    """The nodes, and the folder of the caller's own certificate."""
    nodes, _, query = text.partition("://")[2].partition("?")
    try:
        for node in nodes.split(","):
            address.split(node)
        [identity] = parse_qs(query.replace("+", "%2B"))["identity"]
    except (ValueError, KeyError):
        raise StoreError(
            "write a replicated store's address as postgres://host:port,host:port,host:port?identity=FOLDER, "
            "and that of your own database as postgresql://user@host/database"
        ) from None
    return nodes.split(","), Path(identity)


class _Whole(NamedTuple):
    files: dict[str, bytes]
    context: ssl.SSLContext
    complained: bool = False


_last_whole: dict[tuple[Path, ssl.Purpose], _Whole] = {}


def tls(identity: Path, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
    """Both ends must hold a certificate from the consortium's authority. Clients refuse revoked servers.

    While a file is half copied, the folder stays as it last was, except that new revocations count.
    """
    try:
        files, context = _read(identity), _context(identity, purpose)
        if files == _read(identity):
            _last_whole[identity, purpose] = _Whole(files, context)
        return context
    except OSError as error:
        trouble = f"{identity} must hold key.pem, cert.pem and ca.pem, and any crl.pem whole: {error}"
    if not (last := _last_whole.get((identity, purpose))):
        raise StoreError(trouble)
    if not last.complained:
        structlog.get_logger().error("the store is dialled with the earlier certificate", reason=trouble)
    last = _last_whole[identity, purpose] = last._replace(complained=True)
    if listing := _new_revocations(identity, last.files):
        files = last.files | {REVOCATIONS: listing}
        with (
            tempfile.TemporaryDirectory() as scratch
        ):  # A context cannot swap its list, and reads only files.
            for name, content in files.items():
                Path(scratch, name).write_bytes(content)
            last = last._replace(files=files, context=_context(Path(scratch), purpose))
        _last_whole[identity, purpose] = last
    return last.context


def _read(identity: Path) -> dict[str, bytes]:
    files = (identity / name for name in (KEY, CERTIFICATE, TRUST, REVOCATIONS))
    return {file.name: file.read_bytes() for file in files if file.exists()}


def _context(identity: Path, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=identity / TRUST)
    context.load_cert_chain(identity / CERTIFICATE, identity / KEY)
    if purpose == ssl.Purpose.SERVER_AUTH and (identity / REVOCATIONS).exists():
        context.load_verify_locations(identity / REVOCATIONS)
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def _new_revocations(identity: Path, earlier: dict[str, bytes]) -> bytes | None:
    """The folder's list, if the earlier files' authority signed it and it revokes more than they do."""
    with contextlib.suppress(OSError, ValueError):
        root, listing = x509.load_pem_x509_certificate(earlier[TRUST]), (identity / REVOCATIONS).read_bytes()
        known = revoked_grants(earlier[REVOCATIONS], root) if REVOCATIONS in earlier else set()
        if revoked_grants(listing, root) - known:
            return listing
    return None


async def dial(node: str, identity: Path, user: str = "enbanc", *, database: str = "") -> Connection:
    """Connects to a node of the replicated store."""
    host, port = address.split(node)
    return await connect(
        host=host,
        port=port,
        user=user,
        password="",
        database=database or user,
        ssl=tls(identity),
        direct_tls=False,  # This would otherwise come from the environment.
    )


async def connect(**options: object) -> Connection:
    """asyncpg leaks when it is cancelled while connecting, so an unwanted attempt is left to finish."""
    attempt = asyncio.create_task(_connect({"timeout": _CONNECT_S, "target_session_attrs": "any", **options}))
    try:
        await asyncio.wait([attempt])
    except asyncio.CancelledError:
        attempt.add_done_callback(_discard)
        raise
    return attempt.result()


def _discard(attempt: asyncio.Task[Connection]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result().terminate()


class _RacingLoop:
    """The running loop as asyncpg sees it, which takes no socket and would wait on a name's first address."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()

    def __getattr__(self, name: str) -> Any:
        setattr(self, name, found := getattr(self.loop, name))
        return found

    async def create_connection(self, protocol: Any, host: str, port: int, **tls: Any) -> Any:
        if tls.get("ssl"):
            tls.setdefault("server_hostname", host)
        connection = await open_socket(host, port, None)
        return await self.loop.create_connection(protocol, sock=connection, **tls)


async def _connect(options: dict[str, object]) -> Connection:
    racing = _RacingLoop()
    try:
        connection = await asyncpg.connect(**options, loop=racing, server_settings=_SETTINGS)
    except asyncpg.PostgresError as error:
        # Under sslmode=prefer, a full server is tried again without TLS, which it may then forbid.
        if isinstance(error.__cause__, asyncpg.TooManyConnectionsError):
            raise error.__cause__ from None
        raise
    connection._loop = racing.loop
    link = connection._transport.get_extra_info("socket")
    if link and link.family != socket.AF_UNIX:
        keep_alive(link)
    return connection


def distance_s(connection: Connection) -> float:
    """The network's round trip to its server."""
    link = None if connection.is_closed() else connection._transport.get_extra_info("socket")
    return round_trip_s(link) if link else 0.0


async def fetch(connection: Connection, sql: str, *values: object) -> Sequence[Any]:
    """asyncpg trips over a connection that is dropped between preparing a statement and running it."""
    try:
        rows: Sequence[Any] = await connection.fetch(sql, *values)
    except AttributeError:
        if connection.is_closed():
            raise ConnectionError("the connection was dropped") from None
        raise
    return rows


async def glance(connection: Connection, sql: str, seconds: float, *values: object) -> Any:
    """One row, or a dropped connection if it takes too long."""
    deadline = asyncio.get_running_loop().call_later(seconds, connection.terminate)
    try:
        return next(iter(await fetch(connection, sql, *values)), None)
    finally:
        deadline.cancel()


class Primary(NamedTuple):
    node: str
    timeline: int


class Unfit(StoreError):
    """The server or its address is wrong in a way that only its operator can mend."""


class Crowded(ConnectionError):
    """The connections that the server has left are kept for others."""


Dial = Callable[[str], Awaitable[Connection]]


class Nodes(abc.ABC):
    """The servers of one database, at most one of which is its primary."""

    silence: str
    """What to say when no statement succeeds."""
    reuse_s = math.inf
    """For how long after its last use a connection is sure to be kept by its server."""
    follow_s = math.inf
    """How often to ask the primary which servers there are."""
    redial_s = math.inf
    """For how long a search keeps a connection. A name may since have come to stand for another server."""

    def __init__(self, nodes: Sequence[str]) -> None:
        self._troubles = dict.fromkeys(nodes, "no answer yet")
        self._has_served = False

    @abc.abstractmethod
    async def dial(self, node: str) -> Connection: ...

    async def vouch(self, connection: Connection) -> None:  # noqa: B027
        """Raises `Unfit` unless what has just been committed would outlast a failover."""

    async def follow(self, connection: Connection, *, primary: bool) -> None:  # noqa: B027
        """Learns from this server which others there are."""

    async def timeline(self, connection: Connection) -> int:
        """0 for a standby."""
        question = f"SELECT CASE WHEN pg_is_in_recovery() THEN 0 ELSE {TIMELINE} END"
        return int((await glance(connection, question, _CONNECT_S))[0])

    def report(self) -> str:
        return "; ".join(f"{node}: {trouble}" for node, trouble in self._troubles.items())

    async def find_primary(
        self, newer_than: int = 0, dial: Dial | None = None, busy: Callable[[str], bool] = lambda _: False
    ) -> Primary:
        """Asks all nodes at once, for as long as it takes, so that a frozen one delays nothing.

        Raises `Unfit` only at the start: to a running node, that is one more outage to wait out.
        """
        searches: dict[str, asyncio.Task[Primary]] = {}
        found: set[asyncio.Task[Primary]] = set()
        spared_until = time.monotonic() + _SPARED_S
        try:
            while not found:
                for node in self._troubles:
                    if node not in searches and not (busy(node) and time.monotonic() < spared_until):
                        asking = self._await_primary(node, newer_than, dial or self.dial)
                        searches[node] = asyncio.create_task(asking)
                if not searches:
                    await asyncio.sleep(2 * _POLL_S)
                    continue
                found, _ = await asyncio.wait(
                    searches.values(), timeout=2 * _POLL_S, return_when=asyncio.FIRST_COMPLETED
                )
            primary = found.pop().result()
            self._has_served = True
            return primary
        finally:
            for search in searches.values():
                if not search.cancel():
                    search.exception()

    async def _await_primary(self, node: str, newer_than: int, dial: Dial) -> Primary:
        while True:
            connection, pause_s = None, 2 * _POLL_S
            try:
                connection = await dial(node)
                until = time.monotonic() + self.redial_s
                while time.monotonic() < until:
                    timeline = await self.timeline(connection)
                    self._troubles[node] = "the primary" if timeline else "a standby"
                    await self.follow(connection, primary=timeline > newer_than)
                    if timeline > newer_than:
                        return Primary(node, timeline)
                    await asyncio.sleep(_POLL_S)
            except Exception as error:  # whatever it is, the search must go on
                if isinstance(error, Unfit) and not self._has_served:
                    raise
                self._troubles[node] = str(error) or "no answer"
                if isinstance(error, Crowded):
                    pause_s = CROWDED_S
            finally:
                if connection:
                    connection.terminate()
            await asyncio.sleep(pause_s)


class Servers(Nodes):
    """The replicated store's."""

    silence = "too few store nodes answered"
    follow_s = 1.0

    def __init__(self, nodes: Sequence[str], identity: Path) -> None:
        super().__init__([*(remembered := moves.recall(nodes, identity)), *nodes])
        self._former = set(nodes).difference(remembered)
        """Those that were no members when last heard of. Another store may be there, so they come last."""
        self._heard_at = time.monotonic()
        tls(identity)
        self._configured = nodes
        self._announced = ""
        self._identity = identity

    async def dial(self, node: str) -> Connection:
        if node in self._former and time.monotonic() < self._heard_at + _FORGOTTEN_S:
            raise ConnectionError("no member when last heard of")
        connection = await dial(node, self._identity)
        if node not in self._former:
            self._heard_at = time.monotonic()
        return connection

    async def follow(self, connection: Connection, *, primary: bool) -> None:
        """A standby may be out of date, so its word only adds places to look."""
        [listed] = await glance(connection, f"SELECT current_setting('{NODES_SETTING}', true)", _CONNECT_S)
        if not listed or listed == self._announced:
            return
        troubles = {node: self._troubles.get(node, "no answer yet") for node in listed.split(",")}
        self._former -= troubles.keys()
        self._troubles = troubles if primary else self._troubles | troubles
        if primary:
            self._announced = listed
            await asyncio.shield(
                asyncio.to_thread(moves.remember, self._configured, self._identity, list(troubles))
            )
