"""Makes a device's noised fingerprint.

Noise that is drawn afresh for the same examples can be averaged away. So an example enters one fingerprint only, which
is written to disk before it is sent, and is sent again unchanged.
"""

from collections.abc import Sequence
from itertools import chain, compress, islice
from pathlib import Path
from random import SystemRandom

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire.files import replace_file

REMEMBERED = 1 << 15
"""How many of the latest examples are known to have entered a fingerprint, should the same text come again."""


def fingerprint(sketcher: Sketcher, examples: Sequence[Tokens]) -> bytes:
    """The noise is from the operating system's generator, which no one can predict."""
    draw = SystemRandom().normalvariate
    noise_D = np.array([draw(0, deviation) for deviation in wire.noise(len(examples))])
    return wire.encode(sketcher.total(examples, noise_D), len(examples))


class Fingerprints:
    def __init__(self, sketcher: Sketcher, path: Path) -> None:
        self._sketcher, self._path = sketcher, path

    def latest(self, examples: Examples, first: int, stop: int, more: Sequence[int] = ()) -> bytes:
        """The current fingerprint, of some examples from `first` to `stop`, and of `more` that are like them.

        A new one is made once example `first` is in none, or once twice as many have gathered behind it as it waited.
        """
        stored = self._path.read_bytes() if self._path.exists() else b""
        if len(stored) < wire.SIZE or (len(stored) - wire.SIZE) % 4:
            stored = b""
        latest, described_E = stored[: wire.SIZE], np.frombuffer(stored[wire.SIZE :], "<u4")
        if first >= len(examples):
            return latest
        upcoming = list(islice(chain(range(first, stop), more), 2 * wire.MOST_EXAMPLES))
        is_known_E = np.isin([_hash(examples, index) for index in upcoming], described_E)
        fresh = list(compress(upcoming, ~is_known_E))
        if is_known_E[0] and len(fresh) < 2 * wire.decode([latest]).examples_N[0]:
            return latest
        if len(fresh) > wire.MOST_EXAMPLES:  # in halves, since a short last part would be mostly noise
            del fresh[(len(fresh) + 1) // 2 :]
        latest = fingerprint(self._sketcher, [examples[index] for index in fresh])
        described_E = np.append(described_E, [_hash(examples, index) for index in fresh])
        replace_file(self._path, latest + described_E[-REMEMBERED:].astype("<u4").tobytes())
        return latest


def _hash(examples: Examples, index: int) -> int:
    return examples.digests[index] % 2**32
