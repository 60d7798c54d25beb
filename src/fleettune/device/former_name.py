"""A note of a device's name outside its state folder, so that losing the folder does not make it a second device.

A depot's token gives each new key a new name, under which every saved example would be trained again.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import servers_ca_pem
from fleettune.wire.files import replace_file
from fleettune.wire.identity import Credentials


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


def refuse_a_second_name(state: Path, data: Path | None, token: pb.Token) -> None:
    former = dict[str, str]()
    for place in _places(state, data):
        with suppress(OSError, ValueError):
            deployment, name = place.read_text().split()
            if deployment == _deployment(servers_ca_pem(token)) and name != token.name:
                former[str(place)] = name
    if name := next(iter(former.values()), ""):
        raise UserError(
            f"{state} was the device {name}, and under a new name it would train its saved examples again: give it a "
            f"token from `fleettune enroll {name}`, or remove {' and '.join(former)} if this is another device."
        )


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
