"""How much likelier each centre is if it is of a run's own task than if it is of another: log-odds, in nats.

The device knows its examples exactly, and each centre says how much noise it has. So a blurred centre, or a run with
few distinct answers, gives evidence near zero by itself. That of its form, its labels and its repeats is added.

Depots of one task may favour different answers. So a run stands for its task with each distinct answer counted once,
and a centre may lie as far from that as a mean of its few favourites would. journal/evidence.md has the measurements.
"""

import numpy as np

from fleettune.device.training.gradient import HAND, label_directions, repeats
from fleettune.wire import fingerprint as wire

FAVOURITES_K = np.array([1, 2, 4, 9, 25, 300])
"""The number of answers that may make up most of a centre. Evidence is averaged over these."""
CONCENTRATIONS_K = np.array([0.75, 0.33, 0.19, 0.09, 0.035, 0.003])
"""For each, how often two of its examples then have the same answer."""
REPEATS_K = np.array([0.26, 0.26, 0.26, 0.25, 0.14, 0.01])
SAME_TASK = ((0.08, 0.045, 0.045), (0.14, 0.11, 0.1))
"""How far apart depots of one task are in their answers, answers' lengths and prompts' lengths, usually and at most."""
OTHER_TASK = ((0.19, 0.18, 0.09), (0.28, 0.3, 0.13))
OTHER_WORDS = ((0.4, 0.045, 0.09),)
"""Another task of free text may have the same lengths. Among labels, a depot's favourites can be as far."""
ONE_ANSWER = (0.5, 0.28, 0.03)
"""How far one answer is from its task's mean. It counts as `PRIOR_ANSWERS` of the run's own."""
PRIOR_ANSWERS = 8
ALIKE = (2.0, 0.02)
"""The odds that another task's answers look just like its own, if either's are labels and if both are free text."""
OWN_LABELS = (0.01, 0.4)
"""How often a depot has hardly a label in common with another of its task: without rare ones, and with many."""
UNLIKE_REPEATS = (0.05, 0.001)
"""How often one depot of a task repeats its answers, and another does not."""
LEVELS_R = 0.13 - 0.13 * np.cos(np.linspace(0, np.pi, 12))
"""The repeats that a task may have. Most are near none, or near the most."""
DECLARED_REPEATS = 0.05
"""How far a declared centre's repeats are from its task's. Any other centre's blur says that."""


def evidence(forms_EF: np.ndarray, labels_E: np.ndarray, centres_CD: np.ndarray, blurs_C: np.ndarray) -> np.ndarray:
    """C, for examples with these `wire.OWN_FORM`s and these hashes of their answers."""
    labels_L, firsts_L, counts_L = np.unique(labels_E, return_index=True, return_counts=True)
    noise_C1, favoured_CH = blurs_C[:, None] / wire.FORM.stop, centres_CD[:, wire.LABELS]
    variances_CK = noise_C1 + CONCENTRATIONS_K * wire.NORMS_D[wire.LABELS.start] ** 2 / favoured_CH.shape[1]
    by_repeats_CK = -((centres_CD[:, wire.REPEATS] - REPEATS_K) ** 2) / (noise_C1 + 0.05**2) / 2
    weights_CK = by_repeats_CK + _log_normal(favoured_CH[:, None], variances_CK[..., None])
    same_CK, other_CK, reworded_CK = (
        _by_form(forms_EF[firsts_L].astype(np.float32), centres_CD[:, wire.OWN_FORM], noise_C1, distances)
        for distances in (SAME_TASK, OTHER_TASK, OTHER_WORDS)
    )
    rest_E = labels_E[~np.isin(labels_E, labels_L[counts_L.argsort()[-2:]])]
    own, least = repeats(labels_E) / len(labels_E), repeats(rest_E) / max(1, len(rest_E))
    is_labelled_K = REPEATS_K.clip(least) > wire.LABELLED
    other_CK = np.logaddexp(same_CK + np.log(np.where(is_labelled_K, *ALIKE)), other_CK)
    other_CK = np.where(is_labelled_K, other_CK, np.logaddexp(other_CK, reworded_CK))
    same_CK = same_CK + _by_labels(labels_L, counts_L, favoured_CH, noise_C1 / variances_CK)
    odds_C = np.logaddexp.reduce(weights_CK + same_CK, axis=1) - np.logaddexp.reduce(weights_CK + other_CK, axis=1)
    return odds_C + _by_repeats(own, least, len(labels_E), centres_CD[:, wire.REPEATS], noise_C1)


