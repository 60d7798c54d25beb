"""Who measures a night's last version, and against what. A release's devices vouch for the next, idle ones too."""

import hashlib
from collections import Counter
from collections.abc import Collection

from fleettune.ledger.release_state import Measuring
from fleettune.ledger.state import Cluster, State, Version
from fleettune.wire.refusals import Reason

PANEL_SIZE = 256
"""About so many devices of each cluster are drawn. More would cost a large fleet time, and tell it nothing new."""
REMEMBERED_ROUNDS = 7
"""A device that has been silent or elsewhere for longer is a witness no more."""


def is_drawn(secret: int, device: str, among: Collection[str]) -> bool:
    """No device knows the round's secret, so none can pick a name that will be drawn."""
    if device not in among:
        return False
    lot = int.from_bytes(hashlib.blake2b(f"{secret} {device}".encode(), digest_size=4).digest()) / 2**32
    return lot * len(among) < PANEL_SIZE


def may_be_asked(state: State, device: str, name: str) -> bool:
    cluster, secret = state.clusters[name], state.round.secret
    is_in_panel = is_drawn(secret, device, cluster.served) or is_drawn(secret, device, cluster.unreviewed)
    return is_in_panel or (device in cluster.unreviewed and _awaits_release(state, device, name))


def _awaits_release(state: State, device: str, name: str) -> bool:
    """Whether it takes its own measurement to get that cluster's. Among thousands it would seldom be drawn."""
    cluster, own = state.clusters[name], state.devices[device]
    is_mover = own.uses not in (None, name) and (own.cluster == name or device not in cluster.served)
    return cluster.has_own_release and (is_mover or device in cluster.withheld or device in cluster.waiting)


def in_use(state: State, cluster: Cluster) -> Version:
    """The version that its devices have. Until a new cluster has its own, that is its parent's."""
    while not cluster.released.number and cluster.parent:
        cluster = state.clusters[cluster.parent]
    return cluster.released


def take_attendance(state: State, name: str) -> None:
    """A device that has moved still relies on this cluster's release, until its new one has its own.

    Silent ones are forgotten only while enough others are present, so that no one device inherits the cluster.
    """
    cluster, night = state.clusters[name], state.round.number
    present = {each for each in cluster.served if state.devices[each].backlog_report} | cluster.unreviewed.keys()
    has_heirs = len(present) >= min(3, len(cluster.served))
    for each, last in list(cluster.served.items()):
        device = state.devices[each]
        if each in cluster.waiting and device.pulls and name not in device.pulls:
            cluster.waiting[each] = False
        if device.backlog_report and (each in cluster.unreviewed or device.uses in (name, None)):
            cluster.served[each] = night
        elif last <= night - REMEMBERED_ROUNDS and (device.backlog_report or has_heirs):
            del cluster.served[each]
    cluster.left = {each: last for each, last in cluster.left.items() if last > night - REMEMBERED_ROUNDS}


def summon(state: State, name: str, most_are_done: bool) -> Measuring:
    cluster, secret = state.clusters[name], state.round.secret
    trainers, home = cluster.unreviewed, _home(state, cluster)

    def measures(each: str) -> bool:
        return bool((report := state.devices[each].backlog_report) and report.measures)

    def is_here(each: str) -> bool:
        return state.devices[each].cluster == name or (each in trainers and measures(each))

    among = cluster.served or trainers
    drawn = [each for each in among if is_drawn(secret, each, among) and not state.devices[each].revoked]
    apart = [each for each in drawn if each in cluster.withheld and is_here(each)]  # they do not use the release
    drawn = [each for each in drawn if each not in cluster.withheld]
    here = [*filter(is_here, drawn)]
    witnesses = here if len(here) > 1 or len(drawn) < 3 or not cluster.served else drawn  # never one for many
    newcomers = [each for each in trainers if each not in among and is_drawn(secret, each, trainers)]
    awaiting = {each for each in trainers if _awaits_release(state, each, name)}
    newcomers += [each for each in trainers if is_drawn(secret, each, awaiting)]
    # If most devices were done at the close, the silent rest are not waited for. Those that have moved to another
    # cluster are compared with the whole fleet, since they may be all that it had.
    asked = [
        each
        for each in dict.fromkeys((*witnesses, *apart, *newcomers))
        if measures(each)
        and not (device := state.devices[each]).revoked
        and device.excuse in (None, Reason.ALLOWANCE_SPENT, Reason.FITS_NO_CLUSTER, Reason.TOO_FEW_EXAMPLES)
        if device.done or device.cluster == name or not most_are_done
    ]
    done = [each for each in asked if state.devices[each].done]
    released = in_use(state, state.clusters[home] if home and not cluster.released.number else cluster)
    has = {
        each: state.clusters[uses].withheld.get(each, released if uses == home else state.clusters[uses].released)
        for each in trainers
        if not state.devices[each].revoked
        if (uses := state.devices[each].uses) and uses != name
    }
    must_guard = cluster.has_own_release and not cluster.served  # its trainers are all that can guard its release
    guests = {each: version for each, version in has.items() if not (must_guard or each in cluster.served)}
    candidate = _candidate(cluster, state.clusters[home] if home else cluster)
    heirs = [each for each in has if each not in guests and state.clusters[state.devices[each].uses or name].ended]
    return Measuring(
        awaited=done if 2 * len(done) >= len(asked) else asked,
        released=released,
        witnesses=witnesses or drawn,
        candidate=candidate,
        home=home,
        examiner=_examiner(state, cluster, home),
        guests=guests,
        retired={} if candidate else {each: has[each] for each in heirs},
    )


def _home(state: State, cluster: Cluster) -> str | None:
    """Of a cluster with no release of its own: the one whose release it would replace on its trainers."""
    if cluster.has_own_release:
        return None
    users = Counter(state.devices[each].uses for each in cluster.unreviewed)
    used = (name for name, _ in users.most_common() if name)
    return next((name for name in used if _has_left(users[name], state.clusters[name], cluster)), None)


def _examiner(state: State, cluster: Cluster, home: str | None) -> str | None:
    """A device that does several tasks may have spoilt any of them. A name is the operator's word that this is none."""
    if cluster.has_own_release or cluster.label or cluster.evaluation_set:
        return None
    shared = {name: len(other.served.keys() & cluster.unreviewed) for name, other in state.clusters.items()}
    left = [name for name in state.centres if _has_left(shared[name], state.clusters[name], cluster)]
    return next((name for name in (home, *left) if name and state.clusters[name].evaluation_set), None)


def _has_left(devices: int, old: Cluster, new: Cluster) -> bool:
    """Whether so many are half of the new cluster, or, being more than one, half of the old."""
    return 2 * devices >= min(len(new.unreviewed), max(4, len(old.served)))


def _candidate(cluster: Cluster, home: Cluster) -> Version | None:
    """Of the latest night that these devices trained, whether here or in the cluster that they came from."""
    last = max(cluster, home, key=lambda each: each.reviews[-1].round if each.reviews else 0)
    if not last.is_unreleased or (waiting := last.reviews[-1].weights) == cluster.head.weights:
        return None
    return next((each for each in last.kept.values() if each.weights == waiting), None)
