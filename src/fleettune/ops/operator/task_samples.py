"""What the ledger keeps of the examples from which a task is declared: their mean sketch, and any labels."""

from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.answer_sets import HASH, coverage, short_share
from fleettune.device.training.gradient import Sketcher, labels_of
from fleettune.device.training.wording import are_quotes
from fleettune.errors import UserError
from fleettune.ledger.records import AnswerSet
from fleettune.model.tokens import Encoder
from fleettune.wire.fingerprint import MOST_EXAMPLES

MOST_LABELS = 4096
"""Every device is sent four bytes for each."""


class Sample(NamedTuple):
    mean_D: np.ndarray
    examples: int
    answer_set: AnswerSet = AnswerSet(hashes=b"", coverage=0.0)

    @classmethod
    def of(cls, examples: Examples, sketcher: Sketcher, encoder: Encoder, are_labels: bool | None = None) -> "Sample":
        """`are_labels` is the operator's word on the answers. Without it, they are if most are short or come twice."""
        spread = [examples[index] for index in range(0, len(examples), 1 + len(examples) // MOST_EXAMPLES)]
        different = [examples[index] for index in np.unique(examples.digests, return_index=True)[1]]
        hashes_L, counts_L = np.unique(labels_of(different).astype(HASH), return_counts=True)
        short = short_share(spread, encoder)
        if are_labels is None:
            look_like_labels = max(short, float(np.mean(counts_L > 1))) > 1 / 2 and len(hashes_L) <= MOST_LABELS
            are_labels = look_like_labels and not are_quotes(spread)
        answer_set = _labels(hashes_L, counts_L, short) if are_labels else AnswerSet(b"", 0.0, short)
        return cls(sketcher.mean(spread), len(examples), answer_set)


def count_labels(answer_set: AnswerSet) -> int:
    return len(np.frombuffer(answer_set.hashes, HASH))


def _labels(hashes_L: np.ndarray, counts_L: np.ndarray, short: float) -> AnswerSet:
    if len(hashes_L) > MOST_LABELS:
        raise UserError(f"A task has at most {MOST_LABELS:,} labels, not {len(hashes_L):,}: leave out --labels.")
    # The commonest answer counts twice at most, since a task of short free text may have a stock one, such as "none".
    counts_L[counts_L.argmax()] = min(counts_L.max(), 2)
    return AnswerSet(hashes=hashes_L.tobytes(), coverage=coverage(counts_L), short_share=short)
