"""Whether a centre is made of a run's own answers: log-odds, in nats. It checks a first census, and later work.

Two labelling tasks can look alike in every way but one, which is that they have no label in common. The hash of a label
that is not in a centre points its way only by chance, whatever the model and the text, so that can be tested.
journal/checked-census.md has the measurements.
"""

import numpy as np

from fleettune.device.training.evidence import ONE_ANSWER
from fleettune.device.training.gradient import label_directions
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb

FAVOURITES_K = np.array([1, 2, 4, 9, 25, 70, 200, 2000])
"""The number of answers that may make up most of a centre. The last stands for free text."""
CONCENTRATIONS_K = np.array([0.75, 0.66, 0.76, 0.8, 0.9, 1, 1, 1]) / FAVOURITES_K
"""For each, how often two of its examples then have the same answer."""
FEWEST_ANSWERS = 60
"""A task is taken to have at least so many, since a depot may never see most of them."""
UNSEEN_FOR_EACH_RARE = 6
"""A depot that has only some of its task's labels lacks about so many for each that it has once.

A census does not allow for that. It would cut fewer tasks in two, but join more (journal/checked-census.md).
"""
UNLIKELY = -5.0
"""The log-odds that a task's centre is made of three times the answers that the task seems to have."""
TASKS_APART = 0.15
"""How far the mean of a run's answers may be from its task's."""
TRUST = 0.8
"""An answer's sketch counts for less than its hash, since answers with words in common have like sketches."""
MOST_SKETCHED = 9
"""Among more favourites than this, the sketch of one cannot be made out."""
USUAL_WEIGHT, USUAL_RANGE = 0.4, (-15, 3)
MISFIT_WEIGHT = 0.1
"""A misfit counts for less than shared answers, since it takes a depot's labels for a fair draw of its task's."""
WORST_MISFIT = 70.0
"""Beyond it, work is not of a checked cluster's task. Most other tasks' runs are beyond it, and few of its own."""


def check_odds(evidence_C: np.ndarray, shared_C: np.ndarray | float) -> np.ndarray:
    """C: what a device says of each centre in a check. Its usual evidence takes like tasks for one, so counts less."""
    return USUAL_WEIGHT * evidence_C.clip(*USUAL_RANGE) + shared_C


def group_credits(forms_EF: np.ndarray, labels_E: np.ndarray, centres: pb.Centres) -> np.ndarray:
    """C: what comes off each centre's misfit for the answers that a run shares with the groups that made it.

    One centre blends all of its task's answers, and each group's shows a few of them clearly.
    """
    counts_L, credits_C = np.unique(labels_E, return_counts=True)[1], np.zeros(len(centres.centres))
    if_skewed = np.clip(
        len(counts_L) + UNSEEN_FOR_EACH_RARE * np.sum(counts_L == 1), FEWEST_ANSWERS, 2 * FEWEST_ANSWERS
    )
    for groups in centres.groups:
        centres_GD, blurs_G = wire.decode_centres(groups.centres), wire.blurs(groups.centres)
        odds_G = shared_answers(forms_EF, labels_E, centres_GD, blurs_G, fewest_answers=if_skewed)
        credits_C[groups.centre] = odds_G.clip(-wire.MOST_EVIDENCE, wire.MOST_EVIDENCE).sum() / MISFIT_WEIGHT
    return credits_C


def shared_answers(
    forms_EF: np.ndarray,
    labels_E: np.ndarray,
    centres_CD: np.ndarray,
    blurs_C: np.ndarray,
    fewest_answers: float = FEWEST_ANSWERS,
) -> np.ndarray:
    """C, for examples with these `wire.OWN_FORM`s and these hashes of their answers."""
    labels_L, firsts_L, counts_L = np.unique(labels_E, return_index=True, return_counts=True)
    noise_C1, hashes_CH = blurs_C[:, None] / wire.FORM.stop, centres_CD[:, wire.LABELS]
    width = hashes_CH.shape[1]
    signal_K = CONCENTRATIONS_K * wire.NORMS_D[wire.LABELS.start] ** 2 / width
    variances_CK = noise_C1 + signal_K
    weights_CK = -(np.vecdot(hashes_CH, hashes_CH)[:, None] / variances_CK + width * np.log(variances_CK)) / 2
    weights_CK -= np.logaddexp.reduce(weights_CK, axis=1, keepdims=True)
    by_hash_CKL = _by_direction(hashes_CH, label_directions(labels_L), signal_K / variances_CK)

    sketches_LA = forms_EF[firsts_L, wire.ANSWERS].astype(np.float32)
    mean_A = sketches_LA.sum(axis=0) / (len(labels_L) + 2)
    signal_K = CONCENTRATIONS_K * ONE_ANSWER[0] ** 2 / len(mean_A)
    purities_CK = TRUST**2 * signal_K / (signal_K + noise_C1 + TASKS_APART**2 / len(mean_A))
    purities_CK[:, FAVOURITES_K > MOST_SKETCHED] = 0
    by_sketch_CKL = _by_direction(centres_CD[:, wire.ANSWERS] - mean_A, sketches_LA - mean_A, purities_CK)

    answers = max(_answers_in_the_task(counts_L), fewest_answers)
    chances_K1 = np.minimum(0.95, FAVOURITES_K / answers)[:, None]  # that one of the run's answers is a favourite
    odds_CK = np.log1p(chances_K1 * np.expm1(by_hash_CKL + by_sketch_CKL)).sum(axis=2)
    return np.logaddexp.reduce(weights_CK + odds_CK + np.where(3 * answers < FAVOURITES_K, UNLIKELY, 0), axis=1)


def _by_direction(centres_CW: np.ndarray, answers_LW: np.ndarray, purities_CK: np.ndarray) -> np.ndarray:
    """C x K x L: the log-odds that an answer is among a centre's favourites, from how far it points the centre's way.

    A purity is the share of the centre's squared length that is not noise.
    """
    lengths_CL = np.outer(np.linalg.norm(centres_CW, axis=1), np.linalg.norm(answers_LW, axis=1))
    width = centres_CW.shape[1]
    deviations_C1L = np.sqrt(width) * (centres_CW @ answers_LW.T / np.maximum(lengths_CL, 1e-9))[:, None]
    expected_CK1 = np.sqrt(width * purities_CK / FAVOURITES_K)[..., None]
    return expected_CK1 * deviations_C1L - expected_CK1**2 / 2


def _answers_in_the_task(counts_L: np.ndarray) -> float:
    """Chao's estimate, from how many of the run's answers it has once and twice."""
    once, twice = np.sum(counts_L == 1), np.sum(counts_L == 2)
    return float(len(counts_L) + once * (once - 1) / (2 * (twice + 1)))
