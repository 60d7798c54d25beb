"""A sketch of the work that a device is about to train on, from which the coordinator finds its cluster.

It is the gradient, at zero, of a linear probe that predicts which tokens an answer has from which tokens its prompt
has. The gradient of the probe's bias says what the answers are like, and that of its weights which prompts get which
answers. No weight of the model enters, so it is the same at every cut, rank and version.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fleettune.wire.fingerprint import LENGTHS, MAPPING, PROMPTS, WIDTHS, WORDS, encode, unit

EXAMPLES = 64
SHORTEST_STRETCH = 6
CHANGE_DEVIATIONS = 8.0
Q = [0.4, 0.8, 0.8]


@dataclass(frozen=True)
class _Bags:
    """Which examples have which keys: each pair once."""

    count: int
    examples: np.ndarray
    keys: np.ndarray

    @staticmethod
    def of(keys_by_example: Sequence[np.ndarray]) -> "_Bags":
        count = len(keys_by_example)
        examples = np.repeat(np.arange(count), [len(keys) for keys in keys_by_example])
        pairs = np.sort(np.concatenate(keys_by_example).astype(np.int64) * count + examples)
        keys, examples = np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], count)
        return _Bags(count, examples, keys)

    def rows(self, width: int, salt: int) -> np.ndarray:
        """Each example's count-sketch, of unit length."""
        slots, signs = _hashed(self.keys, width, salt)
        sums = np.bincount(self.examples * width + slots, signs, self.count * width)
        return unit(sums.reshape(self.count, width).astype(np.float32))

    def presence(self, width: int, q: float, hashed: bool = True) -> tuple[np.ndarray, float]:
        keys, counts = np.unique(self.keys, return_counts=True)
        present = 1 - q**counts
        square = 1 - 2 * q**counts + (2 * q - 1) ** counts
        slots, signs = _hashed(keys, width, salt=0) if hashed else (keys, 1.0)
        vector = np.bincount(slots, signs * present, width)
        return vector, 1 - (present @ present - square.sum()) / max(vector @ vector, 1e-9)


def fingerprint(examples: Sequence[tuple[np.ndarray, int]]) -> bytes:
    """From one or more examples, each its token ids and how many of the last are the completion's and the eos."""
    examples = examples[_latest_stretch(examples)]
    prompts = _Bags.of([ids[:-answer] for ids, answer in examples])
    answers = _answers(examples)
    return encode(
        [
            answers.presence(WIDTHS[WORDS], Q[0]),
            _lengths(examples).presence(WIDTHS[LENGTHS], Q[1], hashed=False),
            prompts.presence(WIDTHS[PROMPTS], Q[2]),
            _covariance(prompts.rows(WIDTHS[MAPPING], salt=1), answers.rows(WIDTHS[MAPPING], salt=2)),
        ]
    )


def _answers(examples: Sequence[tuple[np.ndarray, int]]) -> _Bags:
    return _Bags.of([ids[-answer:] for ids, answer in examples])


def _lengths(examples: Sequence[tuple[np.ndarray, int]]) -> _Bags:
    """Each answer marks the two nearest of the marks at every half octave."""
    below = np.minimum(2 * np.log2([answer for _, answer in examples]), WIDTHS[LENGTHS] - 2).astype(np.int64)
    return _Bags(len(examples), np.tile(np.arange(len(examples)), 2), np.concatenate([below, below + 1]))


def _covariance(prompts_ED: np.ndarray, answers_ED: np.ndarray) -> tuple[np.ndarray, float]:
    """The sketch of an outer product is the circular convolution of its factors' sketches."""
    prompts_EF, answers_EF = (np.fft.rfft(rows - rows.mean(axis=0)) for rows in (prompts_ED, answers_ED))
    products_EF = prompts_EF * answers_EF
    total_F = products_EF.sum(axis=0)
    noise = np.vdot(products_EF, products_EF).real / max(np.vdot(total_F, total_F).real, 1e-9)
    return np.fft.irfft(total_F), 1 - noise


def _latest_stretch(examples: Sequence[tuple[np.ndarray, int]]) -> slice:
    """A blend of two tasks resembles neither. So if the answers change character, keep what follows the change."""
    count = len(examples)
    if count < 2 * SHORTEST_STRETCH:
        return slice(None)
    rows_ED = _answers(examples).rows(WIDTHS[WORDS], salt=0) + 0.5 * _lengths(examples).rows(WIDTHS[WORDS], salt=1)
    rows_ED -= rows_ED.mean(axis=0)
    likeness_EE = rows_ED @ rows_ED.T
    others = ~np.eye(count, dtype=bool)
    likeness_EE = (likeness_EE - likeness_EE[others].mean()) * others
    before = np.arange(1, count)
    within = likeness_EE.cumsum(axis=0).cumsum(axis=1).diagonal()[:-1] * count / (before * (count - before))
    change = int(within.argmax()) + 1
    if within.max() <= CHANGE_DEVIATIONS * np.sqrt(2) * likeness_EE[others].std() + 1e-6:
        return slice(None)
    return slice(change, None) if count - change >= SHORTEST_STRETCH else slice(change)


def _hashed(keys: np.ndarray, width: int, salt: int) -> tuple[np.ndarray, np.ndarray]:
    """A slot and a sign for each key, the same on every device."""
    mixed = (keys.astype(np.uint64) + np.uint64(salt << 32 | 1 << 48)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ mixed >> np.uint64(32)) * np.uint64(0xD6E8FEB86659FD93) >> np.uint64(32)
    slots, sign = np.divmod(mixed.astype(np.int64) % (2 * width), 2)
    return slots, 1.0 - 2 * sign
