"""Cuts a group of devices in two, again and again, for as long as the two sides do different work."""

from operator import itemgetter

import numpy as np

from fleettune.coordinator.separation import Group, separation
from fleettune.wire.fingerprint import MAPPING, PARTS, points, principal_axes, unit

AXES = 3
CLIQUES = 4
MISFITS = 400
REFINEMENTS = 5


def divide(group: Group, fewest: int, most: int) -> list[Group]:
    """At most `most` pieces. A cut leaves at least `fewest` devices on each side."""
    done: list[Group] = []
    todo = [group]
    while todo and len(done) + len(todo) < most:
        piece = todo.pop(0)
        if sides := _best_cut(piece, fewest):
            todo += sides
        else:
            done.append(piece)
    return done + todo


def _best_cut(group: Group, fewest: int) -> list[Group]:
    """Looks at the form of the examples first. Only tasks of one form need the noisier mapping."""
    if len(group) < 2 * fewest:
        return []
    for parts in (PARTS[:MAPPING], [MAPPING]):
        points_ND = points(group.parts, parts)
        cuts_CN = _refined(points_ND, np.vstack([_across_axes(points_ND), _around_cliques(points_ND, fewest)]))
        distinct = {(cut ^ cut[0]).tobytes(): cut for cut in cuts_CN if fewest <= cut.sum() <= len(cut) - fewest}
        candidates = ([group[cut], group[~cut]] for cut in distinct.values())
        scored = ((separation(one, other), [one, other]) for one, other in candidates)
        score, sides = max(scored, key=itemgetter(0), default=(0, []))
        if score > 1:
            return sides
    return []


def _across_axes(points_ND: np.ndarray) -> np.ndarray:
    """Cuts across the directions in which the points differ most. These find large tasks."""
    centred_ND = points_ND - points_ND.mean(axis=0)
    return (centred_ND @ principal_axes(centred_ND, AXES)).T > 0


def _around_cliques(points_ND: np.ndarray, fewest: int) -> np.ndarray:
    """Cuts around points that are far more like a few others than like the rest. These find rare tasks."""
    fit_N = points_ND @ unit(points_ND.sum(axis=0))
    misfits = np.argsort(fit_N)[:MISFITS]
    likeness_MM = points_ND[misfits] @ points_ND[misfits].T
    nearest_MF = np.argpartition(-likeness_MM, fewest - 1)[:, :fewest]
    appeal_M = np.take_along_axis(likeness_MM, nearest_MF, axis=1).min(axis=1) - fit_N[misfits]
    cuts_CN = np.zeros((CLIQUES, len(points_ND)), bool)
    for cut_N in cuts_CN:
        seed = appeal_M.argmax()
        cut_N[misfits[nearest_MF[seed]]] = True
        appeal_M[cut_N[misfits] | (likeness_MM[seed] > fit_N[misfits])] = -np.inf
    return cuts_CN


def _refined(points_ND: np.ndarray, cuts_CN: np.ndarray) -> np.ndarray:
    """Two-means, in which a point does not count towards its own side's mean, or its noise would hold it there."""
    total_D = points_ND.sum(axis=0)
    to_total_N = points_ND @ total_D

    def cosines(sums_CD: np.ndarray, dots_CN: np.ndarray, inside_CN: np.ndarray) -> np.ndarray:
        squares_CN = (sums_CD**2).sum(axis=1, keepdims=True) - inside_CN * (2 * dots_CN - 1)
        return (dots_CN - inside_CN) / np.sqrt(np.maximum(squares_CN, 1e-2))

    for _ in range(REFINEMENTS):
        sums_CD = cuts_CN.astype(np.float32) @ points_ND
        dots_CN = sums_CD @ points_ND.T
        cuts_CN = cosines(sums_CD, dots_CN, cuts_CN) > cosines(total_D - sums_CD, to_total_N - dots_CN, ~cuts_CN)
    return cuts_CN
