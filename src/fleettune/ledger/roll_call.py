"""The roll call that opens a cluster's round: it counts the cluster's devices, and fixes the allowance from them.

A coordinator only says when. The rules count, so every reader has the same number, and the transcript says of whom.
"""

from collections import defaultdict
from dataclasses import dataclass
from statistics import median_low

from fleettune.ledger.records import RollCall
from fleettune.ledger.state import State

ALLOWANCE_TIMES = 4
"""The most that one device may pull on a replica in a night, in median devices' examples."""
FEWEST_USUAL = 100
"""No median counts as fewer examples."""
MOST_UNPLACED = 16
"""A cluster of more devices goes by its own, however many others have no cluster."""


@dataclass(frozen=True)
class Roll:
    examples: dict[str, dict[str, int]]
    """By cluster, its devices that have examples. One that has yet to call counts as what it last had."""
    unplaced: int
    """The devices that have no cluster and may yet come to one, with those that are invited by name."""
    fleet_median: int
    """A device that has never called counts as empty."""

    @classmethod
    def of(cls, state: State) -> "Roll":
        """A device is in the cluster that it last chose, and in those that it trained in its latest round."""
        examples: dict[str, dict[str, int]] = defaultdict(dict)
        unplaced = count_invited(state)
        fleet = [0] * unplaced
        for name, device in state.devices.items():
            size = device.backlog if device.backlog_report else device.earlier_backlog
            if device.revoked or (device.done and not size):
                continue
            fleet.append(size)
            unplaced += device.cluster is None and not device.done
            for cluster in (device.cluster, *device.pulls, *device.earlier_clusters):
                if cluster and size:
                    examples[cluster][name] = size
        return cls(examples, unplaced, median_low(fleet or [0]))

    def allowance(self, cluster: str) -> float:
        """Where unplaced devices could outvote the cluster's own, the fleet's median bounds it too, so that a first
        caller is not its own measure."""
        own = self.examples.get(cluster, {}).values()
        usual = median_low(own or [0])
        if len(own) <= min(self.unplaced, MOST_UNPLACED):
            usual = min(usual, self.fleet_median)
        return float(ALLOWANCE_TIMES * max(usual, FEWEST_USUAL))


def count_invited(state: State) -> int:
    """The devices that have a token under their own name, and have not joined."""
    return len({each.name for each in state.invitations.values() if not each.is_depot} - state.devices.keys())


def call_roll(state: State, record: RollCall) -> str | None:
    if not state.round.open or record.round != state.round.number or record.cluster not in state.centres:
        return f"the cluster has no part in round {record.round}"
    if (cluster := state.clusters[record.cluster]).allowance:
        return "the cluster's allowance is fixed for this round"
    cluster.allowance = Roll.of(state).allowance(record.cluster)
    cluster.roll_called_at = state.time
    return None
