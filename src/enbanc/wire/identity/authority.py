"""The consortium's certificate authority: a folder that the operator keeps.

It has two roots. One signs the operator's nodes, and its key never leaves the folder. The other signs
only firms, and coordinators hold it, so that firms can join and renew with nobody's help.
"""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from enbanc.errors import ConfigError
from enbanc.files import write_private
from enbanc.wire.identity.certificates import Identity, Root, covers, key_pem, new_key, revoked_grants
from enbanc.wire.identity.credentials import CERTIFICATE, FIRM_DAYS, FIRMS_ROOT, KEY, REVOCATIONS, TRUST, Role
from enbanc.wire.identity.kit import Kit

NODE_DAYS = 365
KIT_DAYS = 14
_ROOT, _ARCHIVE_KEY = "root.pem", "archive.key"


class Authority:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        try:
            self._root = Root.load((folder / _ROOT).read_bytes())
            self._firms = Root.load((folder / FIRMS_ROOT).read_bytes())
        except (OSError, ValueError) as error:
            raise ConfigError(f"{folder} is not an authority ({error}); `enbanc ca init` makes one") from None

    @classmethod
    def create(cls, folder: Path) -> Self:
        """The authority in `folder`, made first if there is none."""
        for file, name in ((FIRMS_ROOT, "enbanc firms"), (_ROOT, "enbanc consortium")):
            if not (folder / file).exists():
                write_private(folder / file, Root.create(name).secret_pem())
        return cls(folder)

    def issue(
        self, role: Role, name: str, folder: Path, *, hosts: Sequence[str] = (), days: float | None = None
    ) -> Path:
        """Write a new key and certificate into a node's identity folder. Only the store needs `hosts`."""
        days = days or (FIRM_DAYS if role == Role.FIRM else NODE_DAYS)
        key, certificate = self._grant(role, name, days, hosts)
        files = {TRUST: self._root.pem(), REVOCATIONS: self.revocations(), KEY: key, CERTIFICATE: certificate}
        if role == Role.COORDINATOR:
            files = {FIRMS_ROOT: self._firms.secret_pem(), **files}
        if role == Role.STORE:
            files = {_ARCHIVE_KEY: self.archive_key().encode(), **files}
        for file, content in files.items():
            write_private(folder / file, content)
        return folder

    def ensure(self, role: Role, name: str, folder: Path, *, hosts: Sequence[str] = ()) -> Path:
        """As `issue`, but leave alone a certificate that has a month to run or that was revoked."""
        if (folder / CERTIFICATE).exists():
            certificate = x509.load_pem_x509_certificate((folder / CERTIFICATE).read_bytes())
            identity = Identity.of(certificate)
            good = identity.expires_at > time.time() + 30 * 86400 and covers(certificate, hosts)
            good &= role != Role.STORE or (folder / _ARCHIVE_KEY).exists()
            if good or identity.grant in self.revoked():
                return folder
        return self.issue(role, name, folder, hosts=hosts)

    def archive_key(self) -> str:
        """It follows from the root's key, so any copy of this folder opens the archive, however old it is."""
        secret = self._root.key.private_numbers().private_value.to_bytes(32)
        return HKDF(SHA256(), 32, salt=None, info=b"enbanc archive").derive(secret).hex()

    def invite(self, firm: str, coordinators: list[str], *, days: float = KIT_DAYS) -> Kit:
        key, certificate = self._grant(Role.INVITED, firm, days)
        return Kit(firm, coordinators, self._root.pem().decode(), certificate.decode(), key.decode())

    def grants(self) -> list[Identity]:
        """Everything ever issued. A firm's later certificates all share the grant of its kit."""
        return sorted(map(_read, (self.folder / "issued").glob("*.pem")))

    def revoked(self) -> set[int]:
        return revoked_grants(self.revocations(), self._root.certificate)

    def revocations(self) -> bytes:
        file = self.folder / REVOCATIONS
        return file.read_bytes() if file.exists() else self._root.revocations([])

    def is_root(self, pem: bytes) -> bool:
        return x509.load_pem_x509_certificate(pem) == self._root.certificate

    def find(self, which: str) -> dict[int, str]:
        """Every grant made so far to a name, or the one whose number begins so, each with its holder."""
        grants = self.grants()
        chosen = [grant for grant in grants if grant.name == which]
        chosen = chosen or [g for g in grants if len(which) >= 8 and f"{g.grant:040x}".startswith(which)]
        return {grant.grant: grant.name for grant in chosen}

    def listing(self, grants: Iterable[int], published: bytes | None = None) -> bytes:
        """A signed list of these grants, of all that this folder knows as revoked, and of `published`.

        The last matters if this folder has come back from an old backup, or is one of several copies.
        """
        revoked = self.revoked().union(grants)
        with contextlib.suppress(ValueError):  # the list of an authority that this one has replaced
            revoked |= revoked_grants(published or b"", self._root.certificate)
        return self._root.revocations(revoked)

    def revoke(self, which: str) -> None:
        """In this folder only. No node knows of it until it is given the list."""
        self.absorb(self.listing(self.find(which)))

    def absorb(self, published: bytes) -> None:
        """Note in this folder what a signed list revokes."""
        with self._locked():
            write_private(self.folder / REVOCATIONS, self.listing([], published))

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        handle = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(handle, fcntl.LOCK_EX)
            yield
        finally:
            os.close(handle)

    def _grant(self, role: Role, name: str, days: float, hosts: Sequence[str] = ()) -> tuple[bytes, bytes]:
        if not (1 <= len(name.encode()) <= 64 and name.isprintable()):
            raise ConfigError(f"{name!r} cannot go in a certificate; use 1 to 64 bytes of printable text")
        key, root = new_key(), self._firms if role in (Role.FIRM, Role.INVITED) else self._root
        certificate = root.sign(key.public_key(), name, role=role, days=days, hosts=hosts)
        grant = Identity.of(x509.load_pem_x509_certificate(certificate)).grant
        write_private(self.folder / "issued" / f"{grant:040x}.pem", certificate)
        return key_pem(key), certificate


def archive_key(folder: Path) -> str | None:
    """What encrypts the off-site archive, from the authority's folder or a store node's identity."""
    if (folder / _ROOT).exists():
        return Authority(folder).archive_key()
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, ValueError):
        if len(key := bytes.fromhex((folder / _ARCHIVE_KEY).read_text())) == 32:  # It may be half copied.
            return key.hex()
    return None


def _read(file: Path) -> Identity:
    return Identity.of(x509.load_pem_x509_certificate(file.read_bytes()))
