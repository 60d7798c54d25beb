"""Who is making the call that this task answers."""

from collections.abc import Mapping, Sequence
from contextvars import ContextVar
from functools import lru_cache

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fleettune.wire.enrollment import digest

_certificate_pem = ContextVar("certificate_pem", default=b"")


def identify(tls_facts: Mapping[str, Sequence[bytes]]) -> str:
    """Returns the device's name, and keeps its certificate for `caller_key`."""
    _certificate_pem.set(tls_facts.get("x509_pem_cert", [b""])[0])
    return tls_facts.get("x509_common_name", [b""])[0].decode().removeprefix("device:")


def caller_key() -> str:
    """The digest of the caller's public key, as the ledger names it. Empty outside a call."""
    return _key_in(pem) if (pem := _certificate_pem.get()) else ""


@lru_cache(1024)
def _key_in(certificate_pem: bytes) -> str:
    key = x509.load_pem_x509_certificate(certificate_pem).public_key()
    return digest(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
