"""The one order of a round's waits: for company in each cluster, in the order of their founding, and then for founders.

No device waits for one whose own wait is later, so waits form no cycle. The later one rehearses for it meanwhile.
A census and a roll call come before all of these, since they wait only for devices to call.
"""

from fleettune.ledger.state import Device, State


def awaits_founders(state: State, device: Device) -> bool:
    """Whether its work is like no cluster's. It may be like one that has been founded since it said so."""
    seen = device.backlog_report
    return bool(seen and seen.is_stray and 0 < seen.unlike_clusters == len(state.clusters))


def comes_after(state: State, device: Device, cluster: str) -> bool:
    """Whether a wait for the device's next examples is later than a wait for company in that cluster."""
    own = device.cluster or ""
    return awaits_founders(state, device) or (len(own), own) > (len(cluster), cluster)