def _by_form(forms_LF: np.ndarray, centres_CF: np.ndarray, noise_C1: np.ndarray, distances: tuple) -> np.ndarray:
    """C x K: the log-likelihood of each centre's form, if its task's mean is at one of these distances."""
    count, mean_F = len(forms_LF), forms_LF.mean(axis=0)
    spread_FF = (forms_LF - mean_F).T @ (forms_LF - mean_F) + PRIOR_ANSWERS * covariance(*ONE_ANSWER)
    chance_KFF = (CONCENTRATIONS_K + 1 / count)[:, None, None] * spread_FF / (count - 1 + PRIOR_ANSWERS)
    likelihoods = []
    for each in distances:
        variances_KF, axes_KFF = np.linalg.eigh(chance_KFF + covariance(*each))
        likelihoods.append(_log_normal((centres_CF - mean_F) @ axes_KFF, variances_KF[:, None] + noise_C1).T)
    return np.logaddexp.reduce(likelihoods)


def covariance(answers: float, answer_length: float, prompt_length: float) -> np.ndarray:
    """F x F, of a difference in form whose parts have these lengths. Neighbours in a histogram move together."""
    covariance_FF = np.zeros((wire.OWN_FORM.stop, wire.OWN_FORM.stop))
    parts = (wire.ANSWERS, answers, 0), (wire.ANSWER_LENGTH, answer_length, 10), (wire.PROMPT_LENGTH, prompt_length, 10)
    for part, length, smoothness in parts:
        places_W = np.arange(part.stop - part.start)
        shape_WW = np.eye(len(places_W)) + smoothness * np.exp(-((places_W[:, None] - places_W) ** 2) / 2.8)
        covariance_FF[part, part] = shape_WW * length**2 / shape_WW.trace()
    return covariance_FF


def _by_labels(labels_L: np.ndarray, counts_L: np.ndarray, favoured_CH: np.ndarray, noisy_CK: np.ndarray) -> np.ndarray:
    """C x K: the log-odds from which of a centre's favourite answers the run has too.

    To have one says much. To lack one says as much as the run has seen of its task's answers, which is little if
    most of them occur once. Its answers are weighed one by one, as if each were a favourite by its own chance. That
    would often leave none of them one, so the case of none is taken out, and weighed by what the run has not seen.
    """
    directions_CH = favoured_CH / np.maximum(np.linalg.norm(favoured_CH, axis=1, keepdims=True), 1e-6)
    deviations_C1L = 8 * (directions_CH @ label_directions(labels_L).T)[:, None]
    expected_CK1 = 8 * np.sqrt(0.9 * (1 - noisy_CK) / FAVOURITES_K)[..., None]
    odds_CKL = np.exp(expected_CK1 * deviations_C1L - expected_CK1**2 / 2)
    seen, weights_L = (np.sum(counts_L > 1) - 1).clip(0.1) / max(1, len(counts_L) - 1), np.sqrt(counts_L)
    shares_KL = np.minimum(0.85, FAVOURITES_K[:, None] * seen * weights_L / weights_L.sum())
    any_CK, own_CK = (np.log1p(share * shares_KL * (odds_CKL - 1)).sum(axis=2) for share in (1, 0.1))
    none_K, unseen_K = np.log1p(-shares_KL).sum(axis=1), (1 - seen) ** FAVOURITES_K
    some_CK = (np.exp(any_CK) - np.exp(none_K)).clip(0) / -np.expm1(none_K)
    own = np.clip(3 * np.mean(counts_L <= 2), *OWN_LABELS)
    return np.log((1 - own) * (unseen_K + (1 - unseen_K) * some_CK) + own * np.exp(own_CK))


def _by_repeats(own: float, least: float, count: int, repeats_C1: np.ndarray, noise_C1: np.ndarray) -> np.ndarray:
    """C: the log-odds from a centre's repeats, given the run's `own`, and the `least`, without its two favourites."""
    likelihoods_CR = -((repeats_C1 - LEVELS_R) ** 2) / np.where(noise_C1, noise_C1, DECLARED_REPEATS**2) / 2
    is_between_R = (least - 0.04 < LEVELS_R) & (own > LEVELS_R)
    width = 0.06 * max(1, HAND / count) ** 2  # under a hand of examples have so many fewer pairs to repeat in
    same_R = np.exp(-(((LEVELS_R - own) / width) ** 2)) + np.where(is_between_R, *UNLIKE_REPEATS)
    same_C = np.logaddexp.reduce(likelihoods_CR + np.log(same_R / same_R.mean()), axis=1)
    return same_C - np.logaddexp.reduce(likelihoods_CR, axis=1)


def _log_normal(values: np.ndarray, variances: np.ndarray) -> np.ndarray:
    """Up to a constant, over a last axis of independent values."""
    return -(values**2 / variances + np.log(variances)).sum(axis=-1) / 2
