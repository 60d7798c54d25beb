"""Which centre a device's examples are most like.

A task's centres differ from a device's mean mostly in the ways that its own examples differ from one another: another
depot favours other labels, and twenty declared examples have more of some by chance. So those ways count for little.
"""

from collections.abc import Sequence

import numpy as np

from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import FORM, PAIRING

DECLARED_EXAMPLES = 20
HABITS = 0.01
"""How far each value of the form strays within a task, in the ways that a device's own examples do not."""
PAIRING_WEIGHT = 0.4
FAINTEST = 0.1
"""The least weight of a pairing that is mostly chance. It still decides between twins of one form."""


class Likeness:
    def __init__(self, forms_EF: np.ndarray, pairing_P: np.ndarray, paired: int) -> None:
        """`pairing_P` is the mean of `paired` of those examples."""
        self.form_F = forms_EF.mean(axis=0, dtype=np.float32)
        strays_EF = forms_EF[:: 1 + len(forms_EF) // wire.MOST_EXAMPLES] - self.form_F
        spread_FF = strays_EF.T @ strays_EF / len(strays_EF) / DECLARED_EXAMPLES
        self._weights_FF = np.linalg.inv(np.eye(len(spread_FF)) + spread_FF / HABITS**2)
        chance = wire.NORMS_D[PAIRING.start] ** 2 / paired
        self._pairing_P = pairing_P * PAIRING_WEIGHT * max(FAINTEST, 1 - chance / max(pairing_P @ pairing_P, chance))

    @classmethod
    def of_sketches(cls, sketches_ED: np.ndarray) -> "Likeness":
        return cls(sketches_ED[:, FORM], sketches_ED[:, PAIRING].mean(axis=0), len(sketches_ED))

    def nearest(self, centres: Sequence[bytes]) -> int:
        centres_CD = wire.decode_centres(centres)
        apart_CF = centres_CD[:, FORM] - self.form_F
        blurs_C = wire.EXCUSED * wire.blurs(centres) * np.diag(self._weights_FF).mean()
        forms_C = np.vecdot(apart_CF @ self._weights_FF, apart_CF) - blurs_C
        return int(np.argmin(forms_C - wire.pairing_directions(centres_CD) @ self._pairing_P))
