"""Lets a new device in: trades a token and a public key for a name and a certificate.

Its port asks for no certificate, so anyone may connect. Without a good token a caller costs a hash and a look-up: no
record in the ledger, no signature, and no line in the log. Such callers share one read of the log's end.
"""

import logging
import time

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_der_public_key

from fleettune.ledger.enrollment import EXPIRED, NEEDS_A_NEW_KEY, why_not_join
from fleettune.ledger.folder_terms import has_trained_with_no_serial, name_with_serial
from fleettune.ledger.records import Join
from fleettune.ledger.rules import Rejected
from fleettune.ledger.state import Invitation, State
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import is_caller_of_another_release
from fleettune.wire.enrollment import depot_of, digest, name_in_depot, serial_digest
from fleettune.wire.identity import Signer
from fleettune.wire.refusals import Reason, Refused, TryAgain

log = logging.getLogger(__name__)

_UPGRADE_FIRST = "it runs another release of Fleettune. Install the servers', and give this token again. If that fails"
"""Every release's device goes on with the advice to ask for a new token."""


class EnrollmentService:
    def __init__(self, ledger: Ledger, signer: Signer) -> None:
        self._ledger = ledger
        self._signer = signer
        self._began_at, self._wall_lead_s = ledger.now(), time.time() - time.monotonic()

    async def join(self, _: str, request: pb.JoinRequest) -> pb.JoinReply:
        """A repeat, after a lost reply, gets the same name and uses up nothing."""
        if is_caller_of_another_release():  # it would not say which names it has had
            raise Refused(Reason.WRONG_MODEL, _UPGRADE_FIRST)
        if digest(request.secret) not in self._ledger.state.invitations:
            await self._ledger.up_to_date()
        state, token, key_digest = self._ledger.state, digest(request.secret), digest(request.public_key)
        if (invitation := state.invitations.get(token)) is None:
            raise Refused(Reason.BAD_TOKEN, EXPIRED)
        if self._has_ended_by_the_calendar(invitation):
            if 0 < request.date <= invitation.ends_on:
                raise TryAgain("the token has expired by this coordinator's clock, and not by this device's")
            raise Refused(Reason.BAD_TOKEN, EXPIRED)
        serial, key = serial_digest(invitation.name, request.serial), _public_key(request.public_key)
        if invitation.is_depot:
            await self._ledger.up_to_date()  # or it would give a second name to a device that has just been wiped
        name = _name_for(state, invitation, key_digest, serial)
        if invitation.is_depot and name == request.leaves:
            raise Refused(Reason.BAD_TOKEN, f"its --name is that of {name}, which another state folder has")
        leaves = request.leaves if request.leaves in state.devices else ""
        record = Join(token, name, key_digest, serial=serial, leaves=leaves)
        if why := why_not_join(state, record, self._ledger.now()):
            raise Refused(Reason.NOT_ENROLLED if why == NEEDS_A_NEW_KEY else Reason.BAD_TOKEN, why)
        for former in *request.names, *filter(state.devices.__contains__, request.names_under_other_keys):
            if former != name:
                raise Refused(Reason.HAS_A_NAME, former)
        is_a_stranger = not (serial or name in request.names or name in request.names_under_other_keys)
        may_be_wiped = invitation.is_depot and is_a_stranger and has_trained_with_no_serial(state, invitation.name)
        if may_be_wiped and request.has_files:
            return pb.JoinReply(may_be_wiped=True)
        if key_digest not in invitation.used_by:
            await self._record(record)
        certificate = self._signer.certify("device", name, key)
        return pb.JoinReply(name=name, certificate=certificate, devices_ca=self._signer.pem, may_be_wiped=may_be_wiped)

    def _has_ended_by_the_calendar(self, invitation: Invitation) -> bool:
        """The ledger's clock misses outages and sleep. Only if it can have missed none does it overrule the date."""
        if not invitation.ends_on or time.time() <= invitation.ends_on:
            return False
        slept_s = max(0.0, time.time() - time.monotonic() - self._wall_lead_s)
        oldest_s = self._ledger.now() - invitation.made_at + slept_s
        return invitation.made_at <= self._began_at or oldest_s > invitation.lifetime_s

    async def _record(self, record: Join) -> None:
        try:
            verdict = await self._ledger.propose(record)
        except StoreUnavailable:
            raise TryAgain("the store is unavailable") from None
        if isinstance(verdict, Rejected):
            raise Refused(Reason.BAD_TOKEN, verdict.why)
        log.info("a device joined", extra={"device": record.device})


def _name_for(state: State, invitation: Invitation, key: str, serial: str) -> str:
    """A key or a serial that has had one of the depot's names keeps it, as after a wipe."""
    if not invitation.is_depot:
        return invitation.name
    known = state.names.get(key) or name_with_serial(state, serial)
    return known if known and depot_of(known) == invitation.name else name_in_depot(invitation.name, key)


def _public_key(der: bytes) -> ec.EllipticCurvePublicKey:
    try:
        key = load_der_public_key(der)
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not (isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1)):
        raise Refused(Reason.MALFORMED, "this is not a P-256 public key")
    return key
