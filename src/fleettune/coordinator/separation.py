"""Do two groups of devices do different work, or the same work with different habits?"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fleettune.wire.fingerprint import LENGTHS, MAPPING, PARTS, PROMPTS, WORDS, Sketches, decode, encode

LENGTHS_WEIGHT = 0.3
FLOOR, SPREADS, CEILING = 0.08, 2.0, 0.4
MAPPING_FLOOR, MAPPING_CEILING, MAPPING_PER_PROMPTS = 0.35, 0.8, 8.0
LUCK = 0.15


def answers(parts: Sequence[Sketches]) -> Sketches:
    words, lengths = parts[WORDS], parts[LENGTHS]
    return Sketches(
        np.hstack([words.directions_ND * (1 - LENGTHS_WEIGHT) ** 0.5, lengths.directions_ND * LENGTHS_WEIGHT**0.5]),
        words.signal_N * (1 - LENGTHS_WEIGHT) + lengths.signal_N * LENGTHS_WEIGHT,
    )


class Cloud:
    """One view of a group's members."""

    def __init__(self, members: Sketches) -> None:
        self.members, self.count = members, len(members.signal_N)
        total_D = members.directions_ND.sum(axis=0)
        self.mean_D = total_D / self.count
        if self.count == 1:
            self.agreement_N = members.signal_N
        else:
            self.agreement_N = (members.directions_ND @ total_D - 1) / (self.count - 1)
        self.shared = max(float(self.agreement_N.mean()), 1e-3)

    @property
    def strays_N(self) -> np.ndarray:
        return 1 - self.agreement_N / np.sqrt(self.members.signal_N * self.shared)


def distance(one: Cloud, other: Cloud) -> float:
    return 1 - float(one.mean_D @ other.mean_D) / (one.shared * other.shared) ** 0.5


def luck(one: Cloud, other: Cloud) -> float:
    noise = sum((1 - cloud.shared) / cloud.shared / cloud.count**0.5 for cloud in (one, other))
    return LUCK * noise * np.log(one.count + other.count + 2) ** 0.5


def spread(one: Cloud, other: Cloud) -> float:
    return max(float(np.median(np.concatenate([one.strays_N, other.strays_N]))), 0)


@dataclass(frozen=True)
class Group:
    parts: Sequence[Sketches]

    @staticmethod
    def of(fingerprints: Sequence[bytes]) -> "Group":
        return Group(decode(fingerprints))

    def __len__(self) -> int:
        return len(self.parts[WORDS].signal_N)

    def __getitem__(self, rows: np.ndarray) -> "Group":
        return Group([part[rows] for part in self.parts])

    def __add__(self, other: "Group") -> "Group":
        return Group(
            [
                Sketches(np.vstack([a.directions_ND, b.directions_ND]), np.concatenate([a.signal_N, b.signal_N]))
                for a, b in zip(self.parts, other.parts, strict=True)
            ]
        )

    @cached_property
    def answers(self) -> Cloud:
        return Cloud(answers(self.parts))

    @cached_property
    def prompts(self) -> Cloud:
        return Cloud(self.parts[PROMPTS])

    @cached_property
    def mapping(self) -> Cloud:
        return Cloud(self.parts[MAPPING])

    def centre(self) -> bytes:
        clouds = [Cloud(self.parts[part]) for part in PARTS]
        return encode([(c.mean_D, c.shared / max(float(c.mean_D @ c.mean_D), 1e-9)) for c in clouds])


def separation(one: Group, other: Group, doubt: float = 1.0) -> float:
    """Above 1, the groups do different work."""
    a, b = one.answers, other.answers
    by_answers = (distance(a, b) - doubt * luck(a, b)) / min(FLOOR + SPREADS * spread(a, b), CEILING)
    explained = MAPPING_PER_PROMPTS * max(distance(one.prompts, other.prompts), distance(a, b), 0)
    a, b = one.mapping, other.mapping
    bar = min(MAPPING_FLOOR + SPREADS * spread(a, b), MAPPING_CEILING) + explained
    return max(by_answers, (min(distance(a, b), 2) - doubt * luck(a, b) / 2) / bar)
