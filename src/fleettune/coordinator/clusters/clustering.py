"""Tells devices of the clusters' centres, and places a device that cannot choose among them. Pure functions."""

import math
from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np

from fleettune.ledger.state import State
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import decode, decode_centres

Centres = Mapping[str, Sequence[bytes]]
"""Each cluster's centres."""

LOYALTY = 20
"""How many times likelier a device is to be in its last cluster than that cluster's size alone would make it."""
STRAY_WAIT_S, STRAY_CALLS_PER_S = 0.5, 10_000


def cluster_for(
    request: pb.CheckInRequest, centres: Centres, sizes: Mapping[str, float], last: str | None
) -> str | None:
    """The device's own choice, or else the likeliest: the more noise there is, the more the clusters' sizes decide."""
    names = [name for name, own in centres.items() for _ in own]
    if request.cluster in centres:
        return request.cluster
    if not names or not request.fingerprint:
        return None
    point = decode([request.fingerprint])
    misfits_C = np.sum(((decode_centres(chain(*centres.values())) - point.means_ND) / point.noise_ND) ** 2, axis=1)
    priors_C = [math.log((1 + sizes.get(name, 0)) * (LOYALTY if name == last else 1)) for name in names]
    return names[int(np.argmax(priors_C - misfits_C / 2))]


def centres_for(request: pb.CheckInRequest, state: State) -> pb.CheckInReply | None:
    """The centres to send to a device that chooses its cluster, unless it has chosen among these."""
    is_stale = request.HasField("grouping") and request.grouping != state.grouping
    return pb.CheckInReply(centres=centres_message(state)) if is_stale else None


def wait_for_founding(request: pb.CheckInRequest, state: State, discovers: bool) -> pb.CheckInReply | None:
    """The wait of a device that fits no cluster. One may be founded soon, and a leg can be a whole night."""
    if not (discovers and request.is_stray):
        return None
    return pb.CheckInReply(stray_wait_s=STRAY_WAIT_S + len(state.devices) / STRAY_CALLS_PER_S)


def centres_message(state: State) -> pb.Centres:
    names, centres = zip(*state.all_centres, strict=True) if state.all_centres else ((), ())
    labels = {label: name for name in state.centres if (label := state.clusters[name].label)}
    return pb.Centres(grouping=state.grouping, centres=centres, clusters=names, labels=labels)
