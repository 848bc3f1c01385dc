"""A PostgreSQL that somebody else runs, named by a libpq URI."""

import contextlib
import ssl
import time
from urllib.parse import quote, urlencode

import asyncpg

from enbanc.store.postgres import libpq, standbys
from enbanc.store.postgres.servers import Connection, Nodes, Unfit, connect, fetch, glance

_OLDEST = 14
_CONNECT_S = 10.0
_UNUSED_S = 20
"""The server then ends a connection. Behind a relay, it has no other way to learn that we gave one up."""
_REFUSALS = (
    asyncpg.InvalidAuthorizationSpecificationError,
    asyncpg.InvalidCatalogNameError,
    asyncpg.InvalidParameterValueError,
    asyncpg.SyntaxOrAccessError,
)
_TLS_ADVICE = (
    "A database on another machine must have TLS, and a certificate for the name in its address. "
    "Add sslrootcert=FILE to the address to name its authority, "
    "or sslmode=disable if something else keeps the network from reading prompts"
)
_REQUIRED = {
    "fsync": ("on", "a power cut could lose commits"),
    "full_page_writes": ("on", "a power cut could tear pages"),
    "synchronous_commit": ("on", "a crash could lose commits"),
    "data_checksums": ("on", "a flipped bit could change an answer (see docs/own-database.md#checksums)"),
    "server_encoding": ("UTF8", "some text could not be stored"),
}
_IS_OURS = "(SELECT source = 'client' FROM pg_settings WHERE name = 'search_path')"
"""Whether our settings came with this connection. The right value alone may be the role's default."""
_SURVEY = f"SELECT has_table_privilege('pg_stat_activity', 'SELECT'), {_IS_OURS}, " + ", ".join(
    f"current_setting('{name}')" for name in _REQUIRED
)
_TIMEOUTS = """SELECT count(set_config(
        name, CASE name WHEN 'transaction_timeout' THEN '0' ELSE '{}s' END, false))
    FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')"""
"""The second came with PostgreSQL 17, and an earlier server would refuse a connection that named it."""
_ABANDONED_S = 150
"""Longer than any node waits for a statement that has values."""
_END_ABANDONED = """SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
    WHERE usename = session_user AND datname = current_database() AND application_name = 'enbanc'
    AND state = 'active' AND wait_event = 'ClientRead' AND state_change < now() - interval '{} s'"""
"""No timer of the server's runs between preparing a statement and running it."""
_POOLER = "a pooler must be in the way, since PostgreSQL does not get enbanc's settings: connect directly"


class OrdinaryServers(Nodes):
    """Each host is dialled apart."""

    silence = "the database did not answer"
    redial_s = 1.0

    def __init__(self, address: str) -> None:
        self._settings = settings = libpq.read(address)
        self._hosts = {str(host): host for host in settings.hosts}
        super().__init__(list(self._hosts))
        self._timeout_s = settings.timeout_s or _CONNECT_S
        self._promotes = settings.promotes
        self._standbys = standbys.SURVEY
        self._sweep_at = 0.0
        self.reuse_s = _UNUSED_S / 2

    async def dial(self, node: str) -> Connection:
        connection = await self._connect(self._hosts[node])
        try:
            sees_activity, *settings = await glance(connection, _SURVEY, self._timeout_s)
            self._judge(connection.get_server_version().major, *settings)
            await glance(connection, _TIMEOUTS.format(_UNUSED_S), self._timeout_s)
            if sees_activity and time.monotonic() >= self._sweep_at:  # A dial may hold a coordinator's place.
                self._sweep_at = time.monotonic() + _ABANDONED_S / 10
                with contextlib.suppress(asyncpg.InsufficientPrivilegeError):
                    await glance(connection, _END_ABANDONED.format(_ABANDONED_S), self._timeout_s)
            self._standbys = standbys.SURVEY if sees_activity else standbys.SURVEY_BY_SLOTS
            if self._promotes != "none":
                of_a_primary = f"{self._standbys} WHERE NOT pg_is_in_recovery()"
                if found := await glance(connection, of_a_primary, self._timeout_s):
                    self._judge_standbys(*found[:-1])
        except BaseException:
            connection.terminate()
            raise
        return connection

    async def vouch(self, connection: Connection) -> None:
        """Standbys come and go, and the setting can change, while a connection lives."""
        if self._promotes != "none":
            [(synchronous, connected, away, others, slotless)] = await fetch(connection, self._standbys)
            self._judge_standbys(synchronous, connected, away, others)
            if doubt := standbys.miscount(synchronous, connected + others, slotless):
                raise Unfit(doubt)

    async def timeline(self, connection: Connection) -> int:
        """A managed service may keep its log to itself. Its old primary then has to drop our connections."""
        try:
            return await super().timeline(connection)
        except asyncpg.PostgresError:
            return int(not (await glance(connection, "SELECT pg_is_in_recovery()", self._timeout_s))[0])

    async def _connect(self, host: libpq.Host) -> Connection:
        uri = f"postgresql://?{urlencode(self._settings.for_host(host), quote_via=quote)}"
        try:
            return await connect(dsn=uri, host=host.name, port=host.port, timeout=self._timeout_s)
        except (*_REFUSALS, asyncpg.ClientConfigurationError) as error:
            raise Unfit(f"cannot connect to PostgreSQL: {error}") from None
        except asyncpg.ProtocolViolationError as error:
            if "unsupported startup parameter" not in str(error):
                raise
            raise Unfit(_POOLER) from None
        except OSError as error:
            if not _is_about_tls(error, host):
                raise
            advice = f". {_TLS_ADVICE}" * self._settings.insists_on_tls(host)
            raise Unfit(f"cannot connect to PostgreSQL over TLS: {str(error).rstrip('.')}{advice}") from None

    def _judge_standbys(self, synchronous: str, *senders: list[str]) -> None:
        if risk := standbys.risk(self._promotes, synchronous, *senders):
            raise Unfit(risk)

    def _judge(self, version: int, is_ours: bool, *settings: object) -> None:
        if not is_ours:
            raise Unfit(_POOLER)
        if version < _OLDEST:
            raise Unfit(f"PostgreSQL {version} is too old: enbanc needs {_OLDEST}")
        for found, (name, (wanted, risk)) in zip(settings, _REQUIRED.items(), strict=True):
            if found != wanted:
                raise Unfit(f"PostgreSQL has {name} = {found}, so {risk}: it must be {wanted}")


def _is_about_tls(error: OSError, host: libpq.Host) -> bool:
    """A socket that is missing is an outage, and a certificate's file is not."""
    if isinstance(error, FileNotFoundError):
        return host.name is not None and not host.name.startswith("/")
    return isinstance(error, ssl.SSLCertVerificationError) or "rejected SSL upgrade" in str(error)
