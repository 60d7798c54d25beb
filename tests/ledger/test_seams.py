"""Every ordered pair of mishaps, at two moments of three nights, leaves each task with a sound adapter.

The blobs are swept after each record, as an aggregator might. An observer knows which weights were made from which.
"""

import itertools
from collections.abc import Callable

import pytest

from fleettune.ledger import records as r
from fleettune.ops.operator.versions import kept_versions
from tests.support.ledger_nights import TASK, Nights


def roll_back(nights: Nights) -> None:
    """To the oldest that is kept."""
    target = kept_versions(nights.state, TASK)[0].version
    later = {each.weights for each in nights.task.versions} - nights.line_of(target.weights)
    if nights.write(r.Rollback(TASK, target.number)) is None:
        nights.condemned |= {(TASK, weights) for weights in later}


def release(nights: Nights) -> None:
    if nights.task.reviews:
        nights.heads[TASK] = nights.heads[TASK] if nights.task.trained and nights.state.round.open else ""
        nights.write(r.Release(TASK, nights.task.reviews[-1].version))


def restore_without(which: Callable[[Nights], str]) -> Callable[[Nights], None]:
    def restore(nights: Nights) -> None:
        nights.blobs.discard(missing := which(nights))
        nights.has_lost_blobs = True
        nights.write(r.Restored(nights.state.epoch + 1, [missing] if missing else []))

    return restore


MISHAPS: dict[str, Callable[[Nights], object]] = {
    "hold": lambda nights: setattr(nights, "outcome", "held"),
    "nobody measures": lambda nights: setattr(nights, "outcome", "unmeasured"),
    "release": release,
    "rollback": roll_back,
    "revoke": lambda nights: nights.write(r.Revoke("eve")),
    "retire": lambda nights: nights.write(r.Retire(TASK, "")),
    "declare again": lambda nights: nights.write(r.Declare(nights.state.grouping, "task", b"3", TASK)),
    "owner fails": lambda nights: nights.write(r.Takeover(TASK, "standby", nights.task.term + 1)),
    "restore": lambda nights: nights.write(r.Restored(nights.state.epoch + 1)),
    "restore without the head": restore_without(lambda nights: nights.task.head.weights),
    "restore without the release": restore_without(lambda nights: nights.task.released.weights),
}
MOMENTS = [*itertools.combinations_with_replacement(range(15), 2)][::7]
"""A sample of the pairs, to be quick."""


@pytest.mark.parametrize("first", MISHAPS)
def test_with_each_other_mishap_at_the_same_or_a_later_moment(first):
    for second, times in itertools.product(MISHAPS, MOMENTS):
        try:
            for now, _ in enumerate((nights := Nights()).moments()):
                for mishap, at in zip((first, second), times, strict=True):
                    if at == now:
                        MISHAPS[mishap](nights)
        except AssertionError as error:
            pytest.fail(f"{first} and {second}, at moments {times}: {error}")
