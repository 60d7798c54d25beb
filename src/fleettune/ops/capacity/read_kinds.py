"""Reads `plan --kind`: each kind of device's number, memory, speed, link and byte cap."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass, fields, replace

from fleettune.device.limits import MEMORY_SLACK
from fleettune.device.memory import SHARE
from fleettune.errors import UserError
from fleettune.ops.capacity.device_kinds import AT_REST_MB, MEMORY_MB, SLOWDOWN, long_day
from fleettune.ops.capacity.workload import Devices

MBIT = 125_000
NOT_FOR_TRAINING_MB = AT_REST_MB + (MEMORY_SLACK >> 20)
_MAY_BE_ZERO = "devices", "slow"


@dataclass(frozen=True)
class Kind:
    """A kind of device in the user's units. Each field is a key of `--kind`."""

    devices: float
    examples: float
    memory_mb: float
    """As for `fleettune device`: the whole process's."""
    gflops: float
    rtt_ms: float
    mbit_s: float
    slow: float = 0.0
    most_examples: float | None = None
    mb_a_night: float | None = None


def usual_memory_mb(name: str) -> float:
    """Returns what such a device takes if it is given no limit: its own needs, and half of its memory."""
    return NOT_FOR_TRAINING_MB + SHARE * MEMORY_MB[name]


def read_kinds(options: Sequence[str], usual: dict[str, Kind]) -> dict[str, Kind]:
    """Returns the `usual` kinds as the options change them. A kind of another name begins as a scanner."""
    kinds = dict(usual)
    for name, _, assignments in (each.partition(":") for each in options):
        if not (name and assignments):
            raise UserError(f"Cannot read --kind {name!r}: write NAME:KEY=NUMBER,..., as in van:devices=40,mbit-s=2.")
        values = dict(map(_assignment, assignments.split(",")))
        if "devices" not in values and not (name in kinds and kinds[name].devices):
            raise UserError(f"Say how many devices are of the kind {name}, as in --kind {name}:devices=40.")
        kinds[name] = replace(kinds.get(name) or replace(usual["scanner"], slow=0.0), **values)
    return kinds


def as_option(name: str, kind: Kind) -> str:
    """Returns the text of a `--kind` that says all of it."""
    values = {key.replace("_", "-"): value for key, value in asdict(kind).items() if value}
    return f"{name}:" + ",".join(f"{key}={value:.10g}" for key, value in values.items())


def counts_devices(option: str) -> bool:
    return any(each.startswith("devices=") for each in option.partition(":")[2].split(","))


def groups_of(name: str, kind: Kind) -> Iterator[Devices]:
    """Yields the kind's normal devices and its slow ones, if it has any of each."""
    memory_bytes = max((kind.memory_mb - NOT_FOR_TRAINING_MB) * 2**20, 0)
    if kind.most_examples and kind.most_examples < kind.examples:
        raise UserError(f"The busiest {name} has fewer examples than the mean one: correct most-examples or examples.")
    slow = round(kind.devices * kind.slow)
    for number, slowdown in (int(kind.devices) - slow, 1), (slow, SLOWDOWN):
        if number:
            yield Devices(
                kind=name,
                number=number,
                examples=int(kind.examples),
                most_examples=int(kind.most_examples or kind.examples * long_day(number)),
                memory_bytes=int(memory_bytes),
                flops_per_s=kind.gflops * 1e9 / slowdown,
                round_trip_s=slowdown * kind.rtt_ms / 1000,
                bytes_per_s=kind.mbit_s * MBIT / slowdown,
                bytes_a_night=kind.mb_a_night and kind.mb_a_night * 2**20,
                is_slow=slowdown > 1,
            )


def _assignment(text: str) -> tuple[str, float]:
    key, _, number = text.partition("=")
    keys = [each.name.replace("_", "-") for each in fields(Kind)]
    if key not in keys:
        raise UserError(f"A --kind has no {key!r}: use {', '.join(keys)}.")
    try:
        value = float(number)
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf or (value == 0 and key not in _MAY_BE_ZERO):
        raise UserError(f"Cannot read {text!r} in --kind: give a positive number.")
    if key in ("devices", "examples", "most-examples") and not value.is_integer():
        raise UserError(f"Cannot read {text!r} in --kind: give a whole number.")
    if key == "slow" and value > 1:
        raise UserError(f"Cannot read {text!r} in --kind: give the share that is ten times slower, such as 0.15.")
    return key.replace("-", "_"), value
