"""A device's first call: it makes a key, which never leaves it, and trades a token for a certificate."""

import logging
import random
import time
from collections.abc import Sequence
from pathlib import Path

from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fleettune.errors import UserError
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import keyed_serial, servers_ca_pem
from fleettune.wire.files import replace_file
from fleettune.wire.identity import CERTIFICATE_FILE, KEY_FILE, Credentials, key_pem, own_key
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Crowded, Misconfigured, Reason, Refused, TryAgain

log = logging.getLogger(__name__)

PATIENCE_S, CROWDED_PATIENCE_S = 30.0, 900.0
TIMEOUT_S = 10.0
MAY_BE_WIPED_FILE = "may-be-wiped"
"""Beside the key of a device that nothing told from a wiped one as it joined."""


class HasAName(Exception):
    """The token would give the device another name than this one, which it has had."""


class MayBeWiped(UserError):
    """Nothing tells this device from a wiped one of its depot, which has saved its files under another name."""

    def __init__(self, depot: str) -> None:
        super().__init__(
            f"This may be a device of {depot} that has been wiped, and under a new name it would train its files "
            f"again. If so, give it a token for its former name, from `fleettune enroll {depot}-DIGITS`. If it is a "
            "new machine, give it `--name SERIAL` (in Python, `name=`), with something that only it has."
        )


def join(
    token: pb.Token,
    folder: Path,
    names: Sequence[str] = (),
    names_under_other_keys: Sequence[str] = (),
    *,
    serial: str = "",
    leaves: str = "",
    has_files: bool = False,
) -> Credentials:
    """Saves a key and its certificate in `folder`. `leaves` is a name that the device gives up to another folder.

    The key is saved before it is sent, so an interrupted attempt can be repeated without using up the token.
    """
    key, servers_ca = own_key(folder), servers_ca_pem(token)
    public_key = key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    link = GrpcLink(Credentials("", "device", b"", b"", servers_ca, b""))
    request = pb.JoinRequest(
        secret=token.secret, public_key=public_key, names=names, names_under_other_keys=names_under_other_keys
    )
    request.date, request.leaves, request.has_files = time.time(), leaves, has_files
    request.serial = keyed_serial(token.bookmark_key, serial)
    try:
        reply = _call_join(link, list(token.join_addresses), request)
    except Refused as no:
        if no.reason == Reason.HAS_A_NAME:
            raise HasAName(no.why) from None
        if no.reason != Reason.NOT_ENROLLED:
            raise UserError(f"This device cannot join, since {no.why}: ask the operator for a new token.") from None
        for name in CERTIFICATE_FILE, KEY_FILE:  # an old disk has brought back a key that was replaced
            (folder / name).unlink(missing_ok=True)
        return join(token, folder, names, names_under_other_keys, serial=serial, leaves=leaves, has_files=has_files)
    finally:
        link.hang_up()
    if reply.may_be_wiped and has_files:
        raise MayBeWiped(token.name)
    if reply.may_be_wiped:
        replace_file(folder / MAY_BE_WIPED_FILE, b"")
    credentials = Credentials(
        reply.name, "device", key_pem(key), reply.certificate, servers_ca, reply.devices_ca, token.bookmark_key
    )
    credentials.save(folder)
    return credentials


def _call_join(link: GrpcLink, join_addresses: list[str], request: pb.JoinRequest) -> pb.JoinReply:
    """A coordinator that is crowded is up, so the device waits its turn for longer, as when a whole fleet joins."""
    began_at, patience_s, failures = time.monotonic(), PATIENCE_S, dict[str, TryAgain]()
    while (waited_s := time.monotonic() - began_at) < patience_s:
        for join_address in random.sample(join_addresses, len(join_addresses)):
            try:
                return link.call(join_address, calls.JOIN, request, TIMEOUT_S)
            except TryAgain as error:
                failures[join_address] = error
                if isinstance(error, Crowded) and patience_s < CROWDED_PATIENCE_S:
                    patience_s = CROWDED_PATIENCE_S
                    log.warning("Many devices may be joining (%s). Trying for %d minutes.", error, patience_s // 60)
        if all(isinstance(each, Misconfigured) for each in failures.values()):
            break
        time.sleep(random.uniform(0.5, 2) * max(1, waited_s / PATIENCE_S))
    failure = max(failures.values(), key=lambda each: isinstance(each, Misconfigured), default=None)
    raise UserError(
        str(failure)
        if isinstance(failure, Misconfigured)
        else f"No coordinator answers at {', '.join(join_addresses)}: check that they are up, and open to this device "
        f"({failure})."
    )
