"""The rules by which a night's last version is measured, and then released or held. Each returns a reason, or None.

The verdict itself is a coordinator's. These rules see that it is about the right weights, that it is given once, that a
device has one vote, that no night builds on a held version, and that what a cluster offers only rises in number.
"""

import math
from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from fleettune.ledger import lineage, panel, stints
from fleettune.ledger import release_records as r
from fleettune.ledger.records import AnswerSet, NameCluster
from fleettune.ledger.release_state import Trial, lot
from fleettune.ledger.review import Review
from fleettune.ledger.state import Cluster, State
from fleettune.ledger.version import Version
from fleettune.wire.calls import FOLLOWED_NIGHTS

KEPT_REVIEWS = 30
KEPT_FORMER_RELEASES = 16
"""A device whose adapter is not among them compares a release with the base model."""


def apply(state: State, record: r.AboutReleases) -> str | None:
    if isinstance(record, r.Holdings):
        return _note_holdings(state, record)
    name = record.review.cluster if isinstance(record, r.Reviewed) else record.cluster
    if (cluster := state.clusters.get(name)) is None:
        return "there is no such cluster"
    match record:
        case r.VoterTicket() | r.Measurement():
            return _hear_voter(state, cluster, record)
        case r.Reviewed():
            return _review(state, cluster, record.review)
        case r.Release():
            if not (why_not := _release_by_hand(state, cluster, record)):
                cluster.is_released_by_hand, cluster.commanded_in = True, state.number
            return why_not
        case r.Rollback():
            return _roll_back(state, cluster, record)
        case r.Reissue():
            return _reissue(state, cluster, record.version)
        case r.EvaluationSet():
            cluster.evaluation_set, cluster.has_lost_evaluation_set = record.examples, False
            return None


def roll_back_again(state: State, record: r.Rollback) -> None:
    """In a restore. A target that the backup has as held was released since, or the rollback would have failed."""
    if (cluster := state.clusters.get(record.cluster)) is None:
        return
    review = cluster.review_of(target) if (target := _kept(cluster, record.version)) else None
    if review and review.outcome == "held":
        overruled = replace(review, outcome="overruled", set_aside=0, is_change=True, drift=0.0)
        cluster.reviews[cluster.reviews.index(review)] = overruled
    _roll_back(state, cluster, record)


def latest_command(state: State) -> int:
    """Rises with each release by hand, rollback, restore and rebase, so it tells a device to look at its adapters."""
    return max([state.era, *(cluster.commanded_in for cluster in state.clusters.values())])


def is_withdrawn(state: State, sha256: str) -> bool:
    """In any cluster, since a retired one's devices have its heir's weights."""
    return any(weights[-64:] == sha256 for cluster in state.clusters.values() for weights in cluster.withdrawn)


def is_undone(cluster: Cluster, sha256: str, since_sha256: str) -> bool:
    """Whether the release is known to have none of the nights that led from the earlier weights to these."""
    made = {"": 0} | {each.weights[-64:]: each.version for each in cluster.reviews}
    if not made.get(since_sha256, math.inf) < made.get(sha256, 0):
        return False
    behind = set[str]().union(*(stints.weights_behind(cluster, each.weights) for each in cluster.offers))
    between = (each for each in cluster.reviews if made[since_sha256] < each.version <= made[sha256])
    return all(each.outcome in ("withdrawn", "held") and each.weights not in behind for each in between)


def followers(state: State, name: str) -> list[str]:
    """The devices that fetch this cluster's releases, though they may be in another."""
    cluster = state.clusters[name]
    recent = {each for each, night in cluster.voters.items() if night > state.round.number - FOLLOWED_NIGHTS}
    return [
        each
        for each, device in state.devices.items()
        if not device.revoked
        if each in recent or name in (device.cluster, *device.adapters, *device.pulls, *device.earlier_clusters)
    ]


def begin_round(state: State, secret: int) -> None:
    state.round.secret = secret
    for cluster in state.clusters.values():
        cluster.measuring = None


def count_work(cluster: Cluster, device: str, examples: int) -> None:
    cluster.unreviewed[device] = cluster.unreviewed.get(device, 0) + examples


