"""The rules by which a night's last version is measured, and then released or held. Each returns a reason, or None.

The verdict itself is a coordinator's. These rules see that it is about the right weights, that it is given once, that a
device has one vote, and that no night builds on a held version.
"""

from collections import Counter

from msgspec.structs import replace

from fleettune.ledger import lineage, serving, tails, witnesses
from fleettune.ledger.records import NameCluster
from fleettune.ledger.release_records import (
    AboutReleases,
    CutTail,
    EvaluationSet,
    Measurement,
    Release,
    Reviewed,
    Rollback,
)
from fleettune.ledger.review import Review
from fleettune.ledger.state import Cluster, State, Version

KEPT_REVIEWS = 30


def apply(state: State, record: AboutReleases) -> str | None:
    match record:
        case Rollback():
            return roll_back(state, record)
        case Measurement():
            return measure(state, record)
        case CutTail():
            return cut_tail(state, record)
        case Reviewed():
            return review(state, record.review)
        case Release():
            return overrule(state, record)
        case EvaluationSet():
            return set_evaluation(state, record)


def begin_round(state: State, secret: int) -> None:
    state.round.secret = secret
    for name, cluster in state.clusters.items():
        cluster.measuring, cluster.tail = None, tails.at_opening(state, name)


def count_work(cluster: Cluster, device: str, examples: int) -> None:
    cluster.unreviewed[device] = cluster.unreviewed.get(device, 0) + examples


def begin_measuring(state: State) -> None:
    """Called as a round closes."""
    highest = max((device.highest_version for device in state.devices.values()), default=0)
    most_are_done = 2 * sum(device.done for device in state.devices.values()) > len(state.devices)
    fetched = state.highest_release
    for name, cluster in state.clusters.items():
        witnesses.take_attendance(state, name)
        if cluster.unreviewed and not cluster.ended:
            cluster.measuring, cluster.spare = witnesses.summon(state, name, most_are_done), None
            tails.at_close(cluster)
            # A device that went on to another cluster may fetch this one too.
            if cluster.head.number < max(highest, fetched):
                cluster.head = cluster.kept[state.round.number] = replace(cluster.head, number=state.number)
        elif _is_out_of_reach(state, name, highest):
            _renumber_release(state, cluster)


def strike_off(state: State, device: str) -> None:
    """A revoked device's vote is not counted, and not waited for."""
    for cluster in state.clusters.values():
        for devices in (cluster.served, cluster.withheld, cluster.waiting):
            devices.pop(device, None)
        if measuring := cluster.measuring:
            measuring.awaited = [each for each in measuring.awaited if each != device]
            measuring.witnesses = [each for each in measuring.witnesses if each != device]
            measuring.guests.pop(device, None)
            measuring.reports = [(at, report) for at, report in measuring.reports if report.device != device]


def offer_again(state: State, name: str) -> None:
    """A device that joins again has forgotten the releases that it fetched, and none may come under a lower number.

    All get the same new number, so that none shuts out another, and the next device to join changes nothing.
    """
    device, released_at = state.devices[name], state.released_at
    wanted = [cluster for each, cluster in state.clusters.items() if not cluster.ended or each == device.uses]
    wanted = [each for each in wanted if not each.measuring]  # their verdicts bring new numbers
    if any(0 < each.released.number < max(device.highest_version, state.highest_release) for each in wanted):
        for cluster in wanted:
            _renumber_release(state, cluster)
    state.released_at = released_at  # no weights are new, so no device's turn is put off


def measure(state: State, record: Measurement) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or cluster.measuring is None or not _is_last(state, cluster, record):
        return "that version is not being measured"
    if record.device not in cluster.measuring.awaited:
        return "the device is not awaited"
    cluster.measuring.awaited.remove(record.device)
    cluster.measuring.reports.append((state.time, record))
    if not (record.nights or cluster.served) and state.devices[record.device].cluster != record.cluster:
        passed = record.device  # it only passed through, on its way to its own cluster
        cluster.measuring.witnesses = [each for each in cluster.measuring.witnesses if each != passed]
    return None


def cut_tail(state: State, record: CutTail) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or not (cluster.measuring and cluster.tail and _is_last(state, cluster, record)):
        return "that version is not being measured, or has no tail"
    tails.cut(state, record.cluster, record.why)
    return None


