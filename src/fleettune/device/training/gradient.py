"""Sketches of each example's gradient, from the two ends of the model that every device holds.

The layers are skipped: the prompt's mean embedding reaches the head through one linear map, which is zero. The loss
then has the gradient `mean row of the head - label's row` at the head's input, which says what the answers are like,
and the outer product of that with the prompt at the map, which says which prompts get which answers. Going through the
layers tells tasks apart no better (journal/fingerprint.md). The lengths of prompt and answer are added as they are,
and so is a hash of the whole answer, whose mean is long only where a few answers, or *labels*, are favoured.
How often answers repeat tells labels from short free answers, which are alike in all else.
"""

import hashlib
from collections.abc import Sequence

import numpy as np

from fleettune.model.base import BaseModel
from fleettune.model.batch import Tokens
from fleettune.model.weights import Weight
from fleettune.wire import fingerprint as wire

SAMPLED_ROWS = 512
DOMINANT = 16
"""A dominant axis has so many times the mean variance. SmolLM2's widest has 60, and the small model's 7."""
TOKENS = 64
"""Read from the end of a prompt and the start of an answer."""
COPIED = 0.2
"""The weight of an answer's token that is also in its prompt. A depot's own names would drown what the task decides."""
HAND, MOST_REPEATED = 16, 7 / 16
"""Repeats are counted among so many examples, up to this share, which a dozen even labels reach."""


