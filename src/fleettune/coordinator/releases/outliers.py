"""The devices whose own examples their cluster's release gets wrong. Their votes are clipped, so nothing else tells."""

from collections.abc import Sequence

import numpy as np

from fleettune.coordinator.releases.votes import Rise, badness, consensus, rise
from fleettune.ledger.records import Measurement

MARGIN = 0.5
"""On the scale of `badness`: from a sure answer to one that is as likely wrong as right."""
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
    usual = consensus([*served.values()]) if served else 0.0

    def is_failed(name: str) -> bool:
        bars = [before[name], *([usual] if usual < MARGIN else [])]
        return any(rise([served[name] - bar], MARGIN) == Rise.CLEAR for bar in bars)

    return sorted(name for name, own_E in served.items() if len(own_E) >= FEWEST_EXAMPLES and is_failed(name))


def in_words(failed: Sequence[str]) -> str:
    names = ", ".join(failed[:NAMED]) + (f" and {len(failed) - NAMED} more" if failed[NAMED:] else "")
    return (
        f"the release in use fails the examples of {names}: "
        "if those are of another task, declare both with `fleettune task`, and otherwise check their answers"
    )
