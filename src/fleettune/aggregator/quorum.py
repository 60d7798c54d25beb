"""Whether a step has company enough to be taken. Pure functions, which know nothing of how passes are summed."""

from collections.abc import Collection
from itertools import chain

from fleettune.ledger.records import Assignment

HOLD_S = 10.0
"""How long a step waits for its quorum. Its legs are then ended, and a coordinator decides what their devices do."""


def is_mixed(own: Collection[Assignment], beside: Collection[Assignment] = ()) -> bool:
    """Whether a step of these legs' passes may be taken: it has each leg's quorum, and is more than rehearsal.

    `beside` are those of other lanes' passes that go into the replica just before or after this step.
    """
    devices = {each.device for each in chain(own, beside)}
    rehearsers = {each.device for each in chain(own, beside) if each.is_rehearsal}
    has_new_work = not all(each.is_rehearsal for each in chain(own, beside))
    return has_new_work and all(
        len(devices) >= each.quorum and len(rehearsers) >= each.least_rehearsers for each in own
    )
