"""A fingerprint's bytes, its noise, and the clusters' centres.

Each example gives one vector. A fingerprint is their sum with Gaussian noise on every value, and how many there were.
A centre is a mean of many. `device/training/gradient.py` says what the parts are.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise, starmap

import numpy as np

_WIDTHS = (40, 10, 6, 1, 64, 12, 120)
_NORMS = (0.6, 0.5, 0.15, 0.6, 0.4, 0.35, 0.7)
"""What each part of one example's vector is clipped to."""
_DIAMETERS = (2, 2**0.5, 2**0.5, 1, 2, 2, 2)
"""How far apart two unit vectors of each part can be. Lengths and repeats are never negative."""

_PARTS = starmap(slice, pairwise(accumulate(_WIDTHS, initial=0)))
ANSWERS, ANSWER_LENGTH, PROMPT_LENGTH, REPEATS, LABELS, PROMPTS, PAIRING = _PARTS
FORM = slice(0, LABELS.start)
"""The first four parts together: what the work looks like. Depots differ in their prompts' words as much as tasks."""
OWN_FORM = slice(0, REPEATS.start)
"""As much of the form as one example has alone."""
NORMS_D = np.repeat(_NORMS, _WIDTHS)
WIDTH = sum(_WIDTHS)
SIZE = 2 * (1 + WIDTH)
BLANK = bytes(SIZE)
"""What a device sends for examples that name their task, and for a few, whose privacy is spent on a vote instead."""

MU = 0.5
"""The bound of Gaussian differential privacy: no test tells one example from another over 59.9% of the time."""

MOST_EXAMPLES = 512
TELLING = 16
"""A run of fewer examples is no evidence of a new task."""
SAME_FORM = 0.125
"""Centres this close in form are twins: only the pairing tells them apart."""
NEAR_DECLARED = 0.3
"""The distance that counts as near to a declared centre, which is the mean of only a few examples."""
LABELLED = 0.13
"""The repeats above which answers are labels, and not free text. A dozen even labels have twice that."""
MOST_BLUR = 0.4
"""About the square of a form's length. A centre with more blur is mostly noise."""
SURE = 4.0
"""The log-odds, in nats, that settle whether a centre is of a run's task: 55 to 1."""
MOST_EVIDENCE = 6.0
"""The most that one device's word counts for."""

_STEPS = 64
"""Values are int16, in this many steps to the unit."""


@dataclass(frozen=True)
class Points:
    """N fingerprints."""

    means_ND: np.ndarray
    examples_N: np.ndarray
    noise_ND: np.ndarray
    """The standard deviation that was added to each mean."""

    def __len__(self) -> int:
        return len(self.examples_N)

    def __getitem__(self, rows: np.ndarray) -> "Points":
        return Points(self.means_ND[rows], self.examples_N[rows], self.noise_ND[rows])


def noise(examples: np.ndarray | float) -> np.ndarray:
    """The standard deviation for each value of a sum of so many examples, along a last axis.

    Form and labels share the square of `MU` with the rest. A few examples cannot show their pairing, so spare little.
    """
    share = np.clip(64 / np.asarray(examples, float)[..., None], 0.2, 0.9)
    moves = np.multiply(_NORMS, _DIAMETERS)
    form, rest = math.hypot(*moves[:5]) / np.sqrt(share), math.hypot(*moves[5:]) / np.sqrt(1 - share)
    return np.where(np.arange(WIDTH) < LABELS.stop, form, rest) / MU


def encode(sum_D: np.ndarray, examples: int) -> bytes:
    return np.rint(np.append(examples, sum_D * _STEPS)).clip(-(2**15), 2**15 - 1).astype("<i2").tobytes()


