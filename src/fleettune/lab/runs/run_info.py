"""What only the emulator knows of a run, from `emulation.json`: the fleet's make-up, the faults and the cost."""

from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.ops.console.figures import Profile


class Fault(msgspec.Struct):
    t: float
    role: str
    action: str
    nodes: list[str]
    for_s: float | None = None


class Night(msgspec.Struct):
    night: int
    cpu_seconds: dict[str, float]
    peak_mb: dict[str, float]
    faults: list[Fault]
    histories_cut_short: list[str] = []
    """Devices whose machine was lost that night, and with it the last lines that they wrote."""
    split_busy: list[tuple[float, float, float]] = []
    """The seconds since the round opened, and by then the split cores' total seconds busy and seconds alive."""
    servers_peak_mb: float | None = None
    """The peak of all of a machine's servers together, as proportional set sizes, summed over the machines."""


class RunInfo(msgspec.Struct):
    workload: str
    name: str
    cores: int
    devices: dict[str, Profile]
    nights: list[Night]
    split_cores: int | None = None
    """None in a run of 0.1.0, where each split server was one core."""

    @classmethod
    def read(cls, run: Path) -> "RunInfo":
        path = run / "emulation.json"
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise UserError(f"cannot read {path} ({error}): name the folder of a finished emulation") from None
