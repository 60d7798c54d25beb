"""The rules by which a night's last version is measured, and then released or held. Each returns a reason, or None.

The verdict itself is a coordinator's. These rules see that it is about the right weights,
that it is given once, and that no night builds on a held version.
"""

import hashlib
from collections import Counter, defaultdict

from msgspec.structs import replace

from fleettune.ledger import lineage
from fleettune.ledger.records import Measurement, NameCluster, Release, Review, Rollback
from fleettune.ledger.state import Cluster, Measuring, State

MEASURERS = 256
"""About so many of each cluster are drawn. More would cost a large fleet time, and tell it nothing new."""
KEPT_REVIEWS = 30


def is_drawn(night: int, device: str, cluster_size: float) -> bool:
    lot = int.from_bytes(hashlib.blake2b(f"{night} {device}".encode(), digest_size=4).digest()) / 2**32
    return lot * cluster_size < MEASURERS


def begin_measuring(state: State) -> None:
    """Called as a round closes. A device that went silent in it is not waited for."""
    night, ran_out = state.round.number, state.time >= state.round.last_call
    sizes = Counter(device.cluster for device in state.devices.values() if device.backlog_report)
    drawn = defaultdict(list)
    for name, device in state.devices.items():
        is_willing = device.backlog_report and device.backlog_report.measures and not (device.revoked or device.excuse)
        if is_willing and (device.done or ran_out) and is_drawn(night, name, sizes[device.cluster]):
            drawn[device.cluster].append(name)
    for name, cluster in state.clusters.items():
        if not cluster.ended and (state.is_unfinished(cluster) or cluster.head.weights != cluster.released.weights):
            cluster.measuring = Measuring(drawn[name])


def set_held_aside(state: State) -> None:
    """Called as a round opens, so that the night does not build on a held version."""
    for name, cluster in state.clusters.items():
        cluster.measuring = None
        review = next(reversed(cluster.reviews), None)
        if review and review.outcome in ("held", "deserted") and cluster.head.weights == review.weights:
            why = f"version {review.version} was {review.outcome}, so the night begins from the released one"
            lineage.begin(state, name, cluster.released, why)


def measure(state: State, record: Measurement) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or cluster.measuring is None or not _is_last(state, cluster, record):
        return "that version is not being measured"
    if record.device not in cluster.measuring.awaited or state.devices[record.device].revoked:
        return "the device is not awaited"
    cluster.measuring.awaited.remove(record.device)
    cluster.measuring.reports.append((state.time, record))
    return None


def review(state: State, record: Review) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or cluster.measuring is None or not _is_last(state, cluster, record):
        return "that version is not being measured"
    cluster.measuring, cluster.reviews = None, [*cluster.reviews, record][-KEPT_REVIEWS:]
    if record.outcome in ("released", "changed"):
        cluster.released = cluster.head
    return None


def overrule(state: State, record: Release) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or not cluster.is_unreleased or (latest := cluster.reviews[-1]).version != record.version:
        return f"version {record.version} is not waiting to be released"
    if (version := next((each for each in cluster.versions if each.weights == latest.weights), None)) is None:
        return f"version {record.version} is no longer kept"
    if cluster.is_held and version is not cluster.head:  # a later night has begun without it
        return lineage.roll_back(state, Rollback(record.cluster, version.number))
    cluster.released, cluster.reviews[-1] = version, replace(latest, outcome="overruled")
    return None


def name_cluster(state: State, record: NameCluster) -> str | None:
    """A name passes from a cluster that has ended to the one that does its task now."""
    if (cluster := state.clusters.get(record.cluster)) is None:
        return "there is no such cluster"
    for name, other in state.clusters.items():
        if other.label == record.label and other is not cluster:
            if not other.ended:
                return f"{name} is called {record.label}"
            other.label = ""
    cluster.label = record.label
    state.grouping += 1
    return None


def _is_last(state: State, cluster: Cluster, record: Measurement | Review) -> bool:
    return (record.round, record.weights) == (state.round.number, cluster.head.weights) and not state.is_unfinished(
        cluster
    )
