"""A sketch of the work that a device is about to train on, from which the coordinator finds its cluster.

It is the gradient, at zero, of a linear probe that predicts an answer's words from its prompt's. The gradient of the
probe's bias says what the answers are like, and that of its weights says which prompts get which answers. No weight of
the model enters, so a fingerprint is the same at every cut, rank and version.
"""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain
from zlib import crc32

import numpy as np

from fleettune.wire import fingerprint as wire

EXAMPLES = 64
CHARACTERS = 600  # read from the end of a prompt and the start of an answer
SHORTEST_STRETCH = 6
CHANGE_DEVIATIONS = 8.0  # how far beyond chance two stretches must differ to be two tasks
MOST_REPEATS = 2  # of one answer among the lengths, or a depot's favourite labels would set them
RARE = 8  # keys in fewer examples count much alike

_LETTER = r"[^\W\d\u2e80-\uffff]"  # of the scripts that put spaces between words
_WORD = re.compile(rf"{_LETTER}+|\S")
_PIECE = re.compile(rf" ?{_LETTER}{{1,4}}|\S")  # answers are short, and pieces recur where whole words would not


def fingerprint(examples: Sequence[tuple[str, str]]) -> bytes:
    """From one or more prompts with their completions, oldest first."""
    answers = [_PIECE.findall(" " + completion[:CHARACTERS].casefold()) or [""] for _, completion in examples]
    pieces = _Bags.of_words(answers)
    stretch = _latest_stretch(pieces, _Bags.of_lengths(answers, per_octave=2))
    repeats = Counter(tuple(answers[index]) for index in stretch)
    varied = [answer for answer, count in repeats.items() for _ in range(min(count, MOST_REPEATS))]
    pieces, answer_lengths = pieces[stretch], _Bags.of_lengths(varied, per_octave=2)
    prompts = [_WORD.findall(examples[index][0][-CHARACTERS:].casefold()) or [""] for index in stretch]
    words, prompt_lengths = _Bags.of_words(prompts), _Bags.of_lengths(prompts, per_octave=3)
    said = _Bags.of_words([_WORD.findall(examples[index][1][:CHARACTERS].casefold()) for index in stretch])
    return wire.encode(
        [
            pieces.presence(wire.VOCABULARY, doubt=0.4),
            pieces.presence(wire.FREQUENCIES, doubt=0.99),
            answer_lengths.presence(wire.ANSWER_LENGTHS, doubt=0.8),
            words.presence(wire.PROMPT_WORDS, doubt=0.8),
            prompt_lengths.presence(wire.PROMPT_LENGTHS, doubt=0.93),
            _covariance(words.standardized(wire.MAPPING), said.standardized(wire.MAPPING, _originality(said, words))),
        ],
        len(stretch),
    )


