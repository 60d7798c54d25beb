"""Do two groups of devices do different work, or the same work with different habits?

They differ if they lie further apart than their own members stray, once sampling noise is taken out of both figures.
So the bar is low for templated work, and high for real text whose topics vary by depot.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from zlib import crc32

import numpy as np

from fleettune.wire import fingerprint as wire

SPREADS = 1.5
"""The bar rises by this many times a typical member's distance from its group."""
FORM_BAR = (0.3, 0.55)
MAPPING_BAR = (0.25, 0.6)
"""Each bar's least and most. Without a least, a depot would be a task; without a most, ten tasks would be one."""
ANSWERS_FIRST = 6.0
"""Prompts may add this many times what the answers show, so alone they part nobody."""
PROMPTS_EXPLAIN, ANSWERS_EXPLAIN = 8.0, 2.0
"""Groups that use other words are bound to pair them otherwise: so many times their distance is no sign of a task."""
LUCK = 2.0
"""The distance that searching finds in pure noise, in units of its theoretical order."""


@dataclass(frozen=True, eq=False)
class Group:
    """The fingerprints of one or more devices. A centre is a group of one."""

    parts: Sequence[wire.Sketches]
    hashes_N: np.ndarray

    @staticmethod
    def of(*fingerprints: bytes) -> "Group":
        return Group(wire.decode(fingerprints), np.fromiter(map(crc32, fingerprints), np.uint32))

    def __len__(self) -> int:
        return len(self.parts[0].signal_N)

    def __getitem__(self, rows: np.ndarray) -> "Group":
        parts = [wire.Sketches(part.directions_ND[rows], part.signal_N[rows]) for part in self.parts]
        return Group(parts, self.hashes_N[rows])

    def __add__(self, other: "Group") -> "Group":
        return Group(
            [
                wire.Sketches(np.vstack([a.directions_ND, b.directions_ND]), np.hstack([a.signal_N, b.signal_N]))
                for a, b in zip(self.parts, other.parts, strict=True)
            ],
            np.hstack([self.hashes_N, other.hashes_N]),
        )

    @cached_property
    def clouds(self) -> list["_Cloud"]:
        """Devices with copies of one file count once. Their noise agrees, and would pass for a task of their own."""
        firsts = np.unique(self.hashes_N, return_index=True)[1]
        return [_Cloud(part) for part in (self if len(firsts) == len(self) else self[firsts]).parts]

    @cached_property
    def centre(self) -> bytes:
        return wire.encode([cloud.sketch() for cloud in self.clouds], examples=0)


def separation(one: Group, other: Group, caution: float = 1.0) -> float:
    """Above 1, the groups do different work. With no `caution`, a difference in form counts even if it may be luck."""
    pairs = list(zip(one.clouds, other.clouds, strict=True))
    distances, lucks, spreads = (np.array([of(*pair) for pair in pairs]) for of in (_distance, _luck, _spread))
    by_form = _of_form(np.maximum(distances - caution * lucks, 0)) / _bar(FORM_BAR, _of_form(spreads))
    explained = max(PROMPTS_EXPLAIN * distances[wire.PROMPT_WORDS], ANSWERS_EXPLAIN * distances[wire.VOCABULARY])
    by_mapping = (distances - lucks)[wire.MAPPING] / (_bar(MAPPING_BAR, spreads[wire.MAPPING]) + explained)
    return float(max(by_form, by_mapping))


def _of_form(by_part: np.ndarray) -> float:
    """Depots share a task's vocabulary though they favour some answers, or its common words though names differ."""
    answers = min(by_part[wire.VOCABULARY], by_part[wire.FREQUENCIES]) + by_part[wire.ANSWER_LENGTHS]
    return float(answers + min(by_part[wire.PROMPT_LENGTHS], ANSWERS_FIRST * answers))


def _bar(limits: tuple[float, float], spread: float) -> float:
    return min(limits[0] + SPREADS * spread, limits[1])


class _Cloud:
    """One part of a group's fingerprints. Products of two different members hold no noise on average: it uses those."""

    def __init__(self, members: wire.Sketches) -> None:
        self.count = len(members.signal_N)
        total_D = members.directions_ND.sum(axis=0)
        self.mean_D = total_D / self.count
        alone = self.count == 1
        agreement_N = members.signal_N if alone else (members.directions_ND @ total_D - 1) / (self.count - 1)
        self.shared = max(float(agreement_N.mean()), 1e-3)  # the square of the mean, without its noise
        self.noise = max(1 - float(members.signal_N.mean()), 0) / self.shared
        self.strays_N = 1 - agreement_N / np.sqrt(members.signal_N * self.shared)

    def sketch(self) -> wire.Sketch:
        return self.mean_D, self.shared / max(float(self.mean_D @ self.mean_D), 1e-9)


def _distance(one: _Cloud, other: _Cloud) -> float:
    """One less the cosine that the means would have with endless examples."""
    return min(max(1 - float(one.mean_D @ other.mean_D) / (one.shared * other.shared) ** 0.5, 0), 2)


def _luck(one: _Cloud, other: _Cloud) -> float:
    """The distance that a search for the best such pair of groups could find by chance."""
    total, width = one.count + other.count, len(one.mean_D)
    return LUCK * sum(
        cloud.noise * (np.log(np.e * total / cloud.count) / cloud.count / width) ** 0.5 for cloud in (one, other)
    )


def _spread(one: _Cloud, other: _Cloud) -> float:
    return max(float(np.median(np.hstack([one.strays_N, other.strays_N]))), 0)
