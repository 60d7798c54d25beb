"""Which devices vote on a night's last version, and on which of their held-back examples."""

from collections.abc import Collection

from fleettune.ledger.release_state import Measuring, lot
from fleettune.ledger.state import Cluster, Device, State
from fleettune.wire.refusals import Reason

PANEL_SIZE = 256
"""About so many of a cluster's trainers are drawn, and as many of its voters. More would tell it nothing new."""
_CAN_MEASURE = (
    None,
    Reason.NO_COMPANY,
    Reason.TOO_LATE,
    Reason.ALLOWANCE_SPENT,
    Reason.FITS_NO_CLUSTER,
    Reason.TOO_FEW_EXAMPLES,
)


def is_drawn(secret: int, device: str, among: Collection[str]) -> bool:
    """No device knows the round's secret, so none can pick a name that will be drawn."""
    return device in among and lot(secret, device) * len(among) < PANEL_SIZE


def may_be_asked(state: State, device: str, cluster: Cluster) -> bool:
    """While the round is open. The chance only falls, so a device that leaves on a no will not be missed."""
    is_among = any(is_drawn(state.round.secret, device, among) for among in (cluster.voters, cluster.unreviewed))
    return is_among and _may_vote(state.devices[device])


def draw(state: State, name: str) -> Measuring:
    """Draws a cluster's panel as a round closes. Those of it that have taken part in the round are awaited."""
    cluster, devices = state.clusters[name], state.devices

    def drawn(among: Collection[str]) -> list[str]:
        return [each for each in among if is_drawn(state.round.secret, each, among) and _may_vote(devices[each])]

    since = min((each.round for each in cluster.trusted_reviews), default=state.round.number)
    trainers = drawn(cluster.unreviewed)
    voters = [each for each in drawn(cluster.voters) if cluster.voters[each] >= since]
    awaited = [
        each
        for each in dict.fromkeys((*voters, *trainers))
        if devices[each].backlog_report and devices[each].excuse in _CAN_MEASURE and not devices[each].pause
    ]
    return Measuring(trainers, voters, awaited)


def _may_vote(device: Device) -> bool:
    """One that is switched off or has run out of bytes is drawn too, and counts against the quorum."""
    said = device.backlog_report
    return not device.revoked and (said is None or said.measures or device.excuse not in _CAN_MEASURE)
