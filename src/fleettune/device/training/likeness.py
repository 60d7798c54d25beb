"""Which centre a device's examples are most like.

A task's centres differ from a device's mean mostly in the ways that its own examples differ from one another: another
depot favours other labels, and twenty declared examples have more of some by chance. So those ways count for little.
"""

from collections.abc import Sequence

import numpy as np

from fleettune.device.training.evidence import ONE_ANSWER, PRIOR_ANSWERS, covariance
from fleettune.device.training.gradient import label_directions, repeats
from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import FORM, PAIRING

DECLARED_EXAMPLES = 20
HABITS = 0.01
"""How far each value of the form strays within a task, in the ways that a device's own examples do not."""
CHANCE_REPEATS = 0.08
"""How far the repeats of a few declared examples stray from their task's."""
PAIRING_WEIGHT = 0.4
FAINTEST = 0.1
"""The least weight of a pairing that is mostly chance. It still decides between twins of one form."""
PROMPT_LENGTHS = 0.05
"""How far each value of the prompts' lengths strays within a task, since each depot has its own wording."""


def misfits(forms_EF: np.ndarray, labels_E: np.ndarray, centres_CD: np.ndarray, blurs_C: np.ndarray) -> np.ndarray:
    """C: how much less likely each centre is to be the mean of a run's task, as a log-likelihood in nats.

    Each distinct answer counts once, so the answers that a depot favours say no more than its rare ones.
    """
    labels_L, firsts_L = np.unique(labels_E, return_index=True)
    norm = wire.NORMS_D[wire.LABELS.start]
    answers_LF = np.hstack([forms_EF[firsts_L].astype(np.float32), norm * label_directions(labels_L)])
    count, mean_F = len(answers_LF), answers_LF.mean(axis=0)
    prior_FF = np.eye(len(mean_F)) * norm**2 / (wire.LABELS.stop - wire.LABELS.start)
    prior_FF[wire.OWN_FORM, wire.OWN_FORM] = covariance(*ONE_ANSWER)
    spread_FF = ((answers_LF - mean_F).T @ (answers_LF - mean_F) + PRIOR_ANSWERS * prior_FF) / (count + PRIOR_ANSWERS)
    habits_F = np.full(len(mean_F), HABITS**2 + np.median(blurs_C) / wire.FORM.stop)
    habits_F[wire.PROMPT_LENGTH] += PROMPT_LENGTHS**2
    weights_FF = np.linalg.inv(spread_FF * (1 / DECLARED_EXAMPLES + 1 / count) + np.diag(habits_F))
    apart_CF = np.hstack([centres_CD[:, wire.OWN_FORM], centres_CD[:, wire.LABELS]]) - mean_F
    excused_C = wire.excused(blurs_C) / wire.FORM.stop * weights_FF.trace()
    return (np.vecdot(apart_CF @ weights_FF, apart_CF) - excused_C) / 2


def nearest_to_each(sketches_ED: np.ndarray, centres: Sequence[bytes]) -> np.ndarray:
    """E: the centre nearest to each single example."""
    apart_EC = wire.squared_distances(sketches_ED[:, wire.OWN_FORM], wire.decode_centres(centres)[:, wire.OWN_FORM])
    return (apart_EC - wire.excused(wire.blurs(centres))).argmin(axis=1)


class Likeness:
    def __init__(self, forms_EF: np.ndarray, labels_E: np.ndarray, pairing_P: np.ndarray, paired: int) -> None:
        """`labels_E` are the hashes of those examples' answers, and `pairing_P` is the mean of `paired` of them."""
        mean_F, stride = forms_EF.mean(axis=0, dtype=np.float32), 1 + len(forms_EF) // wire.MOST_EXAMPLES
        some_EF, labels_E = forms_EF[::stride], labels_E[::stride]
        self.form_F, strays_EF = np.append(mean_F, repeats(labels_E) / len(labels_E)), some_EF - mean_F
        spread_FF = np.pad(strays_EF.T @ strays_EF / len(strays_EF) / DECLARED_EXAMPLES, (0, 1))
        self._weights_FF = np.linalg.inv(np.eye(len(spread_FF)) + spread_FF / HABITS**2)
        chance = wire.NORMS_D[PAIRING.start] ** 2 / paired
        self._pairing_P = pairing_P * PAIRING_WEIGHT * max(FAINTEST, 1 - chance / max(pairing_P @ pairing_P, chance))

    def nearest(self, centres: Sequence[bytes]) -> int:
        centres_CD = wire.decode_centres(centres)
        apart_CF = centres_CD[:, FORM] - self.form_F
        apart_CF[:, wire.REPEATS] -= apart_CF[:, wire.REPEATS].clip(-CHANCE_REPEATS, CHANCE_REPEATS)
        blurs_C = wire.excused(wire.blurs(centres)) * np.diag(self._weights_FF).mean()
        forms_C = np.vecdot(apart_CF @ self._weights_FF, apart_CF) - blurs_C
        return int(np.argmin(forms_C - wire.pairing_directions(centres_CD) @ self._pairing_P))
