"""Do two groups of devices do different work, or the same work with different habits?"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import Sketches, decode, encode

FLOOR, SPREADS, CEILING = 0.25, 1.5, 0.55
GATE = 6.0
PW = 0.0
MAPPING_FLOOR, MAPPING_CEILING, MAPPING_PER_PROMPTS = 0.35, 0.8, 4.0
LUCK = 2.0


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
    total, width = one.count + other.count, len(one.mean_D)
    return LUCK * sum(
        (1 - cloud.shared) / cloud.shared * (np.log(np.e * total / cloud.count) / cloud.count / width) ** 0.5
        for cloud in (one, other)
    )


def spread(one: Cloud, other: Cloud) -> float:
    return max(float(np.median(np.concatenate([one.strays_N, other.strays_N]))), 0)


@dataclass(frozen=True)
class Group:
    parts: Sequence[Sketches]

    @staticmethod
    def of(fingerprints: Sequence[bytes]) -> "Group":
        return Group(decode(fingerprints))

    def __len__(self) -> int:
        return len(self.parts[0].signal_N)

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
    def clouds(self) -> list[Cloud]:
        return [Cloud(part) for part in self.parts]

    def centre(self) -> bytes:
        return encode([(c.mean_D, c.shared / max(float(c.mean_D @ c.mean_D), 1e-9)) for c in self.clouds])


def _unlike(by_part: Sequence[float]) -> float:
    answers = min(by_part[wire.VOCABULARY], by_part[wire.FREQUENCIES]) + by_part[wire.ANSWER_LENGTHS]
    return answers + min(by_part[wire.PROMPT_LENGTHS] + PW * by_part[wire.PROMPT_WORDS], GATE * answers)


def separation(one: Group, other: Group, doubt: float = 1.0) -> float:
    """Above 1, the groups do different work."""
    pairs = list(zip(one.clouds, other.clouds, strict=True))
    seen = [min(max(distance(a, b), 0), 2) for a, b in pairs]
    sure = [max(d - doubt * luck(a, b), 0) for d, (a, b) in zip(seen, pairs, strict=True)]
    spreads = [spread(a, b) for a, b in pairs]
    by_form = _unlike(sure) / min(FLOOR + SPREADS * _unlike(spreads), CEILING)
    explained = MAPPING_PER_PROMPTS * max(seen[wire.PROMPT_WORDS], seen[wire.VOCABULARY])
    bar = min(MAPPING_FLOOR + SPREADS * spreads[wire.MAPPING], MAPPING_CEILING) + explained
    return max(by_form, sure[wire.MAPPING] / bar)
