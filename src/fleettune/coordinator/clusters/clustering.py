"""What a check-in needs to know of the clusters: their centres, the device's cluster, and why a stray must wait.

A *stray* is a device whose next examples may fit no cluster. Before there are any clusters, every device is one.
"""

from itertools import islice

from fleettune.coordinator.clusters.proposing import quorum
from fleettune.coordinator.clusters.stored_centres import CentreCache
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.state import Device, State
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused

FEWEST_TO_DISCOVER = 40
"""In a smaller fleet, a task's fingerprints are too few to rise above their noise (journal/declared-tasks.md)."""
STRAY_WAIT_S, STRAY_CALLS_PER_S = 0.5, 10_000
HEARING_WAIT_S, LONGEST_STRAY_WAIT_S = 0.05, 5.0

FOR_CENSUS = "a census of the fleet, which may found a cluster for its work"
FOR_FOUNDERS = "more devices with its work, which is like no cluster's"


def is_small(state: State) -> bool:
    enrolled = (each for each in state.devices.values() if not each.revoked)
    return len(list(islice(enrolled, FEWEST_TO_DISCOVER))) < FEWEST_TO_DISCOVER


def must_declare(state: State, discover_tasks: bool | None) -> bool:
    """Whether only the operator founds clusters, so that work which fits none waits for its name."""
    return discover_tasks is None and is_small(state)


def takes_census(state: State, discover_tasks: bool | None) -> bool:
    return not is_small(state) if discover_tasks is None else discover_tasks


def is_checking(state: State) -> bool:
    """Whether the census under way is a check. If a task is declared meanwhile, it goes on as an ordinary one."""
    return state.is_checking and not state.centres


def centres_message(state: State, any_labels: bool = False) -> pb.Centres:
    """With `any_labels`, clusters that are not declared take work on every night as on their first."""
    names, centres = zip(*state.all_centres, strict=True) if state.all_centres else ((), ())
    heirs = {each.label: state.heir(name) for name, each in state.clusters.items() if each.label}
    labels = {label: name for label, name in heirs.items() if name in state.centres}
    released = [name for name in state.centres if state.clusters[name].released.weights]
    founded_at = {name: each.founded_at for name, each in state.clusters.items() if state.heir(name) in state.centres}
    owned = enumerate(centres[: len(centres) - len(state.proposed)])
    groups = {each.centres[0]: each.groups for each in state.clusters.values() if each.groups}
    return pb.Centres(
        grouping=state.grouping,
        centres=centres,
        clusters=names,
        labels=labels,
        released=released,
        founded_at=founded_at,
        is_check=is_checking(state),
        checked=[name for name in state.centres if state.clusters[name].check],
        heirs={name: state.heir(name) for name in founded_at if name not in state.centres},
        answer_sets=_answer_sets(state, any_labels),
        groups=[pb.GroupCentres(centre=at, centres=groups[each]) for at, each in owned if each in groups],
    )


def _answer_sets(state: State, any_labels: bool) -> list[pb.AnswerSet]:
    """A cluster also has those of the tasks retired into it."""
    sets = []
    for name, cluster in state.clusters.items():
        if state.heir(name) not in state.centres:
            continue
        known = pb.AnswerSet(cluster=state.heir(name), source=name)
        if declared := cluster.answer_set:
            kind = pb.AnswerSet.Kind.Value(declared.kind.upper())
            known.MergeFrom(pb.AnswerSet(kind=kind, hashes=declared.hashes, copied_share=declared.copied_share))
        elif any_labels or (not cluster.ended and cluster.first_chosen_in in (None, state.round.number)):
            known.kind = pb.AnswerSet.FIRST_NIGHT
        sets.append(known)
    return sets


