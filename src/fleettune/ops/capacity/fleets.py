"""Fleets to plan for, as groups of like devices: from a few numbers, or from a workload."""

import math
from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate
from pathlib import Path
from statistics import NormalDist, fmean

from fleettune.coordinator.admission.planning import DevicePace
from fleettune.device.examples.encoding import Examples
from fleettune.device.examples.sources import jsonl_source
from fleettune.errors import UserError
from fleettune.model.batch import Batch
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import Encoder
from fleettune.ops.capacity.device_kinds import LINKS, MEMORY_MB, SIZE_SPREAD, SLOWDOWN
from fleettune.ops.capacity.workload import DeviceRow, read_devices

SIZES = 20
SAMPLED_FILES = 50


@dataclass(frozen=True)
class Group:
    kind: str
    count: float
    memory_mb: float
    pace: DevicePace
    examples: int
    positions: float
    """Computed and sent for an example, on average; of those, the scored ones; and those that shared text saves."""
    answer: float
    shared: float
    slowdown: float

    @property
    def tokens(self) -> float:
        """The tokens of all the group's devices."""
        return self.count * self.examples * (self.positions + self.shared + 1)

    def on_cores_of(self, flops_per_s: float) -> "Group":
        return replace(self, pace=self.pace._replace(flops_per_s=flops_per_s / self.slowdown))


def usual_pace(fleet: Sequence[Group]) -> DevicePace:
    """The pace of the device with the median bandwidth."""
    ordered = sorted(fleet, key=lambda group: group.pace.bytes_per_s)
    counted = list(accumulate(group.count for group in ordered))
    return ordered[bisect_left(counted, counted[-1] / 2)].pace


def pace_of(gflops: float, rtt_ms: float, mbit_s: float, slowdown: float) -> DevicePace:
    return DevicePace(gflops * 1e9 / slowdown, slowdown * max(rtt_ms, 0.5) / 1000, (mbit_s or 1e4) * 125_000 / slowdown)


def described(
    counts: Mapping[str, int],
    slow: float,
    examples: int,
    tokens: tuple[int, int],
    instruction: int,
    gflops: float,
    links: Mapping[str, tuple[float, float]],
) -> Iterator[Group]:
    """Devices' days differ in size as they do in `fleettune workload`."""
    spread = NormalDist(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD)
    sizes = [max(1, round(examples * math.exp(spread.inv_cdf((index + 0.5) / SIZES)))) for index in range(SIZES)]
    prompt, completion = tokens
    shared = instruction * (1 - 1 / Recipe().batch)
    lengths = prompt + completion - 1 - shared, completion, shared
    for kind, count in counts.items():
        slow_count = count * slow if kind == "scanner" else 0
        for name, members, slowdown in (kind, count - slow_count, 1), (f"slow {kind}", slow_count, SLOWDOWN):
            pace = pace_of(gflops, *{**LINKS, **links}[kind], slowdown)
            for size in sizes if members else ():
                yield Group(name, members / SIZES, MEMORY_MB[kind], pace, size, *lengths, slowdown)


def of_workload(folder: Path, encoder: Encoder, gflops: float) -> Iterator[Group]:
    """The fleet of a workload's first night. The examples' lengths are taken from a sample of the files."""
    devices = read_devices(folder, DeviceRow)
    files = {device.id: folder / "data" / device.id / "night-1.jsonl" for device in devices}
    sizes = {name: path.stat().st_size for name, path in files.items() if path.is_file()}
    sampled = list(sizes)[:: max(1, len(sizes) // SAMPLED_FILES)]
    samples = {
        name: sample for name in sampled if len(sample := Examples.of(jsonl_source(files[name]).read(), encoder))
    }
    if not samples:
        raise UserError(f"{folder} has no examples for night 1: name a workload with its data.")
    positions = fmean(sample.mean_positions for sample in samples.values())
    answer = fmean(sample.mean_answer for sample in samples.values())
    firsts = [[sample[row] for row in range(min(len(sample), Recipe().batch))] for sample in samples.values()]
    shared = fmean(fmean(Batch.as_tree(batch).layout.shared) for batch in firsts)
    lengths = positions - shared, answer, shared
    for device in devices:
        if sizes.get(device.id):
            with files[device.id].open("rb") as file:
                examples = sum(1 for _ in file)
            if device.silent_at is not None and device.silent_for_s is None:
                examples = max(1, round(examples * device.silent_at))
            kind = f"slow {device.kind}" if device.slowdown > 1 else device.kind
            pace = pace_of(gflops, device.rtt_ms, device.mbit_s, device.slowdown)
            yield Group(kind, 1, device.memory_mb, pace, examples, *lengths, device.slowdown)
