"""What a plan is for: the tasks, the devices and the site. Rates are in operations or bytes a second."""

from dataclasses import dataclass
from typing import NamedTuple

from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe


class Task(NamedTuple):
    """The tokens of a task's mean example."""

    name: str
    prompt: float
    completion: float
    instruction: float
    """The tokens with which a prompt begins like another of its pass. A pass computes and sends them once."""
    longest: int
    share: float = 1.0
    """Of the devices. Each does one task."""
    clusters: int = 1
    """How many tasks of these lengths divide that share."""

    @property
    def tokens(self) -> float:
        return self.prompt + self.completion

    def positions(self, examples: float) -> float:
        """Returns the positions that a pass of so many examples computes and sends."""
        return examples * (self.tokens - 1 - self.instruction) + self.instruction


class Devices(NamedTuple):
    """A group of like devices."""

    kind: str
    number: int
    examples: int
    """Each one's, on an average night."""
    most_examples: int
    """The busiest one's."""
    memory_bytes: int
    """What each gives to training."""
    flops_per_s: float
    round_trip_s: float
    bytes_per_s: float
    bytes_a_night: float | None
    """The cap on its link."""
    is_slow: bool = False

    @property
    def busiest(self) -> "Devices":
        return self._replace(examples=self.most_examples)

    @property
    def name(self) -> str:
        return f"slow {self.kind}" if self.is_slow else self.kind


@dataclass(frozen=True)
class Work:
    """What is trained, and by whom."""

    config: ModelConfig
    recipe: Recipe
    token_limit: int
    tasks: tuple[Task, ...]
    fleet: tuple[Devices, ...]
    is_private: bool = False
    """Under `privacy.epsilon`, a pass has one example."""
    wide_links: tuple[str, ...] = ()
    """As in the coordinator's settings."""
    is_short_of_time: bool = False
    """Clusters then stop cutting their passes to match their neediest device."""

    @property
    def clusters(self) -> int:
        return sum(task.clusters for task in self.tasks)

    @property
    def devices(self) -> int:
        return sum(group.number for group in self.fleet)

    @property
    def examples(self) -> int:
        return sum(group.number * group.examples for group in self.fleet)


class Core(NamedTuple):
    """A core whose passes and steps are counted apart from their arithmetic."""

    flops_per_s: float
    slowness: float = 1.0
    """What a night was measured to take, over what it would take a usual core of that rate."""
    is_measured: bool = False


@dataclass(frozen=True)
class Site:
    """The servers' side."""

    window_s: float
    servers: int | None
    """None asks for as many as the window needs."""
    server_flops_per_s: float
    core: Core | None
    """None for GPUs, and where only that rate is known. It then stands for all of a server's work."""
    server_link: float
    uplink: float
    store: float
