"""Turning a kit into an identity. The firm's key is made here, and only its public half is sent."""

import itertools
import tempfile
from pathlib import Path

import msgspec
from cryptography import x509

from enbanc.errors import ConfigError
from enbanc.files import write_private
from enbanc.wire import link
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import connect
from enbanc.wire.identity.certificates import Identity, key_pem, load_key, new_key, public_pem, revoked_grants
from enbanc.wire.identity.credentials import (
    CERTIFICATE,
    KEY,
    REVOCATIONS,
    TRUST,
    Credentials,
    Role,
    require_begun,
)
from enbanc.wire.identity.kit import Kit
from enbanc.wire.link import Certificate, Enrol, Notice, ToWorker


def read_kit(file: Path) -> Kit:
    try:
        return msgspec.json.decode(file.read_text(encoding="utf-8-sig"), type=Kit)
    except OSError as error:
        raise ConfigError(f"{file}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(
            f"{file} is not a kit ({error}); use the file just as the operator sent it"
        ) from None


async def enrol(kit: Kit, folder: Path, proxy: str | None = None) -> None:
    """Fill the identity folder. It is safe to run again, whether it failed or not."""
    with tempfile.TemporaryDirectory() as scratch:
        for file, text in ((TRUST, kit.trust), (CERTIFICATE, kit.invitation), (KEY, kit.invitation_key)):
            write_private(Path(scratch, file), text.encode())
        try:
            if _grant(folder) == _grant(Path(scratch)):
                _drop_foreign_revocations(folder)
                return
            invitation = Credentials(scratch, Role.INVITED)
        except (ConfigError, ValueError) as error:
            cause = error.__context__ or error
            raise ConfigError(f"the kit cannot be used: {cause}; ask the operator for a new one") from None
        # The key is saved before it is sent, because the kit will be good for no other.
        pending = folder / f"{KEY}.{invitation.identity.grant:040x}"
        if not pending.exists():
            write_private(pending, key_pem(new_key()))
        public_key = public_pem(load_key(pending.read_bytes()).public_key())
        certificate = await _ask(kit, invitation, public_key, proxy)
    for file, content in (
        (TRUST, kit.trust.encode()),
        (KEY, pending.read_bytes()),
        (CERTIFICATE, certificate),
    ):
        write_private(folder / file, content)
    _drop_foreign_revocations(folder)
    pending.unlink()


def _drop_foreign_revocations(folder: Path) -> None:
    """The list of an authority that has been replaced would stop the worker from starting."""
    root = x509.load_pem_x509_certificate((folder / TRUST).read_bytes())
    try:
        revoked_grants((folder / REVOCATIONS).read_bytes(), root)
    except (FileNotFoundError, ValueError):
        (folder / REVOCATIONS).unlink(missing_ok=True)


def _grant(folder: Path) -> int | None:
    file = folder / CERTIFICATE
    return Identity.of(x509.load_pem_x509_certificate(file.read_bytes())).grant if file.exists() else None


async def _ask(kit: Kit, invitation: Credentials, public_key: bytes, proxy: str | None) -> bytes:
    reasons = []
    for turn, target in itertools.product(range(2), kit.coordinators):  # A front may have a sounder twin.
        channel = _Enrolment(invitation, public_key)
        reasons.append(f"{target}: {await connect(target, channel, proxy=proxy, turn=turn)}")
        if channel.certificate:
            return channel.certificate
    raise ConfigError("no coordinator gave a certificate:\n  " + "\n  ".join(dict.fromkeys(reasons)))


class _Enrolment(Channel[ToWorker]):
    def __init__(self, invitation: Credentials, public_key: bytes) -> None:
        inbox: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)
        guard = Guard(invitation, (Role.COORDINATOR,))
        super().__init__(inbox, guard, timeout_s=20, max_message=link.MAX_MESSAGE, max_queue=link.MAX_MESSAGE)
        self.certificate = b""
        self._request = Enrol(public_key)

    def on_open(self) -> None:
        self.send(self._request)

    def on_message(self, message: ToWorker) -> None:
        match message:
            case Certificate(pem):
                try:
                    require_begun(x509.load_pem_x509_certificate(pem))
                except ValueError as error:
                    self.close(str(error))
                else:
                    self.certificate = pem
                    self.close("enrolled")
            case Notice(reason):
                self.close(reason)
