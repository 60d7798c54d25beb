"""The part of a workload folder that a plan needs: the window, and each device's hardware. The emulator reads more."""

import csv
from collections import Counter
from pathlib import Path
from typing import Annotated, TypeVar

from pydantic import BaseModel, ConfigDict, Field, NonNegativeFloat, PositiveFloat

from fleettune.coordinator.admission.planning import smallest_plan_bytes
from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import MEMORY_MB
from fleettune.ops.launch.reading import read_toml, validated

Share = Annotated[float, Field(ge=0, le=1)]

_SCANNER_HEADROOM = 1.25


class Header(BaseModel):
    """`workload.toml`."""

    model_config = ConfigDict(frozen=True, allow_inf_nan=False)

    window_s: PositiveFloat


class DeviceRow(BaseModel):
    """A row of `devices.csv`."""

    model_config = ConfigDict(frozen=True, allow_inf_nan=False)

    id: str = Field(pattern=r"^[A-Za-z0-9-]+$", max_length=57)
    kind: str
    memory_mb: PositiveFloat
    slowdown: float = Field(default=1.0, ge=1)
    rtt_ms: NonNegativeFloat = 0.0
    mbit_s: NonNegativeFloat = 0.0
    join_s: NonNegativeFloat = 0.0
    silent_at: Share | None = None
    silent_for_s: NonNegativeFloat | None = None


AnyHeader = TypeVar("AnyHeader", bound=Header)
Row = TypeVar("Row", bound=DeviceRow)


def read_header(folder: Path, kind: type[AnyHeader]) -> AnyHeader:
    path = folder / "workload.toml"
    if not path.is_file():
        raise UserError(f"{folder} has no workload.toml: name a workload, or write one with `fleettune workload`.")
    return validated(kind, read_toml(path), str(path))


def read_devices(folder: Path, kind: type[Row]) -> list[Row]:
    path, devices = folder / "devices.csv", []
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            for row in (rows := csv.DictReader(file)):
                place = f"{path}, line {rows.line_num}"
                if None in row:
                    raise UserError(f"{place}: there are more values than columns: remove the extra ones.")
                given = {column.strip(): value.strip() for column, value in row.items() if value and value.strip()}
                devices.append(validated(kind, given, place))
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise UserError(f"Cannot read {path} ({error}): a workload needs it, as CSV in UTF-8.") from None
    if not devices:
        raise UserError(f"{path} lists no device: add a row for each.")
    name, count = Counter(device.id for device in devices).most_common(1)[0]
    if count > 1:
        raise UserError(f"{path} lists {name} {count} times: give each device its own id.")
    return devices


def bytes_per_mb(config: ModelConfig, recipe: Recipe, token_limit: int) -> float:
    """A workload's `memory_mb` is scaled so that a scanner just fits the smallest plan, whatever the model."""
    return _SCANNER_HEADROOM * smallest_plan_bytes(config, recipe, token_limit) / MEMORY_MB["scanner"]
