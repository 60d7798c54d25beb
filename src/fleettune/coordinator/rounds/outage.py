"""Tells a fleet that has been cut off from one that has finished but for a few devices that went silent.

Devices fail one by one, and links fail for many at once. So silence means an outage if it has taken most of a group.
"""

from collections import Counter

from fleettune.ledger.state import State
from fleettune.wire.enrollment import depot_of

FEW = 4
FEW_SHARE = 0.2


def outage(state: State) -> str | None:
    """Assumes that every unfinished device is silent. Returns why that would look like an outage, if it would."""
    fleet = [name for name, device in state.devices.items() if not device.revoked]
    missing = {name for name in fleet if not state.devices[name].done}
    if len(missing) > max(FEW_SHARE * len(fleet), min(FEW, len(fleet) / 2)):
        return f"{len(missing)} of {len(fleet)} devices are unfinished"
    sizes = Counter(map(depot_of, fleet))
    for depot, count in Counter(map(depot_of, missing)).most_common():
        if count > max(FEW, sizes[depot] / 2):
            return f"{count} of the {sizes[depot]} devices of {depot} are unfinished"
    if (count := len(missing.intersection(latest := state.round.last_heard))) > FEW:
        return f"{count} of the last {len(latest)} devices to be heard stopped in the middle of their work"
    return None