class Sketcher:
    def __init__(self, base: BaseModel, old_sketches: bool = False) -> None:
        """`old_sketches` is the ledger's `State.old_sketches`."""
        self._answers = _Rows(base.head, _width(wire.ANSWERS), seed=0, keeps_axis=old_sketches)
        self._prompts = _Rows(base.embedding, _width(wire.PROMPTS), seed=1, keeps_axis=old_sketches)

    def total(self, examples: Sequence[Tokens], noise_D: np.ndarray) -> np.ndarray:
        """The sum of their vectors and the noise. Each part of a vector has the length that `wire.NORMS_D` gives."""
        prompts, answers = zip(*map(prompt_and_answer, examples), strict=True)
        answer_EA = self._answers_of(answers, prompts)
        prompt_EP = self._prompts.sums([each[-TOKENS:] for each in prompts], np.ones(1, np.float32))
        total_D = noise_D.copy()

        def add(part: slice, rows: np.ndarray) -> np.ndarray:
            total_D[part] += wire.NORMS_D[part] * _unit(rows).sum(axis=0)
            return total_D[part] / wire.NORMS_D[part] / len(examples)

        for part, rows in zip((wire.ANSWER_LENGTH, wire.PROMPT_LENGTH), _lengths(answers, prompts), strict=True):
            add(part, rows)
        add(wire.LABELS, label_directions(labels_E := labels_of(examples)))
        total_D[wire.REPEATS] += repeats(labels_E, [np.asarray(each[0]).tobytes() for each in examples])
        # Centring takes out what the device always writes. The means are the noised ones: a true mean would let one
        # example move every other's vector.
        answer_EA -= add(wire.ANSWERS, answer_EA)
        prompt_EP -= add(wire.PROMPTS, prompt_EP)
        outer_EAP = answer_EA[:, : _width(wire.PAIRING) // _width(wire.PROMPTS), None] * prompt_EP[:, None, :]
        add(wire.PAIRING, outer_EAP.reshape(len(examples), -1))
        return total_D

    def mean(self, examples: Sequence[Tokens]) -> np.ndarray:
        """The examples' mean sketch. It has no noise, so it must never leave the device."""
        return self.total(examples, np.zeros(wire.WIDTH)) / len(examples)

    def forms(self, examples: Sequence[Tokens]) -> np.ndarray:
        """E x F: the `wire.OWN_FORM` of each one's vector. It has no noise either."""
        prompts, answers = zip(*map(prompt_and_answer, examples), strict=True)
        parts = self._answers_of(answers, prompts), *_lengths(answers, prompts)
        return np.hstack(list(map(_unit, parts))) * wire.NORMS_D[wire.OWN_FORM]

    def _answers_of(self, answers: Sequence[np.ndarray], prompts: Sequence[np.ndarray]) -> np.ndarray:
        answers = [each[:TOKENS] for each in answers]
        copied = [(own[:, None] == prompt[-TOKENS:]).any(axis=1) for own, prompt in zip(answers, prompts, strict=True)]
        return self._answers.sums(answers, np.where(np.concatenate(copied), COPIED, 1.0))


def labels_of(examples: Sequence[Tokens]) -> np.ndarray:
    """A hash of each one's answer."""
    answers = (prompt_and_answer(example)[1].astype("<i4").tobytes() for example in examples)
    return np.frombuffer(b"".join(hashlib.blake2b(answer, digest_size=8).digest() for answer in answers), "<u8")


def repeats(labels_E: np.ndarray, texts: Sequence[bytes] = ()) -> float:
    """The `wire.REPEATS` of these examples' sum. They are dealt into hands, so that neither their number nor their
    order matters, and one example changes the count by one at most. Given `texts`, a copy is not a repeat."""
    count = max(1, round(len(labels_E) / HAND))
    pairs = [*zip(labels_E.tolist(), texts or range(len(labels_E)), strict=True)]
    hands = (pairs[first::count] for first in range(count))
    repeated = sum(min(len(set(hand)) - len(dict(hand)), MOST_REPEATED * len(hand)) for hand in hands)
    return float(wire.NORMS_D[wire.REPEATS.start] * repeated)


def label_directions(labels_E: np.ndarray) -> np.ndarray:
    """A unit vector for each, from its 64 bits. Those of different labels are nearly at right angles."""
    return (np.unpackbits(np.ascontiguousarray(labels_E).view(np.uint8)).reshape(-1, 64) - np.float32(0.5)) / 4


class _Rows:
    """The rows of the head or the embedding, each less the mean row and of unit length, projected at random.

    Their dominant axis is taken out. In a pretrained model all common words lie far along it, which would make any
    two sentences alike (journal/like-tasks.md).
    """

    def __init__(self, weight: Weight, width: int, seed: int, keeps_axis: bool) -> None:
        self._weight = weight
        vocabulary, model_width = weight.shape
        sample_SD = weight.rows(np.linspace(0, vocabulary - 1, SAMPLED_ROWS).astype(np.int64))
        self._mean_D = sample_SD.mean(axis=0)
        sample_SD -= self._mean_D
        self._axis_D = 0 * self._mean_D if keeps_axis else _dominant_axis(sample_SD)
        # Signs from a bit generator's raw stream, which numpy keeps the same from release to release.
        bits = np.random.PCG64(seed).random_raw((model_width, width))
        self._projection_DP = np.where(bits & np.uint64(1), np.float32(1), np.float32(-1))

    def sums(self, texts: Sequence[np.ndarray], weights_T: np.ndarray) -> np.ndarray:
        """The direction of each text's weighted sum of rows. A token's row is fetched once for all of them."""
        tokens_U, places_T = np.unique(np.concatenate(texts), return_inverse=True)
        pieces = np.split(tokens_U, range(TOKENS, len(tokens_U), TOKENS))
        rows_UP = np.vstack([self._projected(each) for each in pieces])
        starts_E = np.cumsum([0, *map(len, texts[:-1])])
        return _unit(np.add.reduceat(weights_T[:, None] * rows_UP[places_T], starts_E))

    def _projected(self, tokens_U: np.ndarray) -> np.ndarray:
        rows_UD = self._weight.rows(tokens_U) - self._mean_D
        return _unit(rows_UD - np.outer(rows_UD @ self._axis_D, self._axis_D)) @ self._projection_DP


def _dominant_axis(centred_SD: np.ndarray) -> np.ndarray:
    """Zeros if there is none. Power iteration gives every device the same axis, even if two are as wide."""
    axis_D = centred_SD[0]
    for _ in range(8):
        axis_D = _unit(_unit(centred_SD @ axis_D) @ centred_SD)
    return axis_D * (np.mean((centred_SD @ axis_D) ** 2) > DOMINANT * np.vdot(centred_SD, centred_SD) / centred_SD.size)


def prompt_and_answer(example: Tokens) -> tuple[np.ndarray, np.ndarray]:
    """The answer is the scored tokens but the last, an eos, which would say nothing."""
    ids, answer = example[:2]
    scored = np.delete(ids[-answer:], example[2]) if len(example) > 2 and example[2] else ids[-answer:]
    return ids[:-answer], scored[: max(len(scored) - 1, 1)]


def _lengths(answers: Sequence[np.ndarray], prompts: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    return (
        _bumps(answers, _width(wire.ANSWER_LENGTH), shortest=1, per_octave=1.5),
        _bumps(prompts, _width(wire.PROMPT_LENGTH), shortest=4, per_octave=0.9),
    )


def _bumps(texts: Sequence[np.ndarray], width: int, shortest: int, per_octave: float) -> np.ndarray:
    """A soft histogram of each one's length, so that near lengths overlap."""
    places_E = np.clip(per_octave * np.log2([len(ids) / shortest for ids in texts]), 0, width - 1)
    return np.exp(-((places_E[:, None] - np.arange(width)) ** 2) / 1.4)


def _unit(rows: np.ndarray) -> np.ndarray:
    return rows / np.maximum(np.sqrt(np.vecdot(rows, rows))[..., None], 1e-3)


def _width(part: slice) -> int:
    return part.stop - part.start
