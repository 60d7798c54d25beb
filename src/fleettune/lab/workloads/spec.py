"""A workload folder's two descriptions, `workload.toml` and `devices.csv`, read and checked."""

import csv
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal, Self

from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    NonNegativeFloat,
    PositiveFloat,
    PositiveInt,
    field_validator,
    model_validator,
)

from fleettune.errors import UserError
from fleettune.lab.workloads.fleet import BEHAVIOURS
from fleettune.ops.launch.reading import read_toml, validated

Share = Annotated[float, Field(ge=0, le=1)]
ServerRole = Literal["split", "aggregator", "coordinator", "store"]
Role = Literal[ServerRole, "worker", "engine"]
Action = Literal["kill", "pause", "cut_off", "empty_disk", "old_disk", "full_disk", "clock_skew", "slow_disk"]

POINTS: dict[str, tuple[str, ...]] = {
    "split": ("stepping", "summed"),
    "aggregator": ("saving", "saved", "acknowledging", "merging", "publishing", "published", "deleting"),
    "coordinator": ("assigning", "assigned", "regrouped", "closing", "closed"),
    "store": (),
    "worker": (),
    "engine": (),
}
"""The moments in each role's work at which a fault can be made to strike."""
_ONLY_ACTIONS = {"worker": ("kill", "pause", "cut_off"), "engine": ("kill", "pause")}


class _Checked(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


class Fault(_Checked):
    night: PositiveInt
    at: Share
    role: Role
    count: PositiveInt = 1
    action: Action
    for_s: NonNegativeFloat | None = None
    point: str | None = None
    direction: Literal["both", "in", "out"] = "both"
    by_s: float = 3600.0
    sync_s: PositiveFloat = 1.0
    alone: bool = False
    """Waits until every server of the role is back from earlier faults."""

    @property
    def server_role(self) -> ServerRole | None:
        """The role of the servers that it is done to, if any. A worker is cut off by cutting off its split servers."""
        if self.role == "worker" or self.role == "engine":
            return "split" if self.action == "cut_off" else None
        return self.role

    @field_validator("point")
    @classmethod
    def _by_its_present_name(cls, point: str) -> str:
        """Workloads written for the first release still run."""
        return {"seating": "assigning", "seated": "assigned"}.get(point, point)

    @model_validator(mode="before")
    @classmethod
    def _ends_if_the_servers_mend_it(cls, fields: Any) -> Any:
        """A worker or an engine that is killed is replaced at once."""
        if isinstance(fields, dict) and fields.get("role") in ("worker", "engine") and fields.get("action") == "kill":
            return {"for_s": 0.0} | fields
        return fields

    @model_validator(mode="after")
    def _suits_its_role(self) -> Self:
        if self.point is not None and self.point not in POINTS[self.role]:
            fix = f"choose from {', '.join(POINTS[self.role])}" if POINTS[self.role] else "leave `point` out"
            raise ValueError(f"the role {self.role} has no point {self.point!r}: {fix}")
        if (actions := _ONLY_ACTIONS.get(self.role)) and self.action not in actions:
            raise ValueError(f"the role {self.role} cannot suffer {self.action}: choose from {', '.join(actions)}")
        if self.action == "clock_skew" and self.role == "store":
            raise ValueError("a store node's clock cannot be skewed without root: choose another role")
        return self


class DeviceSpec(_Checked):
    """A row of `devices.csv`."""

    id: str = Field(pattern=r"^[A-Za-z0-9-]+$", max_length=57)
    kind: str
    memory_mb: PositiveFloat
    slowdown: float = Field(default=1.0, ge=1)
    rtt_ms: NonNegativeFloat = 0.0
    mbit_s: NonNegativeFloat = 0.0
    join_s: NonNegativeFloat = 0.0
    silent_at: Share | None = None
    silent_for_s: NonNegativeFloat | None = None
    behaviour: Literal[BEHAVIOURS] | None = None  # type: ignore[valid-type]

    lost_acks: float = Field(default=0.0, ge=0, lt=1)
    lost_replies: float = Field(default=0.0, ge=0, lt=1)
    deaf_at: Share | None = None
    deaf_for_s: NonNegativeFloat = 10.0
    restart_at: Share | None = None
    restart_point: Literal["step", "sending", "acknowledged"] = "step"
    restart_disk: Literal["same", "old", "empty"] = "same"
    clock_skew_s: float = 0.0

    @property
    def is_normal(self) -> bool:
        return self.slowdown == 1 and self.silent_at is None and self.behaviour is None


class _Header(_Checked):
    name: str
    window_s: PositiveFloat
    nights: PositiveInt
    faults: list[Fault] = []

    @model_validator(mode="after")
    def _faults_fall_on_its_nights(self) -> Self:
        if (last := max((fault.night for fault in self.faults), default=0)) > self.nights:
            raise ValueError(f"a fault is set for night {last}: move it, or raise `nights` from {self.nights}")
        return self


@dataclass(frozen=True)
class Workload:
    folder: Path
    name: str
    nights: int
    window_s: float
    faults: list[Fault]
    devices: list[DeviceSpec]

    @classmethod
    def read(cls, folder: Path) -> Self:
        header, devices = _read_header(folder), _read_devices(folder)
        return cls(folder.resolve(), header.name, header.nights, header.window_s, header.faults, devices)

    def data_folder(self, device: DeviceSpec) -> Path:
        return self.folder / "data" / device.id

    @property
    def declared_tasks(self) -> list[Path]:
        return sorted(self.folder.glob("tasks/*.jsonl"))


def night_files(data_folder: Path, night: int) -> list[Path]:
    """A device's files of one night, in the order that it trains them."""
    return [*data_folder.glob(f"night-{night}.jsonl"), *sorted(data_folder.glob(f"night-{night}.*.jsonl"))]


def _read_header(folder: Path) -> _Header:
    path = folder / "workload.toml"
    if not path.is_file():
        raise UserError(f"{folder} has no workload.toml: name a workload, or write one with `fleettune workload`.")
    return validated(_Header, read_toml(path), str(path))


def _read_devices(folder: Path) -> list[DeviceSpec]:
    path, devices = folder / "devices.csv", []
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            for row in (rows := csv.DictReader(file)):
                place = f"{path}, line {rows.line_num}"
                if None in row:
                    raise UserError(f"{place}: there are more values than columns: remove the extra ones.")
                given = {column.strip(): value.strip() for column, value in row.items() if value and value.strip()}
                devices.append(validated(DeviceSpec, given, place))
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise UserError(f"Cannot read {path} ({error}): a workload needs it, as CSV in UTF-8.") from None
    if not devices:
        raise UserError(f"{path} lists no device: add a row for each.")
    name, count = Counter(device.id for device in devices).most_common(1)[0]
    if count > 1:
        raise UserError(f"{path} lists {name} {count} times: give each device its own id.")
    return devices
