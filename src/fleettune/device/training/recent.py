"""The sketches of a device's latest examples, by which it places a night that has too few to tell their task."""

from pathlib import Path

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.state_folder import one_at_a_time
from fleettune.wire import fingerprint as wire
from fleettune.wire.files import erase_file, replace_file

KEPT = 64
_ROW = np.dtype([("digest", "<u8"), ("sketch", "<f2", wire.WIDTH)])


class RecentSketches:
    """They have no noise, so they never leave the device. An example that waits for several nights counts once."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def before(self, queue: Examples) -> np.ndarray:
        """E x D, the oldest first."""
        return self._rows_before(queue)["sketch"].astype(np.float32)

    def add(self, queue: Examples, sketches_ED: np.ndarray) -> None:
        """`sketches_ED` are of the queue's last examples."""
        if len(sketches_ED):
            rows = np.array(list(zip(queue.digests[-len(sketches_ED) :], sketches_ED, strict=True)), _ROW)
            with one_at_a_time(self._path.parent):
                replace_file(self._path, np.append(self._rows_before(queue), rows)[-KEPT:].tobytes(), mode=0o600)

    def erase(self) -> None:
        with one_at_a_time(self._path.parent):
            erase_file(self._path)

    def _rows_before(self, queue: Examples) -> np.ndarray:
        try:
            rows = np.frombuffer(self._path.read_bytes(), _ROW)
        except (FileNotFoundError, ValueError):
            return np.zeros(0, _ROW)
        return rows[~np.isin(rows["digest"], queue.digests)]
