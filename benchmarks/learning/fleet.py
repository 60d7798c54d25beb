"""A workload folder as token ids, with each device put in its true task's cluster."""

import csv
import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fleettune.model.tokens import Encoder

Example = tuple[np.ndarray, int]
CUT_AND_RANK = {"scanner": (1, 4), "tablet": (2, 8), "box": (3, 16)}


@dataclass(frozen=True)
class Device:
    cut: int
    rank: int
    slow: bool
    examples: list[Example]


def read_devices(workload: Path, encoder: Encoder, night: int, task: str | None) -> list[Device]:
    """The devices that end the night on this task, or all of them."""
    tasks = {row["id"]: row["last_task"] for row in _rows(workload / "truth.csv") if int(row["night"]) == night}
    return [
        Device(
            *CUT_AND_RANK[row["kind"]],
            slow=float(row["slowdown"]) > 1,
            examples=read_examples(workload / "data" / row["id"] / f"night-{night}.jsonl", encoder),
        )
        for row in _rows(workload / "devices.csv")
        if task in (None, tasks[row["id"]])
    ]


def read_examples(path: Path, encoder: Encoder) -> list[Example]:
    lines = map(json.loads, path.read_text().splitlines())
    encodings = (encoder.encode(line["prompt"], line["completion"]) for line in lines)
    return [(np.array(encoded.ids), encoded.answer) for encoded in encodings if encoded]


def _rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))
