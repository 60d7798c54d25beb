"""Averages later nights' fingerprints into a blurred centre, so that other work can tell that it is not its own.

They were sent anyway, so it costs no privacy. Only the leader holds them, and a new leader begins again.
"""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fleettune.coordinator.clusters.bisection import blur_of
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.ledger.clusters import side_clusters
from fleettune.ledger.records import Regroup
from fleettune.ledger.state import State
from fleettune.wire import fingerprint as wire

SHARP = 0.02
"""The square of the distance between two depots of one task. A centre with less blur stays as it is."""
LEAST_GAIN = 1.5
"""A centre moves only to divide its blur by this. Many stored copies of one centre could be averaged."""
MOST_STRAYING = 1.5
"""Times the squared distance that noise is expected to give, which noise exceeds once in a thousand."""
KEPT = 4
"""Of each device's fingerprints. It may send any of so many again."""


class Sharpener:
    def __init__(self) -> None:
        self._night = 0
        self._seen = defaultdict[str, deque[int]](lambda: deque(maxlen=KEPT))
        self._news: dict[bytes, dict[str, list[bytes]]] = {}
        """For each blurred centre of an earlier night, each device's fingerprints that have yet to enter it."""

    def note(self, state: State, heard: Mapping[str, Report]) -> None:
        """A fingerprint counts when it is first heard, since it may later be sent beside a sighting of other work."""
        every, sides = state.all_centres, side_clusters(state)
        owners_C = np.array([owner for owner, _ in every if owner])
        if self._night != state.round.number:
            blurred = {centre for owner, centre in every if owner and wire.blurs([centre])[0] > SHARP}
            self._night = state.round.number
            self._news = {centre: self._news.get(centre, {}) for centre in blurred}
        for name, (fingerprint, _, sighting, *_) in heard.items():
            if fingerprint == wire.BLANK or hash(fingerprint) in self._seen[name]:
                continue
            self._seen[name].append(hash(fingerprint))
            if self._news and len(owners_C) and sighting and len(sighting.evidence) == len(every):
                evidence_C = wire.decode_evidence(sighting.evidence)[: len(owners_C)]
                owner, centre = every[evidence_C.argmax()]
                is_likeliest = evidence_C.max() > evidence_C[owners_C != owner].max(initial=0)
                if is_likeliest and centre in self._news and name in sides.get(owner, [name]):
                    self._news[centre][name] = [*self._news[centre].get(name, ()), fingerprint][-KEPT:]

    def sharpen(self, state: State, record: Regroup, founders: Sequence[str], quorum: int) -> Regroup:
        """Adds to the record that ends a census, whose founders have other work. A centre moves once in a night."""
        sharper, left_out = {}, {*founders, *(name for name, each in state.devices.items() if each.revoked)}
        for centre in self._news.keys() - state.retired_centres:
            sent = self._news[centre] = {name: own for name, own in self._news[centre].items() if name not in left_out}
            if moved := _sharpened(centre, [*sent.values()], quorum):
                sharper[centre] = moved
                del self._news[centre]
        blurred = {name: own for name, own in (state.centres | record.kept).items() if sharper.keys() & own}
        moves = {name: [sharper.get(centre, centre) for centre in own] for name, own in blurred.items()}
        return replace(record, kept=record.kept | moves)


def _sharpened(centre: bytes, sent: list[list[bytes]], quorum: int) -> bytes | None:
    """`sent` has each device's fingerprints.

    Fewer liars than a quorum move it little more than noise does: no device weighs more than a quorum each do, and a
    fingerprint is left out if it is further away than noise explains.
    """
    devices = {fingerprint: device for device, own in enumerate(sent) for fingerprint in own}
    points, old_D, blur = wire.decode([*devices]), wire.decode_centres([centre])[0], float(wire.blurs([centre])[0])
    blurs_N = np.array([blur_of(points[np.array([row])]) for row in range(len(points))])
    weights_N = (_square(points.means_ND - old_D) < MOST_STRAYING * (blur + blurs_N)) / blurs_N
    if np.count_nonzero(totals_V := np.bincount(devices_N := np.array([*devices.values()], int), weights_N)) < quorum:
        return None
    weights_N /= np.maximum(1, totals_V / np.sort(totals_V)[-quorum])[devices_N]
    if (total := 1 / blur + weights_N.sum()) < LEAST_GAIN / blur:
        return None
    shares_N = weights_N / weights_N.sum()
    if 2 * _square(shares_N @ points.means_ND - old_D) < blur + shares_N**2 @ blurs_N:
        return None  # they have its own noise, so an earlier leader made it of them
    return wire.encode_centre((old_D / blur + weights_N @ points.means_ND) / total, 1 / total)


def _square(differences: np.ndarray) -> np.ndarray:
    """Along a last axis, on the scale of a blur. Form and labels have the same noise."""
    return np.square(differences[..., : wire.LABELS.stop]).mean(axis=-1) * wire.FORM.stop
