"""A node's identity folder: its key, whom it trusts, and who has been revoked."""

import contextlib
import enum
import ssl
import time
from pathlib import Path

import structlog
from cryptography import x509

from enbanc.errors import ConfigError
from enbanc.files import write_private
from enbanc.wire.identity.certificates import Identity, Root, revoked_grants

KEY, CERTIFICATE, TRUST, REVOCATIONS, FIRMS_ROOT = "key.pem", "cert.pem", "ca.pem", "crl.pem", "firms.pem"
REVOCATIONS_DOCUMENT = "revocations"
"""The name under which the store holds the list."""
AUTHORITY_DOCUMENT = "authority"
"""The name under which it holds the root that the coordinators trust."""
FIRM_DAYS = 90
_REFRESH_S = 1.0
_log = structlog.get_logger()


class Role(enum.StrEnum):
    COORDINATOR = "coordinator"
    GATEWAY = "gateway"
    STORE = "store"
    FIRM = "firm"
    INVITED = "invited"
    """The holder of a firm's kit. All it can do is to obtain that firm's certificate, once."""


def grants_document(holder: str) -> str:
    """The name under which the store lists, in hexadecimal, every grant that a firm or node has used."""
    return f"grants/{holder}"


def require_begun(certificate: x509.Certificate) -> None:
    """Raises ValueError for one that was signed by a clock far ahead of ours."""
    if (begins := certificate.not_valid_before_utc).timestamp() > time.time():
        raise ValueError(f"the certificate is not valid until {begins}: a clock is wrong")


class Credentials:
    """Files that change in the folder take effect within a second, with no restart."""

    def __init__(self, folder: Path | str, role: Role, firms_root: bytes = b"") -> None:
        """With `firms_root` they are for a firm's servers among themselves, and trust no other node."""
        self.folder, self.firms_root_pem = Path(folder), firms_root
        self.revocations = b""
        """The longest signed list seen. Grants are never taken off, so the longest is the newest."""
        self._ignored = b""
        self._role = role
        self._revoked: set[int] = set()
        self._checked_at = time.monotonic()
        try:
            self.trust = trust = (self.folder / TRUST).read_bytes()
            self._root = x509.load_pem_x509_certificate(trust)
            self.client = _context(ssl.PROTOCOL_TLS_CLIENT, firms_root or trust)
            self._contexts = [self.client]
            if firms_root:
                self.for_twins = _context(ssl.PROTOCOL_TLS_SERVER, firms_root)
                self._contexts.append(self.for_twins)
            if role == Role.COORDINATOR:
                self.firms_root = Root.load((self.folder / FIRMS_ROOT).read_bytes())
                self.for_gateways = _context(ssl.PROTOCOL_TLS_SERVER, trust)
                self.for_firms = _context(ssl.PROTOCOL_TLS_SERVER, self.firms_root.pem())
                self._contexts += [self.for_gateways, self.for_firms]
            self._load()
        except (OSError, ValueError) as error:
            maker = "enbanc worker join" if role == Role.FIRM else f"enbanc ca issue {role}"
            raise ConfigError(f"identity: {self.folder}: {error}. `{maker}` makes this folder") from None

    def objection(self, peer: Identity) -> str | None:
        """Why a peer whose certificate was verified may no longer be trusted."""
        if self.is_revoked(peer):
            return f"the certificate of {peer.name} is revoked"
        return f"the certificate of {peer.name} has expired" if peer.expires_at < time.time() else None

    def is_revoked(self, holder: Identity) -> bool:
        self.refresh()
        return holder.grant in self._revoked

    def learn(self, revocations: bytes) -> bool:
        """Take in a signed revocation list from anywhere, and keep it. True if it held news."""
        try:
            if revocations in (self.revocations, self._ignored) or not self._take(revocations):
                return False
        except ValueError as error:
            self._ignored = revocations
            _log.warning("a revocation list is ignored", reason=str(error))
            return False
        self._save_revocations()
        return True

    def renew(self, pem: bytes) -> None:
        """Replace our certificate. Raises ValueError unless it is valid, and ours but for its dates."""
        new = x509.load_pem_x509_certificate(pem)
        old = x509.load_pem_x509_certificate((self.folder / CERTIFICATE).read_bytes())
        if (new.subject, new.issuer, new.public_key()) != (old.subject, old.issuer, old.public_key()):
            raise ValueError("the new certificate is somebody else's")
        require_begun(new)
        if new.not_valid_after_utc > old.not_valid_after_utc:
            write_private(self.folder / CERTIFICATE, pem)
        self._load()

    def refresh(self) -> None:
        if time.monotonic() - self._checked_at < _REFRESH_S:
            return
        self._checked_at = time.monotonic()
        try:
            if folder_stamp(self.folder) != self._loaded:
                self._load()
        except (OSError, ValueError) as error:
            _log.error("the identity folder changed but cannot be used", reason=str(error))

    def _load(self) -> None:
        self._loaded = folder_stamp(self.folder)
        try:
            self._load_certificate()
        except (OSError, ValueError):
            with contextlib.suppress(OSError, ValueError):
                self._load_revocations()
            raise
        self._load_revocations()

    def _load_certificate(self) -> None:
        certificate, key = self.folder / CERTIFICATE, self.folder / KEY
        identity = Identity.of(x509.load_pem_x509_certificate(certificate.read_bytes()))
        if identity.role != self._role:
            raise ValueError(f"its certificate is for the role {identity.role}, not {self._role}")
        if identity.expires_at < time.time():
            raise ValueError("its certificate has expired")
        # A scratch context goes first, so that a key and a certificate that do not match spoil no live one.
        for context in [ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), *self._contexts]:
            context.load_cert_chain(certificate, key)
        self.identity = identity

    def _load_revocations(self) -> None:
        """Links to the store go by the file, so it must not fall back when an older copy is put over it."""
        if self.revocations and self._has_lost_revocations():
            _log.warning("the revocation list was missing or cut short, so it is written again")
            self._save_revocations()
        elif (self.folder / REVOCATIONS).exists():
            self._take(found := (self.folder / REVOCATIONS).read_bytes())
            if revoked_grants(found, self._root) < revoked_grants(self.revocations or found, self._root):
                self._save_revocations()

    def _has_lost_revocations(self) -> bool:
        """Not if it has a new authority, which would refuse the old list."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            x509.load_pem_x509_crl((self.folder / REVOCATIONS).read_bytes())
            return False
        return (self.folder / TRUST).read_bytes() == self.trust

    def _save_revocations(self) -> None:
        try:
            write_private(self.folder / REVOCATIONS, self.revocations)
        except OSError as error:
            _log.error("the revocation list is in force but is not saved", reason=str(error))

    def _take(self, revocations: bytes) -> bool:
        grants = revoked_grants(revocations, self._root)
        news = not grants <= self._revoked
        if news:
            self._revoked |= grants
            self.revocations = revocations
        return news


def folder_stamp(identity: Path) -> list[int]:
    """It changes with a renewal or a revocation."""
    files = [identity / name for name in (KEY, CERTIFICATE, REVOCATIONS)]
    return [file.stat().st_ctime_ns for file in files if file.exists()]


def _context(side: ssl._SSLMethod, trust: bytes) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # a peer is known by its certificate's role, at whatever address
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=trust.decode())
    if side == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0
    return context
