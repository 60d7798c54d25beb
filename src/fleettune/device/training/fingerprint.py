"""Makes a device's noised fingerprint, and chooses the cluster for its next examples.

Noise that is drawn afresh for the same examples can be averaged away. So an example enters one fingerprint only, which
is written to disk before it is sent, and is sent again unchanged.
"""

import zlib
from collections.abc import Sequence
from pathlib import Path
from random import SystemRandom

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.files import replace_file

REMEMBERED = 1 << 15
"""So many of the latest examples are known to have entered a fingerprint, should the same text come again."""
WINDOW = 64
"""The examples by which a device chooses its cluster."""


def fingerprint(sketcher: Sketcher, examples: Sequence[Tokens]) -> bytes:
    """The noise is from the operating system's generator, which no one can predict."""
    draw = SystemRandom().normalvariate
    noise_D = np.array([draw(0, deviation) for deviation in wire.noise(len(examples))])
    return wire.encode(sketcher.total(examples, noise_D), len(examples))


def upcoming(examples: Examples, first: int) -> list[Tokens]:
    """The next examples to be trained or, near the end of the queue, the last ones."""
    return _from(examples, max(0, min(first, len(examples) - WINDOW)), WINDOW)


def choose(sketcher: Sketcher, examples: Sequence[Tokens], centres: pb.Centres) -> str:
    centres_CD = wire.decode_centres(centres.centres)
    return centres.clusters[int(wire.nearest(sketcher.mean(examples)[None], centres_CD)[0])]


class Fingerprints:
    def __init__(self, sketcher: Sketcher, path: Path) -> None:
        self._sketcher, self._path = sketcher, path
        self.centres = pb.Centres()
        """As a coordinator last gave them."""

    def describe(self, request: pb.CheckInRequest, examples: Examples, first: int) -> None:
        """`first` is the next to be trained. After the last, the task may still have changed during the last leg."""
        request.fingerprint = self._latest(examples, first)
        if len(examples) >= wire.TELLING:
            request.grouping = self.centres.grouping
            if self.centres.clusters:
                request.cluster = choose(self._sketcher, upcoming(examples, first), self.centres)

    def _latest(self, examples: Examples, first: int) -> bytes:
        """The current fingerprint. A new one is made once the next example is not covered by any."""
        stored = self._path.read_bytes() if self._path.exists() else b""
        if len(stored) < wire.SIZE or (len(stored) - wire.SIZE) % 4:
            stored = b""
        latest, described_E = stored[: wire.SIZE], np.frombuffer(stored[wire.SIZE :], "<u4")
        if first >= len(examples) or _hash(examples[first]) in described_E:
            return latest
        known = set(described_E.tolist())
        fresh = [example for example in _from(examples, first, 2 * wire.MOST_EXAMPLES) if _hash(example) not in known]
        if len(fresh) > wire.MOST_EXAMPLES:  # in halves, since a short last part would be mostly noise
            del fresh[(len(fresh) + 1) // 2 :]
        latest, described_E = fingerprint(self._sketcher, fresh), np.append(described_E, list(map(_hash, fresh)))
        replace_file(self._path, latest + described_E[-REMEMBERED:].astype("<u4").tobytes())
        return latest


def _from(examples: Examples, first: int, most: int) -> list[Tokens]:
    return [examples[index] for index in range(first, min(first + most, len(examples)))]


def _hash(example: Tokens) -> int:
    return zlib.crc32(example[0].tobytes())
