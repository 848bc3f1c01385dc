"""A PostgreSQL that somebody else runs, named by a libpq URI."""

import ssl
from urllib.parse import quote, urlencode

import asyncpg

from enbanc.store.postgres import libpq, standbys
from enbanc.store.postgres.servers import Connection, Nodes, Unfit, connect, fetch, glance

_CONNECT_S = 10.0
_REFUSALS = (
    asyncpg.InvalidAuthorizationSpecificationError,
    asyncpg.InvalidCatalogNameError,
    asyncpg.InvalidParameterValueError,
    asyncpg.SyntaxOrAccessError,
    ssl.SSLCertVerificationError,
)
_REQUIRED = {
    "fsync": ("on", "a power cut could lose commits"),
    "full_page_writes": ("on", "a power cut could tear pages"),
    "synchronous_commit": ("on", "a crash could lose commits"),
    "server_encoding": ("UTF8", "some text could not be stored"),
    "search_path": ("enbanc", "a pooler must be dropping enbanc's own settings; connect directly"),
}
_SURVEY = "SELECT " + ", ".join(f"current_setting('{name}')" for name in _REQUIRED)
_OF_A_PRIMARY = f"{standbys.SURVEY} WHERE NOT pg_is_in_recovery()"


class OrdinaryServers(Nodes):
    """Each host is dialled apart."""

    silence = "the database did not answer"

    def __init__(self, address: str) -> None:
        settings = libpq.read(address)
        self._hosts = {str(host): host for host in settings.hosts}
        super().__init__(list(self._hosts))
        self._timeout_s = settings.timeout_s or _CONNECT_S
        self._uri = f"postgresql://?{urlencode(settings.for_driver, quote_via=quote)}"
        self._promotes = settings.promotes

    async def dial(self, node: str) -> Connection:
        host, port = self._hosts[node]
        try:
            connection = await connect(dsn=self._uri, host=host, port=port, timeout=self._timeout_s)
        except (*_REFUSALS, asyncpg.ClientConfigurationError) as error:
            raise Unfit(f"cannot connect to PostgreSQL: {error}") from None
        try:
            self._judge(*await glance(connection, _SURVEY, self._timeout_s))
            if self._promotes != "none":
                self._judge_standbys(
                    *await glance(connection, _OF_A_PRIMARY, self._timeout_s) or ("", [], [], [])
                )
        except BaseException:
            connection.terminate()
            raise
        return connection

    async def vouch(self, connection: Connection) -> None:
        """Standbys come and go, and the setting can change, while a connection lives."""
        if self._promotes != "none":
            self._judge_standbys(*(await fetch(connection, standbys.SURVEY))[0])

    def _judge_standbys(self, synchronous: str, *senders: list[str]) -> None:
        if risk := standbys.risk(self._promotes, synchronous, *senders):
            raise Unfit(risk)

    def _judge(self, *settings: object) -> None:
        for found, (name, (wanted, risk)) in zip(settings, _REQUIRED.items(), strict=True):
            if found != wanted:
                raise Unfit(f"PostgreSQL has {name} = {found}, so {risk}: it must be {wanted}")
