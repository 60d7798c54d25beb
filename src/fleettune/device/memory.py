"""How much of this machine's memory training may use."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError

SHARE = 0.5
"""The share of free memory that training may take. The rest is for the device's real job, and for the examples."""
_STEP_BYTES = 16 << 20  # alike devices then report the same figure, and share a plan
_CONTROL_GROUPS = {"": ("memory.max", "anon"), "memory": ("memory.limit_in_bytes", "total_rss")}
"""For version 2, and for version 1's controller: the file that has the limit, and the statistic of what is used."""


def spare_bytes(root: Path = Path("/")) -> int:
    try:
        fields = dict(line.split(":") for line in (root / "proc/meminfo").read_text().splitlines())
        available = int(fields["MemAvailable"].split()[0]) << 10
    except (OSError, KeyError):
        raise UserError("Cannot tell how much memory is free here: say what training may use, in MB.") from None
    return int(SHARE * min([available, *_room_in_control_groups(root)])) // _STEP_BYTES * _STEP_BYTES


def resident_bytes(field: str = "VmRSS") -> int:
    """This process's resident memory now; or with "VmHWM", at its peak."""
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return int(fields[field].split()[0]) << 10


def _room_in_control_groups(root: Path) -> Iterator[int]:
    """A container or a systemd unit may have far less than the machine, by its own limit or any ancestor's."""
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            for controller in _CONTROL_GROUPS.keys() & controllers.split(","):
                own, (limit, statistic) = Path(path.lstrip("/")), _CONTROL_GROUPS[controller]
                for group in (root / "sys/fs/cgroup" / controller / each for each in (own, *own.parents)):
                    with suppress(OSError, ValueError, KeyError):  # no limit is written "max"
                        used = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))[statistic]
                        yield max(0, int((group / limit).read_text()) - int(used))
