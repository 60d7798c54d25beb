"""Searches what devices send, before encryption, as it streams by: a whole night's would fill any disk."""

from pathlib import Path

import msgspec
from google.protobuf.message import DecodeError

from fleettune.lab.audit.canaries import Canaries
from fleettune.wire import calls

MOST_HITS = 1000

_REQUESTS = {call.name: call.request for call in vars(calls).values() if isinstance(call, calls.Call)}


class Capture(msgspec.Struct):
    """What one machine's tap has seen."""

    requests: int = 0
    request_bytes: int = 0
    devices: set[str] = set()
    files: int = 0
    sent: set[str] = set()
    """Whatever left a device and should not have."""
    stored: set[str] = set()
    """Whatever was on a server's disk and should not have been."""


class Tap:
    def __init__(self, workload: Path, model: Path, record: Path) -> None:
        self._canaries = Canaries.of(workload, model)
        self._record = record
        self._capture = Capture()

    def see(self, device: str, call: str, data: bytes) -> None:
        capture = self._capture
        capture.requests += 1
        capture.request_bytes += len(data)
        capture.devices.add(device)
        found = self._canaries.within(data)
        if not _is_in_the_contract(call, data):
            found.add("something that the protocol has no field for")
        if found and len(capture.sent) < MOST_HITS:
            capture.sent.update(f"{device} sent {what}, in a call to {call}" for what in found)

    def search_folder(self, servers: Path) -> None:
        files, found = search_folder(self._canaries, servers)
        self._capture.files += files
        self._capture.stored |= found

    def flush(self) -> None:
        self._record.parent.mkdir(parents=True, exist_ok=True)
        unfinished = self._record.with_suffix(".part")
        unfinished.write_bytes(msgspec.json.encode(self._capture, order="sorted"))
        unfinished.replace(self._record)


def search_folder(canaries: Canaries, servers: Path) -> tuple[int, set[str]]:
    """How many files were searched, and what was found."""
    files, found = 0, set[str]()
    for path in servers.rglob("*"):
        try:
            if path.is_file():
                found.update(f"{path.relative_to(servers)} holds {what}" for what in canaries.in_file(path))
                files += 1
        except FileNotFoundError:
            continue  # a server that is still running has deleted it
    return files, found


def _is_in_the_contract(call: str, data: bytes) -> bool:
    try:
        request = _REQUESTS[call].FromString(data)
    except (KeyError, DecodeError):
        return False
    request.DiscardUnknownFields()
    return request.ByteSize() == len(data)
