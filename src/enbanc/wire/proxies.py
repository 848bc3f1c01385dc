"""Which HTTP proxy leads to a host, and a tunnel through it."""

import asyncio
import base64
import socket
import urllib.request
from typing import NamedTuple, Self
from urllib.parse import unquote_to_bytes, urlsplit

import h11

from enbanc.sockets import open_socket
from enbanc.wire import address

DIRECT = "direct"
"""The setting for no proxy, whatever the environment says."""
_TUNNEL_S = 5.0
"""A proxy may have to check the password, look the name up and dial."""


class Proxy(NamedTuple):
    host: str
    port: int
    login: bytes

    @classmethod
    def parse(cls, url: str) -> Self:
        """Raises ValueError, which never quotes the password."""
        try:
            parts = urlsplit(url if "://" in url else f"http://{url}")
            if parts.scheme == "http" and parts.hostname and parts.path in ("", "/") and not parts.fragment:
                login = f"{parts.username}:{parts.password or ''}" if parts.username else ""
                return cls(parts.hostname, parts.port or 80, unquote_to_bytes(login))
        except ValueError:
            pass
        raise ValueError(
            "a proxy is written http://host:port or http://user:password@host:port, "
            "with any / ? # or % in the password escaped as in a URL"
        )

    @property
    def origin(self) -> str:
        return f"http://{address.join(self.host, self.port)}"

    @property
    def headers(self) -> dict[str, str]:
        return {"Proxy-Authorization": f"Basic {base64.b64encode(self.login).decode()}"} if self.login else {}

    def __repr__(self) -> str:
        return f"the proxy {address.join(self.host, self.port)}"

    async def tunnel(self, target: str, timeout_s: float, turn: int = 0) -> socket.socket:
        """A socket whose other end is `target`. Raises OSError, in words."""
        try:
            connection = await open_socket(self.host, self.port, timeout_s, turn)
        except OSError as error:
            raise OSError(f"{self} cannot be reached: {error}") from None
        try:
            await self._ask(connection, target, max(timeout_s, _TUNNEL_S))
        except BaseException:
            connection.close()
            raise
        return connection

    async def _ask(self, connection: socket.socket, target: str, timeout_s: float) -> None:
        loop, http = asyncio.get_running_loop(), h11.Connection(h11.CLIENT)
        try:
            host, port = address.split(target)
            authority = address.join(host.encode("idna").decode(), port)
            headers = [("Host", authority), *self.headers.items()]
            request = http.send(h11.Request(method="CONNECT", target=authority, headers=headers))
            async with asyncio.timeout(timeout_s):
                await loop.sock_sendall(connection, request)
                while not isinstance(reply := http.next_event(), h11.Response):
                    if reply is h11.NEED_DATA:
                        http.receive_data(await loop.sock_recv(connection, 4096))
        except TimeoutError:
            raise OSError(f"{self} made no connection to {target} in {timeout_s:g} s") from None
        except (OSError, h11.ProtocolError, UnicodeError):
            raise OSError(f"{self} gave no HTTP answer when asked for {target}") from None
        status = f"{reply.status_code} {reply.reason.decode('ascii', 'replace')[:80]}".strip()
        if reply.status_code in (401, 407):
            wish = "refuses the user or password" if self.login else "wants a user and password"
            raise OSError(f"{self} {wish} ({status})")
        if reply.status_code >= 300:
            verb = "cannot reach" if reply.status_code >= 500 else "does not allow"
            raise OSError(f"{self} {verb} {target} ({status})")


def usual_proxy(host: str) -> str | None:
    """HTTPS_PROXY, unless NO_PROXY exempts the host or it is this machine."""
    named = urllib.request.getproxies_environment()
    exempt = address.is_loopback(host) or urllib.request.proxy_bypass_environment(host, named)  # type: ignore[attr-defined]
    return None if exempt else named.get("https")


def proxy_for(host: str, setting: str | None = None) -> Proxy | None:
    """Raises ValueError for a malformed URL."""
    url = usual_proxy(host) if setting is None else setting
    return None if url is None or url == DIRECT else Proxy.parse(url)
