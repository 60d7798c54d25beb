"""Gives a clone a name of its own. It keeps its examples, and what it saved under the shared name stays saved."""

import json
import logging
import shutil
from pathlib import Path

from fleettune.device.disk import Disk
from fleettune.device.examples.line_list import LineList, Shared, list_key
from fleettune.device.examples.sources import has_data_files
from fleettune.device.examples.spent import park_through
from fleettune.device.folder_term import TERM_FILE, Fenced, is_fenced
from fleettune.device.former_name import note_name
from fleettune.device.joining import join
from fleettune.device.servers import Servers
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import depot_of
from fleettune.wire.files import replace_file
from fleettune.wire.identity import CERTIFICATE_FILE, Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused

log = logging.getLogger(__name__)

FORMER_KEYS, _NEXT_KEYS = "keys.former", "keys.next"
_SHARED = "shared.json"


def is_to_part(folder: Path, token: pb.Token, name: str, serial: str) -> bool:
    """Whether the folder of the device `name` is to join again, with a new key.

    A token that it has had all along says nothing, so a depot's counts only once it is fenced, and with a serial.
    """
    if token.name == depot_of(name) != name:
        return is_fenced(folder) and bool(serial)
    return is_fenced(folder) or (bool(serial) and token.name not in ("", name))


def shared_now(folder: Path, data: Path | None) -> Shared:
    return Shared.of(Disk(folder).database, has_files=has_data_files(data))


def part(
    folder: Path, data: Path | None, token: pb.Token, name: str, serial: str, shared: Shared | None = None
) -> Credentials:
    """Joins with a new key. A token for the same `name` takes that back. If the join fails, nothing has changed.

    Give what it `shared` if it is known to have been a copy by then.
    """
    try:
        credentials = join(token, folder / _NEXT_KEYS, serial=serial, leaves=name)
    except UserError as error:
        if not is_fenced(folder):
            raise
        log.warning("%s", error)
        raise Fenced(folder, name) from None
    finish_parting(folder, data, shared)
    note_name(folder, data, credentials)
    log.info("This state folder was %s, and has joined again as %s.", name, credentials.name)
    return credentials


def inherit_list(folder: Path, own: Credentials, servers: Servers) -> None:
    """Learns what the clone that kept the former name has saved, or is about to. Call before training."""
    if not (keys := folder / FORMER_KEYS).exists():
        return
    if (keys / CERTIFICATE_FILE).exists():
        database, former = Disk(folder).database, Credentials.load(keys)
        shared = Shared(*json.loads((keys / _SHARED).read_bytes()))
        link = GrpcLink(former)
        try:
            if former.devices_ca_pem != own.devices_ca_pem:
                raise Refused(Reason.NOT_ENROLLED, "the deployment has new keys")
            LineList(database, list_key(former), servers.over(link)).inherit(shared)
        except Refused as refusal:
            log.warning("What %s has saved is not known (%s), so what both may have is parked.", former.name, refusal)
            with database.writing() as db:
                park_through(db, shared.last_row, shared.has_files)
        finally:
            link.hang_up()
        (keys / CERTIFICATE_FILE).unlink()
    shutil.rmtree(keys)


def finish_parting(folder: Path, data: Path | None, shared: Shared | None = None) -> None:
    """Puts the new key in the old one's place, if it has joined. Each step may be repeated after a crash."""
    keys, next_keys = folder / "keys", folder / _NEXT_KEYS
    if not (next_keys / CERTIFICATE_FILE).exists():
        return
    if (keys / CERTIFICATE_FILE).exists() and Credentials.load(keys).name != Credentials.load(next_keys).name:
        if not (keys / _SHARED).exists():
            replace_file(keys / _SHARED, json.dumps(shared or shared_now(folder, data)).encode())
        Disk(folder).leave_name()
        shutil.rmtree(folder / FORMER_KEYS, ignore_errors=True)
        keys.rename(folder / FORMER_KEYS)
    shutil.rmtree(keys, ignore_errors=True)
    (folder / TERM_FILE).unlink(missing_ok=True)
    next_keys.rename(keys)