def begin_measuring(state: State) -> None:
    """Called as a round closes."""
    devices = [device for device in state.devices.values() if not device.revoked]
    highest = max([state.highest_release, *(device.highest_version for device in devices)])
    holders = Counter(holding.sha256 for device in devices for holding in device.adapters.values())
    for name, cluster in state.clusters.items():
        in_use = [each for each in cluster.former_releases if each.sha256 in holders]
        cluster.former_releases = sorted(in_use, key=lambda each: holders[each.sha256])[-KEPT_FORMER_RELEASES:]
        is_new = cluster.head.weights != cluster.baseline.weights or state.is_unfinished(cluster)
        if cluster.unreviewed and is_new and not cluster.ended:
            cluster.measuring = panel.draw(state, name)
            if cluster.head.number < highest:  # or its release would be reissued at once
                cluster.head = cluster.kept[state.round.number] = replace(cluster.head, number=state.number)


def strike_off(state: State, device: str) -> None:
    """A revoked device's vote is not counted, and not waited for."""
    for cluster in state.clusters.values():
        cluster.voters.pop(device, None)
        if measuring := cluster.measuring:
            for names in (measuring.trainers, measuring.voters, measuring.awaited):
                names[:] = [each for each in names if each != device]
            measuring.reports = [each for each in measuring.reports if each.device != device]


def name_cluster(state: State, record: NameCluster) -> str | None:
    """A name passes from a cluster that has ended to the one that does its task now."""
    if (cluster := state.clusters.get(record.cluster)) is None:
        return "there is no such cluster"
    for name, other in state.clusters.items():
        if other.label == record.label and other is not cluster:
            if not other.ended:
                return f"{name} is called {record.label}"
            other.label = ""
    cluster.former_labels = tuple(sorted({*cluster.former_labels, cluster.label} - {"", record.label}))
    cluster.label = record.label
    if record.takes_any_answer:
        cluster.answer_set = AnswerSet("any")
    state.grouping += 1
    return None


def _note_holdings(state: State, record: r.Holdings) -> str | None:
    if (device := state.devices.get(record.device)) is None or device.revoked:
        return "the device is not enrolled"
    device.adapters = {name: holding for name, holding in record.adapters.items() if name in state.clusters}
    device.spending = device.spending.after(record.spending, state.round.number)
    return None


def _is_being_measured(state: State, cluster: Cluster, record: r.VoterTicket | r.Measurement | Review) -> bool:
    is_last = (record.round, record.weights) == (state.round.number, cluster.head.weights)
    return is_last and not state.is_unfinished(cluster)


def _hear_voter(state: State, cluster: Cluster, record: r.VoterTicket | r.Measurement) -> str | None:
    if not (cluster.measuring and _is_being_measured(state, cluster, record)):
        return "that version is not being measured"
    if record.device not in cluster.measuring.awaited:
        return "the device is not awaited"
    cluster.measuring.tickets.setdefault(record.device, state.time)
    if isinstance(record, r.Measurement):
        cluster.measuring.awaited.remove(record.device)
        cluster.measuring.reports.append(record)
    return None


def _review(state: State, cluster: Cluster, review: Review) -> str | None:
    if not (cluster.measuring and _is_being_measured(state, cluster, review)):
        return "that version is not being measured"
    if review.outcome == "held":
        why = f"version {review.version} {stints.WAS_HELD}"
        review = replace(review, set_aside=lineage.begin(state, review.cluster, cluster.baseline, why))
        if cluster.candidate:
            cluster.candidate = cluster.head
        elif cluster.released.number:
            cluster.release(cluster.head)
            state.released_at = state.time
    elif review.outcome == "passed":
        cluster.candidate = cluster.head
    elif review.outcome == "released":
        _hand_out(state, cluster, cluster.head)
    cluster.measuring, cluster.is_chosen_by_hand, cluster.ordered_weights = None, False, None
    cluster.reviews = [*cluster.reviews, review][-KEPT_REVIEWS:]
    if review.has_passed:
        _add_voters(state, cluster, cluster.unreviewed, review.round)
    if review.outcome != "unmeasured":
        cluster.unreviewed = {}
        for carried in cluster.pending.values():
            count_work(cluster, carried.device, carried.update.work.examples)
    return None