def review(state: State, record: Review) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or cluster.measuring is None or not _is_last(state, cluster, record):
        return "that version is not being measured"
    used = cluster.measuring.released if cluster.measuring.home else witnesses.in_use(state, cluster)
    if record.scores and not cluster.has_own_release:  # a task's evaluation set follows its devices
        cluster.evaluation_set = cluster.evaluation_set or record.scores.evaluation_set
    serving.hand_out(state, record := replace(record, cut_back_to=cluster.measuring.cut_back_to))
    carried = Counter[str]()
    for saved in cluster.pending.values():
        carried[saved.device] += saved.update.work.examples
    if record.outcome == "held":
        why = f"version {record.version} was held"
        set_aside = lineage.begin(state, record.cluster, witnesses.in_use(state, cluster), why)
        record = replace(record, set_aside=set_aside)
    if record.outcome != "unmeasured":
        cluster.unreviewed = dict(carried)
        if record.is_release or cluster.has_own_release:
            _release_head(state, cluster)
    else:
        _renumber_release(state, cluster)
    if not (record.outcome == "unmeasured" and record.is_unheard):
        cluster.tail = None
    cluster.measuring, cluster.is_chosen_by_hand = None, False
    cluster.reviews = [*cluster.reviews, replace(record, strays=[])][-KEPT_REVIEWS:]
    if cluster.has_own_release:
        return None
    if any(each.is_base_better for each in cluster.reviews):
        cluster.released, cluster.stands_in = Version(0, 0), False
    else:
        _stand_in(state, cluster, used)
    return None


def overrule(state: State, record: Release) -> str | None:
    cluster = state.clusters.get(record.cluster)
    if cluster and cluster.cut_off and cluster.cut_off.number == record.version:
        return _release_with_tail(state, record.cluster, cluster.cut_off)
    if cluster and not cluster.is_unreleased and (cluster.withheld or cluster.waiting):
        serving.hand_to_all(state, record.cluster)
        _renumber_release(state, cluster)
        return None
    if cluster is None or not cluster.is_unreleased or (latest := cluster.reviews[-1]).version != record.version:
        return f"version {record.version} is not waiting to be released"
    if (version := next((each for each in cluster.versions if each.weights == latest.weights), None)) is None:
        return f"version {record.version} is no longer kept"
    if refusal := _has_trained_since(state, cluster):
        return refusal
    lineage.begin(state, record.cluster, version, f"the operator released version {record.version}")
    cluster.reviews[-1] = replace(latest, outcome="overruled", set_aside=0)
    serving.hand_to_all(state, record.cluster)
    _release_head(state, cluster)
    return None


def _has_trained_since(state: State, cluster: Cluster) -> str | None:
    if cluster.measuring or (state.round.open and cluster.unreviewed):
        return f"that would throw away what round {state.round.number} has trained, which has had no verdict yet"
    if later := [each.round for each in cluster.stints if each.examples and each.round > cluster.reviews[-1].round]:
        return f"that would throw away what round {later[-1]} has trained, which has had no verdict"
    return None


def _release_with_tail(state: State, name: str, version: Version) -> str | None:
    """The verdict on the version without it stands, so that a rollback can still go there unless it was held."""
    if refusal := _has_trained_since(state, cluster := state.clusters[name]):
        return refusal
    latest, why = cluster.reviews[-1], f"version {version.number} has the tail that was cut off"
    lineage.begin(state, name, version, f"the operator released version {version.number}")
    cluster.spare, cluster.kept[latest.round] = cluster.kept.get(latest.round), cluster.head
    about = name, latest.round, cluster.head.number, version.weights
    overruled = Review(*about, "overruled", why, 0, {}, may_be_spoilt=latest.may_be_spoilt)
    cluster.reviews[-1:] = replace(latest, set_aside=0), overruled
    serving.hand_to_all(state, name)
    _release_head(state, cluster)
    return None


