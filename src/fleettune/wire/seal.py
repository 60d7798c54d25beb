"""Signatures on tickets and receipts, which pass from server to server through a device's hands."""

import hmac
from dataclasses import dataclass
from typing import TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

Document = TypeVar("Document", pb.Ticket, pb.Receipt, pb.EvaluationTicket, pb.AskingTicket)


@dataclass(frozen=True)
class Seal:
    key: bytes

    def sign(self, document: pb.Ticket | pb.Receipt | pb.EvaluationTicket | pb.AskingTicket) -> pb.Sealed:
        body = document.SerializeToString()
        return pb.Sealed(body=body, signature=self._signature(type(document), body))

    def verify(self, sealed: pb.Sealed, kind: type[Document], bearer: str) -> Document:
        """The document, if a server signed it as this kind and for this device."""
        name = kind.__name__.lower()
        if not hmac.compare_digest(sealed.signature, self._signature(kind, sealed.body)):
            raise Refused(Reason.FORGED, f"no server signed this {name}")
        document = kind.FromString(sealed.body)
        if document.device != bearer:
            raise Refused(Reason.NOT_YOURS, f"this {name} is another device's")
        return document

    def encrypt(self, plain: bytes) -> bytes:
        """For servers alone to read. The same bytes always give the same result."""
        return plain and self._cipher().encrypt(plain, None)

    def decrypt(self, data: bytes) -> bytes:
        """Returns nothing of what was encrypted under another key, as before a `rekey`."""
        try:
            return data and self._cipher().decrypt(data, None)
        except InvalidTag:
            return b""

    def _cipher(self) -> AESSIV:
        return AESSIV(hmac.digest(self.key, b"encryption", "sha256"))

    def _signature(self, kind: type, body: bytes) -> bytes:
        return hmac.digest(self.key, kind.__name__.encode() + b"\0" + body, "sha256")