def _release_by_hand(state: State, cluster: Cluster, record: r.Release) -> str | None:
    """Approves a version that has passed or is unmeasured, overrules a hold, or orders devices to take the release."""
    if (version := _kept(cluster, record.version)) is None:
        return f"version {record.version} is not kept"
    if cluster.measuring:
        return f"round {state.round.number} has had no verdict yet"
    if cluster.released.number and version.weights == cluster.released.weights and record.share >= 1:
        _order(state, cluster, version, candidate=cluster.candidate)
        return None
    review = cluster.review_of(version)
    later = [each for each in cluster.reviews if review and each.round > review.round]
    if review is None or review.outcome not in ("passed", "held", "unmeasured"):
        return f"version {record.version} is not waiting to be released"
    if any(each.has_passed and not (each.outcome == review.outcome == "passed") for each in later):
        return f"a later version than {record.version} has passed"
    if record.share < 1:
        return _begin_trial(state, record, version)
    place = cluster.reviews.index(review)
    if review.outcome == "passed":
        _hand_out(state, cluster, version, None if version.weights == cluster.baseline.weights else cluster.candidate)
        cluster.reviews[place] = replace(review, outcome="released")
        return None
    if later and review.round in cluster.fresh_nights(0):  # the operator has passed over the later unmeasured nights
        if state.round.open:
            return "that would throw away what the open round has trained"
        _roll_back(state, cluster, r.Rollback(record.cluster, record.version))
        version = cluster.head
    elif review.round not in cluster.fresh_nights(0):  # so it is not behind the head
        if cluster.head.weights != cluster.baseline.weights or (state.round.open and cluster.unreviewed):
            return "that would throw away what a later round has trained"
        lineage.begin(state, record.cluster, version, f"the operator released version {record.version}")
    members = [name for name, device in state.devices.items() if device.cluster == record.cluster]
    _add_voters(state, cluster, members, review.round)
    if version.weights == cluster.head.weights and not (state.round.open or cluster.pending):
        cluster.unreviewed = {}
    is_change = review.is_change or review.outcome == "held"
    cluster.reviews[place] = replace(review, outcome="overruled", set_aside=0, is_change=is_change, drift=0.0)
    cluster.is_chosen_by_hand = True
    if review.outcome == "held":
        _order(state, cluster, version)
    else:
        _hand_out(state, cluster, version)
    return None


def _begin_trial(state: State, record: r.Release, version: Version) -> str | None:
    """It goes to at least one device. A larger share has the devices of a smaller one."""
    cluster = state.clusters[record.cluster]
    if cluster.trial and record.share < cluster.trial.share:
        return f"{cluster.trial.share:.1%} of the devices are offered a version already, and only a rollback ends that"
    secret = cluster.trial.secret if cluster.trial else state.number
    lots = sorted((lot(secret, name), name) for name in followers(state, record.cluster))
    had_it = {name for _, name in lots if cluster.trial and cluster.trial.includes(name)}
    more = max(0, math.ceil(round(record.share * len(lots), 6)) - len(had_it))
    drawn = had_it.union([name for _, name in lots if name not in had_it][:more])
    by_lot = {name for each, name in lots if each <= record.share}  # as one that comes later is
    named = {"chosen": tuple(sorted(drawn - by_lot)), "spared": tuple(sorted(by_lot - drawn))}
    trial = Trial(_above_the_offers(state, cluster, version), record.share, secret, highest_lot=record.share, **named)
    cluster.end_trial()
    cluster.trial, state.released_at = trial, state.time
    cluster.withdrawn = [each for each in cluster.withdrawn if each != version.weights]
    return None


def _roll_back(state: State, cluster: Cluster, record: r.Rollback) -> str | None:
    """The operator's verdict on every night since."""
    target = Version(0, 0) if cluster.can_begin_again and not record.version else _kept(cluster, record.version)
    if target is None:
        return f"version {record.version} of {record.cluster} is not kept"
    if (verdict := cluster.review_of(target)) and verdict.outcome == "held":
        return f"version {record.version} was held, and a rollback does not release it"
    stays = bool(cluster.released.number) and target.weights == cluster.released.weights  # as when it ends a trial
    is_order = cluster.imposed == target.weights if stays else record.is_order
    why = f"{record.cluster} was rolled back to version {target.number}"
    shed = (Version(number, 0, weights) for number, weights in cluster.former_numbers.items())
    made_in, offered = cluster.made_in(target), [*cluster.offers, *cluster.former_releases, *shed]
    later = {each.weights for each in offered if cluster.made_in(each) > made_in}
    later -= {each.weights for each in offered if cluster.made_in(each) <= made_in}  # only renumbered since
    lineage.begin(state, record.cluster, target, why, is_muted=lambda _: True)
    beside = _other_branches(cluster, target, offered) if target.weights in ("", *cluster.withdrawn) else set()
    for place, each in enumerate(cluster.reviews):
        if each is verdict:
            cluster.reviews[place] = each if each.outcome == "released" else replace(each, outcome="overruled")
        elif (each.version > made_in or each.weights in beside) and each.outcome != "held":
            cluster.reviews[place] = replace(each, outcome="withdrawn", is_back=False)
    _keep_changes(cluster)
    cluster.unreviewed, cluster.measuring, cluster.is_chosen_by_hand = {}, None, True
    _order(state, cluster, cluster.head)
    unsound = later | beside | {each.weights for each in cluster.reviews if not each.has_passed}
    unsound -= {"", target.weights}
    cluster.withdrawn = sorted({*cluster.withdrawn, *unsound})
    cluster.former_releases = [each for each in cluster.former_releases if each.weights not in unsound]
    cluster.commanded_in = state.number
    cluster.ordered_weights = None  # a rollback brings no device from another cluster
    cluster.imposed = cluster.imposed if is_order else None
    return None


