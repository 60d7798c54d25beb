"""Tests a run's answers against those of a declared labelling task, which the ledger keeps as hashes.

Two labelling tasks can look alike in every sketch, but they have hardly an answer in common. The hashes go to the
devices, so the test is exact and none of a device's answers leaves it. journal/declared-answers.md has the figures.
"""

from collections.abc import Iterable

import numpy as np

from fleettune.wire import fleet_pb2 as pb

HASH = "<u4"
"""A set keeps so much of each answer's hash."""


def verdicts(labels_E: np.ndarray, answer_sets: Iterable[pb.AnswerSet]) -> dict[str, bool]:
    """Says for each cluster whether examples with these hashes of their answers give the answers of its task.

    No two of the examples may be the same. A cluster is left out if its task's file repeats no answer, and most of
    these examples do not either, since both may then be free text.
    """
    hashes_L, counts_L = np.unique(labels_E.astype(HASH), return_counts=True)
    found = dict[str, list[bool | None]]()
    for declared in answer_sets:
        are_labels = declared.coverage > 0 or coverage(counts_L) > 1 / 2
        found.setdefault(declared.cluster, []).append(_are_shared(hashes_L, declared) if are_labels else None)
    return {cluster: True in each for cluster, each in found.items() if True in each or None not in each}


def owners(labels_E: np.ndarray, answer_sets: Iterable[pb.AnswerSet]) -> list[str]:
    """Returns for each answer the only cluster that has it, or "" if none or several do."""
    clusters = [set[str]() for _ in labels_E]
    for declared in answer_sets:
        for row in np.flatnonzero(np.isin(labels_E.astype(HASH), np.frombuffer(declared.hashes, HASH))):
            clusters[row].add(declared.cluster)
    return [each.pop() if len(each) == 1 else "" for each in clusters]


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
