"""What a device can tell from its examples' exact tokens, which sketches blur. None of it leaves the device."""

from collections import Counter
from collections.abc import Sequence
from itertools import pairwise, takewhile
from operator import eq
from random import Random
from statistics import fmean

import numpy as np

from fleettune.device.training.gradient import labels_of, prompt_and_answer
from fleettune.model.batch import Tokens

BUCKETS = 1021
SHUFFLES = 4


def words_of(examples: Sequence[Tokens]) -> np.ndarray:
    """E x W: a unit vector of the tokens in each one's prompt."""
    words_EW = np.zeros((len(examples), BUCKETS), np.float32)
    for words_W, (prompt, _) in zip(words_EW, map(prompt_and_answer, examples), strict=True):
        words_W[prompt % BUCKETS] = 1
    return words_EW / np.sqrt(words_EW.sum(axis=1, keepdims=True).clip(1))


def are_quotes(examples: Sequence[Tokens]) -> bool:
    """Whether each answer has a token of its own prompt that most prompts lack. Such answers repeat by chance."""
    pairs = [(set(prompt.tolist()), answer.tolist()) for prompt, answer in map(prompt_and_answer, examples)]
    uses = Counter(token for prompt, _ in pairs for token in prompt)
    return all(any(2 * uses[each] < len(pairs) for each in prompt.intersection(answer)) for prompt, answer in pairs)


def are_sorted(examples: Sequence[Tokens]) -> bool:
    """Whether like answers stand together. Prompts that are in order, as by a time or a number, say nothing."""
    answers = [prompt_and_answer(each)[1] for each in examples]
    return any(_are_in_order(texts) for texts in (labels_of(examples)[:, None], answers))


def _are_in_order(texts: Sequence[np.ndarray] | np.ndarray) -> bool:
    """Sorting, by any alphabet, gives neighbours the longest common beginnings. They must have most of that gain."""
    given, dice = [each.tolist() for each in texts], Random(0)
    best, by_chance = _shared(sorted(given)), fmean(_shared(dice.sample(given, len(given))) for _ in range(SHUFFLES))
    return min(given) == max(given) or best - _shared(given) < (best - by_chance) / 4


def _shared(texts: Sequence[list[int]]) -> int:
    return sum(sum(takewhile(bool, map(eq, *pair))) for pair in pairwise(texts))
