"""Whose release each device uses. Training in a cluster does not change that: only a verdict or the operator does."""

from collections.abc import Collection

from msgspec.structs import replace

from fleettune.ledger.review import Review
from fleettune.ledger.state import Cluster, State, Version


def is_offered(state: State, device: str, cluster: Cluster) -> bool:
    """Nothing is known of a stand-in on a device that was not using it already."""
    if cluster.stands_in:
        if not (uses := state.devices[device].uses):
            return False
        own = state.clusters[uses]
        suitable = [own.withheld[device]] if device in own.withheld else own.versions
        return cluster.released.weights in {each.weights for each in suitable}
    return device not in cluster.withheld and not _is_unheard_newcomer(state, device, cluster)


def _is_unheard_newcomer(state: State, device: str, cluster: Cluster) -> bool:
    """It keeps the base model until a verdict has shown that the release is no worse at its work."""
    is_new = not state.devices[device].uses and device not in cluster.served
    return is_new and cluster.has_own_release and device in cluster.unreviewed


def served_by(state: State, device: str) -> str | None:
    """The cluster that its `adapter` is to point at."""
    own = state.devices[device]
    if own.cluster and is_offered(state, device, cluster := state.clusters[own.cluster]):
        return own.cluster if cluster.stands_in or not own.uses else own.uses
    return own.uses


def hand_out(state: State, record: Review) -> None:
    """Called at each verdict. One that only passed through has nothing to measure the next version on."""
    cluster = state.clusters[record.cluster]
    assert cluster.measuring
    cluster.withheld = {each: kept_by(state, each, record.cluster) for each in record.withheld}
    cluster.waiting = {
        each: cluster.waiting.get(each, True) or record.cluster in state.devices[each].pulls for each in record.strays
    }
    if record.is_release:
        measured = {report.device for _, report in cluster.measuring.reports if report.nights}
        trainers = (each for each in cluster.unreviewed if each not in cluster.withheld)
        _serve(state, cluster, [e for e in trainers if e in measured or state.devices[e].cluster == record.cluster])
    if record.is_release or cluster.has_own_release:
        _move(state, record.cluster, takes_newcomers=record.outcome != "unmeasured" or cluster.is_chosen_by_hand)


def hand_to_all(state: State, name: str) -> None:
    """On the operator's word."""
    cluster = state.clusters[name]
    cluster.withheld, cluster.waiting, cluster.reviews[-1] = {}, {}, replace(cluster.reviews[-1], dissent="")
    cluster.is_chosen_by_hand = True
    _serve(state, cluster, [each for each, device in state.devices.items() if device.cluster == name])
    _move(state, name)


def withhold_as_before(cluster: Cluster, failed: Collection[str], not_to_keep: Collection[str]) -> None:
    """At a rollback, the devices that its target `failed` keep what they have, unless the operator wants that gone."""
    for device in cluster.served:
        if device not in failed:
            cluster.withheld.pop(device, None)
        elif cluster.released.weights not in not_to_keep:
            cluster.withheld.setdefault(device, cluster.released)
    cluster.withheld = {device: kept for device, kept in cluster.withheld.items() if kept.weights not in not_to_keep}


def note_lost_adapters(state: State, device: str) -> None:
    """One that joins again has lost its state folder or its servers' keys, and with those what it had kept."""
    for cluster in state.clusters.values():
        if device in cluster.withheld:
            cluster.withheld[device] = Version(0, 0)


def note_lacking_adapters(state: State, device: str, lacks: Collection[str]) -> None:
    """A restore takes those that it has withdrawn. What a guest keeps is of the cluster that it uses."""
    for name, cluster in state.clusters.items() if lacks else ():
        if device in cluster.withheld and (name if device in cluster.served else state.devices[device].uses) in lacks:
            cluster.withheld[device] = Version(0, 0)


def former_cluster(state: State, device: str) -> str | None:
    """The live cluster whose release served this device last."""
    live = ((name, each) for name, each in state.clusters.items() if not each.ended)
    seen = {name: each.served[device] for name, each in live if device in each.served and device not in each.waiting}
    return max(seen, key=seen.__getitem__, default=None)


def forget_former_clusters(state: State, device: str, retired: Cluster) -> None:
    """It comes to those that it had left as a guest, and so compares their releases with the retired one's."""
    pulls, night = state.devices[device].pulls, state.round
    for name, cluster in state.clusters.items():
        was_elsewhere = bool(pulls) and not night.open and name not in pulls and cluster is not retired
        if device in cluster.served and (was_elsewhere or cluster.served[device] < retired.served.get(device, 0)):
            cluster.left[device] = cluster.served.pop(device)


def kept_by(state: State, device: str, name: str) -> Version:
    """A newcomer has only the base model, whatever it was compared with."""
    cluster = state.clusters[name]
    assert cluster.measuring
    has_one = device in cluster.served or device in cluster.measuring.guests or state.devices[device].uses == name
    return cluster.compared_on(device) if has_one else Version(0, 0)


def _serve(state: State, cluster: Cluster, devices: Collection[str]) -> None:
    cluster.served.update({each: state.round.number for each in devices if not state.devices[each].revoked})


def _move(state: State, name: str, takes_newcomers: bool = True) -> None:
    cluster = state.clusters[name]
    for each, device in state.devices.items():
        is_accepted = (takes_newcomers and not device.uses) or (each in cluster.served and each not in cluster.waiting)
        if device.cluster == name and is_accepted and each not in cluster.withheld:
            device.uses = name
