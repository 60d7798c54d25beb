"""Each leg settles a few directions by itself, and a long stride would overshoot there. This finds and shortens them.

They are those that move a matrix's outputs most, which depends on its inputs. No input reaches an aggregator, but a
leg's change to `a` is a blend of them, and points where they are loudest.
"""

import numpy as np

from fleettune.aggregator.lowrank import truncate
from fleettune.model.adapter import Factors

LEVELLED = 16
"""How many of a sum's strongest directions are brought down to the strength of the last of them."""
LOWEST_LEVEL = 0.07
"""As a share of the sum's norm. Without it, a sum of few directions would be levelled to nothing."""
MOST_INPUTS = 128
INPUTS_OVER_PLAIN = 2
"""How much the sampled inputs count, beside inputs that are equally loud in every direction."""


class Leveller:
    """For one matrix and one cycle."""

    def __init__(self, inputs: int) -> None:
        self._inputs_NI = np.zeros((0, inputs), np.float32)

    def sample(self, change: Factors) -> None:
        if len(self._inputs_NI) < MOST_INPUTS:
            rows_RI = change.a_RI[len(change.a_RI) // 2 :].astype(np.float64)  # a change's rows are [a; Δa]
            rows_RI /= np.maximum(np.linalg.norm(rows_RI, axis=1, keepdims=True), 1e-30)
            self._inputs_NI = np.concatenate([self._inputs_NI, rows_RI], dtype=np.float32)

    def excess(self, sum_OI: np.ndarray, parent: Factors, stride: float) -> Factors:
        """What to take off a sum that is `stride` times the legs' mean. No direction is left shorter than the mean."""
        count, width = self._inputs_NI.shape
        loudness = (INPUTS_OVER_PLAIN * width / max(count, 1)) ** 0.5
        outputs_NO = np.concatenate([sum_OI.T, loudness * self._inputs_NI @ sum_OI.T])
        directions_RO, reach_RN = truncate(outputs_NO, parent.a_RI[:LEVELLED] @ sum_OI.T)
        strengths_R1 = np.linalg.norm(reach_RN, axis=1, keepdims=True)
        level = max(float(strengths_R1[-1, 0]), LOWEST_LEVEL * float(np.linalg.norm(outputs_NO)), 1e-30)
        kept_R1 = np.maximum(level / np.maximum(strengths_R1, level), min(1 / stride, 1.0))
        return Factors(directions_RO @ sum_OI, directions_RO * (1 - kept_R1))
