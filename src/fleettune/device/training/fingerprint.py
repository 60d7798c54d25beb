"""Makes a device's noised fingerprint.

Noise that is drawn afresh for the same examples can be averaged away. So an example enters one fingerprint only, which
is written to disk before it is sent, and is sent again unchanged. One that has voted enters none.
"""

from collections.abc import Sequence
from itertools import cycle, islice
from pathlib import Path
from random import SystemRandom

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.voting import REMEMBERED, Ballots, Foundings, Labels, short_hash
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire.files import replace_file

KEPT = 4
_HASH_BYTES = 4


def fingerprint(sketcher: Sketcher, examples: Sequence[Tokens]) -> bytes:
    """The noise is from the operating system's generator, which no one can predict."""
    draw = SystemRandom().normalvariate
    noise_D = np.array([draw(0, deviation) for deviation in wire.noise(len(examples))])
    return wire.encode(sketcher.total(examples, noise_D), len(examples))


class Fingerprints:
    def __init__(self, sketcher: Sketcher, path: Path, founded_at: Foundings = dict, labels: Labels = dict) -> None:
        self._sketcher, self._path = sketcher, path
        self.ballots = Ballots(path.with_suffix(".votes"), founded_at, lambda: self._read()[1], labels)

    def last(self) -> bytes:
        sent, _ = self._read()
        return sent[0][_HASH_BYTES:] if sent else b""

    def latest(self, examples: Examples, first: int, stop: int, have_waited: bool = False) -> bytes:
        """The current fingerprint, of some examples from `first` to `stop`.

        A new one is made once example `first` is in none, or once twice as many have gathered beside it as it waited.
        Examples that `have_waited` keep theirs, though the device has sent others since. If it is gone, they have none.
        """
        if first >= len(examples):
            return self.last()
        (sent, described_E), voters = self._read(), self.ballots.voters()
        ahead = range(first, min(stop, first + 2 * wire.MOST_EXAMPLES))
        if not (upcoming := [index for index in ahead if short_hash(examples.digests[index]) not in voters]):
            return wire.BLANK
        hashes_E = np.array([short_hash(examples.digests[index]) for index in upcoming], "<u4")
        is_fresh_E = ~np.isin(hashes_E, described_E)
        fresh_E = np.flatnonzero(is_fresh_E)
        own = [each for each in sent if have_waited and int.from_bytes(each[:_HASH_BYTES]) in hashes_E]
        current, *_ = own or ([b""] if have_waited or is_fresh_E[0] else sent)
        if not (current or len(fresh_E)):
            return wire.BLANK
        if not current or len(fresh_E) >= 2 * wire.decode([current[_HASH_BYTES:]]).examples_N[0]:
            if len(fresh_E) > wire.MOST_EXAMPLES:  # in halves, since a short last part would be mostly noise
                fresh_E = fresh_E[: (len(fresh_E) + 1) // 2]
            current = int(hashes_E[fresh_E[0]]).to_bytes(_HASH_BYTES)
            current += fingerprint(self._sketcher, [examples[upcoming[index]] for index in fresh_E])
            described_E = np.append(described_E, hashes_E[fresh_E])
        if [current] != sent[:1]:
            kept = islice(cycle(dict.fromkeys([current, *sent])), KEPT)
            replace_file(self._path, b"".join(kept) + described_E[-REMEMBERED:].tobytes())
        return current[_HASH_BYTES:]

    def _read(self) -> tuple[list[bytes], np.ndarray]:
        """Those last sent, the latest first, each after its first example's hash; and the hash of each example."""
        stored, size = self._path.read_bytes() if self._path.exists() else b"", _HASH_BYTES + wire.SIZE
        if len(stored) < KEPT * size or (len(stored) - KEPT * size) % _HASH_BYTES:
            return [], np.zeros(0, "<u4")
        return [stored[row * size :][:size] for row in range(KEPT)], np.frombuffer(stored[KEPT * size :], "<u4")
