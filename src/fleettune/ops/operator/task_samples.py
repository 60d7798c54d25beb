"""What the ledger keeps of the examples from which a task is declared: their mean sketch, and their answers."""

from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training import answer_sets
from fleettune.device.training.answer_sets import HASH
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
    answer_set: AnswerSet

    @classmethod
    def of(
        cls, examples: Examples, sketcher: Sketcher, encoder: Encoder, has_all_labels: bool | None = None
    ) -> "Sample":
        """`has_all_labels` is the operator's word that the file has every label, or else that the task has none."""
        spread = [examples[index] for index in range(0, len(examples), 1 + len(examples) // MOST_EXAMPLES)]
        different = [examples[index] for index in np.unique(examples.digests, return_index=True)[1]]
        hashes_L, counts_L = np.unique(labels_of(different).astype(HASH), return_counts=True)
        # The commonest answer counts twice at most, since short free text may have a stock one, such as "none".
        counts_L[counts_L.argmax()] = min(counts_L.max(), 2)
        copied, fits = answer_sets.copied_share(spread, encoder), len(hashes_L) <= MOST_LABELS
        if has_all_labels and not fits:
            raise UserError(f"A task has at most {MOST_LABELS:,} labels, not {len(hashes_L):,}: leave out --labels.")
        if has_all_labels:
            answer_set = AnswerSet("all_labels", hashes_L.tobytes())
        elif has_all_labels is False or are_quotes(spread):
            answer_set = AnswerSet("any", copied_share=copied)
        elif answer_sets.are_labels(counts_L) and fits and not answer_sets.is_most(copied):
            answer_set = AnswerSet("labels", hashes_L.tobytes())
        else:
            commonest_K = np.argsort(-counts_L, kind="stable")[:MOST_EXAMPLES]
            answer_set = AnswerSet("sample", hashes_L[commonest_K].tobytes(), copied)
        return cls(sketcher.mean(spread), len(examples), answer_set)


def count_answers(answer_set: AnswerSet) -> int:
    return len(np.frombuffer(answer_set.hashes, HASH))
