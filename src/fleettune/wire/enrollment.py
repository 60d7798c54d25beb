"""An enrollment token: all that a new device needs to find the deployment, recognise it, and be let in."""

import base64
import hashlib
import hmac
import re
from functools import cache

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from google.protobuf.message import DecodeError

from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb

_PREFIX = "fleettune-"
NAME_DIGITS = 16
"""Enough that nobody with a depot's token can find, by brute force, a key that gets another device's name."""


def write_token(
    secret: bytes,
    join_addresses: list[str],
    coordinators: list[str],
    servers_ca_pem: bytes,
    bookmark_key: bytes,
    name: str = "",
) -> str:
    servers_ca = x509.load_pem_x509_certificate(servers_ca_pem).public_bytes(Encoding.DER)
    body = pb.Token(
        secret=secret,
        join_addresses=join_addresses,
        coordinators=coordinators,
        servers_ca=servers_ca,
        bookmark_key=bookmark_key,
        name=name,
    ).SerializeToString()
    return _PREFIX + base64.urlsafe_b64encode(body + _check_digits(body)).decode().rstrip("=")


def read_token(text: str) -> pb.Token:
    try:
        data = base64.urlsafe_b64decode("".join(text.split()).removeprefix(_PREFIX) + "==")
        if data[-4:] == _check_digits(data[:-4]):
            return pb.Token.FromString(data[:-4])
    except (ValueError, DecodeError):
        pass
    raise UserError("That is not a whole token: copy all of the line that `fleettune enroll` printed.")


def servers_ca_pem(token: pb.Token) -> bytes:
    return x509.load_der_x509_certificate(token.servers_ca).public_bytes(Encoding.PEM)


def digest(data: bytes) -> str:
    """How the ledger names a token's secret or a device's key, neither of which it holds."""
    return hashlib.sha256(data).hexdigest()[:32]


def name_in_depot(depot: str, key_digest: str) -> str:
    return f"{depot}-{key_digest[:NAME_DIGITS]}"


def keyed_serial(bookmark_key: bytes, serial: str) -> bytes:
    """What a device sends of its `--name`. No server has that key, so none can test a guess at the serial."""
    return hmac.digest(bookmark_key, b"serial " + serial.encode(errors="surrogateescape"), "sha256") if serial else b""


def serial_digest(name: str, keyed: bytes) -> str:
    """How the ledger names a serial. It holds only within the depot of that device, or the depot of that name."""
    return digest(f"{depot_of(name)} ".encode() + keyed) if keyed else ""


@cache
def depot_of(device: str) -> str:
    """A device that was enrolled by name is a depot of one."""
    return re.sub(rf"-[0-9a-f]{{{NAME_DIGITS}}}$", "", device)


def _check_digits(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:4]
