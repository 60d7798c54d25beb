"""What is usual for a cluster's devices in this round. Its allowance and the length of its steps go by that."""

from collections.abc import Callable, Sequence
from statistics import median_low
from typing import NamedTuple

from fleettune.ledger.state import Device

MOST_ABSENT = 16
"""So many devices that have yet to call count towards a median. More would outvote the callers of a large cluster."""


class Usual(NamedTuple):
    examples: float = 100
    """A device's examples in this round."""
    answer_tokens: float = 4.0
    """The scored tokens in one of them."""


UNKNOWN = Usual()
"""Stands for a device that has never said. Its examples are also the fewest that count as usual."""


def usual_of(callers: Sequence[Device], absent: Sequence[Device]) -> Usual:
    """The callers' medians. The absent count as what they last had and can only lower them, so that the first caller
    is not its own measure."""

    def median(of: Callable[[Device], float]) -> float:
        own = [*map(of, callers)]
        return min(median_low(own), median_low([*own, *map(of, absent[:MOST_ABSENT])]))

    if not callers:
        return UNKNOWN
    examples = median(lambda device: device.backlog or device.earlier_backlog)
    return Usual(max(examples, UNKNOWN.examples), median(lambda device: device.mean_answer or UNKNOWN.answer_tokens))
