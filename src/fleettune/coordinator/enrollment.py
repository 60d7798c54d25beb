"""Lets a new device in: trades a token and a public key for a name and a certificate.

Its port asks for no certificate, so anyone may connect. Without a good token a caller costs a hash and a look-up: no
record in the ledger, no signature, and no line in the log. Such callers share one read of the log's end.
"""

import logging

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_der_public_key

from fleettune.ledger.enrollment import NEEDS_A_NEW_KEY, why_not_join
from fleettune.ledger.records import Join
from fleettune.ledger.rules import Rejected
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import digest, name_in_depot
from fleettune.wire.identity import Signer
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)


class EnrollmentService:
    def __init__(self, ledger: Ledger, signer: Signer) -> None:
        self._ledger = ledger
        self._signer = signer

    async def join(self, _: str, request: pb.JoinRequest) -> pb.JoinReply:
        """A repeat, after a lost reply, gets the same name and uses up nothing."""
        if digest(request.secret) not in self._ledger.state.invitations:
            await self._ledger.up_to_date()
        state, token, key_digest = self._ledger.state, digest(request.secret), digest(request.public_key)
        if (invitation := state.invitations.get(token)) is None:
            raise Refused(Reason.BAD_TOKEN, "the token has expired or been withdrawn")
        name = name_in_depot(invitation.name, key_digest) if invitation.is_depot else invitation.name
        record, key = Join(token, name, key_digest), _public_key(request.public_key)
        if why := why_not_join(state, record, self._ledger.now()):
            raise Refused(Reason.NOT_ENROLLED if why == NEEDS_A_NEW_KEY else Reason.BAD_TOKEN, why)
        if key_digest not in invitation.used_by:
            await self._record(record)
        certificate = self._signer.certify("device", name, key)
        return pb.JoinReply(name=name, certificate=certificate, devices_ca=self._signer.pem)

    async def _record(self, record: Join) -> None:
        try:
            verdict = await self._ledger.propose(record)
        except StoreUnavailable:
            raise TryAgain("the store is unavailable") from None
        if isinstance(verdict, Rejected):
            raise Refused(Reason.BAD_TOKEN, verdict.why)
        log.info("a device joined", extra={"device": record.device})


def _public_key(der: bytes) -> ec.EllipticCurvePublicKey:
    try:
        key = load_der_public_key(der)
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not (isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1)):
        raise Refused(Reason.MALFORMED, "this is not a P-256 public key")
    return key
