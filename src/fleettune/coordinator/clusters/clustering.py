"""Tells devices of the clusters' centres, and places a device that cannot choose among them. Pure functions."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from fleettune.coordinator.clusters.proposing import quorum
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger.state import State
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import TELLING, decode, decode_centres

Centres = Mapping[str, Sequence[bytes]]
"""Each cluster's centres."""

ODDS = 1000
"""How much likelier a fingerprint must be in one cluster than in any other, to place a device."""
STRAY_WAIT_S, STRAY_CALLS_PER_S = 0.5, 10_000
LONGEST_STRAY_WAIT_S = 5.0


def cluster_for(request: pb.CheckInRequest, centres: Centres, last: str | None) -> str | None:
    """The device's own choice, or what its fingerprint shows beyond doubt, or where it was, or the only one.

    It is left to wait if it has too few examples, or if they are surely no cluster's.
    """
    if request.is_surely_stray:
        return None
    if request.cluster in centres:
        return request.cluster
    if not centres or not request.fingerprint:
        return None
    if len(centres) == 1:
        return next(iter(centres))
    point = decode([request.fingerprint])
    (least, likeliest), (second, _), *_ = sorted(
        (np.sum(((decode_centres(own) - point.means_ND) / point.noise_ND) ** 2, axis=1).min() / 2, name)
        for name, own in centres.items()
    )
    if second - least > math.log(ODDS) or not has_too_few_to_tell(request):
        return likeliest
    return last if last in centres and not request.is_other_work else None


def has_too_few_to_tell(request: pb.CheckInRequest) -> bool:
    return not request.cluster and request.backlog.total - request.backlog.position < TELLING


def centres_for(request: pb.CheckInRequest, state: State) -> pb.CheckInReply | None:
    """The centres to send to a device that chooses its cluster, unless it has chosen among these."""
    is_stale = request.HasField("grouping") and request.grouping != state.grouping
    return pb.CheckInReply(centres=centres_message(state)) if is_stale else None


def may_founders_come(state: State, census: FleetCensus, close_at_share: float) -> bool:
    """Whether the round awaits enough devices to found a cluster with the strays. Any may yet come to such work."""
    if census.round != state.round.number:
        return True
    others = census.unfinished - census.strays
    return census.unfinished >= quorum(census.enrolled) and 1 - others / census.enrolled < close_at_share


def wait_for_founding(state: State, others_are_coming: bool, now: float) -> pb.CheckInReply:
    """The wait of a device that fits no cluster. One may be founded soon, and a leg can be a whole night."""
    wait_s = STRAY_WAIT_S + len(state.devices) / STRAY_CALLS_PER_S
    if others_are_coming:  # this may last all night
        wait_s = max(wait_s, min((now - state.round.opened_at) / 100, LONGEST_STRAY_WAIT_S))
    return pb.CheckInReply(stray_wait_s=wait_s, others_are_coming=others_are_coming)


def centres_message(state: State) -> pb.Centres:
    names, centres = zip(*state.all_centres, strict=True) if state.all_centres else ((), ())
    labels = {label: name for name in state.centres if (label := state.clusters[name].label)}
    return pb.Centres(grouping=state.grouping, centres=centres, clusters=names, labels=labels)
