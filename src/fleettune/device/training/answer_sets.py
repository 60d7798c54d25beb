"""Tests a run's answers against those of the file from which a task was declared.

Two labelling tasks can look alike in every sketch, but they have hardly an answer in common. The hashes go to the
devices, so the test is exact and none of a device's answers leaves it. Of a task of free text, the ledger has only how
many of its answers could be labels. journal/declared-answers.md has the figures.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from fleettune.device.training.gradient import prompt_and_answer
from fleettune.model.batch import Tokens
from fleettune.model.tokens import Encoder
from fleettune.wire import fleet_pb2 as pb

HASH = "<u4"
"""A set keeps so much of each answer's hash."""
LONGEST_LABEL = 40
"""In bytes."""
COMPLETE = 0.9
"""From this coverage on, a single example tells against a task by an answer that its file lacks."""


def verdicts(
    labels_E: np.ndarray, short: Callable[[], float | None], answer_sets: Iterable[pb.AnswerSet]
) -> dict[str, bool]:
    """Says for each cluster, where that can be told, whether some examples give the answers of its task.

    `labels_E` has the hashes of their answers, and `short` may give their `short_share`. No two are the same.
    """
    hashes_L, counts_L = np.unique(labels_E.astype(HASH), return_counts=True)

    def verdict(declared: pb.AnswerSet) -> bool | None:
        if declared.hashes and max(declared.coverage, coverage(counts_L)) > 1 / 2:
            return _are_shared(hashes_L, declared)
        # Most answers come once on both sides, so a task's own work may well have none of them in common.
        share = short()
        return False if share is not None and abs(share - declared.short_share) > 1 / 2 else None

    found = defaultdict[str, list[bool | None]](list)
    for declared in answer_sets:
        found[declared.cluster].append(verdict(declared))
    return {cluster: True in each for cluster, each in found.items() if True in each or None not in each}


def closed_clusters(answer_sets: Sequence[pb.AnswerSet]) -> set[str]:
    """Returns the clusters whose tasks' files have all their labels."""
    return {each.cluster for each in answer_sets} - {each.cluster for each in answer_sets if each.coverage < COMPLETE}


def short_share(examples: Sequence[Tokens], encoder: Encoder) -> float:
    """Returns the share of the different answers that are like labels: short, and no copies from their prompts."""
    prompts = defaultdict[str, list[str]](list)
    for prompt, answer in map(prompt_and_answer, examples):
        prompts[encoder.decode(answer.tolist()).strip().lower()].append(encoder.decode(prompt.tolist()).lower())
    others = [own[0] for own in prompts.values()]

    def is_copy(answer: str) -> bool:
        is_listed = 2 * sum(answer in prompt for prompt in others) > len(others)  # as when prompts name the choices
        return all(answer in prompt for prompt in prompts[answer]) and not is_listed

    return sum(len(answer.encode()) <= LONGEST_LABEL and not is_copy(answer) for answer in prompts) / len(prompts)


def owners(labels_E: np.ndarray, answer_sets: Iterable[pb.AnswerSet]) -> list[set[str]]:
    """Returns for each answer the clusters that have it."""
    clusters = [set[str]() for _ in labels_E]
    for declared in answer_sets:
        for row in np.flatnonzero(np.isin(labels_E.astype(HASH), np.frombuffer(declared.hashes, HASH))):
            clusters[row].add(declared.cluster)
    return clusters


def coverage(counts_L: np.ndarray) -> float:
    """Returns the share of the examples whose answer another has too. So many of their like would give one of those."""
    return float(counts_L[counts_L > 1].sum() / max(1, counts_L.sum()))


def _are_shared(hashes_L: np.ndarray, declared: pb.AnswerSet) -> bool:
    """Whether they have over a third as many answers in common as the task's own work would.

    So a label that the file lacks trains beside those that it has, and one that two tasks share does not join them.
    """
    declared_K = np.frombuffer(declared.hashes, HASH)
    expected = declared.coverage * min(len(hashes_L), len(declared_K))
    return bool(np.isin(hashes_L, declared_K).sum() > expected / 3)