@dataclass(frozen=True)
class _Bags:
    """Which examples have which keys, as pairs. A key's remainder is its slot in a count-sketch, bit 31 its sign."""

    count: int
    examples: np.ndarray
    keys: np.ndarray

    @staticmethod
    def of_words(texts: Sequence[Sequence[str]]) -> "_Bags":
        distinct = [set(words) for words in texts]
        hashes = np.fromiter(map(crc32, map(str.encode, chain.from_iterable(distinct))), np.uint64)
        keys = hashes * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)  # a CRC alone is linear in the letters
        return _Bags(len(texts), np.repeat(np.arange(len(texts)), list(map(len, distinct))), keys.astype(np.int64))

    @staticmethod
    def of_lengths(texts: Sequence[Sequence[str]], per_octave: int) -> "_Bags":
        """Each has the mark below its length and the one above, so that near lengths overlap."""
        below = (per_octave * np.log2([len(words) + 1 for words in texts])).astype(np.int64)
        return _Bags(len(texts), np.tile(np.arange(len(texts)), 2), np.concatenate([below, below + 1]))

    def __getitem__(self, stretch: range) -> "_Bags":
        inside = (stretch.start <= self.examples) & (self.examples < stretch.stop)
        return _Bags(len(stretch), self.examples[inside] - stretch.start, self.keys[inside])

    def rows(self, part: int) -> np.ndarray:
        """A sketch of each example, of unit length."""
        return wire.unit(self._sketches(part, 1.0))

    def standardized(self, part: int, weights: np.ndarray | float = 1.0) -> np.ndarray:
        """The same, but a key counts less the more examples have it, so that a depot's favourites do not rule."""
        _, which, counts = np.unique(self.keys, return_inverse=True, return_counts=True)
        return self._sketches(part, weights / np.sqrt(counts[which] + RARE))

    def _sketches(self, part: int, weights: np.ndarray | float) -> np.ndarray:
        width = wire.WIDTHS[part]
        sums = np.bincount(self.examples * width + self.keys % width, _signs(self.keys) * weights, self.count * width)
        return sums.reshape(self.count, width).astype(np.float32)

    def presence(self, part: int, doubt: float) -> wire.Sketch:
        """Each sighting of a key leaves this share of the doubt that the work uses it.

        With little doubt, a rare key counts nearly as much as a common one, so a depot's favourites hardly show.
        """
        width = wire.WIDTHS[part]
        keys, counts = np.unique(self.keys, return_counts=True)
        vector = np.bincount(keys % width, _signs(keys) * (1 - doubt**counts), width)
        variance = np.sum(doubt ** (2 * counts) - (2 * doubt - 1) ** counts)  # unbiased for Poisson counts
        return vector, 1 - variance / max(vector @ vector, 1e-9)


def _signs(keys: np.ndarray) -> np.ndarray:
    return 1.0 - 2 * (keys >> 31)


def _originality(answers: _Bags, prompts: _Bags) -> np.ndarray:
    """Words that an answer takes from its prompt would drown the few that the task decides, so they count for little.

    One that most prompts hold, as in a list of labels to choose from, counts in full.
    """
    is_copied = np.isin(answers.examples << 32 | answers.keys, prompts.examples << 32 | prompts.keys)
    keys = np.sort(prompts.keys)
    holders = keys.searchsorted(answers.keys, "right") - keys.searchsorted(answers.keys)
    return np.where(is_copied, np.minimum(2 * holders / prompts.count, 1), 1.0)


def _covariance(prompts_ED: np.ndarray, answers_ED: np.ndarray) -> wire.Sketch:
    """The sketch of an outer product is the circular convolution of its factors' sketches."""
    prompts_EF, answers_EF = (np.fft.rfft(rows - rows.mean(axis=0)) for rows in (prompts_ED, answers_ED))
    products_EF = prompts_EF * answers_EF
    total_F = products_EF.sum(axis=0)
    noise = (np.vdot(products_EF, products_EF).real + 1e-9) / (np.vdot(total_F, total_F).real + 1e-9)
    return np.fft.irfft(total_F), 1 - noise


def _latest_stretch(pieces: _Bags, lengths: _Bags) -> range:
    """A blend of two tasks resembles neither. So if the answers change character, keep what follows the change."""
    count = pieces.count
    if count < 2 * SHORTEST_STRETCH:
        return range(count)
    rows_ED = np.hstack([pieces.rows(wire.VOCABULARY), lengths.rows(wire.ANSWER_LENGTHS) / 2])
    rows_ED -= rows_ED.mean(axis=0)
    others_EE = ~np.eye(count, dtype=bool)
    likeness_EE = rows_ED @ rows_ED.T
    likeness_EE = (likeness_EE - likeness_EE[others_EE].mean()) * others_EE
    before = np.arange(1, count)
    contrasts = likeness_EE.cumsum(axis=0).cumsum(axis=1).diagonal()[:-1] * count / (before * (count - before))
    if contrasts.max() <= CHANGE_DEVIATIONS * np.sqrt(2) * likeness_EE[others_EE].std() + 1e-6:
        return range(count)
    change = int(contrasts.argmax()) + 1
    return range(change, count) if count - change >= SHORTEST_STRETCH else range(change)