def _other_branches(cluster: Cluster, target: Version, offered: list[Version]) -> set[str]:
    """The weights that the new head does not build on. Where one rollback undoes another, some are older than it."""
    behind = stints.weights_behind(cluster, target.weights)
    made = {each.weights: cluster.made_in(each) for each in offered} | {e.weights: e.version for e in cluster.reviews}
    known_from = min((each.version for each in cluster.reviews if each.weights in behind), default=math.inf)
    if "" in behind:
        known_from = 0
    set_aside = {e.last_weights for e in cluster.stints if e.why_set_aside and e.first_weights != e.last_weights}
    return {weights for weights, number in made.items() if number > known_from or weights in set_aside} - behind


def _keep_changes(cluster: Cluster) -> None:
    """A rollback that undoes another brings back any change of the answers that is behind its target."""
    behind = {each.last_weights for each in cluster.stints if not each.why_set_aside}
    for place, each in enumerate(cluster.reviews):
        if each.is_change and each.outcome == "withdrawn" and each.weights in behind:
            cluster.reviews[place] = replace(each, is_back=True)


def _reissue(state: State, cluster: Cluster, number: int) -> str | None:
    if cluster.trial and cluster.trial.version.number == number:
        cluster.note_former(cluster.trial.version)
        cluster.trial.version = replace(cluster.trial.version, number=state.number)
    elif number and cluster.released.number == number:
        _renumber_release(state, cluster)
    else:
        return f"version {number} is offered no more"
    return None


def _renumber_release(state: State, cluster: Cluster) -> None:
    is_head = cluster.released == cluster.head
    cluster.release(replace(cluster.released, number=state.number))
    if is_head and cluster.head.number != state.number:
        cluster.head = cluster.released


def _hand_out(state: State, cluster: Cluster, version: Version, candidate: Version | None = None) -> None:
    """Offers it to every device. Each takes it if it is no worse on its own examples."""
    if not (cluster.trial and cluster.trial.version.number > cluster.released.number and version in cluster.offers[1:]):
        version = _above_the_offers(state, cluster, version)
    cluster.release(version)
    cluster.end_trial()
    cluster.candidate, cluster.imposed, state.released_at = candidate, None, state.time
    cluster.withdrawn = [each for each in cluster.withdrawn if each != version.weights]


def _order(state: State, cluster: Cluster, version: Version, candidate: Version | None = None) -> None:
    """Offers it to every device, and has even those take it that measure it to be worse."""
    _hand_out(state, cluster, cluster.head if cluster.head.weights == version.weights else version, candidate)
    _renumber_release(state, cluster)
    cluster.ordered_in, cluster.ordered_weights, cluster.imposed = state.number, version.weights, version.weights


def _above_the_offers(state: State, cluster: Cluster, version: Version) -> Version:
    is_above = version.number > max(each.number for each in cluster.offers)
    return version if is_above else replace(version, number=state.number)


def _add_voters(state: State, cluster: Cluster, devices: Collection[str], night: int) -> None:
    voters = cluster.voters | {each: night for each in devices if not state.devices[each].revoked}
    cluster.voters = {each: last for each, last in voters.items() if last >= cluster.reviews[0].round}


def _kept(cluster: Cluster, number: int) -> Version | None:
    return next((each for each in cluster.versions if each.number == number), None)
