"""What the writer of a workload needs from a kind of work."""

from random import Random
from typing import Protocol

Example = tuple[str, str]
"""A prompt and its completion."""


class Task(Protocol):
    def examples(self, rng: Random, depot: int, count: int) -> list[Example]:
        """What a device of this depot gathers."""
        ...

    def heldout(self, rng: Random, count: int) -> list[Example]:
        """Examples from all depots that no device trains on."""
        ...
