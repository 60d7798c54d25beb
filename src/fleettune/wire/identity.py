"""Who is who: two certificate authorities, one for servers and one for devices, and the credentials that they issue.

A certificate's subject is "<role>:<name>". A server's DNS name is its role, so a caller checks what it has reached and
never where. The store trusts only the servers' authority, which keeps every device out of it.
"""

import hmac
import ipaddress
import re
import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fleettune.errors import UserError
from fleettune.wire.files import replace_file

ROLES = ("device", "split", "aggregator", "coordinator", "store", "operator")
KEY_FILE, CERTIFICATE_FILE = "key.pem", "certificate.pem"
SERVERS_CA_FILE, DEVICES_CA_FILE = "servers-ca.pem", "devices-ca.pem"

_SEAL_FILE, _BOOKMARK_FILE = "seal.key", "bookmark.key"
_LIFETIME = timedelta(days=3650)
_CLOCK_SLACK = timedelta(days=1)
_LONGEST_SUBJECT = 64  # bytes; X.509's limit on a common name


def dns_name(role: str) -> str:
    """The name that a client must expect of a server in this role."""
    return f"{role}.fleettune"


def role_and_name(common_name: str) -> tuple[str, str]:
    role, _, name = common_name.partition(":")
    return role, name


@dataclass(frozen=True)
class Credentials:
    """All that one process needs to prove who it is and to recognise the others."""

    name: str
    role: str
    key_pem: bytes = field(repr=False)
    certificate_pem: bytes = field(repr=False)
    servers_ca_pem: bytes = field(repr=False)
    devices_ca_pem: bytes = field(repr=False)
    bookmark_key: bytes = field(default=b"", repr=False)
    """A device encrypts its list of lines with this. Devices' keys derive from the operator's. No server has one."""

    @property
    def knock(self) -> str:
        """Sent in TLS's first message, as a protocol's name. Nobody is given the devices' authority before joining."""
        return hmac.digest(self.devices_ca_pem, b"knock", "sha256")[:8].hex()

    def save(self, folder: Path) -> None:
        if self.bookmark_key:
            _write(folder / _BOOKMARK_FILE, self.bookmark_key)
        _write(folder / KEY_FILE, self.key_pem)
        _write(folder / SERVERS_CA_FILE, self.servers_ca_pem)
        _write(folder / DEVICES_CA_FILE, self.devices_ca_pem)
        _write(folder / CERTIFICATE_FILE, self.certificate_pem)

    @classmethod
    def load(cls, folder: Path) -> "Credentials":
        key, certificate, servers_ca, devices_ca = (
            _read(folder / file) for file in (KEY_FILE, CERTIFICATE_FILE, SERVERS_CA_FILE, DEVICES_CA_FILE)
        )
        try:
            subject = x509.load_pem_x509_certificate(certificate).subject
        except ValueError:
            raise UserError(f"{folder / CERTIFICATE_FILE} is damaged: issue these credentials again.") from None
        role, name = role_and_name(str(subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value))
        return cls(name, role, key, certificate, servers_ca, devices_ca, _bookmark_key(folder))


@dataclass(frozen=True)
class Authority:
    """Both authorities' keys, and the secret with which servers seal what they pass to each other through devices."""

    _servers: "Signer"
    _devices: "Signer"
    seal_key: bytes = field(repr=False)
    _bookmark_key: bytes = field(repr=False)

    @classmethod
    def create(cls, folder: Path) -> "Authority":
        cls.refuse_a_second(folder)
        return cls.replace(folder)

    @staticmethod
    def refuse_a_second(folder: Path) -> None:
        if (folder / _SEAL_FILE).exists():
            raise UserError(f"{folder} already holds a certificate authority: use it, or choose another folder.")

    @classmethod
    def replace(cls, folder: Path) -> "Authority":
        """Whatever the folder's last authority signed or sealed is worthless to those who trust this one."""
        for kind in ("servers", "devices"):
            Signer.create(folder, kind)
        if not _bookmark_key(folder):  # it stays, or the lists in a backup could not be read
            _write(folder / _BOOKMARK_FILE, secrets.token_bytes(32))
        _write(folder / _SEAL_FILE, secrets.token_bytes(32))
        return cls.load(folder)

    @classmethod
    def load(cls, folder: Path) -> "Authority":
        return cls(
            Signer.load(folder, "servers"), Signer.load(folder, "devices"), load_seal_key(folder), _bookmark_key(folder)
        )

    def issue(self, role: str, name: str, hosts: Sequence[str] = ()) -> Credentials:
        """Make a key and its certificate. Only a store node needs `hosts`: its peers check the host that they dial."""
        key = new_key()
        signer = self._devices if role == "device" else self._servers
        certificate = signer.certify(role, name, key.public_key(), hosts)
        bookmark_key = {"operator": self._bookmark_key, "device": derive_key(self._bookmark_key, name)}.get(role, b"")
        return Credentials(name, role, key_pem(key), certificate, self._servers.pem, self._devices.pem, bookmark_key)

    def equip(self, folder: Path, role: str, name: str, hosts: Sequence[str] = ()) -> None:
        """Write all the secrets that a server of this role needs, and no others. Its certificate comes last."""
        if role != "store":
            _write(folder / _SEAL_FILE, self.seal_key)
        if role == "coordinator":
            self._devices.save(folder, "devices")
        self.issue(role, name, hosts).save(folder)


