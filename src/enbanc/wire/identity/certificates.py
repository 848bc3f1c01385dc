"""X.509, as little of it as is needed: roots, leaves and revocation lists, on P-256."""

import datetime
import ipaddress
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

_SLACK = datetime.timedelta(days=1)
"""Validity starts this early, so a clock that is behind does no harm."""
_ROOT_DAYS = 20 * 365
_PEM = serialization.Encoding.PEM


class Identity(NamedTuple):
    """What a certificate says of its holder."""

    role: str
    name: str
    grant: int
    """Names the act of issuing, and survives renewal. It is what gets revoked."""
    expires_at: float

    @classmethod
    def of(cls, certificate: x509.Certificate) -> Self:
        subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
        role, name = subject.get(NameOID.ORGANIZATION_NAME, ""), subject.get(NameOID.COMMON_NAME, "")
        grant = int(subject.get(NameOID.SERIAL_NUMBER, "0"), 16)
        return cls(role, name, grant, certificate.not_valid_after_utc.timestamp())


def new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def load_key(pem: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(pem, None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError("the key is not an elliptic-curve key")
    return key


def public_pem(key: ec.EllipticCurvePublicKey) -> bytes:
    return key.public_bytes(_PEM, serialization.PublicFormat.SubjectPublicKeyInfo)


def load_public(pem: bytes) -> ec.EllipticCurvePublicKey:
    key = serialization.load_pem_public_key(pem)
    if not (isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1)):
        raise ValueError("the key is not a P-256 key")
    return key


class Root(NamedTuple):
    """A self-signed certificate and its key. It signs leaves only."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls, name: str) -> Self:
        key = new_key()
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
        builder = _builder(subject, key.public_key(), x509.random_serial_number(), _ROOT_DAYS, root=True)
        return cls(key, builder.issuer_name(subject).sign(key, hashes.SHA256()))

    @classmethod
    def load(cls, pem: bytes) -> Self:
        return cls(load_key(pem), x509.load_pem_x509_certificate(pem))

    def secret_pem(self) -> bytes:
        """The certificate and the key, as `load` reads them."""
        return self.pem() + key_pem(self.key)

    def pem(self) -> bytes:
        return self.certificate.public_bytes(_PEM)

    def sign(
        self,
        key: ec.EllipticCurvePublicKey,
        name: str,
        *,
        role: str,
        days: float,
        hosts: Sequence[str] = (),
        grant: int | None = None,
    ) -> bytes:
        """A certificate, in PEM, for use both as a client and as a server."""
        serial = x509.random_serial_number()
        subject = [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{grant or serial:040x}"),
        ]
        uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        builder = (
            _builder(x509.Name(subject), key, serial, days, root=False)
            .issuer_name(self.certificate.subject)
            .add_extension(uses, critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), False)
        )
        if hosts:
            builder = builder.add_extension(x509.SubjectAlternativeName(map(_host, hosts)), critical=False)
        return builder.sign(self.key, hashes.SHA256()).public_bytes(_PEM)

    def revocations(self, grants: Iterable[int]) -> bytes:
        """A signed list of revoked grants, in PEM. It has the root's dates, so no clock can spoil it."""
        since = self.certificate.not_valid_before_utc
        builder = x509.CertificateRevocationListBuilder().issuer_name(self.certificate.subject)
        builder = builder.last_update(since).next_update(self.certificate.not_valid_after_utc)
        for grant in sorted(grants):
            entry = x509.RevokedCertificateBuilder().serial_number(grant).revocation_date(since)
            builder = builder.add_revoked_certificate(entry.build())
        return builder.sign(self.key, hashes.SHA256()).public_bytes(_PEM)


def revoked_grants(pem: bytes, root: x509.Certificate) -> set[int]:
    """The grants on a list. Raises ValueError unless `root` signed it."""
    revocations, key = x509.load_pem_x509_crl(pem), root.public_key()
    if not (isinstance(key, ec.EllipticCurvePublicKey) and revocations.is_signature_valid(key)):
        raise ValueError("the revocation list is not signed by this consortium")
    return {entry.serial_number for entry in revocations}


def covers(certificate: x509.Certificate, hosts: Sequence[str]) -> bool:
    """Whether a certificate is good for all these names and addresses."""
    extensions = (extension.value for extension in certificate.extensions)
    named = [name for names in extensions if isinstance(names, x509.SubjectAlternativeName) for name in names]
    return all(_host(host) in named for host in hosts)


def _builder(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, serial: int, days: float, *, root: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=root,
        crl_sign=root,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder(subject_name=subject, public_key=key, serial_number=serial)
        .not_valid_before(now - _SLACK)
        .not_valid_after(now + datetime.timedelta(days=days))
        .add_extension(x509.BasicConstraints(ca=root, path_length=0 if root else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
