"""Who is making the call that this task answers."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextvars import ContextVar
from functools import lru_cache

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fleettune.wire.calls import PROTOCOL, PROTOCOL_HEADER
from fleettune.wire.enrollment import digest
from fleettune.wire.refusals import Reason, Refused

_certificate_pem = ContextVar("certificate_pem", default=b"")
_headers: ContextVar[Callable[[], Iterable[tuple[str, str]]] | None] = ContextVar("headers", default=None)


def identify(tls_facts: Mapping[str, Sequence[bytes]], headers: Callable[[], Iterable[tuple[str, str]]]) -> str:
    """Returns the device's name, and keeps its certificate and the call's headers for the functions below."""
    _headers.set(headers)
    _certificate_pem.set(tls_facts.get("x509_pem_cert", [b""])[0])
    return tls_facts.get("x509_common_name", [b""])[0].decode().removeprefix("device:")


def caller_key() -> str:
    """The digest of the caller's public key, as the ledger names it. Empty outside a call."""
    return _key_in(pem) if (pem := _certificate_pem.get()) else ""


def refuse_replaced(keys: Collection[str]) -> None:
    """For split servers, which know of a device's replaced keys only from its ticket."""
    if keys and caller_key() in keys:
        raise Refused(Reason.NOT_YOURS, "this key has been replaced")


def is_caller_of_another_release() -> bool:
    """Whether the caller speaks another protocol than this release. False outside a call."""
    return bool((headers := _headers.get()) and dict(headers()).get(PROTOCOL_HEADER) != str(PROTOCOL))


@lru_cache(1024)
def _key_in(certificate_pem: bytes) -> str:
    key = x509.load_pem_x509_certificate(certificate_pem).public_key()
    return digest(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