def new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def own_key(folder: Path) -> ec.EllipticCurvePrivateKey:
    """The key in that folder, which is made there if need be."""
    if not (path := folder / KEY_FILE).exists():
        _write(path, key_pem(new_key()))
    try:
        key = serialization.load_pem_private_key(_read(path), password=None)
    except ValueError:
        raise UserError(f"{path} is damaged: remove it, and join with a new token.") from None
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def derive_key(secret: bytes, name: str) -> bytes:
    """A depot's devices share a key, so that one which is enrolled again by its whole name gets the same one."""
    return secret and hmac.digest(secret, re.sub("-[0-9a-f]{16}$", "", name).encode(), "sha256")


def _bookmark_key(folder: Path) -> bytes:
    return _read(path) if (path := folder / _BOOKMARK_FILE).exists() else b""


def load_seal_key(folder: Path) -> bytes:
    return _read(folder / _SEAL_FILE)


def key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


@dataclass(frozen=True)
class Signer:
    """One of the two authorities."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    @classmethod
    def create(cls, folder: Path, kind: str) -> "Signer":
        key, subject = new_key(), f"Fleettune {kind}"
        builder = _draft(subject, key.public_key(), key, is_authority=True).issuer_name(_name(subject))
        signer = cls(key, builder.sign(key, hashes.SHA256()))
        signer.save(folder, kind)
        return signer

    def save(self, folder: Path, kind: str) -> None:
        _write(folder / f"{kind}-ca-key.pem", key_pem(self.key))
        _write(folder / f"{kind}-ca.pem", self.pem)

    @classmethod
    def load(cls, folder: Path, kind: str) -> "Signer":
        try:
            key = serialization.load_pem_private_key(_read(folder / f"{kind}-ca-key.pem"), password=None)
            certificate = x509.load_pem_x509_certificate(_read(folder / f"{kind}-ca.pem"))
        except ValueError:
            raise UserError(f"The {kind}' authority in {folder} is damaged: restore the folder from a copy.") from None
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        return cls(key, certificate)

    def certify(self, role: str, name: str, key: ec.EllipticCurvePublicKey, hosts: Sequence[str] = ()) -> bytes:
        """The certificate, as PEM, for a key that its owner keeps."""
        if role not in ROLES:
            raise UserError(f"There is no role {role!r}: choose one of {', '.join(ROLES)}.")
        subject = f"{role}:{name}"
        if not name or len(subject.encode()) > _LONGEST_SUBJECT:
            raise UserError(f"Give the {role} {name!r} a name of 1 to {_LONGEST_SUBJECT - len(role) - 1} bytes.")
        builder = _draft(subject, key, self.key, is_authority=False).issuer_name(self.certificate.subject)
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role != "device":
            uses.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = [
                dns_name(role),
                f"*.{dns_name(role)}",
                *hosts,
                *(("localhost", "127.0.0.1") if role == "store" else ()),
            ]
            builder = builder.add_extension(x509.SubjectAlternativeName(map(_host, dict.fromkeys(names))), False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        return builder.sign(self.key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def _draft(
    subject: str, key: ec.EllipticCurvePublicKey, issuer_key: ec.EllipticCurvePrivateKey, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_name(subject))
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SLACK)
        .not_valid_after(now + _LIFETIME)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False)
    )


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise UserError(f"Cannot read {path} ({error.strerror}): name the folder that holds the keys.") from None


def _write(path: Path, data: bytes) -> None:
    """Readable by the owner alone."""
    path.parent.mkdir(parents=True, exist_ok=True)
    replace_file(path, data, 0o600)
