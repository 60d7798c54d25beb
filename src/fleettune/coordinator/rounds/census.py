"""A count of what the fleet has left to do. It reads every device, so it is taken now and then and not at each call."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from statistics import median_low

from fleettune.coordinator.rounds.outage import outage
from fleettune.ledger.state import State

MOST_OVER_USUAL = 30
"""A device's examples count for at most this many usual devices', so that a false claim cannot take the servers."""
FEWEST_USUAL = 100


@dataclass(frozen=True)
class FleetCensus:
    """A periodic count of the fleet's devices and of each cluster's examples in this round."""

    round: int = 0
    enrolled: int = 0
    reported: int = 0
    unfinished: int = 0
    examples: dict[str, float] = field(default_factory=dict)
    """Each cluster's examples in this round, trained or not."""
    outage: str | None = None
    """Set if silence from now on should be taken for an outage, not for the end of the night. It gives the reason."""
    sizes: Counter[str | None] = field(default_factory=Counter)
    """Each cluster's devices that have called in this round."""
    usual: dict[str | None, float] = field(default_factory=dict)
    """The examples in this round of each cluster's median device."""

    @classmethod
    def of(cls, state: State) -> "FleetCensus":
        devices = [device for device in state.devices.values() if not device.revoked]
        reported = [device for device in devices if device.backlog_report]
        remaining: Counter[str | None] = Counter()
        claims = [(device.cluster, left) for device in reported if (left := device.remaining)]
        unfinished = len(devices) - len(reported) + len(claims)
        if claims:
            trained = sum(cluster.trained for cluster in state.clusters.values())
            usual = median_low([left for _, left in claims] + [0] * (len(reported) - len(claims)))
            most = MOST_OVER_USUAL * max(usual + trained // len(reported), FEWEST_USUAL)
            for cluster, left in claims:
                remaining[cluster] += min(left, most)
        centres = state.centres
        # Devices that are not in a cluster yet are taken to divide as the others do.
        scale = remaining.total() / max(1, sum(remaining[name] for name in centres))
        examples = {name: state.clusters[name].trained + scale * remaining[name] for name in centres}
        sizes = Counter(device.cluster for device in reported)
        nights = defaultdict(list)
        for device in reported:
            nights[device.cluster].append(device.remaining + device.pull)
        usual_by = {name: median_low(each) for name, each in nights.items()}
        return cls(
            state.round.number, len(devices), len(reported), unfinished, examples, outage(state), sizes, usual_by
        )

    def usual_examples(self, cluster: str) -> float:
        return max(self.usual.get(cluster, 0.0), FEWEST_USUAL)

    def remaining(self, state: State, cluster: str) -> float:
        return max(1.0, self.examples.get(cluster, 0) - state.clusters[cluster].trained)
