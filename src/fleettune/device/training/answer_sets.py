"""Tests a run's answers against those that a cluster is known to have.

Two labelling tasks can look alike in every sketch, but they have hardly an answer in common. A cluster's answers are
known from the operator's file, whose hashes go to the devices, and from what this device has trained there. So the test
is exact, and none of a device's answers leaves it. journal/declared-answers.md has the figures.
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
Kind = pb.AnswerSet.Kind


def verdicts(
    labels_E: np.ndarray, are_quotes: bool, copied: Callable[[], float | None], answer_sets: Iterable[pb.AnswerSet]
) -> dict[str, bool]:
    """Says for each cluster, where that can be told, whether some examples give the answers of its task.

    `labels_E` has the hashes of their answers, and `copied` may give their `copied_share`. No two are the same.
    Answers that quote their prompts, or are copied from them, repeat by chance and are no labels.
    """
    hashes_L, counts_L = np.unique(labels_E.astype(HASH), return_counts=True)

    def has_labels() -> bool:
        return are_labels(counts_L) and not are_quotes and not is_most(copied() or 0)

    def verdict(known: pb.AnswerSet) -> bool | None:
        if known.kind == Kind.FIRST_NIGHT:
            return None
        is_known_L = np.isin(hashes_L, np.frombuffer(known.hashes, HASH))
        if known.kind == Kind.ALL_LABELS:
            return is_most(is_known_L.mean())
        is_shared = bool(is_known_L.all() or is_known_L.sum() > 1)  # two tasks may well have one in common, as "other"
        if known.kind == Kind.LABELS:
            return is_shared
        if known.kind != Kind.ANY and has_labels():
            if is_shared:
                return True
            if are_labels(counts_L[~is_known_L]):  # or its only label is a stock answer, such as "none"
                return False
        share = copied() if known.HasField("copied_share") else None
        return False if share is not None and is_most(abs(share - known.copied_share)) else None

    found = defaultdict[str, list[bool | None]](list)
    for known in answer_sets:
        found[known.cluster].append(verdict(known))
    return {cluster: True in each for cluster, each in found.items() if True in each or None not in each}


def is_most(share: float) -> bool:
    return bool(share > 1 / 2)


def are_labels(counts_L: np.ndarray) -> bool:
    """Whether most examples share their answer with another, given how often each answer comes."""
    return is_most(counts_L[counts_L > 1].sum() / max(1, counts_L.sum()))


def closed_clusters(answer_sets: Sequence[pb.AnswerSet]) -> set[str]:
    """Returns the clusters that train only declared labelling tasks."""
    others = {each.cluster for each in answer_sets if each.kind not in (Kind.LABELS, Kind.ALL_LABELS)}
    return {each.cluster for each in answer_sets} - others


def copied_share(examples: Sequence[Tokens], encoder: Encoder) -> float:
    """Returns the share of the different answers that are copied from their prompts."""
    prompts = defaultdict[str, list[str]](list)
    for prompt, answer in map(prompt_and_answer, examples):
        prompts[encoder.decode(answer.tolist()).strip().lower()].append(encoder.decode(prompt.tolist()).lower())
    others = [own[0] for own in prompts.values()]

    def is_copy(answer: str) -> bool:
        is_listed = 2 * sum(answer in prompt for prompt in others) > len(others)  # as when prompts name the choices
        return all(answer in prompt for prompt in prompts[answer]) and not is_listed

    return sum(map(is_copy, prompts)) / len(prompts)


def owners(labels_E: np.ndarray, answer_sets: Iterable[pb.AnswerSet]) -> list[set[str]]:
    """Returns for each answer the clusters that have it."""
    clusters = [set[str]() for _ in labels_E]
    for declared in answer_sets:
        for row in np.flatnonzero(np.isin(labels_E.astype(HASH), np.frombuffer(declared.hashes, HASH))):
            clusters[row].add(declared.cluster)
    return clusters
