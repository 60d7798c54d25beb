"""The rows of the dashboard's list of nights and its table of devices."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from fleettune.ledger.review import Review
from fleettune.ledger.state import Device, State
from fleettune.ops.console.fleet import DeviceFacts, Fleet, device_facts
from fleettune.ops.status.stages import Stage, stage_of

PAGE_ROWS = 100
ORDERS = {"": "the most left first", "bytes": "the most bytes first"}


class Page(NamedTuple):
    rows: Sequence[Any]
    first: int
    found: int

    @classmethod
    def of(cls, every_row: Sequence[Any], first: int) -> "Page":
        return cls(every_row[first : first + PAGE_ROWS], first, len(every_row))

    @property
    def turns(self) -> dict[str, int]:
        """The first row of each page beside this one."""
        previous = {"Previous": max(self.first - PAGE_ROWS, 0)} if self.first else {}
        return previous | ({"Next": self.first + PAGE_ROWS} if self.first + PAGE_ROWS < self.found else {})


class DeviceQuery(NamedTuple):
    """What is asked of the table of devices. An empty field allows any."""

    text: str
    """A part of the name, the kind or the cluster."""
    stage: str
    standing: str
    kind: str
    depot: str
    order: str


class NightSummary(msgspec.Struct):
    """A few of the figures in a night's `report.json`."""

    seconds: float
    examples_merged: int
    why_closed: str | None


class _Report(msgspec.Struct):
    nights: tuple[NightSummary]


class NightRow(NamedTuple):
    night: int
    summary: NightSummary | None
    """A night's summary, or None if no report was written of it."""
    reviews: list[Review]


class DeviceRow(NamedTuple):
    name: str
    facts: DeviceFacts
    stage: Stage
    reason: str
    cluster: str | None
    saved: int
    left: int


def report_folder(reports: Path, night: int) -> Path:
    return reports / f"night-{night}"


def night_rows(state: State, reports: Path) -> list[NightRow]:
    """The nights that the ledger still has reviews of, or that have a report, the latest first."""
    reviews: dict[int, list[Review]] = defaultdict(list)
    for cluster in state.clusters.values():
        for review in cluster.reviews:
            reviews[review.round].append(review)
    summaries = {}
    for path in reports.glob("night-*/report.json"):
        with suppress(OSError, ValueError, msgspec.DecodeError):
            summaries[int(path.parent.name.removeprefix("night-"))] = _summary(path, path.stat().st_mtime_ns)
    return [NightRow(night, summaries.get(night), reviews[night]) for night in sorted({*reviews, *summaries})[::-1]]


@lru_cache(4096)
def _summary(path: Path, written_at: int) -> NightSummary:
    return msgspec.json.decode(path.read_bytes(), type=_Report).nights[0]


def device_page(state: State, fleet: Fleet, now: float, asked: DeviceQuery, first: int) -> Page:
    """Returns a page of the devices that match all that is asked."""
    rows = []
    for name, device in state.devices.items():
        facts = fleet.devices.get(name) or device_facts(name, device.kind, device.spending.of_round(state.round.number))
        if (
            asked.kind in ("", facts.kind)
            and asked.depot in ("", facts.depot)
            and asked.standing in ("", facts.standing)
        ):
            stage = stage_of(state, device, now)
            words = f"{name} {facts.kind} {state.title(device.cluster) if device.cluster else ''}"
            if asked.stage in ("", stage) and asked.text.lower() in words.lower():
                rows.append(_device_row(name, device, facts, stage))
    rows.sort(key=lambda row: (-(row.facts.bytes if asked.order == "bytes" else row.left), row.name))
    return Page.of(rows, first)


def _device_row(name: str, device: Device, facts: DeviceFacts, stage: Stage) -> DeviceRow:
    return DeviceRow(
        name=name,
        facts=facts,
        stage=stage,
        reason="revoked" if device.revoked else device.excuse or device.pause,
        cluster=device.cluster,
        saved=device.position,
        left=device.unsaved,
    )
