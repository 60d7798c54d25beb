"""All that the machines of an emulation tell each other. Each message is a whole state, so a lost one is harmless."""

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

DIRECTIVE_SUBJECT, PROGRESS_SUBJECT = "emulation.directive", "emulation.progress"
REPEAT_S = 0.5


class Phase(IntEnum):
    PREPARING = 0
    OPEN = 1
    CLOSED = 2
    MERGED = 3
    """The night's last versions are published, and are being measured."""
    SETTLED = 4


class Stage(NamedTuple):
    night: int
    phase: Phase


START = Stage(0, Phase.SETTLED)
GATHERING, OVER = Stage(10**6, Phase.SETTLED), Stage(10**6 + 1, Phase.PREPARING)


class Injection(Struct, frozen=True):
    fault: int
    """Its place in the workload's list."""
    server: str
    number: int = 0
    """Its place among the fault's victims, since several engines may go by one server's name."""


class Directive(Struct, frozen=True):
    """From the controlling machine: where the emulation stands, and which of this night's faults are due."""

    stage: Stage = START
    injections: tuple[Injection, ...] = ()


class Fired(Struct, frozen=True):
    injection: Injection
    t: float


class Usage(Struct, frozen=True):
    cpu_seconds: dict[str, float] = {}
    peak_mb: dict[str, float] = {}
    servers_peak_mb: float = 0.0


class Progress(Struct, frozen=True):
    """From every machine: how far it has followed, and its figures for that night."""

    host: str
    boot: int
    cores: int
    stage: Stage
    resumed: bool
    """Whether it took up this night from the disk of an earlier life."""
    examples: int
    trained: int
    finished: int
    is_at_rest: bool
    """Each of its devices is done for the night, or has been silenced for the rest of it."""
    ended: dict[str, str]
    """Devices whose process has ended, with the reason."""
    usage: Usage
    fired: list[Fired]
    taken: list[Injection]
    ailing: list[str]
    """Servers that are under a fault."""
    crashes: dict[str, dict[str, int]]
    """How often each server has ended of its own accord, for each reason."""