def centres_for(
    request: pb.CheckInRequest, state: State, cache: CentreCache, settings: Settings
) -> pb.CheckInReply | None:
    """The centres to send to a device that chooses its cluster, unless it has chosen among these."""
    if not request.HasField("grouping") or request.grouping == state.grouping:
        return None
    if not cache.has_proposed(state):
        return pb.CheckInReply(call_again_s=STRAY_WAIT_S)
    any_labels = settings.any_labels or settings.discover_tasks is False
    return pb.CheckInReply(centres=centres_message(cache.restored(state), any_labels))


def cluster_for(request: pb.CheckInRequest, state: State, last: str | None = None) -> str | None:
    """The device's own choice, or the cluster nearest to its fingerprint. None if its work is surely no cluster's.

    One that says nothing of its examples stays in its `last` cluster, or takes the only one.
    """
    if request.is_surely_stray:
        return None
    if request.cluster in state.centres:
        return request.cluster
    if not (state.centres and request.fingerprint):
        return None
    if request.fingerprint == wire.BLANK and len(state.centres) > 1:
        return last if last in state.centres and not (state.is_private or request.has_no_votes) else None
    names, centres = zip(*(each for each in state.all_centres if each[0]), strict=True)
    mean_1D = wire.decode([request.fingerprint]).means_ND
    return names[wire.nearest(mean_1D, wire.decode_centres(centres), wire.blurs(centres))[0]]


def require_cluster(request: pb.CheckInRequest, cluster: str | None, state: State) -> None:
    """Refuses examples that have done their waiting and have no cluster."""
    if request.is_surely_stray:
        why = "its work fits no task, and waits until the operator declares it with `fleettune task`"
        raise Refused(Reason.FITS_NO_CLUSTER, why)
    if state.centres and not cluster and state.is_private:
        why = "with privacy.epsilon and several clusters, examples must name one of the tasks of `fleettune task`"
        raise Refused(Reason.FITS_NO_CLUSTER, why)
    if state.centres and not cluster:
        why = "it has too few examples to choose a cluster without giving them away: add more, or name their task"
        raise Refused(Reason.TOO_FEW_EXAMPLES, why)


def awaits_census(state: State, device: Device) -> bool:
    return device.stray_since > max(state.counted, state.round.opened_in) and not device.revoked


def is_census_due(state: State) -> bool:
    return state.latest_stray > max(state.counted, state.round.opened_in)


def is_first_call(request: pb.CheckInRequest, device: Device) -> bool:
    """Whether it asks for a census for these examples, and none has heard it."""
    return request.is_stray and (device.has_missed_census or not request.has_waited)


def why_wait(
    request: pb.CheckInRequest, device: Device, state: State, may_founders_come: bool, now: float
) -> str | None:
    """What its next examples must wait for, if anything. No wait outlasts the time in which they could be trained."""
    if request.backlog.total == request.backlog.position or now >= state.round.last_call:
        return None
    if not state.centres or is_first_call(request, device) or (request.is_stray and awaits_census(state, device)):
        return FOR_CENSUS
    may_be_founded = request.is_stray and request.is_surely_stray  # one that only lacks a task's labels asks for none
    return FOR_FOUNDERS if may_be_founded and (may_founders_come or is_census_due(state)) else None


def may_founders_come(state: State, census: FleetCensus, close_at_share: float) -> bool:
    """Whether the round stays open for enough devices to found a cluster with the strays."""
    if census.round != state.round.number:
        return True
    others = census.unfinished - census.strays
    return census.unfinished >= quorum(census.enrolled) and 1 - others / census.enrolled < close_at_share


def wait(state: State, why: str, now: float) -> pb.CheckInReply:
    wait_s = STRAY_WAIT_S + len(state.devices) / STRAY_CALLS_PER_S
    if why == FOR_FOUNDERS:  # this may last most of the night
        wait_s = max(wait_s, min((now - state.round.opened_at) / 100, LONGEST_STRAY_WAIT_S))
    elif state.proposed:  # the census is under way, and ends as soon as the last stray has been heard
        wait_s = min(wait_s, HEARING_WAIT_S + 10 * len(state.devices) / STRAY_CALLS_PER_S)
    return pb.CheckInReply(stray_wait_s=wait_s, why=why)
