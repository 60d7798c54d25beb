"""What each pass of a leg added to the device's own layers, on disk, so that a killed device can hand the leg in.

It is not synced, which would slow every pass. After a power cut its end is missing, and the leg is trained again.
"""

import json
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from fleettune.device.state_folder import require_room

_SIZES = struct.Struct(">III")


class LegLog:
    def __init__(self, path: Path) -> None:
        self._path = path

    def begin(self, **facts: Any) -> None:
        """No log is kept on a disk that is short of room."""
        self.erase()
        with suppress(OSError):
            require_room(self._path.parent, 0)
            self._path.touch(0o600)
        self.add(**facts)

    def add(self, data: bytes = b"", **facts: Any) -> None:
        heading = json.dumps(facts).encode()
        try:
            with self._path.open("r+b") as file:
                file.seek(0, 2)
                file.write(_SIZES.pack(len(heading), len(data), zlib.crc32(heading + data)) + heading + data)
        except OSError:
            self.erase()

    def __iter__(self) -> Iterator[tuple[dict[str, Any], bytes]]:
        """Each entry's facts and data, up to the first that is torn."""
        with suppress(FileNotFoundError, struct.error), self._path.open("rb") as file:
            while True:
                heading, data, checksum = _SIZES.unpack(file.read(_SIZES.size))
                if not 0 < heading + data <= self._path.stat().st_size:
                    return
                if zlib.crc32(entry := file.read(heading + data)) != checksum:
                    return
                yield json.loads(entry[:heading]), entry[heading:]

    def erase(self) -> None:
        self._path.unlink(missing_ok=True)
