"""What a device keeps across restarts. The ledger holds the truth, so any of it may be lost or go back in time."""

import json
import time
from collections.abc import Collection
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from google.protobuf.message import DecodeError

from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file

HISTORY_BYTES = 4 << 20


@dataclass
class Notes:
    highest_version: int = 0
    epoch: int = 0
    positions: dict[str, int] = field(default_factory=dict)
    """By source name: the examples that are acknowledged."""
    finished: dict[str, int] = field(default_factory=dict)
    """By source name: its size when all of it was acknowledged."""
    openings: dict[str, int] = field(default_factory=dict)
    """By source name: a checksum of its first example, which shows when a name is given to other examples."""
    pace: dict[str, float] = field(default_factory=dict)

    def keep_only(self, names: Collection[str]) -> None:
        """Forgets how far any other source has got. The ledger will say, if one comes back."""
        for table in (self.positions, self.finished):
            for name in table.keys() - names:
                del table[name]


@dataclass(frozen=True)
class Parcel:
    """An update that has not been answered yet."""

    night: int
    cluster: str
    source: str
    position: int
    aggregators: list[str]
    request: pb.HandInRequest

    @property
    def receipt(self) -> pb.Receipt:
        return pb.Receipt.FromString(self.request.receipt.body)


class Disk:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._notes, self._outbox, self._history = folder / "notes.json", folder / "outbox", folder / "history.jsonl"
        try:
            self.notes = Notes(**json.loads(self._notes.read_bytes()))
        except (FileNotFoundError, ValueError, TypeError):
            self.notes = Notes()

    def save_notes(self) -> None:
        replace_file(self._notes, json.dumps(asdict(self.notes)).encode())

    def put_parcel(self, parcel: Parcel) -> None:
        heading = {name: value for name, value in vars(parcel).items() if name != "request"}
        replace_file(self._outbox, json.dumps(heading).encode() + b"\n" + parcel.request.SerializeToString())

    def parcel(self) -> Parcel | None:
        try:
            heading, _, request = self._outbox.read_bytes().partition(b"\n")
            return Parcel(**json.loads(heading), request=pb.HandInRequest.FromString(request))
        except (FileNotFoundError, ValueError, TypeError, DecodeError):
            return None

    def clear_parcel(self) -> None:
        self._outbox.unlink(missing_ok=True)

    def trim_history(self) -> None:
        """Call between nights. A full history replaces the one before it."""
        if self._history.exists() and self._history.stat().st_size > HISTORY_BYTES:
            self._history.replace(self._history.with_suffix(".old"))

    def record(self, night: int, event: str, **fields: Any) -> None:
        """Adds a line to the history, from which an audit can check what the servers promised."""
        with self._history.open("a") as history:
            history.write(json.dumps({"t": time.time(), "night": night, "event": event, **fields}) + "\n")