def roll_back(state: State, record: Rollback) -> str | None:
    """The operator's verdict on every night since. Of other clusters it touches only what they have borrowed of it."""
    if (cluster := state.clusters.get(record.cluster)) is None:
        return "there is no such cluster"
    if (target := next((each for each in cluster.versions if each.number == record.version), None)) is None:
        return f"version {record.version} of {record.cluster} is not kept"
    if (verdict := cluster.review_of(target)) and verdict.outcome == "held":
        return f"version {record.version} was held, and a rollback does not release it"
    if target == cluster.spare:
        if not verdict:
            return f"version {record.version} has a tail that was cut off, and a rollback does not release it"
        cluster.kept[verdict.round] = target
    lineage.begin(state, record.cluster, target, f"{record.cluster} was rolled back to version {target.number}", _all)
    for index, each in enumerate(cluster.reviews):
        if each is verdict:
            cluster.reviews[index] = each if each.is_release else replace(each, outcome="overruled")
        elif each.version > (verdict.version if verdict else _first_number(cluster, target)) and each.outcome != "held":
            cluster.reviews[index] = replace(each, outcome="withdrawn")
    cluster.unreviewed, cluster.is_chosen_by_hand, cluster.spare = {}, True, None
    withdrawn = {each.weights for each in cluster.reviews if each.outcome == "withdrawn"}
    serving.withhold_as_before(cluster, verdict.withheld if verdict else [], {target.weights, *withdrawn})
    if verdict:  # the next verdict takes these over from the latest
        better_off = {*cluster.reviews[-1].better_off, *(cluster.withheld.keys() & verdict.better_off)}
        cluster.reviews[-1] = replace(cluster.reviews[-1], better_off=sorted(better_off))
    for other in (each for each in state.clusters.values() if each is not cluster):
        if other.stands_in and other.released.weights in withdrawn:
            _stand_in(state, other, target)
        if measuring := other.measuring:
            if measuring.released.weights in withdrawn and not other.has_own_release:
                measuring.released = target
            measuring.guests |= {each: target for each, had in measuring.guests.items() if had.weights in withdrawn}
    _release_head(state, cluster)
    return None


def _first_number(cluster: Cluster, version: Version) -> int:
    return min(each.number for each in (version, *cluster.kept.values()) if each.weights == version.weights)


def set_evaluation(state: State, record: EvaluationSet) -> str | None:
    if (cluster := state.clusters.get(record.cluster)) is None:
        return "there is no such cluster"
    heirs = [each for each in state.clusters.values() if each.parent and not each.label and each.evaluation_set]
    for each in [cluster, *(heir for heir in heirs if heir.evaluation_set == cluster.evaluation_set)]:
        each.evaluation_set = record.examples
    return None


def _all(_: object) -> bool:
    return True


def _release_head(state: State, cluster: Cluster) -> None:
    cluster.stands_in &= cluster.head.weights == cluster.released.weights
    is_overtaken = cluster.head.number < cluster.released.number  # as a stand-in's is by its lender's rollback
    cluster.release(replace(cluster.head, number=state.number) if is_overtaken else cluster.head)
    cluster.measuring, cluster.tail, state.released_at = None, None, state.time


def _is_out_of_reach(state: State, name: str, highest: int) -> bool:
    """Whether a device may have missed its release, and has since had a later version of another task."""
    cluster = state.clusters[name]
    if cluster.ended and not cluster.is_chosen_by_hand:
        return any(
            each.uses == name and cluster.released.number < each.highest_version for each in state.devices.values()
        )
    return cluster.released.number < max(highest, state.highest_release)


def _renumber_release(state: State, cluster: Cluster) -> None:
    """A device that has trained since may not fetch it under its old number, and would keep what it had."""
    if cluster.released.number:
        is_head = cluster.released == cluster.head
        cluster.release(replace(cluster.released, number=state.number))
        state.released_at = state.time
        cluster.head = cluster.released if is_head else cluster.head


def _stand_in(state: State, cluster: Cluster, used: Version) -> None:
    """Serves what a new cluster's devices were using, under a number that they may fetch."""
    is_held = cluster.head.number == state.number
    is_number_free = not is_held or cluster.head.weights == used.weights  # a number names one set of weights
    if (used.weights or cluster.stands_in) and is_number_free:
        cluster.release(cluster.head if is_held else replace(used, number=state.number))
        cluster.stands_in, state.released_at = True, state.time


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


def _is_last(state: State, cluster: Cluster, record: Measurement | CutTail | Review) -> bool:
    return (record.round, record.weights) == (state.round.number, cluster.head.weights) and not state.is_unfinished(
        cluster
    )
