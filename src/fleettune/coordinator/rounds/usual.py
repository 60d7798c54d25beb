"""What is usual for a cluster's devices in this round, and whether enough of them have called to tell."""

import math
from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

from fleettune.ledger.roll_call import FEWEST_USUAL, MOST_UNPLACED
from fleettune.ledger.state import Device

SETTLED_TIMES = 2
"""A median that is known to within this factor is not worth a wait: an allowance is four of it."""


class Usual(NamedTuple):
    answer_tokens: float = 4.0
    """The scored tokens in one example. The length of a step goes by it."""
    is_settled: bool = False
    """Whether the devices that have yet to call or to choose can no longer move the median device's examples much."""
    is_outvoted: bool = False
    """Whether a roll call now might give it less than its own devices' due, since so many others have no cluster."""


UNKNOWN = Usual()


def usual_of(devices: Sequence[Device], unplaced: Sequence[Device]) -> Usual:
    """`unplaced` devices may be the cluster's too, so that its first caller is not its own measure."""
    if not devices:
        return UNKNOWN
    answers = [each.mean_answer or UNKNOWN.answer_tokens for each in (*devices, *unplaced[:MOST_UNPLACED])]
    sizes = [max(each.backlog, FEWEST_USUAL) for each in devices if each.backlog_report]
    missing = sum(each.is_expected for each in (*devices, *unplaced)) - len(sizes)
    least, most = (median_low([*sizes, *[size] * missing] or [size]) for size in (FEWEST_USUAL, math.inf))
    return Usual(
        answer_tokens=median_low(answers),
        is_settled=most <= SETTLED_TIMES * least and len(sizes) > missing,
        is_outvoted=len(devices) <= min(len(unplaced), MOST_UNPLACED) and median_low(sizes or [0]) > FEWEST_USUAL,
    )
