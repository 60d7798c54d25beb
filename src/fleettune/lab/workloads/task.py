"""What the writer of a workload needs from a kind of work."""

from dataclasses import dataclass
from random import Random
from typing import Protocol

Example = tuple[str, str]
"""A prompt and its completion."""


class Task(Protocol):
    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        """What a device of this depot gathers, after the depot's earlier devices have `taken` so many."""
        ...

    def heldout(self, rng: Random, count: int) -> list[Example]:
        """Examples from all depots that no device trains on."""
        ...


@dataclass(frozen=True)
class Instructed:
    """A task whose prompts all begin with the same text, as an application builds them."""

    task: Task
    instruction: str

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        return self._instructed(self.task.examples(rng, depot, count, taken))

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return self._instructed(self.task.heldout(rng, count))

    def _instructed(self, examples: list[Example]) -> list[Example]:
        return [(f"{self.instruction}\n{prompt}", completion) for prompt, completion in examples]
