"""Limits how much one device can move a version: its update may be no larger than its optimizer could have made it."""

import math

import numpy as np

from fleettune.model.adapter import Adapter, Factors

SLACK = 1.5
MOST_STEPS = 32
"""The bound stops growing at this many steps, so that a device gains nothing by padding a leg."""


def clipping(change: Adapter, version: Adapter, rate: float, steps: int) -> float:
    """What to multiply the change by. Each step moves each value by about the rate, and steps mostly disagree."""
    reach = 0.0
    for key, (rows_RI, _) in change.items():
        a_RI, b_RO = (factor[: len(rows_RI) // 2] for factor in version[key])
        reach += b_RO.shape[1] * float(np.vdot(a_RI, a_RI)) + a_RI.shape[1] * float(np.vdot(b_RO, b_RO))
    allowed = max(SLACK * rate * math.sqrt(min(steps, MOST_STEPS) * reach), 1e-9)
    return allowed / max(size_of(change), allowed)


def size_of(adapter: Adapter) -> float:
    return math.sqrt(sum(_energy(factors) for factors in adapter.values()))


def _energy(factors: Factors) -> float:
    """The product's squared norm. Huge rows that cancel would still flood the sum with rounding, so they count too."""
    a_RI, b_RO = factors.a_RI.astype(np.float64), factors.b_RO.astype(np.float64)
    overlaps_RR = (a_RI @ a_RI.T) * (b_RO @ b_RO.T)
    return max(float(overlaps_RR.sum()), 1e-3 * float(overlaps_RR.trace()))