def decode(fingerprints: Sequence[bytes]) -> Points:
    """Accepts any bytes of the right size. Values that no real examples and noise could give are read as empty."""
    values_NV = np.frombuffer(b"".join(fingerprints), "<i2").reshape(-1, 1 + WIDTH).astype(np.float32)
    examples_N, sums_ND = values_NV[:, 0].clip(1, MOST_EXAMPLES), values_NV[:, 1:] / _STEPS
    longest_N = math.hypot(*_NORMS) * examples_N + 2 * np.linalg.norm(noise(examples_N), axis=1)
    is_impossible_N = np.linalg.norm(sums_ND, axis=1) > longest_N
    examples_N[is_impossible_N], sums_ND[is_impossible_N] = 1, 0
    return Points(sums_ND / examples_N[:, None], examples_N, noise(examples_N) / examples_N[:, None])


def is_valid(data: bytes) -> bool:
    return len(data) == SIZE


def encode_centre(mean_D: np.ndarray, blur: float = 0.0) -> bytes:
    """`blur` is the square of the distance in form that noise has put between it and its devices' true mean."""
    return np.append(mean_D, blur).astype("<f2").tobytes()


def decode_centres(centres: Iterable[bytes]) -> np.ndarray:
    """C x D."""
    return _values(centres)[:, :WIDTH]


def blurs(centres: Iterable[bytes]) -> np.ndarray:
    return _values(centres)[:, WIDTH]


def excused(blurs_C: np.ndarray) -> np.ndarray:
    """What is taken off a centre's squared distance for its blur. With all of it, a blurred one would win by luck."""
    return np.where(blurs_C < MOST_BLUR, 0.6 * blurs_C, 0)


def encode_evidence(evidence_C: np.ndarray) -> bytes:
    return np.rint(4 * evidence_C.clip(-MOST_EVIDENCE, MOST_EVIDENCE)).astype(np.int8).tobytes()


def decode_evidence(evidence: bytes) -> np.ndarray:
    return (np.frombuffer(evidence, np.int8) / 4).clip(-MOST_EVIDENCE, MOST_EVIDENCE)


def pooled(evidence: np.ndarray) -> np.ndarray:
    """The evidence for a cluster, from that for each of its centres along a last axis.

    One centre that is surely of the run's task settles it, since an operator may have united unlike work.
    One that surely is not does not, since it may be an odd depot.
    """
    best = evidence.max(axis=-1)
    others = np.sort(evidence, axis=-1)[..., :-1].clip(-SURE / 2).sum(axis=-1)
    return np.where(best >= SURE, best, best + others).clip(-MOST_EVIDENCE, MOST_EVIDENCE)


def _values(centres: Iterable[bytes]) -> np.ndarray:
    return np.frombuffer(b"".join(centres), "<f2").reshape(-1, WIDTH + 1).astype(np.float32)


def nearest(means_ND: np.ndarray, centres_CD: np.ndarray, blurs_C: np.ndarray) -> np.ndarray:
    """Each mean's centre: the nearest in form, or whichever of its twins pairs most like it."""
    by_form_N = (squared_distances(means_ND[:, FORM], centres_CD[:, FORM]) - excused(blurs_C)).argmin(axis=1)
    twins_CC = squared_distances(centres_CD[:, FORM], centres_CD[:, FORM]) < SAME_FORM**2
    return np.where(twins_CC[by_form_N], means_ND[:, PAIRING] @ pairing_directions(centres_CD).T, -np.inf).argmax(
        axis=1
    )


def pairing_directions(centres_CD: np.ndarray) -> np.ndarray:
    return centres_CD[:, PAIRING] / np.maximum(np.linalg.norm(centres_CD[:, PAIRING], axis=1)[:, None], 1e-9)


def squared_distances(one_ND: np.ndarray, other_MD: np.ndarray) -> np.ndarray:
    return np.vecdot(one_ND, one_ND)[:, None] + np.vecdot(other_MD, other_MD) - 2 * one_ND @ other_MD.T


def principal_axes(centred_ND: np.ndarray, count: int) -> np.ndarray:
    """D x count, the widest first."""
    return np.linalg.eigh(centred_ND.T @ centred_ND).eigenvectors[:, ::-1][:, :count]
