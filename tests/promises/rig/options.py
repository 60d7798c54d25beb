"""What a run of the rig is asked for."""

from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Options:
    seed: int
    """It fixes the data and the list of faults, but not their timing."""
    nights: tuple[str, ...]
    devices: int
    examples: int
    """Of a usual device, in a night."""
    model: Path | None
    """None for the small model that ships."""
    old_python: Path | None
    """An earlier release's. It runs the deployment until the night `upgrade`."""
    feeds: tuple[str, ...]
    """Of `feeds.KINDS`. The devices take them in turn."""
    has_links: bool
    """Whether calls to split servers are delayed, and some devices' ten times as much."""
    blobs: str
    """Of `stores.KINDS`."""
    cores: int
    """Of each machine, as `fleettune init` is told. All but one compute."""
    computing: int
    """How many of the four machines have split servers: the last ones."""
    has_a_witness: bool
    """Whether engines write down what they compute with."""
    declares: bool
    """Whether the operator declares the tasks, as a small fleet must by default. If not, they are discovered."""
    settings: tuple[str, ...]
    """For `fleettune init --set`."""
