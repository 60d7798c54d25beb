"""The devices whose own examples their cluster's release gets wrong. Their votes are clipped, so nothing else tells."""

from collections.abc import Sequence

import numpy as np

from fleettune.coordinator.releases.evidence import Evidence
from fleettune.coordinator.releases.votes import Rise, badness, consensus, rise
from fleettune.ledger.records import Measurement
from fleettune.ledger.state import State
from fleettune.ledger.witnesses import former_cluster

MARGIN = 0.5
"""On the scale of `badness`: from a sure answer to one that is as likely wrong as right."""
FAR = 1.5
"""From a sure answer to one that is given once in thirty times, or over four times a long answer's loss."""
FEWEST_EXAMPLES = 4
NAMED = 5


def failed_devices(reports: Sequence[Measurement], night: int, is_released: bool) -> list[str]:
    """Those that it serves far worse than the last release did, or fails on a task that it solves for the others."""
    served, before = {}, {}
    for each in reports:
        is_tonight_E = np.equal(each.nights, night)
        rows_E = is_tonight_E | (is_tonight_E.sum() < FEWEST_EXAMPLES)
        before[each.device] = badness(each.released_losses)[rows_E]
        served[each.device] = badness(each.losses if is_released else each.released_losses)[rows_E]
    usual = float(np.median([own_E.mean() for own_E in served.values()])) if served else 0.0

    def is_failed(name: str) -> bool:
        bars = [before[name], *([usual] if usual < MARGIN else [])]
        return any(rise([served[name] - bar], MARGIN) == Rise.CLEAR for bar in bars)

    return sorted(name for name, own_E in served.items() if len(own_E) >= FEWEST_EXAMPLES and is_failed(name))


def strays(state: State, name: str, evidence: Evidence) -> list[str]:
    """A night of spoilt answers takes a device to whichever cluster is nearest, whose adapter is no use to it."""
    cluster, night = state.clusters[name], state.round.number
    if not (cluster.has_own_release and evidence.earlier):
        return []
    usual = consensus([each.released_E for each in evidence.earlier])
    return sorted(
        each.device
        for each in evidence.reports
        if night in each.nights and not each.is_new_work and each.device not in cluster.served
        if former_cluster(state, each.device) and state.devices[each.device].cluster == name
        if rise([badness(each.released_losses)[np.equal(each.nights, night)] - usual], FAR) == Rise.CLEAR
    )


def in_words(failed: Sequence[str], strays: Sequence[str] = ()) -> str:
    fails = f"the release in use fails the examples of {_some(failed)}" if failed else ""
    keeps = f"the last release did not know the answers of {_some(strays)}, so the old adapter stays there"
    found = ", and ".join(filter(None, [fails, keeps if strays else ""]))
    advice = "if those are of another task, declare both with `fleettune task`, and otherwise check their answers"
    return found and f"{found}: {advice}"


def _some(names: Sequence[str]) -> str:
    return ", ".join(names[:NAMED]) + (f" and {len(names) - NAMED} more" if names[NAMED:] else "")
