"""The few examples that a device keeps out of training, as tokens, so that it can measure versions on them."""

import json
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.wire.files import erase_file, replace_file

EARLIER_NIGHTS = 3
ONE_IN = 20


def how_many(new_examples: int, most: int) -> int:
    return min(most, (new_examples + ONE_IN // 2) // ONE_IN)


@dataclass
class Night:
    number: int
    position: int
    """The device's, when they were chosen. The choice stands once an update has moved that."""
    examples: list[list[Any]]
    """Each as `Batch.of` takes it, with lists for arrays."""
    cluster: str = ""
    """Where the device ended that night. They say nothing of another cluster's task."""


class HeldBack:
    def __init__(self, path: Path) -> None:
        self._path = path

    @property
    def nights(self) -> list[Night]:
        """Read each time, since another process may have erased them."""
        try:
            return [Night(**night) for night in json.loads(self._path.read_bytes())]
        except (FileNotFoundError, ValueError, TypeError):
            return []

    def erase(self) -> int:
        """Returns how many there were."""
        count = sum(len(night.examples) for night in self.nights)
        erase_file(self._path)
        return count

    def has(self, night: int) -> bool:
        return any(each.number == night for each in self.nights)

    def add(self, night: int, position: int, examples: list[tuple[Any, ...]]) -> None:
        if examples:
            plain = [[np.asarray(part).tolist() for part in example] for example in examples]
            self._replace([*self.nights, Night(night, position, plain)])

    def drop_unconfirmed(self, position: int) -> None:
        """Drops examples whose holding back no update has confirmed. The inventory treats their lines as new again."""
        self._replace([night for night in self.nights if night.position < position])

    def keep_for(self, tonight: int, cluster: str, trusted: Mapping[int, str]) -> None:
        """Tonight's, and the latest of those that were gathered on a trusted night in that night's cluster."""
        earlier = [each for each in self.nights if dict(trusted).get(each.number) == each.cluster]
        latest = [
            Night(tonight, each.position, each.examples, cluster) for each in self.nights if each.number == tonight
        ]
        self._replace([each for each in earlier if each.number != tonight][-EARLIER_NIGHTS:] + latest)

    def within(self, token_limit: int) -> list[tuple[int, tuple[Any, ...]]]:
        """Each example with its night."""
        return [
            (night.number, (np.array(ids), *rest))
            for night in self.nights
            for ids, *rest in night.examples
            if len(ids) <= token_limit
        ]

    def _replace(self, nights: list[Night]) -> None:
        if nights != self.nights:
            replace_file(self._path, json.dumps(list(map(asdict, nights))).encode(), mode=0o600)
