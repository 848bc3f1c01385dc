"""HTTPS towards clients, and the rule that keys and prompts never cross a network in the clear."""

import asyncio
import ssl
from pathlib import Path
from typing import NoReturn

import structlog
from cryptography import x509

from enbanc.config import GatewayConfig
from enbanc.errors import ConfigError
from enbanc.wire import address

_WATCH_S = 2.0


class Https:
    def __init__(self, certificate: Path, key: Path) -> None:
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        """It holds no certificate, and hands each handshake to the latest context that does.
        A context keeps one certificate for each type of key, so reloading one would not drop the old."""
        self.context.sni_callback = self._hand_over
        self.expires_at = 0.0
        self._certificate = certificate
        self._key = key
        self._seen = self._read()
        self._latest = self._load()

    async def watch(self) -> NoReturn:
        """Give new connections a renewed certificate, without a restart."""
        while True:
            await asyncio.sleep(_WATCH_S)
            try:
                if (files := self._read()) != self._seen:
                    self._seen = files
                    self._latest = self._load()
                    structlog.get_logger().info("loaded a renewed HTTPS certificate")
            except ConfigError as error:
                structlog.get_logger().warning("keeping the old HTTPS certificate", reason=str(error))

    def _hand_over(self, connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        """OpenSSL calls this whether or not the client names a host."""
        connection.context = self._latest

    def _read(self) -> tuple[bytes, bytes]:
        try:
            return self._certificate.read_bytes(), self._key.read_bytes()
        except OSError as error:
            key = "tls_cert" if error.filename == str(self._certificate) else "tls_key"
            raise ConfigError(f"{key}: cannot read {error.filename}: {error.strerror}") from None

    def _load(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(self._certificate, self._key, password="")
            own, *_ = x509.load_pem_x509_certificates(self._seen[0])
            self.expires_at = own.not_valid_after_utc.timestamp()
        except (OSError, ValueError):
            raise ConfigError(
                f"tls_cert and tls_key: {self._certificate} must be a PEM certificate chain, "
                f"and {self._key} its PEM private key with no passphrase"
            ) from None
        return context


def configure(config: GatewayConfig) -> Https | None:
    """None means that plain HTTP is safe here."""
    if config.tls_cert and config.tls_key:
        return Https(Path(config.tls_cert), Path(config.tls_key))
    if config.tls_cert or config.tls_key:
        raise ConfigError("tls_cert and tls_key go together; set both or neither")
    if not (config.behind_proxy or address.is_loopback(address.split(config.listen)[0])):
        raise ConfigError(
            f"listen: {config.listen} is not loopback, so keys and prompts would cross the network in the "
            "clear. Set tls_cert and tls_key, or set behind_proxy = true if a proxy in front provides HTTPS"
        )
    return None
