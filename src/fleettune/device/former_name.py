"""A note of a device's name outside its state folder, so that losing the folder does not make it a second device.

A depot's token gives each new key a new name, under which every saved example would be trained again.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from fleettune.device.examples.sources import has_data_files
from fleettune.device.folder_term import TERM_FILE
from fleettune.device.joining import MAY_BE_WIPED_FILE, HasAName, MayBeWiped, join
from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import depot_of, servers_ca_pem
from fleettune.wire.files import replace_file
from fleettune.wire.identity import KEY_FILE, Credentials


def note_name(state: Path, data: Path | None, credentials: Credentials) -> None:
    """In the first place that takes it, and with the examples, which may outlast the machine's own disk."""
    note = f"{_deployment(credentials.servers_ca_pem)} {credentials.name}\n".encode()
    beside, in_cache, *with_examples = _places(state, data)
    if not _write(beside, note):
        with suppress(OSError):
            in_cache.parent.mkdir(parents=True, exist_ok=True)
        _write(in_cache, note)
    for place in with_examples:
        _write(place, note)


def _write(place: Path, note: bytes) -> bool:
    with suppress(OSError):
        if not place.exists() or place.read_bytes() != note:
            replace_file(place, note)
        return True
    return False


def join_as_itself(
    state: Path, data: Path | None, token: pb.Token, known: Credentials | None = None, serial: str = ""
) -> Credentials:
    """Joins under the name on its certificate or in its notes, or under a new one if it has had none."""
    if known:
        note_name(state, data, known)  # the join may discard the certificate, and then fail
    if not (state / "keys" / KEY_FILE).exists():  # a term belongs to the key that took it
        (state / TERM_FILE).unlink(missing_ok=True)
    notes, here = _read_notes(state, data), _deployment(servers_ca_pem(token))
    names = [known.name] if known else [name for deployment, name in notes.values() if deployment == here]
    others = [] if known else [name for deployment, name in notes.values() if deployment != here]
    try:
        credentials = join(token, state / "keys", names, others, serial=serial, has_files=has_data_files(data))
    except HasAName as former:
        places = [str(place) for place, (_, name) in notes.items() if name == str(former)]
        raise UserError(
            f"{state} was the device {former}, and under a new name it would train its saved examples again: give it a "
            f"token from `fleettune enroll {former}`"
            + ("." if known else f", or remove {' and '.join(places)} if this is another device.")
        ) from None
    note_name(state, data, credentials)
    return credentials


def refuse_anothers_token(state: Path, data: Path | None, token: pb.Token, name: str) -> None:
    """Whoever gives a clone such a token means to part it from the original, and must hear that this does not."""
    if token.name not in ("", name, depot_of(name)):
        raise UserError(
            f"{state} is the device {name}, and the token is for {token.name}: give it its own token, or none. "
            f"If this machine is a clone that is to become {token.name}, also give it `--name SERIAL`."
        )


def refuse_if_it_may_be_wiped(state: Path, name: str, serial: str) -> None:
    """Call before a device follows files or a list. With a serial, its user says that it is a new machine."""
    doubt = state / "keys" / MAY_BE_WIPED_FILE
    if doubt.exists() and not serial:
        raise MayBeWiped(depot_of(name))
    if doubt.exists():
        doubt.unlink()


def _read_notes(state: Path, data: Path | None) -> dict[Path, tuple[str, str]]:
    """Each note's deployment and name."""
    notes = {}
    for place in _places(state, data):
        with suppress(OSError, ValueError):
            deployment, name = place.read_text().split()
            notes[place] = deployment, name
    return notes


def _places(state: Path, data: Path | None) -> list[Path]:
    state = Path(os.path.abspath(state))  # noqa: PTH100 (a link's target may be what is lost)
    cache = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))  # noqa: PTH111
    path_digest = hashlib.sha256(os.fsencode(state)).hexdigest()[:16]
    places = [state.parent / f".{state.name.lstrip('.')}.joined", cache / "fleettune" / "joined" / path_digest]
    if data and data.resolve() not in (state.resolve(), state.parent.resolve()):
        places.append(data / f".fleettune-{path_digest}.joined")
    return places


def _deployment(ca_pem: bytes) -> str:
    return hashlib.sha256(ca_pem).hexdigest()[:16]
