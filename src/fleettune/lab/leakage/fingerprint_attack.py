"""How often a reader of a device's fingerprints tells a secret word from a decoy.

The attacker is as strong as can be: it knows the model, every other example, all of this one but the word, and both
candidates. It reads every fingerprint of 30 nights, and makes the likelihood ratio test, which no other test beats.
"""

import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.fingerprint import Fingerprints
from fleettune.device.training.gradient import Sketcher
from fleettune.model.base import BaseModel
from fleettune.model.tokens import Encoded
from fleettune.wire import fingerprint as wire

Example = tuple[np.ndarray, int]

NIGHTS = 30
SIZES = (1, 20)
CANDIDATES = 16
"""The attacker takes, of so many words, the two that move the fingerprint furthest apart."""


class Guesses(NamedTuple):
    examples: int
    right: float
    right_without_noise: float


def guess_words(base: BaseModel, usable: Sequence[Encoded], trials: int) -> Iterator[Guesses]:
    """For a device of each size, with the word as the whole answer of its first example, where it shows most."""
    sketcher, rng = Sketcher(base), Random(0)
    examples = [(np.array(each.ids, np.int32), each.answer) for each in usable]
    for size in SIZES:
        outcomes = [_trial(base, sketcher, rng.choices(examples, k=size), rng) for _ in range(trials)]
        yield Guesses(size, *np.mean(outcomes, axis=0).tolist())


def _trial(base: BaseModel, sketcher: Sketcher, examples: list[Example], rng: Random) -> tuple[bool, bool]:
    (ids, answer), *others = examples
    words = [rng.choices(range(base.config.vocab), k=rng.randint(1, 8)) for _ in range(CANDIDATES)]
    forms = [(np.array([*ids[:-answer], *word, ids[-1]], np.int32), len(word) + 1) for word in words]
    alone_CD = np.stack([sketcher.mean([form]) for form in forms])
    furthest = list(np.unravel_index(wire.squared_distances(alone_CD, alone_CD).argmax(), (CANDIDATES, CANDIDATES)))
    rng.shuffle(furthest)
    truth, decoy = ([forms[index], *others] for index in furthest)

    def is_told(fingerprints: set[bytes]) -> bool:
        fits = [sum(_misfit(sketcher, seen, guess) for seen in fingerprints) for guess in (truth, decoy)]
        return fits[0] < fits[1]

    return is_told(_sent(sketcher, truth)), is_told({wire.encode(sketcher.mean(truth) * len(truth), len(truth))})


def _sent(sketcher: Sketcher, examples: list[Example]) -> set[bytes]:
    """By a real device that holds these examples every night, and is restarted every day."""
    held, sent = Examples(), set()
    for ids, answer in examples:
        held.add(Encoded(ids.tolist(), answer, trimmed=False))
    with tempfile.TemporaryDirectory() as folder:
        for _ in range(NIGHTS):
            sent.add(Fingerprints(sketcher, Path(folder) / "fingerprint").latest(held, 0, len(held)))
    return sent


def _misfit(sketcher: Sketcher, fingerprint: bytes, guess: list[Example]) -> float:
    """The noise that the guess implies, squared. The pairing is centred on noised means, which the reader has too."""
    seen_D = wire.decode([fingerprint]).means_ND[0] * len(guess)
    noise_D = seen_D - sketcher.mean(guess) * len(guess)
    noise_D[wire.PAIRING] = 0
    noise_D[wire.PAIRING] = (seen_D - sketcher.total(guess, noise_D))[wire.PAIRING]
    return float(np.sum((noise_D / wire.noise(len(guess))) ** 2))
