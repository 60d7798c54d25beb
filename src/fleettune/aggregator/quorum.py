"""Whether a step has company enough to be taken. It knows nothing of how passes are summed."""

from collections.abc import Collection

from fleettune.ledger.records import Assignment

HOLD_S = 10.0
"""How long a step waits for its quorum, beyond the time of its slowest leg's pass. Its legs are then ended, and a
coordinator decides what their devices do."""


def is_mixed(assignments: Collection[Assignment]) -> bool:
    """Whether a step of these legs' passes may be taken: it has each leg's quorum, and is more than rehearsal."""
    devices = {each.device for each in assignments}
    rehearsers = {each.device for each in assignments if each.is_rehearsal}
    has_new_work = not all(each.is_rehearsal for each in assignments)
    return has_new_work and all(
        len(devices) >= each.quorum and len(rehearsers) >= each.least_rehearsers for each in assignments
    )
