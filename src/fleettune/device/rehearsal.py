"""Passing over examples again: in a task's later epochs, and to give company to devices that have yet to finish."""

import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from copy import deepcopy
from dataclasses import replace
from itertools import chain, count, islice
from statistics import fmean

from fleettune.device.training.fitting import PassFitter
from fleettune.model.batch import Batch, Tokens, in_batches
from fleettune.wire import fleet_pb2 as pb

MOST_KEPT = 1024
"""Of one cluster's examples."""


class Repertoire:
    """A fair sample of the examples that the device has trained in each cluster tonight. It is only in memory."""

    def __init__(self) -> None:
        self.kept: dict[str, list[Tokens]] = defaultdict(list)
        self._seen = Counter[str]()

    def add(self, cluster: str, examples: Iterable[Tokens]) -> None:
        for example in examples:
            self._seen[cluster] += 1
            kept = self.kept[cluster]
            place = len(kept) if len(kept) < MOST_KEPT else random.randrange(self._seen[cluster])
            if place < MOST_KEPT:
                kept[place : place + 1] = [deepcopy(example)]  # a view would keep the whole backlog

    def summary(self, position: int) -> pb.Backlog:
        """An empty backlog with these examples' lengths, for a plan."""
        examples = [*chain.from_iterable(self.kept.values())]
        lengths = [len(each[0]) for each in examples]
        return pb.Backlog(
            position=position,
            total=position,
            mean_positions=fmean(lengths) - 1,
            mean_answer=fmean(each[1] for each in examples),
            longest=max(lengths),
        )

    def batches(self, ticket: pb.Ticket, fitter: PassFitter) -> Iterator[Batch]:
        kept = self.kept[ticket.cluster]
        examples = chain.from_iterable(random.sample(kept, len(kept)) for _ in count())
        return all_epochs([*islice(examples, ticket.max_examples)], ticket, fitter)


def all_epochs(examples: Sequence[Tokens], ticket: pb.Ticket, fitter: PassFitter) -> Iterator[Batch]:
    """A leg's batches: the examples in their order, and then in a new one for each later epoch.

    The first epoch ends with the ticket's passes, and later ones have only the examples that it reached.
    """
    size, reached = ticket.pass_examples or ticket.batch, 0

    def in_passes(own: Sequence[Tokens]) -> Iterator[Batch]:
        return in_batches(own, size, ticket.max_positions, fitter.most_answers, lambda: fitter.extra_examples)

    for batch in islice(in_passes(examples), ticket.passes or None):
        reached += batch.layout.examples
        yield batch
    for _ in range(1, ticket.epochs):
        for batch in in_passes(random.sample(examples[:reached], reached)):
            yield replace(batch, is_repeat=True)
