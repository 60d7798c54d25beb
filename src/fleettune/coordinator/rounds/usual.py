"""What is usual for a cluster's devices in this round. Its allowance and the length of its steps go by that."""

from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

from fleettune.ledger.state import Device

MOST_UNKNOWN = 16
"""So many absent devices of no known cluster count towards a median. More would outvote a large cluster's own."""


class Usual(NamedTuple):
    examples: float = 100
    """A device's examples in this round."""
    answer_tokens: float = 4.0
    """The scored tokens in one of them."""


UNKNOWN = Usual()
"""Stands for a device that has never said. Its examples are also the fewest that count as usual."""


def usual_of(devices: Sequence[Device], unknown: Sequence[Device]) -> Usual:
    """The medians of a cluster's devices, with those that may be its own.

    One that has yet to call counts as what it last had, so that the first caller is not its own measure.
    """
    if not (counted := [*devices, *unknown[:MOST_UNKNOWN]]):
        return UNKNOWN
    examples = median_low(each.backlog or each.earlier_backlog for each in counted)
    answer_tokens = median_low(each.mean_answer or UNKNOWN.answer_tokens for each in counted)
    return Usual(max(examples, UNKNOWN.examples), answer_tokens)
