"""Whom a node's server takes for its peers: the servers of the gates that it last reached at their addresses.

A machine that was replaced has the same name and credentials as its successor, and NATS would count both. So each gate
makes a key of its own for the routes, and tells its peers the certificate.
"""

import asyncio
import hashlib
from datetime import datetime
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fleettune.wire.identity import CERTIFICATE_FILE, key_pem, new_key

_OWN_FILE, _PEERS_FILE = "route.pem", "route-peers.pem"


class Routes:
    def __init__(self, credentials_folder: Path) -> None:
        issued, key = x509.load_pem_x509_certificate((credentials_folder / CERTIFICATE_FILE).read_bytes()), new_key()
        always = datetime(1970, 1, 1), datetime(9999, 1, 1)
        draft = x509.CertificateBuilder(issued.subject, issued.subject, key.public_key(), 1, *always)
        hosts = issued.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        self.certificate = draft.add_extension(hosts, False).sign(key, SHA256()).public_bytes(Encoding.PEM).decode()
        self.changed = asyncio.Event()
        self._key = key_pem(key).decode()
        self.peers: dict[int, str] = {}

    def trust(self, index: int, certificate: str) -> None:
        if self.peers.get(index) != certificate:
            self.peers = self.peers | {index: certificate}
            self.changed.set()

    def write(self, folder: Path) -> dict[str, Any]:
        """Returns the server's settings for them. When it reloads those, it hangs up on any key that is not pinned."""
        own, peers, trusted = folder / _OWN_FILE, folder / _PEERS_FILE, [self.certificate, *self.peers.values()]
        own.touch(0o600)
        own.write_text(self._key + self.certificate)
        peers.write_text("".join(trusted))
        files = {"cert_file": str(own), "key_file": str(own), "ca_file": str(peers)}
        return files | {"pinned_certs": list(map(_pin, trusted))}


def _pin(certificate: str) -> str:
    key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
    return hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).hexdigest()
