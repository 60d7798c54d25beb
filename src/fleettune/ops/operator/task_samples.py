"""What the ledger keeps of the examples from which a task is declared: their mean sketch, and any labels."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import starmap
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.answer_sets import HASH, coverage
from fleettune.device.training.gradient import Sketcher, labels_of, prompt_and_answer
from fleettune.device.training.wording import are_quotes
from fleettune.errors import UserError
from fleettune.ledger.records import AnswerSet
from fleettune.model.batch import Tokens
from fleettune.model.tokens import Encoder
from fleettune.wire.fingerprint import MOST_EXAMPLES

LONGEST_LABEL = 40
"""In bytes. A longer answer looks like a label only if it comes twice."""
MOST_LABELS = 4096
"""Every device is sent four bytes for each."""


class Sample(NamedTuple):
    mean_D: np.ndarray
    examples: int
    answer_set: AnswerSet | None = None

    @classmethod
    def of(cls, examples: Examples, sketcher: Sketcher, encoder: Encoder, are_labels: bool | None = None) -> "Sample":
        """`are_labels` is the operator's word on the answers. Without it, they are labels if they look like labels."""
        spread = [examples[index] for index in range(0, len(examples), 1 + len(examples) // MOST_EXAMPLES)]
        different = [examples[index] for index in np.unique(examples.digests, return_index=True)[1]]
        if are_labels is None:
            are_labels = _look_like_labels(different, encoder) and not are_quotes(spread)
        return cls(sketcher.mean(spread), len(examples), _answer_set(different) if are_labels else None)


def count_labels(answer_set: AnswerSet) -> int:
    return len(np.frombuffer(answer_set.hashes, HASH))


def _look_like_labels(examples: Sequence[Tokens], encoder: Encoder) -> bool:
    """Whether most of the different answers are short or come twice, and are no copies from their prompts.

    A label that most prompts have, as when they list the choices, is no copy.
    """
    prompts = defaultdict[str, list[str]](list)
    for prompt, answer in map(prompt_and_answer, examples):
        prompts[encoder.decode(answer.tolist()).strip().lower()].append(encoder.decode(prompt.tolist()).lower())
    if len(prompts) > MOST_LABELS:
        return False
    others = [own[0] for own in prompts.values()][:MOST_EXAMPLES]

    def is_label(answer: str, own: list[str]) -> bool:
        is_listed = 2 * sum(answer in prompt for prompt in others) > len(others)
        is_copy = all(answer in prompt for prompt in own) and not is_listed
        return not is_copy and (len(own) > 1 or len(answer.encode()) <= LONGEST_LABEL)

    return 2 * sum(starmap(is_label, prompts.items())) > len(prompts)


def _answer_set(examples: Sequence[Tokens]) -> AnswerSet:
    hashes_L, counts_L = np.unique(labels_of(examples).astype(HASH), return_counts=True)
    if len(hashes_L) > MOST_LABELS:
        raise UserError(f"A task has at most {MOST_LABELS:,} labels, not {len(hashes_L):,}: leave out --labels.")
    # The commonest answer counts twice at most, since a task of short free text may have a stock one, such as "none".
    counts_L[counts_L.argmax()] = min(counts_L.max(), 2)
    return AnswerSet(hashes=hashes_L.tobytes(), coverage=coverage(counts_L))
